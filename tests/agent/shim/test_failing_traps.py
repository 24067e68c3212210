"""Traps under `set -e` in which something fails."""

import pytest

from tests.agent.shim.ends import COPY, TRAIN
from tests.known_bugs import known_bug, the_bug


@known_bug("a 143 is never noted, even if `set -e` ends the trap there")
def test_a_trap_that_ends_before_its_copy_is_doubted(start):
    prepare = "set -e; prepare() { was=$?; mkdir kept; : >kept/config; return $was; }"
    job = start(f"{prepare}; trap 'prepare; cp saves/* kept' EXIT; {TRAIN}", checkpoint="kept")
    end = job.stop()
    assert (end.save, end.checkpoint_changed) == ("in_time", True)
    with the_bug():
        assert end.may_be_partial or job.has("kept/weights")


@pytest.mark.parametrize(
    "traps",
    [
        f"keep() {{ was=$?; {COPY}; return $was; }}; trap keep EXIT",
        f"trap 'rm no/such' TERM; trap '{COPY}' EXIT",
    ],
)
def test_a_trap_may_fail_after_the_trap_on_err_has_begun(start, tmp_path, traps):
    (tmp_path / "job.sh").write_text(f"set -e; trap 'echo failed' ERR\n{traps}\n{TRAIN} & wait $!")
    end = (job := start(f"exec bash {tmp_path}/job.sh")).stop()
    assert end.save == "in_time" and job.has("kept/weights")


@known_bug("an error after the copy looks like one before it")
@pytest.mark.parametrize("last", ["kill $!; wait $!", "[ -d none ] && rm -r none"])
def test_tidying_up_after_the_copy_casts_no_doubt(start, last):
    text = f"set -e; keep() {{ {COPY}; {last}; }}; trap keep EXIT; sleep 600 & {TRAIN}"
    end = (job := start(text, checkpoint="kept")).stop()
    assert end.save == "in_time" and job.has("kept/weights")
    with the_bug():
        assert not end.may_be_partial
