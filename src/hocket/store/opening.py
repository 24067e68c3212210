"""Where a replica gets its store."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from pathlib import Path

from hocket.site.config import Site
from hocket.site.tls import store_context
from hocket.store.client import Store
from hocket.store.gateway import Gateway
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.process import Etcd, folder_of
from hocket.store.managed.supervisor import Supervisor
from hocket.store.programs import find_programs
from hocket.store.timeouts import CANCEL_AGAIN_S, ETCD_GRACE_S

STORE_FOLDER = "store"  # in a replica's data folder


@contextlib.asynccontextmanager
async def open_store(
    site: Site,
    replica: int,
    data_folder: Path,
    *,
    keep_member: bool = False,
    quota_bytes: int = QUOTA_BYTES,
) -> AsyncIterator[Store]:
    """A client, at once, though its requests fail until the store has a leader.

    Unless the site has an etcd of its own, this replica's member is supervised meanwhile. The
    member outlives a replica that crashes and, with `keep_member`, one that is stopped.
    """
    gateway = Gateway(store_context(site, replica))
    async with gateway.session:
        if site.store_endpoints:
            yield Store(gateway, site.store_endpoints, is_managed=False)
            return
        find_programs()
        endpoints = site.store_urls
        supervisor = Supervisor(site, replica, data_folder / STORE_FOLDER, gateway, quota_bytes)
        async with supervisor.serving():
            supervising = asyncio.create_task(supervisor.run())
            try:
                yield Store(gateway, endpoints[replica:] + endpoints[:replica])
            finally:
                while supervising.cancel():  # again, if an error in tidying up took its place
                    await asyncio.wait([supervising], timeout=CANCEL_AGAIN_S)
                if not keep_member:
                    await stop_member(data_folder, ETCD_GRACE_S)


def data_folder_of(site: Site, replica: int) -> Path | None:
    """That of a replica whose member runs on this machine."""
    owners = {0, os.getuid(), site.store_credentials_file(replica).stat().st_uid}
    folder = folder_of(site.replicas[replica].store_url, owners)
    return folder and folder.parents[1]


async def stop_member(data_folder: Path, grace_s: float = 0.0) -> bool:
    """End the member that a replica left running, and say whether there was one."""
    found = Etcd.find(data_folder / STORE_FOLDER)
    for etcd in found:
        await etcd.stop(grace_s)
    return bool(found)
