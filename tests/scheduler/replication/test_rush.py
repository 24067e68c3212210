"""Work that nobody awaits makes way while servers change by the thousand, but not for ever."""

import asyncio
from contextlib import closing

import pytest

from hocket.scheduler import timeouts
from hocket.scheduler.replication.rush import Rush
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.simulation.world import World


def seconds_of_rush(servers_a_second: list[int]) -> list[int]:
    async def watch() -> list[int]:
        rush, loop, found = Rush(), asyncio.get_running_loop(), []
        for second, servers in enumerate(servers_a_second):
            loop.time = lambda second=second: second
            for _ in range(servers):
                rush.note(1, second)
            found += [second] * rush.is_on
        return found

    return asyncio.run(watch())


def test_a_steady_trickle_is_no_rush() -> None:
    assert seconds_of_rush([200] * 100) == []


def test_a_rush_ends_soon_after_the_last_server_however_many_there_were() -> None:
    assert seconds_of_rush([0, 20_000, 600, 600, 0, 0, 0, 0, 0]) == [1, 2, 3, 4, 5]


def test_a_first_digest_waits_for_a_rush_but_not_for_ever(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Rush, "is_on", True)
    monkeypatch.setattr(timeouts, "RUSH_AWAITED_S", 20.0)
    with closing(World(0)) as world:
        for until_s, has_digested in (19.0, False), (35.0, True):
            world.timeline.run_until(until_s)
            assert {bool(it.replica.peers.digests) for it in world.network.nodes} == {has_digested}


def test_so_do_the_checks_of_memory_and_indexes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(timeouts, "RUSH_AWAITED_S", 40.0)
    with closing(World(0)) as world:
        world.timeline.run_until(12.0)
        monkeypatch.setattr(Rush, "is_on", True)
        (replica := world.network.nodes[0].replica).state.found_slow.add(5)
        for until_s, divergences in (30.0, 0), (70.0, 1):
            world.timeline.run_until(until_s)
            assert replica.comparison.divergences == divergences


@known_bug("comparing while every record changes kept a full site from starting")
def test_a_replica_that_starts_in_a_rush_gives_no_answers_from_a_wrong_state(monkeypatch) -> None:
    monkeypatch.setattr(Rush, "is_on", True)
    with closing(World(0)) as world:
        world.timeline.run_until(5.0)
        (replica := world.network.nodes[0].replica).state.ledger.quotas["planted"] = 1
        assert not replica.failure
        world.timeline.run_until(25.0)
        with the_bug():
            assert replica.comparison.divergences
