"""Visits many servers a slice at a time, so that heartbeats and requests go on in between."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Iterable

SERVERS_A_TURN = 128  # of the event loop
LIGHT_VISITS = 8  # count as one. Or the first servers' answers would hold up the others' orders


class FanOut:
    def __init__(self, visit: Callable[[int], bool | None], pause_s: float = 0.0) -> None:
        """`visit` may say that it was light, since it sent little. A pause precedes each slice."""
        self._pause_s = pause_s
        self._visit = visit
        self._waiting = OrderedDict[int, None]()
        self._is_scheduled = False

    def add(self, servers: Iterable[int]) -> None:
        """Visits the first slice at once, so a narrow job never waits behind a wide one."""
        ordered, at_once = sorted(servers), 0 if self._pause_s else SERVERS_A_TURN
        self._waiting.update(dict.fromkeys(ordered[at_once:]))
        self._schedule()
        for server in ordered[:at_once]:
            self._visit(server)

    def _schedule(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            loop = asyncio.get_running_loop()
            if self._pause_s:
                loop.call_later(self._pause_s, self._take_turn)
            else:
                loop.call_soon(self._take_turn)

    def _take_turn(self) -> None:
        left = SERVERS_A_TURN * LIGHT_VISITS
        try:
            while self._waiting and left > 0:
                is_light = self._visit(self._waiting.popitem(last=False)[0])
                left -= 1 if is_light else LIGHT_VISITS
        finally:
            self._is_scheduled = False
            self._schedule()
