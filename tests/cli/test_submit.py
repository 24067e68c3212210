import inspect

from hocket.cli.steps import SHARED_OPTIONS, shell
from hocket.cli.submit import submit
from hocket.model.spec import JobSpec


def test_every_field_of_a_job_has_its_option() -> None:
    set_by_other_options = {"declared", "timing", "interactive", "batch"}
    set_by_other_options |= {"login_env", "pass_env", "login_digest", "sorted_ranks"}
    parameters = inspect.signature(submit).parameters
    assert set(JobSpec.__struct_fields__) - set(parameters) == set_by_other_options


def test_a_shell_has_each_option_that_it_means_to_share() -> None:
    assert set(inspect.signature(shell).parameters) > SHARED_OPTIONS
