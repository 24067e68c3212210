"""A clock that all of a job's servers share, by which its first failure is found.

A crash follows its cause within milliseconds, so one server's wrong clock would blame the wrong
rank. Each shim therefore measures its clock against its parent's in a tree, whose root is the
job's first server.
"""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from hocket.agent.shim.orders import Json, Orders
from hocket.agent.shim.peers import calling
from hocket.agent.timeouts import CLOCK_EVERY_S, ENDING_POLL_S, PEER_AGREES_S, PEER_ANSWERS_S

_CHILDREN = 16
_SAMPLES = 5


class JobClock:
    def __init__(self, orders: Orders) -> None:
        self.is_over = threading.Event()
        self._orders = orders
        self._origin_s = time.time() - time.monotonic()
        self._error_s = math.inf if orders["node_rank"] else 0.0  # of that origin, at most
        self._measured_by_s = 0.0  # for so long, a failure awaits the first measurement

    def now_s(self) -> float:
        """For a failure. The server's own clock is the more exact, unless it is shown wrong."""
        own_s, steady_s = time.time(), time.monotonic()
        while self._error_s == math.inf and time.monotonic() < self._measured_by_s:
            time.sleep(ENDING_POLL_S)
        shared_s = self._origin_s + steady_s
        return own_s if abs(own_s - shared_s) <= self._error_s else shared_s

    def hear(self, body: Json) -> Json:
        return {"now_s": self._origin_s + time.monotonic(), "error_s": self._error_s}

    def keep_in_step(self) -> None:
        """For a thread of its own."""
        parent, pause_s = (self._orders["node_rank"] - 1) // _CHILDREN, 0.0
        self._measured_by_s = time.monotonic() + PEER_ANSWERS_S * bool(self._orders["peers"])
        while parent >= 0 and self._orders["peers"] and not self.is_over.wait(pause_s):
            pause_s = min(2 * pause_s or PEER_AGREES_S, CLOCK_EVERY_S)
            with suppress(Exception), calling(self._orders, "clock", PEER_ANSWERS_S) as call:
                self.measure(lambda: call([parent], {})[parent])
                pause_s = pause_s if self._error_s == math.inf else CLOCK_EVERY_S

    def measure(self, ask_parent: Callable[[], Json]) -> None:
        def sample() -> tuple[float, float]:
            asked_s, answer = time.monotonic(), ask_parent()
            half_s = (time.monotonic() - asked_s) / 2
            return answer["error_s"] + half_s, answer["now_s"] - asked_s - half_s

        self._error_s, self._origin_s = min(sample() for _ in range(_SAMPLES))
