"""What readers need of the state, kept up so that a read costs what has changed since the last.

An entry only notes which parts of an index are stale. Those are worked out again before the next
read, a slice at a time. A reader reads the log first and then awaits `current`, so its answer is
as linearizable as one that is made from the state itself. An index is no part of the state: each
replica has its own, and builds it anew after loading a snapshot.
"""

import asyncio
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Generic, Self, TypeVar

from hocket.scheduler.api.shares import ITEMS_A_SLICE
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import INDEX_REST_S
from hocket.scheduler.turns import next_slice
from hocket.site.containment import contained

SPARE = 0.5  # the thread has time to spare while it works for less than this share
NEWS_COST = 5  # what a part costs that `_spend` makes dearer, usually at most

Part = TypeVar("Part")


class Index(ABC, Generic[Part]):
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._of: State | None = None  # none: it must begin again
        self._stale: dict[Part, None] = {}  # the last is renewed first
        self._left = 0  # how many were stale after the last slice
        self._allowance = 0  # what is left of the present slice
        self._work: asyncio.Task[None] | None = None
        replica.listeners.append(self._changed)

    @property
    def state(self) -> State:
        return self._replica.state

    async def current(self) -> Self:
        """It holds for the state until the caller next waits.

        A backlog is worked off in one task, which outlives its readers and is charged to none.
        """
        while (self._work and not self._work.done()) or not self._gain():
            if not self._work or self._work.done():
                self._work = asyncio.create_task(self._catch_up())
            await asyncio.shield(self._work)
        return self

    async def renew_in_spare_time(self) -> None:
        """After a start, the log, the agents and the planner need the thread more."""
        while self._replica.rush.is_on or not self.renew_some():
            is_busy = True
            while is_busy:
                began_s, used_s = time.monotonic(), time.thread_time()
                await asyncio.sleep(INDEX_REST_S)
                is_busy = time.thread_time() - used_s > SPARE * (time.monotonic() - began_s)

    def renew_some(self, most: int = ITEMS_A_SLICE) -> bool:
        """Returns whether it is then current."""
        if self._of is not (state := self.state):
            self._stale = dict.fromkeys(reversed(list(self._begin())))
        self._of = None  # for good, if this raises
        self._allowance = most
        while self._stale and self._allowance > 0:
            self._allowance -= 1
            self._renew(self._stale.popitem()[0])
        self._of, self._left = state, len(self._stale)
        if not self._stale:
            self._stale = {}  # or it would keep the room of its largest backlog
        return not self._stale

    def outdate(self, parts: Iterable[Part]) -> None:
        self._stale.update(dict.fromkeys(parts))

    def _spend(self, parts: int) -> None:
        """The part at hand costs as much as so many more."""
        self._allowance -= parts

    async def _catch_up(self) -> None:
        while not self._gain():
            await next_slice()

    def _gain(self) -> bool:
        """Renews a slice more than has gone stale meanwhile, so no flood keeps a reader waiting."""
        news = max(0, len(self._stale) - self._left) if self._work and not self._work.done() else 0
        return self.renew_some(ITEMS_A_SLICE + NEWS_COST * news * (self._of is self.state))

    @contained("note what an entry changed for readers")
    def _changed(self, changes: Changes | None) -> None:
        state, was_of, self._of = self.state, self._of, None
        is_unread = len(self._stale) > 2 * (len(state.jobs) + len(state.servers)) + ITEMS_A_SLICE
        parts = self._touched(changes) if changes and was_of is state and not is_unread else None
        if parts is not None:
            self.outdate(parts)
            self._of = state

    @abstractmethod
    def _begin(self) -> Iterable[Part]:
        """Forgets everything, and returns all the parts."""

    @abstractmethod
    def _touched(self, changes: Changes) -> Iterable[Part] | None:
        """The parts that an entry may have changed. None if it must begin again."""

    @abstractmethod
    def _renew(self, part: Part) -> None: ...
