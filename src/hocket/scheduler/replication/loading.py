"""The loading of one snapshot, a chunk at a time.

After a blackout the store takes seconds to come up, in which the replica's thread has little to do.
So it begins to load the snapshot that its own member's disk has. That disk is not trusted: the work
counts only if the store then has the very same chunks.
"""

import asyncio
import time
from collections.abc import Iterator

from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.core.state.state import State
from hocket.scheduler.timeouts import LULL_S, SPARE_REST_S, SPARE_USE_S
from hocket.store.client import Item
from hocket.store.layout import Damaged, Manifest, open_chunk

CHUNKS_A_STEP = 2  # each takes about 3 ms


def opened(manifest: Manifest, stored: list[Item]) -> Iterator[bytes]:
    """One at a time, since together they are seven times as large."""
    size_bytes = 0
    for item in stored:
        size_bytes += len(chunk := open_chunk(item.key, item.value))
        yield chunk
    if size_bytes < manifest.size_bytes:
        raise Damaged("the store's snapshot is shorter than its manifest says")


class Loading:
    def __init__(self, manifest: Manifest, stored: list[Item]) -> None:
        self.source = manifest, stored
        self._chunks = opened(manifest, stored)
        self._loader = Loader()
        self._error: Exception | None = None  # of the steps in spare time
        self.has_spare_time = True

    async def in_spare_time(self) -> None:
        """The member's supervisor shares this process, and takes thousands of turns of the event
        loop to make or pass on a seed. So this rests while anything else works."""
        try:
            while self.has_spare_time and all(self._step() for _ in range(CHUNKS_A_STEP)):
                while await _others_work(SPARE_REST_S, SPARE_USE_S) and self.has_spare_time:
                    pass
        except Exception as error:
            self._error = error

    async def finish(self) -> State:
        self.has_spare_time = False
        if self._error:
            raise self._error
        while self._step():  # noqa: ASYNC110 (so that requests are answered meanwhile)
            await asyncio.sleep(0)
        return self._loader.finish()

    def _step(self) -> bool:
        if (chunk := next(self._chunks, None)) is not None:
            self._loader.feed(chunk)
        return chunk is not None


async def until_idle() -> None:
    """At first the supervisors examine their disks and agree, which all else waits for."""
    while await _others_work(LULL_S, LULL_S / 2):
        pass


async def _others_work(rest_s: float, idle_s: float) -> bool:
    used_s = time.process_time()
    await asyncio.sleep(rest_s)
    return time.process_time() - used_s > idle_s
