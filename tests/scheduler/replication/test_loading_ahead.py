"""While the store comes up, a replica loads the snapshot on its own disk, but does not trust it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.replication import loading
from hocket.scheduler.replication.log import Log, Manifest
from hocket.store.client import Item
from hocket.store.layout import Damaged, chunk_key, seal_chunk
from hocket.store.managed.disk import DATABASE, MemberDisk
from hocket.store.managed.last_snapshot import last_snapshot
from hocket.store.opening import STORE_FOLDER, stop_member
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import contents
from tests.scheduler.served import MemoryStore
from tests.store.members import running_members


@pytest.fixture(autouse=True)
def fed(monkeypatch) -> list[bytes]:
    """The chunks that have been loaded. The process is idle."""

    def feed(loader, chunk):
        chunks.append(chunk)
        real(loader, chunk)

    async def others_work(*_):
        await asyncio.sleep(0)

    real, chunks = snapshot.Loader.feed, []
    monkeypatch.setattr(snapshot.Loader, "feed", feed)
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 256)
    monkeypatch.setattr(loading, "_others_work", others_work)
    return chunks


def state_of(*commands):
    site = Driver()
    for command in commands:
        site.submit(JobSpec((command,)))
    return site.state


def stored(state):
    position, chunks = state.ledger.position, list(snapshot.encode(state))
    items = [Item(chunk_key(position, n), seal_chunk(it)) for n, it in enumerate(chunks)]
    return Manifest(position, len(chunks), sum(map(len, chunks))), items


async def publish(store, manifest, items):
    log = Log(store)
    assert await log.begin_snapshot(await log.manifest(), manifest.position)
    for number, item in enumerate(items):
        assert await log.put_chunk(manifest.position, number, item.value)
    assert await log.publish_snapshot(manifest)
    log.before_loading = AsyncMock()
    return log


@pytest.mark.parametrize("jobs", [3, 30])
@pytest.mark.parametrize("turns", [0, 2, 1000])
def test_no_chunk_is_loaded_twice_whenever_the_store_comes_up(fed, jobs, turns):
    async def story():
        manifest, items = stored(state := state_of(*"x" * jobs))
        log = await publish(MemoryStore(), manifest, items)
        ahead = asyncio.create_task(log.load_ahead(manifest, items))
        for _ in range(turns):
            await asyncio.sleep(0)
        assert len(fed) == min(len(items), turns * loading.CHUNKS_A_STEP)
        assert contents(await log.load_snapshot(manifest)) == contents(state)
        await ahead
        assert len(fed) == len(items) and log.before_loading.await_count == 1

    asyncio.run(story())


@pytest.mark.parametrize("disk", ["of another past", "stale", "damaged", "no snapshot at all"])
def test_what_the_store_does_not_have_counts_for_nothing(disk):
    async def story():
        manifest, items = stored(state := state_of("a", "b"))
        log = await publish(MemoryStore(), manifest, items)
        its_manifest, its_items = stored(state_of("a") if disk == "stale" else state_of("a", "c"))
        if disk == "damaged":
            its_items[3] = Item(its_items[3].key, b"noise")
        if disk == "no snapshot at all":
            its_items = [Item(it.key, seal_chunk(b"\0\0\0\2\x09?")) for it in its_items]
        await log.load_ahead(its_manifest, its_items)
        assert contents(await log.load_snapshot(manifest)) == contents(state)
        log.before_loading.assert_awaited_with(manifest.position, [it.value for it in items])

    asyncio.run(story())


def test_damage_that_the_store_shares_is_told():
    async def story():
        manifest, items = stored(state_of("a", "b"))
        items[3] = Item(items[3].key, b"noise")
        log = await publish(MemoryStore(), manifest, items)
        await log.load_ahead(manifest, items)
        with pytest.raises(Damaged, match="wrong checksum"):
            await log.load_snapshot(manifest)

    asyncio.run(story())


def test_a_stopped_members_disk_gives_the_latest_snapshot_and_no_draft(tmp_path):
    async def story():
        async with running_members(tmp_path, count=1) as members:
            await publish(members.store, *stored(state_of("a")))
            log = await publish(members.store, *(latest := stored(state_of("a", "b"))))
            assert await log.begin_snapshot(latest[0], 99) and await log.put_chunk(99, 0, b"draft")
            folder = members.disk(0) / STORE_FOLDER
            assert last_snapshot(folder) is None, "it runs"
            await members.stop_replica(0)
            await stop_member(folder.parent, 60.0)
        assert last_snapshot(folder) == latest
        (MemberDisk(folder).current() / DATABASE).write_bytes(b"noise")
        assert last_snapshot(folder) is None is last_snapshot(tmp_path / "empty")

    asyncio.run(story())
