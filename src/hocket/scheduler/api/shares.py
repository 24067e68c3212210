"""Each person's share of a replica, so that a flood or a stuck client delays only its own user.

A replica is one thread, and serves whatever has arrived in the order it arrived. So it serves only
a few of a person's requests at once. The rest wait, which costs nothing and holds back a sender who
never pauses. A refusal at once would cost nearly as much as an answer, and bring the next request.

A survey reads the whole cluster. A person gets one at a time, and it is made in slices.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from itertools import islice
from typing import TypeVar

from hocket.scheduler.core.commands import Refused

Item = TypeVar("Item")

MOST_OF_A_PERSON = 64
MOST_IN_SERVICE = 4096
WAIT_S = 1.0
ITEMS_A_SLICE = 250


class Shares:
    def __init__(self) -> None:
        self._requests = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MOST_OF_A_PERSON)
        )
        self._surveys = defaultdict[str, asyncio.Semaphore](asyncio.Semaphore)
        self._everyone = asyncio.Semaphore(MOST_IN_SERVICE)

    @asynccontextmanager
    async def service(self, person: str, survey: bool) -> AsyncIterator[None]:
        share = (self._surveys if survey else self._requests)[person]
        await _take(share, f"{person} has too many requests under way")
        try:
            await _take(self._everyone, "this replica has too many requests under way")
            try:
                yield
            finally:
                self._everyone.release()
        finally:
            share.release()


async def _take(room: asyncio.Semaphore, complaint: str) -> None:
    try:
        async with asyncio.timeout(WAIT_S if room.locked() else None):
            await room.acquire()
    except TimeoutError:
        raise Refused("retry_later", complaint) from None


async def in_slices(items: Iterable[Item]) -> AsyncIterator[list[Item]]:
    """The items as of this call, with a turn for everything else after every few."""
    remaining = iter(list(items))
    while some := list(islice(remaining, ITEMS_A_SLICE)):
        yield some
        await asyncio.sleep(0)
