"""Which of its 8,000 agents a relay doubts, and when, on a made-up clock."""

import random
from types import SimpleNamespace

import pytest

from hocket.relay import blackouts

AGENTS, TICKS_A_PING, TICK_S = 8000, 40, 0.05


def doubted_after(monkeypatch, off, stalls=False):
    """By server, the seconds since those lost their power."""
    draws, watch, found = random.Random(0), blackouts.Blackouts(), {}
    agents = [SimpleNamespace(server=12 * n, heard_s=0.0) for n in range(AGENTS)]
    in_turn = draws.sample(agents, AGENTS)
    for tick in range(4 * TICKS_A_PING):
        now_s, since_s = tick * TICK_S, (tick - 2 * TICKS_A_PING) * TICK_S
        monkeypatch.setattr(blackouts, "now_s", lambda now_s=now_s: now_s)
        if stalls and 0 < since_s < 1:
            continue
        for agent in watch.newly_doubted(agents):
            found.setdefault(agent.server // 12, since_s)
        for turn in range(tick - 20 * (stalls and since_s == 1), tick + 1):
            for agent in in_turn[turn % TICKS_A_PING :: TICKS_A_PING]:
                if since_s < 0 or agent.server // 12 not in off:
                    agent.heard_s = now_s
    return found


def test_a_hall_is_doubted_long_before_most_of_its_pings_are_due(monkeypatch):
    found = doubted_after(monkeypatch, hall := range(3000, 3667))
    assert found.keys() >= set(hall) and max(map(found.get, hall)) < 0.7
    assert len(found) < len(hall) + 30


@pytest.mark.parametrize("off", [range(10, 40), range(0, AGENTS, 10)], ids=["racks", "scattered"])
def test_smaller_losses_get_their_usual_time(monkeypatch, off):
    assert not doubted_after(monkeypatch, off)


def test_a_relay_that_is_late_itself_doubts_none(monkeypatch):
    assert not doubted_after(monkeypatch, (), stalls=True)
