"""When a training will end, by the steps that it says are left. Standard library only."""

import math
from typing import NamedTuple

SHORTEST_S = 10.0  # over which a pace is measured
NOTABLE_S, NOTABLE_SHARE = 30.0, 0.05  # of the time left: a smaller change is no news


class _Mark(NamedTuple):
    at_s: float
    steps_left: float


class Pace:
    """It goes by the latter half or more of the run, so slow first steps soon cease to count."""

    def __init__(self) -> None:
        self.ends_s = 0.0  # 0 until it is known
        self._marks: list[_Mark] = []  # the pace is that since the first, of two at most
        self._began_s, self._steps_left = 0.0, -math.inf

    def note(self, steps_left: float, now_s: float) -> None:
        now = _Mark(now_s, max(0.0, steps_left))
        if not math.isfinite(steps_left):
            return
        if now.steps_left > self._steps_left:  # another training begins
            self._marks, self._began_s = [now], now.at_s
        self._steps_left, since = now.steps_left, self._marks[0]
        if now.at_s - since.at_s < SHORTEST_S or now.steps_left == since.steps_left:
            return
        left_s = now.steps_left * (now.at_s - since.at_s) / (since.steps_left - now.steps_left)
        if abs(now.at_s + left_s - self.ends_s) > max(NOTABLE_S, NOTABLE_SHARE * left_s):
            self.ends_s = now.at_s + left_s
        if now.at_s - self._began_s >= 2 * (self._marks[-1].at_s - self._began_s):
            self._marks = [self._marks[-1], now]
