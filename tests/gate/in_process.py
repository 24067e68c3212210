"""For tests whose attempts share the test's process. SIGTERM ends one, as outside Hocket."""

import signal
import sys

import pytest

_stoppers = []


@pytest.fixture(autouse=True)
def attempts_in_process(monkeypatch):
    import numpy

    from hocket.gate import stops
    from hocket.gate.checks import data, huggingface, lightning, stopper, watch

    def start(it, *given):
        _stoppers[:] = [it]
        usual(it, *given)

    usual, handler = stopper.Stopper.__init__, signal.getsignal(signal.SIGTERM)
    monkeypatch.setattr(stopper.Stopper, "__init__", start)
    monkeypatch.setattr("hocket.gate.stops.leave", sys.exit)
    monkeypatch.setattr(watch.Watch, "finish", lambda *unused: None)
    monkeypatch.setattr(data, "unseeded_splits", set())
    for kind in lightning.LightningWatch, huggingface.TrainerWatch:
        monkeypatch.setattr(kind, "sample_data", lambda it: {})  # test_scripts.py compares rows
    numpy.random.seed(0)
    for name in "PL_GLOBAL_SEED", "PL_SEED_WORKERS":
        monkeypatch.setenv(name, "0")
    yield
    for each in filter(None, (it() for it in stops._made.copy())):
        each.close()  # a training that has raised leaves its own open
    _stoppers.clear()
    signal.signal(signal.SIGTERM, handler)


class Events(list):
    """Leaves out what happens after a stop's checkpoint, since the next attempt repeats that."""

    def __init__(self, signals_at=()):
        self._signals_at = signals_at

    def append(self, event):
        if not any(it._is_saved for it in _stoppers):
            super().append(event)
            if len(self) in self._signals_at:
                signal.raise_signal(signal.SIGTERM)
