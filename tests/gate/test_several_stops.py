"""A process may have only one open `Stops`."""

import signal
import sys

import pytest

from hocket.gate.stops import Stops
from tests.gate.attempts import run
from tests.gate.corpus import script
from tests.gate.fake_shim import FakeShim
from tests.installed import needs


@pytest.fixture(autouse=True)
def alone(monkeypatch):
    monkeypatch.setattr("hocket.gate.stops._made", [], raising=False)
    handler = signal.getsignal(signal.SIGTERM)
    yield
    signal.signal(signal.SIGTERM, handler)


@pytest.fixture
def shim(monkeypatch):
    with FakeShim() as shim:
        monkeypatch.setenv("HOCKET_STOPS", shim.path)
        yield shim


def test_a_second_is_refused_and_the_first_still_answers(shim):
    first = Stops()
    with pytest.raises(RuntimeError, match="already has an open `Stops`"):
        Stops()
    first.set_objection("it is busy")
    assert [it["objection"] for it in shim.said] == ["it is busy"]


def test_one_that_is_closed_or_dropped_makes_way(shim):
    (first := Stops()).close()
    second = Stops()
    second.cycle = second
    del second
    (third := Stops()).set_objection("it is busy")
    assert first is not third and shim.said[-1]["objection"] == "it is busy"


def test_outside_hocket_a_later_one_gets_the_signal(monkeypatch):
    monkeypatch.setattr("hocket.gate.stops.leave", sys.exit)
    Stops().close()
    second, saves = Stops(), []
    signal.raise_signal(signal.SIGTERM)
    with pytest.raises(SystemExit, match="143"):
        second.save_if_asked(lambda: saves.append(1))
    assert saves == [1]


@pytest.mark.slow
@needs("lightning", "transformers")
@pytest.mark.parametrize("framework", ["Lightning", "Trainer"])
def test_a_training_that_an_error_has_ended_leaves_none_open(tmp_path, framework):
    failing = script("habits", framework, "def in_step(model): raise MemoryError")
    text = f"try: exec({failing!r})\nexcept MemoryError as error: kept = error\n"
    job = run(tmp_path, text + script("habits", framework))
    assert (job.error, job.steps) == ("", 10)
