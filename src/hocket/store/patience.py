"""Deadlines that leave out the time in which this process was itself held up.

On a busy machine it would otherwise take a sound member for silent, with its answer still unread.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from hocket.store.timeouts import OWN_TICK_S


class _Countdown:
    """No closure, since one that calls itself is a cycle, and is left to the garbage collector."""

    def __init__(self, timeout: asyncio.Timeout, ticks: int) -> None:
        self._timeout = timeout
        self._tick(ticks)

    def _tick(self, left: int) -> None:
        loop = asyncio.get_running_loop()
        if left:
            self.timer = loop.call_later(OWN_TICK_S, self._tick, left - 1)
        else:
            self._timeout.reschedule(loop.time())


@contextlib.asynccontextmanager
async def own_timeout(own_s: float) -> AsyncIterator[None]:
    """Raises `TimeoutError` after so many ticks, of which a pause of any length is one."""
    async with asyncio.timeout(None) as timeout:
        countdown = _Countdown(timeout, max(1, round(own_s / OWN_TICK_S)))
        try:
            yield
        finally:
            countdown.timer.cancel()
