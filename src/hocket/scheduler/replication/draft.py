"""The writing of one snapshot's chunks, many at a time.

A write takes several turns of the event loop, and a full site has over a thousand chunks. One after
another, they would take minutes on a busy leader. But the log's entries queue behind them in the
store. So the *window* of writes under way grows by one with each that succeeds, and halves with
each that gets no answer.

Each chunk is a write of its own, since the store keeps its latest writes in memory by their number.
"""

import asyncio
from contextlib import suppress
from typing import Self

from hocket.scheduler.replication.log import Log, Manifest
from hocket.scheduler.timeouts import SNAPSHOT_CHECK_S
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import seal_chunk

WIDEST_WINDOW = 48  # each write has a connection, and aiohttp makes 100 at most
MOST_BYTES_AT_ONCE = 1_000_000  # as stored


class Superseded(Exception):
    """A later draft has replaced this one."""


class Draft:
    """Once its block has ended with no exception, every chunk is in the store."""

    def __init__(self, log: Log, position: int) -> None:
        self.manifest = Manifest(position)
        self._log = log
        self._window = 1
        self._writes: dict[asyncio.Task[None], int] = {}  # under way, and their bytes

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        try:
            while self._writes and not kind:
                await self._await_one()
        finally:
            for write in self._writes:
                if not (write.cancel() or write.cancelled()):
                    write.exception()  # the first is enough

    @property
    def has_room(self) -> bool:
        return len(self._writes) < self._window and sum(self._writes.values()) < MOST_BYTES_AT_ONCE

    async def until_room(self) -> None:
        self._reap()
        while not self.has_room:
            await self._await_one()

    def add(self, chunk: bytes) -> None:
        so_far, value = self.manifest, seal_chunk(chunk)
        self._writes[asyncio.create_task(self._insist(so_far.chunks, value))] = len(value)
        self.manifest = Manifest(so_far.position, so_far.chunks + 1, so_far.size_bytes + len(chunk))

    async def _await_one(self) -> None:
        await asyncio.wait(self._writes, return_when=asyncio.FIRST_COMPLETED)
        self._reap()

    def _reap(self) -> None:
        for write in [write for write in self._writes if write.done()]:
            del self._writes[write]
            write.result()

    async def _insist(self, number: int, value: bytes) -> None:
        """Starting over would waste the chunks so far."""
        while True:
            with suppress(OutcomeUnknown):
                if not await self._log.put_chunk(self.manifest.position, number, value):
                    raise Superseded
                self._window = min(self._window + 1, WIDEST_WINDOW)
                return
            self._window = max(1, self._window // 2)
            await asyncio.sleep(SNAPSHOT_CHECK_S)
