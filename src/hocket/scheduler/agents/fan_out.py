"""Visits many servers a slice at a time, so that heartbeats and requests go on in between."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable

from hocket.scheduler.turns import call_as_a_slice

SERVERS_A_TURN = 128  # of the event loop, if each is sent a new launch
NEW_LAUNCH = 4  # its work, with its peers. The first servers' answers would hold up smaller slices
WORK_A_TURN = SERVERS_A_TURN * NEW_LAUNCH


class FanOut:
    def __init__(self, visit: Callable[[int], int], pause_s: float = 0.0) -> None:
        """`visit` returns its work: about one for each launch. A pause precedes each slice."""
        self._pause_s = pause_s
        self._visit = visit
        self._waiting = OrderedDict[int, None]()
        self._is_scheduled = False

    def add(self, servers: Iterable[int]) -> None:
        """Visits a first slice at once, so a narrow job never waits behind a wide one."""
        added = OrderedDict.fromkeys(sorted(servers))
        try:
            self._visit_some(added, 0 if self._pause_s else SERVERS_A_TURN)
        finally:
            self._waiting.update(added)
            self._schedule()

    def _visit_some(self, servers: OrderedDict[int, None], most: int) -> None:
        work = 0
        for _ in range(min(most, len(servers))):
            work += max(1, self._visit(servers.popitem(last=False)[0]))
            if work >= WORK_A_TURN or not servers:
                return

    def _schedule(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            loop = asyncio.get_running_loop()
            if self._pause_s:
                loop.call_later(self._pause_s, self._take_turn)
            else:
                call_as_a_slice(self._take_turn)

    def _take_turn(self) -> None:
        try:
            self._visit_some(self._waiting, WORK_A_TURN)
        finally:
            self._is_scheduled = False
            self._schedule()


class AfterTheRush:
    """Visits that nobody awaits, and that the rush itself often makes needless."""

    def __init__(self, visit: Callable[[int], int], longest_s: float) -> None:
        self.servers: set[int] = set()
        self._fan_out, self._longest_s = FanOut(visit), longest_s
        self._clear_s = -math.inf  # when none last waited

    def sweep(self, is_rushed: bool, now_s: float) -> None:
        if not is_rushed or now_s >= self._clear_s + self._longest_s:
            servers, self.servers, self._clear_s = self.servers, set(), now_s
            self._fan_out.add(servers)
