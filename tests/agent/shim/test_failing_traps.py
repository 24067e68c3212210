"""Traps under `set -e` in which something fails."""

import pytest

from tests.agent.shim.ends import COPY, TRAIN
from tests.known_bugs import known_bug, the_bug


def is_doubted_or_whole(start, before, after):
    prepare = "set -e; prepare() { was=$?; mkdir kept; : >kept/config; return $was; }"
    text = f"{before} {prepare}; trap 'prepare; cp saves/* kept' EXIT; {TRAIN} {after}"
    end = (job := start(text, checkpoint="kept")).force()
    assert (end.save, end.checkpoint_changed) == ("in_time", True)
    return end.may_be_partial or job.has("kept/weights")


def test_a_trap_that_ends_before_its_copy_is_doubted(start):
    assert is_doubted_or_whole(start, "", "")


def test_so_is_one_that_a_143_ends_only_at_its_rm(start):
    trap = "mkdir kept; : >kept/config; (exit 143); rm -f old; cp saves/* kept"
    end = start(f"set -e; trap '{trap}' TERM; {TRAIN} & wait", checkpoint="kept").force()
    assert (end.save, end.checkpoint_changed, end.may_be_partial) == ("in_time", True, True)


@known_bug("bash runs no trap on ERR inside another, so it looks like `exit $was`")
def test_also_after_the_trap_on_err_has_begun(start):
    is_right = is_doubted_or_whole(start, "trap : ERR;", "& wait")
    with the_bug():
        assert is_right


@pytest.mark.parametrize("on", ["TERM", "EXIT"])
@pytest.mark.parametrize(
    "trap",
    [
        "forward; false; echo; rm -r saves",
        "forward; (false); rm -r saves",
        "forward; (false; publish)",
        "if kill -0 $!; then wait; fi; (cd no && :); rm -r saves",
        "forward; (cd no && :); rm -r saves",
        "forward; wait; false; publish",
        "forward; cp saves/weights no/such; publish",
        "false; sleep 0 & wait; rm -r saves",
        ": >half; false; mv half saves/weights; publish",
    ],
)
def test_a_real_error_still_spares_the_save(start, trap, on):
    forward = "forward() { kill -0 $! && kill $!; }"
    assert start(f"set -e; {forward}; trap '{trap}' {on}; {TRAIN} & wait").saves("cancel")


def test_so_does_a_failed_copy_under_a_trap_on_err_alone(start):
    trap = "kill -0 $! && kill $!; cp -r saves no/such; rm -r saves"
    assert start(f"trap 'exit 1' ERR; trap '{trap}' TERM; true & {TRAIN}").saves("cancel")


@known_bug("a subshell cannot tell that its parent tests it")
def test_but_a_tested_subshell_s_error_costs_no_copy(start):
    trap = f"if kill -0 $!; then wait; fi; (false) || true; rm -rf kept; {COPY}"
    assert (job := start(f"set -e; trap '{trap}' EXIT; {TRAIN} & wait")).saves("cancel")
    with the_bug():
        assert job.has("kept/weights")


@known_bug("an early error takes effect only at an `rm` or `mv`, and a `wait` forgives it")
@pytest.mark.parametrize("trap", ["false; find saves -delete", "false; wait; rm -r saves"])
def test_an_early_error_spares_the_save_from_any_removal(start, trap):
    (job := start(f"set -e; trap 'cp -r saves seen; {trap}' TERM; {TRAIN} & wait")).cancel()
    assert job.has("seen/weights")
    with the_bug():
        assert job.has("saves/weights")


@pytest.mark.parametrize(
    "traps",
    [
        f"keep() {{ was=$?; {COPY}; return $was; }}; trap keep EXIT",
        f"trap 'rm no/such' TERM; trap '{COPY}' EXIT",
    ],
)
def test_a_trap_may_fail_after_the_trap_on_err_has_begun(start, tmp_path, traps):
    (tmp_path / "job.sh").write_text(f"set -e; trap 'echo failed' ERR\n{traps}\n{TRAIN} & wait $!")
    end = (job := start(f"exec bash {tmp_path}/job.sh")).force()
    assert end.save == "in_time" and job.has("kept/weights")


@known_bug("an error after the copy looks like one before it")
@pytest.mark.parametrize("last", ["kill $!; wait $!", "[ -d none ] && rm -r none"])
def test_tidying_up_after_the_copy_casts_no_doubt(start, last):
    text = f"set -e; keep() {{ {COPY}; {last}; }}; trap keep EXIT; sleep 600 & {TRAIN}"
    end = (job := start(text, checkpoint="kept")).force()
    assert end.save == "in_time" and job.has("kept/weights")
    with the_bug():
        assert not end.may_be_partial
