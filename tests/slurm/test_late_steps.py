"""A step whose start is answered only after `srun` has had the job's warning."""

import signal
import threading
from types import SimpleNamespace

from hocket.client import inside


def test_each_step_is_warned_once_whenever_it_was_added(monkeypatch):
    started, is_over, warned = inside._Steps(), threading.Event(), []

    def signals():
        started.append("early")
        yield SimpleNamespace(number=signal.SIGTERM, code=0, pid=0)
        started.append("late")
        yield from (None, None)
        is_over.set()
        yield None

    caught = signals()
    monkeypatch.setenv("HOCKET_SIGNAL", "SIGTERM")
    monkeypatch.setattr(inside, "take_signal", lambda *_: next(caught))
    monkeypatch.setattr(inside, "_in_thread", lambda work: work())
    monkeypatch.setattr(inside, "_warn_if_finished", lambda steps, _: warned.extend(steps))
    inside._forward(started, is_over)
    assert warned == ["early", "late"]
