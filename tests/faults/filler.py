"""Filling the store to its quota with keys that are not Hocket's, and deleting them again."""

import asyncio
import time
from collections.abc import Iterable

from hocket.site.config import Site
from hocket.site.tls import store_context
from hocket.store.client import Delete, Operation, Put, Store
from hocket.store.gateway import Gateway, OutcomeUnknown, StoreFull

PIECE_BYTES = 500_000
MOST_WRITES = 1000
MOST_DELETIONS = 100


def fill_store(site: Site) -> bool:
    """Whether the store came to say that it is full."""
    pieces = (Put(b"filler/%d" % time.time_ns(), bytes(PIECE_BYTES)) for _ in range(MOST_WRITES))
    return asyncio.run(_write(site, pieces, until=StoreFull))


def remove(site: Site) -> None:
    asyncio.run(_write(site, [Delete(b"filler/", b"filler0")] * MOST_DELETIONS, until=type(None)))


async def _write(site: Site, operations: Iterable[Operation], until: type) -> bool:
    """Writes one after another, until one ends with this kind of error."""
    gateway = Gateway(store_context(site, 0))
    async with gateway.session:
        store = Store(gateway, site.store_urls)
        for operation in operations:
            failure = None
            try:
                await store.transact([], [operation])
            except OutcomeUnknown as error:
                failure = error
                await asyncio.sleep(0.1)
            if isinstance(failure, until):
                return True
    return False
