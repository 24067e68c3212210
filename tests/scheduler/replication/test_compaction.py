"""The store holds one snapshot and one draft at most, whatever becomes of those who write them."""

import asyncio
import zlib
from contextlib import closing
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Submit
from hocket.scheduler.replication import compaction, leadership
from hocket.scheduler.replication.log import Log, Manifest
from hocket.scheduler.timeouts import DRAFT_STALLED_S
from hocket.store.client import Put, Range
from hocket.store.layout import MANIFEST_KEY, seal_chunk
from tests.scheduler.core.driver import Driver
from tests.scheduler.served import MemoryStore
from tests.scheduler.simulation.nodes import Node
from tests.scheduler.simulation.world import CLUSTER, World
from tests.scheduler.test_simulation import propose

DEATHS = 8


def test_a_short_log_that_changes_many_jobs_is_cut_too(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 400_000)
    with closing(World(0)) as world:
        world.timeline.run_until(5.0)
        replica = world.network.nodes[0]
        for key in map(str, range(50)):
            submit = Submit("alice", key, JobSpec(("train",), array="0-99"))
            replica.deliver(0.0, partial(propose, submit))
        world.timeline.run_until(15.0)
        assert b"hocket/snapshot" in world.store.pasts[-1]


def test_leaders_that_die_in_mid_snapshot_leave_one_draft(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 10_000)
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 16)
    with closing(World(0)) as world:
        nodes, deaths, most = world.network.nodes, 0, 0

        def written(put: Put) -> None:
            nonlocal deaths, most
            world.checks.written(put)
            keys = (key.split(b"/") for key in world.store.pasts[-1])
            most = max(most, len({key[2] for key in keys if key[1:2] == [b"snapshots"]}))
            third_chunk = put.key.startswith(b"hocket/snapshots/") and put.key.endswith(
                b"/00000002"
            )
            if third_chunk and deaths < DEATHS:
                deaths, leader = deaths + 1, world.checks.truth.ledger.leader or 0
                nodes[leader].crash()
                nodes[leader] = Node(leader, CLUSTER, world.network, world.store)

        monkeypatch.setattr(world.store, "_written", written)
        world.timeline.run_until(60.0)
        assert deaths == DEATHS
        assert b"hocket/snapshot" in world.store.pasts[-1]
        assert most <= 2


def test_no_change_is_taken_while_a_snapshot_is_overdue(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leadership, "OVERDUE_LOG_BYTES", 200_000, raising=False)
    with closing(World(0)) as world:
        world.timeline.run_until(40.0)  # no snapshot is due, as if none were ever finished
        submit = Submit("alice", "key", JobSpec(("train",)))
        world.network.nodes[0].deliver(0.0, partial(propose, submit))
        world.timeline.run_until(42.0)
        assert not any(job.key == "key" for job in world.checks.truth.jobs.values())
        monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 100_000)
        world.timeline.run_until(50.0)
        assert any(job.key == "key" for job in world.checks.truth.jobs.values())


def test_the_log_stops_growing_while_a_snapshot_is_overdue(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leadership, "OVERDUE_LOG_BYTES", 200_000)
    with closing(World(0)) as world:
        world.timeline.run_until(42.0)  # no snapshot is due, as if none were ever finished
        position = world.checks.truth.ledger.position
        world.timeline.run_until(50.0)
        assert world.checks.truth.ledger.position == position


def test_the_log_stays_as_it_is_however_many_writers_die(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leadership, "OVERDUE_LOG_BYTES", 200_000)
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 16)
    with closing(World(0)) as world:
        world.timeline.run_until(42.0)
        nodes, positions = world.network.nodes, list[int]()

        def written(put: Put) -> None:
            world.checks.written(put)
            if put.key.startswith(b"hocket/snapshots/") and put.key.endswith(b"/00000002"):
                positions.append(world.checks.truth.ledger.position)
                for number in range(3 if len(positions) <= DEATHS else 0):
                    nodes[number].crash()
                    nodes[number] = Node(number, CLUSTER, world.network, world.store)

        overdue_at = world.checks.truth.ledger.position
        monkeypatch.setattr(world.store, "_written", written)
        monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 190_000)
        world.timeline.run_until(110.0)
        assert positions[: DEATHS + 1] == [overdue_at] * (DEATHS + 1)
        submit = Submit("alice", "key", JobSpec(("train",)))
        nodes[0].deliver(0.0, partial(propose, submit))
        world.timeline.run_until(120.0)
        assert any(job.key == "key" for job in world.checks.truth.jobs.values())


