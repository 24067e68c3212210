"""Deadlines that leave out the time in which this process was itself held up.

On a busy machine it would otherwise take a sound member for silent, with its answer still unread.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from hocket.store.timeouts import OWN_TICK_S


@contextlib.asynccontextmanager
async def own_timeout(own_s: float) -> AsyncIterator[None]:
    """Raises `TimeoutError` after so many ticks, of which a pause of any length is one."""
    loop = asyncio.get_running_loop()
    timer: asyncio.Handle

    def tick(left: int) -> None:
        nonlocal timer
        if left:
            timer = loop.call_later(OWN_TICK_S, tick, left - 1)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        tick(max(1, round(own_s / OWN_TICK_S)))
        try:
            yield
        finally:
            timer.cancel()
