"""Writes the agent's own log and audit file from a thread.

A job can fill or saturate the disk that they go to, or flood the journal that the agent shares with
it, and a write then waits. Lines are dropped once too many are waiting.
"""

import asyncio
import logging
import queue
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from contextlib import suppress

from hocket.agent.timeouts import OWN_LOG_FLUSH_S

MOST_WAITING = 10_000


class BackgroundHandler(logging.Handler):
    def __init__(self, handlers: Sequence[logging.Handler]) -> None:
        super().__init__()
        self._handlers = tuple(handlers)
        self._waiting = queue.Queue[logging.LogRecord | Future[None]](MOST_WAITING)
        threading.Thread(target=self._write, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(queue.Full):
            self._waiting.put_nowait(record)

    async def written(self) -> None:
        """Returns once all lines so far are written, or after `OWN_LOG_FLUSH_S`."""
        done = Future[None]()
        with suppress(queue.Full, TimeoutError):
            self._waiting.put_nowait(done)
            async with asyncio.timeout(OWN_LOG_FLUSH_S):
                await asyncio.wrap_future(done)

    def _write(self) -> None:
        while True:
            item = self._waiting.get()
            if isinstance(item, logging.LogRecord):
                for handler in self._handlers:
                    handler.handle(item)
            elif item.set_running_or_notify_cancel():
                item.set_result(None)
