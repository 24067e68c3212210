"""Calls to the agent's disk, which may never return.

Each gets a thread of its own, so a disk that hangs takes none from other work, and does not keep
the agent from exiting. Their number is bounded, since a server whose disk hangs gets no new jobs.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from hocket.agent.timeouts import DISK_AT_START_S, DISK_HUNG_S

Value = TypeVar("Value")


class DiskCalls:
    def __init__(self) -> None:
        self._began_s: dict[object, float] = {}

    @property
    def is_hung(self) -> bool:
        return self._longest_s() > DISK_HUNG_S

    def quick(self, work: Callable[[], Value]) -> asyncio.Future[Value]:
        """Work that a sound disk does at once. The disk counts as hung if it takes long."""
        future = in_own_thread(work)
        self._began_s[future] = time.monotonic()
        future.add_done_callback(self._began_s.pop)
        return future

    async def answers(self, future: asyncio.Future[Value]) -> bool:
        """Waits a little for a `quick` call. A new agent must not stay silent for its disk."""
        await asyncio.wait([future], timeout=max(0.0, DISK_AT_START_S - self._longest_s()))
        return future.done()

    def _longest_s(self) -> float:
        return time.monotonic() - min(self._began_s.values()) if self._began_s else 0.0


def in_own_thread(work: Callable[[], Value]) -> asyncio.Future[Value]:
    future = Future[Value]()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    future.set_running_or_notify_cancel()
    threading.Thread(target=run, daemon=True).start()
    return asyncio.wrap_future(future)
