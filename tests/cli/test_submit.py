import inspect

import pytest

from hocket.cli.steps import SHARED_OPTIONS, shell
from hocket.cli.submit import make_spec, submit
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec


def test_every_field_of_a_job_has_its_option() -> None:
    set_by_other_options = {"declared", "timing", "tap", "interactive", "batch", "container"}
    set_by_other_options |= {"login_env", "pass_env", "login_digest", "sorted_ranks"}
    set_by_other_options |= {"min_accelerators", "size_step", "flow_factor", "part"}
    parameters = inspect.signature(submit).parameters
    assert set(JobSpec.__struct_fields__) - set(parameters) == set_by_other_options


def test_a_shell_has_each_option_that_it_means_to_share() -> None:
    assert set(inspect.signature(shell).parameters) > SHARED_OPTIONS


@pytest.mark.parametrize(
    ("text", "fields"),
    [("16", (16, None, None)), ("8-32", (32, 8, None)), ("8-48:16", (40, 8, 16))],
)
def test_accelerators_replace_the_whole_range_of_a_file(tmp_path, text, fields) -> None:
    file = tmp_path / "job.toml"
    file.write_text('command = ["a"]\naccelerators = 128\nmin_accelerators = 64\nsize_step = 32')
    spec = make_spec(file, {"accelerators": text})
    assert (spec.accelerators, spec.min_accelerators, spec.size_step) == fields


@pytest.mark.parametrize("text", ["", "many", "-8", "8-", "32-8", "8:8", "8-32:0", "0-8", "1.5"])
def test_accelerators_that_cannot_be_read_are_refused(text) -> None:
    with pytest.raises(HocketError, match="accelerators"):
        make_spec(None, {"accelerators": text, "command": ["a"]})
