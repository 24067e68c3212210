"""For how long servers have stood idle while jobs waited."""

import numpy as np

from hocket.planner.arrays import lengthened
from hocket.planner.compiled import Floats
from hocket.planner.slots import Slots


class Idleness:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._since_s: Floats = np.zeros(0)  # by server; infinite unless it is idle
        self._stood_s: Floats = np.zeros(0)  # of the idle ones, the longest first
        self._now_s, self._sorted_at = 0.0, -1

    def look(self, now_s: float, is_room_short: bool) -> None:
        is_idle = self._slots.is_idle
        since_s = lengthened(self._since_s, len(is_idle), np.inf).clip(max=now_s)
        self._since_s = np.where(is_idle & is_room_short, since_s, np.inf)
        self._now_s, self._sorted_at = now_s, -1

    def stood_s(self, rank: int) -> float:
        """Of the idle server that so many others have stood idle longer than."""
        if self._sorted_at != self._slots.changes:
            self._sorted_at = self._slots.changes
            is_idle = self._slots.is_idle[: len(self._since_s)]  # less any that were added since
            self._stood_s = (self._now_s - np.sort(self._since_s[is_idle])).clip(0)
        return float(self._stood_s[rank]) if rank < len(self._stood_s) else 0.0
