"""A moved replica's old machine stays out."""

import asyncio
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
import uvloop

from hocket.model.errors import HocketError
from hocket.scheduler.planning.planner_process import HOST
from hocket.scheduler.replication.claim import Claim, ReplicaMoved
from hocket.scheduler.service import ReplicaSettings, serve
from hocket.scheduler.timeouts import until
from hocket.scheduler.transport.proxy_pool import ProxyPool
from hocket.site.authority import issue
from hocket.site.config import load_site
from hocket.site.create import create_site, export_site, local_replicas
from hocket.site.identity import Identity
from hocket.store.client import Range
from hocket.store.gateway import StoreFull
from hocket.store.layout import Holder, claim_key, open_claim
from tests.scheduler.served import CLUSTER, MemoryStore
from tests.waiting import DEADLINE_S


def test_the_old_machine_of_a_moved_replica_never_deposes_the_new(tmp_path: Path) -> None:
    me, store = Identity.replica(0), MemoryStore()
    site = create_site(tmp_path / "site", CLUSTER, local_replicas(1))
    left = export_site(site, me, tmp_path / "left")
    site.site_file.write_text(site.site_file.read_text().replace("127.0.0.1", "127.0.0.2"))
    issue(moved := load_site(site.folder), [me])
    old, new = (
        ReplicaSettings(s, 0, s.folder / "data", "best-fit", False, lambda _: None)
        for s in (left, moved)
    )

    async def story() -> None:
        stop = asyncio.Event()
        serving = asyncio.create_task(serve(new, CLUSTER, store, stop))
        await until(lambda: store.truth.ledger.epoch, DEADLINE_S)
        twin = asyncio.create_task(serve(old, CLUSTER, store, stop))
        await until(lambda: twin.done() or store.truth.ledger.epoch > 1, DEADLINE_S)
        stop.set()
        _, ending = await asyncio.gather(serving, twin, return_exceptions=True)
        assert store.truth.ledger.epoch == 1
        assert isinstance(ending, ExceptionGroup)
        assert ending.subgroup(ReplicaMoved)

    uvloop.run(story())


def test_the_planner_loads_while_the_claim_still_waits_for_the_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Claim, "keep", lambda _: asyncio.Event().wait())
    site = create_site(tmp_path / "site", CLUSTER, local_replicas(1))
    settings = ReplicaSettings(site, 0, site.folder / "data", "best-fit", False, lambda _: None)
    others = set(psutil.Process().children())

    def has_a_planner() -> bool:
        return any(HOST in child.cmdline() for child in set(psutil.Process().children()) - others)

    async def story() -> None:
        stop = asyncio.Event()
        serving = asyncio.create_task(serve(settings, CLUSTER, MemoryStore(), stop))
        await until(has_a_planner, DEADLINE_S)
        assert has_a_planner()
        stop.set()
        await serving

    uvloop.run(story())


def test_a_replica_that_stops_keeps_its_ports_while_a_proxy_may_still_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    site = create_site(tmp_path / "site", CLUSTER, local_replicas(1))
    settings = ReplicaSettings(site, 0, site.folder / "data", "best-fit", False, lambda _: None)
    stop, descriptors = asyncio.Event(), list[int]()

    async def spawn(pool: ProxyPool, *_: object) -> None:
        stop.set()
        try:
            await asyncio.Event().wait()
        finally:
            descriptors.extend(each.listener.fileno() for each in pool._entrances.values())

    monkeypatch.setattr(ProxyPool, "_spawn", spawn)
    uvloop.run(serve(settings, CLUSTER, MemoryStore(), stop))
    assert min(descriptors) >= 0


async def is_granted(store: MemoryStore, host: str, issued_ms: int) -> bool:
    claim = Claim(store, 2, host, issued_ms)
    keeping = asyncio.create_task(claim.keep())
    await until(lambda: keeping.done() or claim.granted.is_set(), DEADLINE_S)
    keeping.cancel()
    with suppress(asyncio.CancelledError, HocketError):
        await keeping
    return claim.granted.is_set()


def test_newer_credentials_take_a_number_from_a_machine_that_still_runs() -> None:
    async def story() -> None:
        store = MemoryStore()
        running = asyncio.create_task(Claim(store, 2, "old", 100).keep())
        assert await is_granted(store, "old", 100), "one machine is no twin of itself"
        assert await is_granted(store, "new", 200)
        with pytest.raises(ReplicaMoved, match="replica 2 has moved to new"):
            await running
        assert not await is_granted(store, "old", 100)
        assert await is_granted(store, "old", 300)

    asyncio.run(story())


def test_older_credentials_of_one_host_are_refused_while_the_newer_are_in_use(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("hocket.scheduler.replication.claim.CLAIM_S", 0.01)

    async def story() -> None:
        store = MemoryStore()
        successor = Claim(store, 2, "head", 100)
        running = asyncio.create_task(successor.keep())
        await successor.granted.wait()
        for _ in range(3):
            assert not await is_granted(store, "head", 50)
        assert not running.done()
        running.cancel()

    asyncio.run(story())


def test_a_replica_whose_old_disk_has_older_credentials_comes_back(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("hocket.scheduler.replication.claim.CLAIM_S", 0.01)

    async def story() -> None:
        store = MemoryStore()
        assert await is_granted(store, "head", 100)
        older = Claim(store, 2, "head", 50)
        running = asyncio.create_task(older.keep())
        await until(lambda: running.done() or older.granted.is_set(), DEADLINE_S)
        assert older.granted.is_set()
        ((claim,),) = (await store.peek(Range(claim_key(2)))).ranges
        assert open_claim(claim.key, claim.value) == Holder(0, 50, "head"), "so that it may join"
        assert await is_granted(store, "head", 100)
        with pytest.raises(ReplicaMoved):
            await running

    asyncio.run(story())


def test_neither_a_full_store_nor_another_sites_backup_shuts_a_replica_out() -> None:
    async def story() -> None:
        store = MemoryStore()
        assert await is_granted(store, "elsewhere", 200)
        store.restored_s, store.failure = 1, StoreFull("no space")
        assert await is_granted(store, "here", 100)

    asyncio.run(story())
