"""The log lacks a revocation, and so does the disk of a replica that then starts.

A restore has forgotten it, or it was made while the store had no quorum.
"""

import asyncio
import shutil
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from hocket.model import routes
from hocket.scheduler.service import ReplicaSettings, serve
from hocket.site.authenticator import revoke
from hocket.site.config import Site
from hocket.site.create import create_site, export_site, local_replicas
from hocket.site.identity import Identity
from hocket.site.tls import client_context, store_context
from hocket.store.gateway import Gateway
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.supervisor import Supervisor
from tests.scheduler.served import CLUSTER, MemoryStore, Served, request
from tests.waiting import eventually

ALICE, BOB = Identity("user", "alice"), Identity("user", "bob")


def answer_to(site: Site, who: Identity) -> int | None:
    address = site.replicas[0]
    connection = HTTPSConnection(address.host, address.api_port, context=client_context(site, who))
    with suppress(OSError), closing(connection):
        return request(connection, "GET", routes.WHOAMI.path)[0]
    return None


@pytest.mark.parametrize("restored_s", [1_000, 0], ids=["restore", "outage"])
def test_it_serves_nobody_until_it_knows_what_most_replicas_have_revoked(
    tmp_path: Path, restored_s: int
) -> None:
    site = create_site(tmp_path / "site", CLUSTER, local_replicas(3), users=["alice", "bob"])
    old = export_site(site, Identity.replica(0), tmp_path / "old")
    revoke(site, [BOB])
    store = MemoryStore()
    store.restored_s = restored_s

    async def scene() -> None:
        settings = ReplicaSettings(old, 0, old.folder / "data", "best-fit", False, lambda _: None)
        serving = asyncio.create_task(serve(settings, CLUSTER, store, stop := asyncio.Event()))
        gateway = Gateway(store_context(site, 1))
        try:
            assert await asyncio.to_thread(eventually, lambda: answer_to(site, BOB)) == 503
            async with Supervisor(site, 1, tmp_path / "disk", gateway, QUOTA_BYTES).serving():
                await asyncio.to_thread(eventually, lambda: answer_to(site, ALICE) == 200)
                assert await asyncio.to_thread(answer_to, site, BOB) == 401
        finally:
            stop.set()
            await serving
            await gateway.session.close()

    uvloop.run(scene())


def test_nor_does_one_on_a_site_with_its_own_etcd_serve_the_revoked(tmp_path: Path) -> None:
    """The other replica has the file, but a store of its own, so that it cannot tell the log."""
    site = Served(tmp_path / "site", 3).site
    old = replace(site, folder=shutil.copytree(site.folder, tmp_path / "old"))
    revoke(site, [BOB])

    async def scene() -> None:
        async with asyncio.TaskGroup() as tasks:

            def start(folder: Site, replica: int, store: MemoryStore) -> None:
                settings = ReplicaSettings(
                    folder,
                    replica,
                    folder.folder / f"data-{replica}",
                    "best-fit",
                    False,
                    lambda _: None,
                )
                tasks.create_task(serve(settings, CLUSTER, store, stop))

            stop, apart = asyncio.Event(), MemoryStore()
            apart.restored_s = 1_000  # so that its entries are not taken over either
            start(old, 0, MemoryStore())
            assert await asyncio.to_thread(eventually, lambda: answer_to(site, BOB)) == 503
            start(site, 1, apart)
            await asyncio.to_thread(eventually, lambda: answer_to(site, ALICE) == 200)
            assert await asyncio.to_thread(answer_to, site, BOB) == 401
            stop.set()

    uvloop.run(scene())
