"""This replica's own stalls, in which it could hear nobody. They count against no other replica.

A long entry stalls all replicas together. Each would otherwise wake to find the others silent, with
their greetings still unread.
"""

import math
from collections import deque

from hocket.scheduler.timeouts import STALL_S, now_s

STALLS_KEPT = 8  # so a replica that does little but stall still comes to its verdicts


class Stalls:
    def __init__(self) -> None:
        self.ran_s = math.inf  # when the event loop last showed that it turns
        self._past = deque[tuple[float, float]](maxlen=STALLS_KEPT)  # the latest first

    def note_turn(self) -> None:
        """Call it at each heartbeat."""
        if now_s() > self.ran_s + STALL_S:
            self._past.appendleft((self.ran_s + STALL_S, now_s()))
        self.ran_s = now_s()

    def listening_since_s(self, for_s: float) -> float:
        """The moment since which this replica has been listening for so long."""
        since_s = min(now_s(), self.ran_s + STALL_S) - for_s
        for began_s, ended_s in self._past:
            if ended_s <= since_s:
                break
            since_s -= ended_s - began_s
        return since_s
