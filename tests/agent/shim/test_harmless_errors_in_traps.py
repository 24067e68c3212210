"""What is no error to a trap's author costs neither the checkpoint nor the stop's good outcome."""

import pytest

from tests.agent.shim.ends import COPY, TRAIN
from tests.known_bugs import known_bug, the_bug


def is_doubted(start, traps):
    end = start(f"{traps.replace('COPY', COPY)}; {TRAIN}", checkpoint="kept").stop()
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


@known_bug("it looks like a copy that the trap does not need")
def test_or_if_a_tested_copy_failed(start):
    doubted = is_doubted(start, "trap 'COPY && cp no/such kept && rm -r saves' EXIT")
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


@known_bug("the trainer has left, so the function fails")
def test_also_if_a_function_passes_the_signal_on(start):
    forward = "set -e; forward() { kill -0 $! && kill $!; }"
    kept = is_kept(start, f"{forward}; trap 'forward; wait; COPY' TERM")
    with the_bug():
        assert kept


@known_bug("`cp` is then a function, since only that can run the trap on ERR once more")
def test_or_if_it_looks_for_cp_after_the_trap_on_err_has_begun(start):
    kept = is_kept(start, "trap 'exit 1' ERR; trap '[ -x $(command -v cp) ] && COPY' EXIT")
    with the_bug():
        assert kept
