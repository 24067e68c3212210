"""What is no error to a trap's author costs neither the checkpoint nor the stop's good outcome."""

import pytest

from tests.agent.shim.ends import COPY, TRAIN
from tests.known_bugs import known_bug, the_bug


def is_doubted(start, traps):
    end = start(f"{traps.replace('COPY', COPY)}; {TRAIN}", checkpoint="kept").force()
    assert (end.save, end.checkpoint_changed) == ("in_time", True)
    return end.may_be_partial


def is_kept(start, traps):
    job = start(f"{traps.replace('COPY', COPY)}; {TRAIN} & wait")
    assert job.saves("cancel")
    return job.has("kept/weights")


@pytest.mark.parametrize(
    "traps",
    [
        "trap 'COPY; cp no/such log || true' EXIT",
        "set -e; keep() { was=$?; COPY; return $was; }; trap keep EXIT",
    ],
)
def test_the_save_is_not_doubted(start, traps):
    assert not is_doubted(start, traps)


def test_but_it_is_if_an_awaited_copy_was_terminated(start):
    assert is_doubted(start, "set -e; trap 'COPY; (exit 143) & wait $!; :' EXIT")


@pytest.mark.parametrize(
    "copy", ["cp HALF && rm -r saves", "cp HALF; exit 0", "/bin/cp HALF || :", "cp HALF & wait"]
)
def test_or_if_a_copy_failed_half_way_however_the_trap_takes_that(start, copy):
    half = "saves/weights no/such kept"
    assert is_doubted(start, f"trap 'mkdir kept; {copy.replace('HALF', half)}' EXIT")


@known_bug("it looks like half a copy of the checkpoint")
@pytest.mark.parametrize("other", ["tar cf logs.tar none", "cp saves/* saves/*.json kept"])
def test_a_failed_copy_of_something_else_casts_no_doubt(start, other):
    doubted = is_doubted(start, f"trap 'COPY; {other} || true' EXIT")
    with the_bug():
        assert not doubted


@known_bug("without `set -e` it looks like an error that the trap expects")
def test_also_if_another_program_made_that_copy(start):
    doubted = is_doubted(start, "trap 'cat saves/weights no/such >kept; :' EXIT")
    with the_bug():
        assert doubted


@pytest.mark.parametrize(
    "traps",
    [
        "trap '[ -x $(command -v cp) ] && COPY' EXIT",
        "set -e; trap 'wait $!; if kill -0 $!; then exit 1; fi; COPY' TERM",
    ],
)
def test_the_checkpoint_is_kept(start, traps):
    assert is_kept(start, traps)


@pytest.mark.parametrize("on", ["TERM", "EXIT"])
@pytest.mark.parametrize("guards", ["set -e", "set -eEu; trap : ERR"])
def test_also_if_a_function_passes_the_signal_on(start, guards, on):
    forward = "forward() { kill -0 $! && kill $!; }"
    assert is_kept(start, f"{guards}; {forward}; trap 'forward; wait; COPY' {on}")


@pytest.mark.parametrize("look", ["command -v", "type -p"])
def test_or_if_it_looks_for_cp_after_the_trap_on_err_has_begun(start, look):
    assert is_kept(start, f"""trap 'exit 1' ERR; trap '[ -x "$({look} cp)" ] && COPY' EXIT""")


@known_bug("only a trap on ERR can put off `set -e`, and bash runs none inside another")
def test_or_if_any_other_command_misses_the_trainer_then(start):
    kept = is_kept(start, "set -e; trap : ERR; trap 'cat /proc/$!/status; COPY' TERM")
    with the_bug():
        assert kept
