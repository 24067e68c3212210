"""A snapshot is confirmed and written however busy the replicas are. All times are simulated."""

import asyncio
from collections.abc import Iterator
from contextlib import closing

import pytest

from hocket.scheduler.core.state import snapshot
from hocket.scheduler.replication import compaction, draft
from hocket.scheduler.replication.comparison import Comparison
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.timeouts import COMPARE_S, DIGESTS_AWAITED_S
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import MANIFEST_KEY, chunk_key, open_chunk, open_manifest
from tests.scheduler.invariants import loaded
from tests.scheduler.simulation.world import World

ROUND_TRIP_S = 0.3  # of a write, while the event loop's turns are long


@pytest.fixture
def world(monkeypatch) -> Iterator[World]:
    """A snapshot is always due. It keeps those that are published, and the second states."""
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 1)
    replay = LogFollower.replay
    with closing(World(0)) as world:
        world.published, world.replays = [], []

        def written(put) -> None:
            world.checks.written(put)
            if put.key == MANIFEST_KEY:
                manifest, values = open_manifest(put.value), world.store.pasts[-1]
                keys = [chunk_key(manifest.position, n) for n in range(manifest.chunks)]
                state = loaded(open_chunk(key, values[key]) for key in keys)
                assert state.ledger.position == manifest.position
                world.published.append((world.timeline.now_s, manifest))

        def counted(follower, until):
            world.replays.append(until)
            return replay(follower, until)

        monkeypatch.setattr(world.store, "_written", written)
        monkeypatch.setattr(LogFollower, "replay", counted)
        yield world


@pytest.mark.parametrize("chunk_bytes", [10, 1])
def test_tenfold_chunks_take_few_more_round_trips(world, monkeypatch, chunk_bytes):
    async def put_slowly(log, *arguments):
        began_s.append(world.timeline.now_s)
        await asyncio.sleep(ROUND_TRIP_S)
        return await put_chunk(log, *arguments)

    put_chunk, began_s = Log.put_chunk, []
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", chunk_bytes)
    monkeypatch.setattr(Log, "put_chunk", put_slowly)
    world.timeline.run_until(60.0)
    ended_s, manifest = world.published[0]
    assert manifest.chunks > 500 / chunk_bytes
    assert (ended_s - began_s[0]) / ROUND_TRIP_S < 10 + manifest.chunks / 25


def test_a_store_that_can_take_only_two_writes_at_once_is_seldom_sent_more(world, monkeypatch):
    async def put_or_time_out(log, *arguments):
        under_way.append(None)
        sent.append(len(under_way))
        is_taken = len(under_way) <= 2
        await asyncio.sleep(ROUND_TRIP_S)
        under_way.pop()
        if not is_taken:
            raise OutcomeUnknown("it was silent")
        return await put_chunk(log, *arguments)

    put_chunk, under_way, sent = Log.put_chunk, [], []
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 64)
    monkeypatch.setattr(Log, "put_chunk", put_or_time_out)
    world.timeline.run_until(100.0)
    assert world.published and max(sent) <= 6


def test_few_bytes_are_on_their_way_at_once(world, monkeypatch):
    async def put_slowly(log, *arguments):
        under_way.append(len(arguments[-1]))
        sent_bytes.append(sum(under_way))
        await asyncio.sleep(ROUND_TRIP_S)
        under_way.remove(len(arguments[-1]))
        return await put_chunk(log, *arguments)

    put_chunk, under_way, sent_bytes = Log.put_chunk, [], []
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 8)
    monkeypatch.setattr(draft, "MOST_BYTES_AT_ONCE", 100)
    monkeypatch.setattr(Log, "put_chunk", put_slowly)
    world.timeline.run_until(60.0)
    assert world.published and 50 < max(sent_bytes) < 120


def slow_digests(world, monkeypatch, took_s):
    """By the replica's distance from the leader."""

    async def compare_late(comparison, *arguments):
        await asyncio.sleep(took_s[(comparison._peers.me - leader) % 3])
        return await compare(comparison, *arguments)

    world.timeline.run_until(12.0)
    compare, leader = Comparison._compare, world.checks.truth.ledger.leader
    monkeypatch.setattr(Comparison, "_compare", compare_late)
    world.timeline.run_until(20.0)
    world.published.clear()
    world.replays.clear()


def test_a_leader_whose_peers_are_busy_waits_for_them_and_makes_no_second_state(world, monkeypatch):
    slow_digests(world, monkeypatch, [0, 2 * DIGESTS_AWAITED_S, 2 * DIGESTS_AWAITED_S])
    world.timeline.run_until(200.0)
    assert not world.replays and len(world.published) >= 3


def test_it_does_without_them_once_the_log_is_long(world, monkeypatch):
    slow_digests(world, monkeypatch, [0, 1000, 1000])
    world.timeline.run_until(100.0)
    assert not (world.replays or world.published)
    monkeypatch.setattr(compaction, "LONG_LOG_BYTES", 1)
    world.timeline.run_until(110.0)
    assert world.replays and world.published


@pytest.mark.parametrize("periods", [(1.3, 2.2, 3.4), (3.4, 1.3, 2.2), (2.2, 2.2, 1000)])
def test_replicas_that_all_skip_entries_still_digest_the_same_ones(world, monkeypatch, periods):
    slow_digests(world, monkeypatch, [COMPARE_S * each for each in periods])
    world.timeline.run_until(220.0)
    assert not world.replays and len(world.published) >= 200 / (5 * COMPARE_S)
