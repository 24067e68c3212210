"""What Slurm's backfill keeps for the first job: the moment at which time limits give it room.

Of each job that would run past that moment, `spares` says whether it may start, and counts it in.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterable

import numpy as np

from hocket.model.job import Request
from hocket.planner.compiled import Floats, Ints
from hocket.planner.slots import Slots


class ByCount:
    """For a job that takes any servers. `limits` are ends and their sizes, soonest first."""

    def __init__(
        self, first: Request, free: int, limits: Iterable[tuple[float, int]], now_s: float
    ) -> None:
        self.at_s = now_s
        for end_s, accelerators in limits:
            if free >= first.accelerators and end_s > self.at_s:
                break
            self.at_s, free = max(end_s, now_s), free + accelerators
        self._spare = free - first.accelerators

    def spares(self, request: Request) -> bool:
        if is_spared := request.accelerators <= self._spare:
            self._spare -= request.accelerators
        return is_spared


class ByShape:
    """For a job that needs its servers in certain racks. `free_s` is by server."""

    def __init__(
        self,
        slots: Slots,
        free_s: Floats,
        holds_first: Callable[[Ints], bool],
        choose: Callable[[Request], list[int]],
    ) -> None:
        self._slots, self._holds_first, self._choose = slots, holds_first, choose
        moments_s = np.unique(free_s[np.isfinite(free_s)]).tolist()
        soonest = bisect_left(moments_s, True, key=lambda at_s: self._is_enough(free_s <= at_s))
        self.at_s: float = moments_s[soonest] if soonest < len(moments_s) else math.inf
        self._free_then = free_s <= self.at_s

    def spares(self, request: Request) -> bool:
        left = self._free_then.copy()
        left[self._choose(request)] = False
        if is_spared := self._is_enough(left):
            self._free_then = left
        return is_spared

    def _is_enough(self, is_free: np.typing.NDArray[np.bool_]) -> bool:
        rack_of, racks = self._slots.rack_of, len(self._slots.idle)
        return self._holds_first(np.bincount(rack_of[is_free], minlength=racks))
