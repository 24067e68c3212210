"""With bounds so small that a few borrowers go through the backlog, every promise still holds."""

from collections import Counter

import pytest

from hocket.scheduler.core.attempts import departures, loans
from tests.scheduler.generated.checks import check_commands
from tests.scheduler.simulation.stream import simulate_stream

OTHERS = "restores", "sets", "arrays", "stops", "calendar", "relays", "sick_servers", "quotas"


@pytest.fixture
def reached(monkeypatch):
    monkeypatch.setattr(loans, "EVICTIONS_AN_ENTRY", 1)
    monkeypatch.setattr(departures, "BOOKED_AT_ONCE", 0)
    monkeypatch.setattr(departures, "BOOKED_AN_ENTRY", 1)
    monkeypatch.setattr(departures, "WIDE_START", 3)
    monkeypatch.setattr(departures, "WAIT_S", 1.0)
    counts = Counter()

    def count(module, name):
        honest = getattr(module, name)
        monkeypatch.setattr(module, name, lambda *its: counts.update([name]) or honest(*its))

    count(loans, "_await_the_grace")
    count(departures, "book")
    return counts


@pytest.mark.slow
@pytest.mark.parametrize("other", OTHERS)
def test_evictions_and_ends_may_take_many_entries(other, reached):
    for seed in range(first := 10 * OTHERS.index(other), first + 10):
        simulate_stream(seed, sorted(["loans", other]))
        if len(reached) == 2:
            return
    pytest.fail(f"the backlog was hardly used: {reached}")


@pytest.mark.parametrize("first", range(0, 300, 50))
def test_any_commands_may_come_between_an_end_and_its_booking(first, reached):
    """Only some seeds have such an end, and which do changes with the generator."""
    for seed in range(first, first + 50):
        check_commands(seed)
        if reached["book"]:
            return
    pytest.fail("no end was booked late")