def test_slow_writers_of_an_overdue_snapshot_do_not_undo_each_other_for_ever(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    put_chunk = Log.put_chunk

    async def put_slowly(log: Log, position: int, number: int, chunk: bytes) -> bool:
        await asyncio.sleep(2 * DRAFT_STALLED_S if number < 4 else 0)
        return await put_chunk(log, position, number, chunk)

    monkeypatch.setattr(leadership, "OVERDUE_LOG_BYTES", 200_000)
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 16)
    monkeypatch.setattr(Log, "put_chunk", put_slowly)
    with closing(World(0)) as world:
        world.timeline.run_until(42.0)
        monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 190_000)
        world.timeline.run_until(200.0)
        assert b"hocket/snapshot" in world.store.pasts[-1]


def test_two_drafts_of_one_position_are_never_mixed() -> None:
    async def story() -> None:
        first, second = Log(store := MemoryStore()), Log(store)
        assert await first.begin_snapshot(Manifest(), 5)
        assert await first.put_chunk(5, 0, b"first")
        assert await second.begin_snapshot(Manifest(), 5, again=True)
        assert await second.load_snapshot(Manifest(5, 1)) is None
        assert not await first.put_chunk(5, 1, b"late")
        assert not await first.publish_snapshot(Manifest(5, 1))
        assert await second.publish_snapshot(Manifest(5))
        assert not await first.begin_snapshot(Manifest(), 5, again=True)
        assert not await first.begin_snapshot(Manifest(5), 5, again=True)

    asyncio.run(story())


def test_nor_does_a_member_that_is_behind_give_the_draft_that_was_replaced() -> None:
    async def story() -> None:
        behind, site = Log(MemoryStore()), Driver()
        [chunk] = snapshot.encode(site.state)
        assert await behind.begin_snapshot(Manifest(), 5)
        assert await behind.put_chunk(5, 0, seal_chunk(chunk))
        assert await behind.load_snapshot(published := Manifest(5, 1)) is None
        assert await behind.publish_snapshot(published)
        assert await behind.load_snapshot(published)

    asyncio.run(story())


def test_a_deposed_writer_can_neither_add_to_its_draft_nor_harm_the_next() -> None:
    async def story() -> None:
        log, none = Log(MemoryStore()), Manifest()
        assert await log.begin_snapshot(none, 5)
        assert await log.put_chunk(5, 0, b"old")
        assert await log.begin_snapshot(none, 9)
        assert not await log.put_chunk(5, 1, b"late")
        assert not await log.publish_snapshot(Manifest(5, 1))
        assert not await log.begin_snapshot(none, 6)
        assert not await log.begin_snapshot(none, 9)
        assert await log.publish_snapshot(Manifest(9))
        assert not await log.begin_snapshot(none, 12), "that would delete the published one"

    asyncio.run(story())


def test_a_replica_does_other_work_between_the_chunks_that_it_loads(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 16)
    chunks = [zlib.compress(chunk) for chunk in snapshot.encode(Driver().state)]
    unread = iter(chunks)

    manifest = Manifest(position=1, chunks=len(chunks))

    async def peek(*ranges: Range) -> Mock:
        values = (
            msgpack.encode(manifest) if each == Range(MANIFEST_KEY) else next(unread)
            for each in ranges
        )
        return Mock(ranges=[[Mock(value=value)] for value in values])

    async def count_turns() -> int:
        turns = 0
        loading = asyncio.create_task(Log(Mock(peek=peek)).load_snapshot(manifest))
        while not loading.done():
            await asyncio.sleep(0)
            turns += 1
        assert loading.result()
        return turns

    assert asyncio.run(count_turns()) >= len(chunks) > 10
