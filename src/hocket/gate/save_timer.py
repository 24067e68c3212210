"""When a job should save although nobody asks, so that a fault loses little. Standard library only.

Hocket advises an interval at the start of each attempt, when it may only guess how long a save
stalls the job. So each save is timed, and the interval is worked out anew.
"""

import math
import os
import statistics
import time
from collections import deque

SAVE_EVERY_VARIABLE = "HOCKET_SAVE_EVERY_S"  # 0: never
FAULT_EVERY_VARIABLE = "HOCKET_FAULT_EVERY_S"  # unset if the user chose the interval

SHORTEST_INTERVAL_S = 60.0
STALLS_KEPT = 5
NOTABLE_CHANGE = 1.25  # a smaller one in the stall is not worth an entry in the scheduler's log


def best_interval_s(stall_s: float, fault_every_s: float) -> float:
    """Young's: saves then cost as much time as faults do, and their sum is least."""
    return max(SHORTEST_INTERVAL_S, stall_s, math.sqrt(2 * stall_s * fault_every_s))


class SaveTimer:
    def __init__(self) -> None:
        self.stall_s = 0.0  # about what a save has taken; 0 until one has
        self._every_s = _seconds(SAVE_EVERY_VARIABLE) or math.inf
        self._fault_every_s = _seconds(FAULT_EVERY_VARIABLE)
        self._stalls_s: deque[float] = deque(maxlen=STALLS_KEPT)
        self.restart()

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._due_s

    def restart(self, within_s: float = math.inf) -> None:
        self._due_s = time.monotonic() + min(self._every_s, within_s)

    def note_stall(self, stall_s: float) -> None:
        self._stalls_s.append(stall_s)
        usual_s = statistics.median(self._stalls_s)
        if not self.stall_s / NOTABLE_CHANGE <= usual_s <= self.stall_s * NOTABLE_CHANGE:
            self.stall_s = usual_s
        if self._fault_every_s and self._every_s < math.inf:
            self._every_s = best_interval_s(usual_s, self._fault_every_s)


def _seconds(variable: str) -> float:
    text = os.environ.get(variable) or "0"
    try:
        if (seconds := float(text)) >= 0:
            return seconds
    except ValueError:
        pass
    raise ValueError(f"{variable} must be a number of seconds, or 0 for never, and not {text!r}")
