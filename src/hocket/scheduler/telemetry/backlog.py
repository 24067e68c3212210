"""Work that nobody waits for, done a little in each turn of the event loop.

An acknowledgement takes about ten turns, and waits in each for whatever else is done in it. In
small slices, most of that work falls into the time in which the replica waits for the store.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

ITEMS_A_TURN = 4
MOST_WAITING = 256  # after a turn, so that it keeps up however long the turns are

Item = TypeVar("Item")


class Backlog(Generic[Item]):
    def __init__(self, handle: Callable[[Item], None]) -> None:
        self._handle = handle
        self._waiting = deque[Item]()
        self._is_scheduled = False

    def add(self, items: Iterable[Item]) -> None:
        self._waiting += items
        self._schedule()

    def _schedule(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._take_turn)

    def _take_turn(self) -> None:
        count = len(self._waiting)
        try:
            for _ in range(max(min(count, ITEMS_A_TURN), count - MOST_WAITING)):
                self._handle(self._waiting.popleft())
        finally:
            self._is_scheduled = False
            self._schedule()
