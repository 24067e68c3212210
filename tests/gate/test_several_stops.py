"""A process has several `Stops`. Its shim heeds the connection that was made last."""

import signal
import sys
from contextlib import suppress

import pytest

from hocket.gate.stops import Stops
from tests.gate.fake_shim import FakeShim
from tests.known_bugs import known_bug, the_bug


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


def answer(shim, stops, monkeypatch, force=False):
    heard = []

    def call_off_once_parked(connection):
        if stops._said.state == "parked":
            heard.append(shim.said[-1])
            shim.call_off()
        connection.receive()

    monkeypatch.setattr(stops, "_hear_while_parked", call_off_once_parked)
    monkeypatch.setattr(stops, "_answer_until_killed", lambda *unused: sys.exit())
    shim.ask(force)
    with suppress(SystemExit):
        stops.save_if_asked(list)
    return heard[0] if heard else shim.said[-1]


@pytest.mark.parametrize("used", [0, 1])
def test_one_that_is_no_longer_used_hides_no_save(shim, monkeypatch, used):
    both = Stops(), Stops()
    both[1 - used].save_if_asked(list)
    assert answer(shim, both[used], monkeypatch)["state"] == "parked"


@pytest.mark.parametrize("asked", [0, 1])
def test_two_that_take_turns_decline_since_only_one_has_saved(shim, monkeypatch, asked):
    both = Stops(), Stops()
    for stops in both * 2:
        stops.save_if_asked(list)
    said = answer(shim, both[asked], monkeypatch)
    assert said["state"] == "failed" and "two `Stops`" in said["error"]
    both[1 - asked].close()
    assert answer(shim, both[asked], monkeypatch)["state"] == "parked"


def test_at_a_forced_end_the_save_of_the_newer_counts(shim, monkeypatch):
    both = Stops(), Stops()
    for stops in both * 2:
        stops.save_if_asked(list)
    assert answer(shim, both[1], monkeypatch, force=True)["state"] == "parked"


@pytest.mark.parametrize("first", [0, 1])
def test_if_they_save_other_things_each_saves_in_its_turn(shim, monkeypatch, first):
    both, saves = (Stops(), Stops()), []
    for stops in both * 2:
        stops.save_if_asked(list)
    monkeypatch.setattr(both[first], "park", lambda *unused: pytest.fail("it has parked"))
    shim.ask(force=True)
    both[first].save_if_asked(lambda: saves.append(1))
    assert saves == [1] and {it["state"] for it in shim.said} == {"ready"}
    assert answer(shim, both[1 - first], monkeypatch, force=True)["state"] == "parked"


def test_it_parks_at_once_if_another_step_might_not_fit(shim, monkeypatch):
    older, newer = Stops(), Stops()
    for it in older, newer:
        it._made_s -= shim.save_limit_s  # which the first step has taken
    newer.save_if_asked(list)
    older.save_if_asked(dict)
    assert answer(shim, newer, monkeypatch, force=True)["state"] == "parked"


@known_bug("nothing shows whether the two save the same")
def test_the_newer_s_does_not_count_if_the_older_misses_its_turn(shim, monkeypatch):
    older, newer, saves = Stops(), Stops(), []
    newer.save_if_asked(list)
    older.save_if_asked(lambda: saves.append(1))
    answer(shim, newer, monkeypatch, force=True)
    said = answer(shim, newer, monkeypatch, force=True)
    assert said["state"] != "ready"
    with the_bug():
        assert saves or said["state"] == "failed"


def test_the_objection_of_either_stands_until_it_is_closed(shim):
    (first := Stops()).set_objection("it is busy")
    second = Stops()
    second.save_if_asked(list)
    assert shim.said[-1]["objection"] == "it is busy"
    first.close()
    assert shim.said[-1]["objection"] == ""


@pytest.mark.parametrize("is_closed", [False, True])
def test_outside_hocket_a_later_one_takes_no_signal_away(monkeypatch, is_closed):
    monkeypatch.setattr("hocket.gate.stops.leave", sys.exit)
    first, second, saves = Stops(), Stops(), []
    if is_closed:
        second.close()
    assert callable(signal.getsignal(signal.SIGTERM))
    signal.raise_signal(signal.SIGTERM)
    with pytest.raises(SystemExit, match="143"):
        first.save_if_asked(lambda: saves.append(1))
    assert saves == [1]
