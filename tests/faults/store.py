"""Looking at the store's members, and filling the store, with a replica's credentials."""

import asyncio
from contextlib import suppress

from hocket.scheduler.store.client import Delete, Operation, Put, Store
from hocket.scheduler.store.gateway import Gateway, OutcomeUnknown, StoreFull
from hocket.scheduler.store.member.peers import Peers
from hocket.scheduler.store.member.rules import View, leading
from hocket.site.config import Site
from hocket.site.tls import store_context

BALLAST_BYTES = 1_000_000
MOST_TRIES = 200


def voters(site: Site) -> set[int]:
    """The members that vote, and know of a leader."""

    async def look() -> View:
        gateway = Gateway(store_context(site, 0))
        async with gateway.session:
            return await Peers(gateway.session, site).view()

    return set(leading(asyncio.run(look())))


def fill(site: Site) -> bool:
    """Whether the store came to say that it is full."""
    for number in range(MOST_TRIES):
        try:
            _write(site, Put(b"ballast/%d" % number, bytes(BALLAST_BYTES)), number)
        except StoreFull:
            return True
        except OutcomeUnknown:
            continue
    return False


def make_room(site: Site) -> None:
    for number in range(MOST_TRIES):
        with suppress(OutcomeUnknown):
            _write(site, Delete(b"ballast/", b"ballast0"), number)
            return


def _write(site: Site, operation: Operation, turn: int) -> None:
    async def write() -> None:
        gateway = Gateway(store_context(site, 0))
        async with gateway.session:
            member = site.store_urls[turn % len(site.store_urls)]
            await Store(gateway, [member]).transact([], [operation])

    asyncio.run(write())
