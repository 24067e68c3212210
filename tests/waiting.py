import signal
import time
from collections.abc import Callable
from contextlib import contextmanager
from typing import TypeVar

Value = TypeVar("Value")

DEADLINE_S = 120.0


def eventually(look: Callable[[], Value | None], due_in_s: float = 0.0) -> Value:
    """The first true value that `look` gives. The deadline is for a hang, and never for speed."""
    deadline_s = time.monotonic() + due_in_s + DEADLINE_S
    while not (value := look()):
        assert time.monotonic() < deadline_s, f"still {value!r} after {DEADLINE_S:g} s"
        time.sleep(0.1)
    return value


@contextmanager
def without_spinning(processor_s=20):
    """Fails an endless loop. It counts this process's own time, which a busy machine spares."""

    def fail(*_):
        raise AssertionError("it spins")

    usual = signal.signal(signal.SIGVTALRM, fail)
    signal.setitimer(signal.ITIMER_VIRTUAL, processor_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, usual)
