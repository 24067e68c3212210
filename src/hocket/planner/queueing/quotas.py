"""A tenant's line for its quota, and backfill within it.

`Planner.quota_lines` alone says who stands in the line, in which order, and who claims. Starts,
stops and the other pools all go by that, so quota that is freed for a job goes to that job.

The first claim that finds too little *reserves* the moment at which time limits will have freed
enough. A later job *passes* it only if it will be gone by then, or fits in what the reservation
leaves over. So no job is put off by a later one that keeps within those bounds, and large jobs do
not starve.
"""

import heapq
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from hocket.model.job import Request

NO_LIMIT_S = 30 * 86_400.0  # after which a reservation counts on a job that has no time limit

End = tuple[float, int]  # when so many accelerators come back


class InLine(NamedTuple):
    request: Request
    claims: bool = True  # so that later jobs may not have its part
    is_here: bool = True  # and not in another pool


def end_of(request: Request, start_s: float) -> End:
    return counted_on_s(request.killed_s(start_s), start_s), request.accelerators


def counted_on_s(killed_s: float, start_s: float) -> float:
    return killed_s if killed_s < math.inf else start_s + NO_LIMIT_S


class QuotaLine:
    """One tenant's claims, at one moment."""

    def __init__(self, left: float, running: Callable[[], Iterable[End]], now_s: float) -> None:
        self.left = left  # that no job holds or claims
        self._running, self._now_s = running, now_s
        self._claims: list[End] = []
        self._reserved_s: float | None = None
        self._spare = 0.0  # what is left over then

    @property
    def is_blocked(self) -> bool:
        return self._reserved_s is not None

    def reserve(self, request: Request) -> None:
        """One that has a range reserves its least. If limits free too little, nobody passes."""
        self._reserved_s, self._spare = self._now_s, self.left - request.fewest
        heapq.heapify(ends := [*self._running(), *self._claims] if self.left > 0 else [])
        while ends:
            at_s, accelerators = heapq.heappop(ends)
            if self._spare >= 0 and at_s > self._reserved_s:
                break
            self._reserved_s, self._spare = max(at_s, self._now_s), self._spare + accelerators
        if self._spare < 0:
            self.close()

    def close(self) -> None:
        """Nobody passes after this."""
        self._reserved_s, self._spare = -math.inf, 0.0

    def lets_pass(self, request: Request) -> bool:
        return request.accelerators <= self.left and self._outlasting(request) <= self._spare

    def claim(self, request: Request) -> None:
        self.left -= request.accelerators
        self._spare -= self._outlasting(request)
        self._claims.append(end_of(request, self._now_s))

    def _outlasting(self, request: Request) -> int:
        if self._reserved_s is None:
            return 0
        return request.accelerators * (request.killed_s(self._now_s) > self._reserved_s)
