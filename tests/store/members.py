"""Real etcd members under real supervisors, all in the test's own event loop."""

import asyncio
import contextlib
import os
import shutil
import signal
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

from hocket.model.cluster import Cluster
from hocket.site.create import create_site, local_replicas
from hocket.site.tls import store_context
from hocket.store.client import Operation, Put, Range, Store, TxnResult
from hocket.store.gateway import Gateway, OutcomeUnknown
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.process import Etcd
from hocket.store.managed.rules import Running, View, leading
from hocket.store.opening import open_store, stop_member

DEADLINE_S = 90.0


class Members:
    def __init__(self, folder: Path, count: int, quota_bytes: int, trust_disks: bool) -> None:
        cluster, replicas = Cluster.regular(1, 1), local_replicas(count)
        self.site = create_site(folder / "site", cluster, replicas, trust_disks=trust_disks)
        self.all = range(count)
        self.gateway = Gateway(store_context(self.site, 0))
        self.peers = Supervisors(self.gateway.session, self.site)
        self.store = self.new_client()
        self._folder = folder
        self._quota_bytes = quota_bytes
        self._replicas = [contextlib.AsyncExitStack() for _ in self.all]

    def new_client(self) -> Store:
        return Store(self.gateway, self.site.store_urls)

    def disk(self, member: int) -> Path:
        return self._folder / f"disk{member}"

    def pid(self, member: int) -> int:
        (etcd,) = Etcd.find(self.disk(member))
        return etcd.pid

    def signal(self, member: int, how: signal.Signals) -> None:
        os.kill(self.pid(member), how)

    async def start(self, *members: int) -> None:
        for member in members:
            opening = open_store(
                self.site,
                member,
                self.disk(member),
                keep_member=True,
                quota_bytes=self._quota_bytes,
            )
            await self._replicas[member].enter_async_context(opening)

    async def stop_replica(self, *members: int) -> None:
        for member in members:
            await self._replicas[member].aclose()

    async def kill(self, *members: int) -> None:
        await self.stop_replica(*members)
        await asyncio.gather(*(stop_member(self.disk(member)) for member in members))

    def copy_disk(self, member: int) -> Path:
        copy = self._folder / f"old{member}"
        self.signal(member, signal.SIGSTOP)
        shutil.copytree(self.disk(member), copy, ignore=shutil.ignore_patterns("*.tmp"))
        self.signal(member, signal.SIGCONT)
        return copy

    def swap_disk(self, member: int, copy: Path | None) -> None:
        shutil.rmtree(self.disk(member))
        if copy:
            copy.rename(self.disk(member))

    async def make_leader(self, member: int) -> None:
        async with asyncio.timeout(DEADLINE_S):
            while True:
                with contextlib.suppress(OutcomeUnknown):
                    status = await self._ask(member, "maintenance/status", {})
                    if status["leader"] == (target := status["header"]["member_id"]):
                        return
                    for other in set(self.all) - {member}:
                        with contextlib.suppress(OutcomeUnknown):  # only the leader can
                            path = "maintenance/transfer-leadership"
                            await self._ask(other, path, {"targetID": target})
                await asyncio.sleep(0.05)

    async def _ask(self, member: int, path: str, request: object) -> Any:
        return await self.gateway.call(self.site.store_urls[member], path, request, dict, 3.0)

    async def until(self, holds: Callable[[View], object]) -> None:
        async with asyncio.timeout(DEADLINE_S):
            while not holds(await self._own_statuses()):  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    async def _own_statuses(self) -> View:
        """No hearsay, which may still show a slow member as it was before it was killed."""
        reports = await asyncio.gather(*map(self.peers.report, self.all))
        return [report.status if report and not report.fault else None for report in reports]

    async def until_voting(self, *members: int) -> None:
        def are_voting(view: View) -> bool:
            newest = {status.generation for status in leading(view).values()}
            return all(
                isinstance(status, Running)
                and status.standing == "voter"
                and status.generation in newest
                for status in (view[member] for member in members)
            )

        await self.until(are_voting)

    async def until_saying(self, member: int, words: str) -> None:
        async with asyncio.timeout(DEADLINE_S):
            while not ((report := await self.peers.report(member)) and words in report.note):  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    async def insist(self, *operations: Operation) -> TxnResult:
        async with asyncio.timeout(DEADLINE_S):
            while True:
                with contextlib.suppress(OutcomeUnknown):
                    return await self.store.transact([], operations)
                await asyncio.sleep(0.05)

    async def write(self, *numbers: int) -> None:
        for number in numbers:
            await self.insist(Put(b"n/%06d" % number, b"x"))

    async def written(self) -> list[int]:
        return [int(item.key[2:]) for item in (await self.insist(Range(b"n/", b"n0"))).ranges[0]]


@contextlib.asynccontextmanager
async def running_members(
    folder: Path, count: int = 3, quota_bytes: int = QUOTA_BYTES, trust_disks: bool = False
) -> AsyncIterator[Members]:
    members = Members(folder, count, quota_bytes, trust_disks)
    async with members.gateway.session:
        try:
            await members.start(*members.all)
            await members.until_voting(*members.all)
            yield members
        finally:
            await members.kill(*members.all)
