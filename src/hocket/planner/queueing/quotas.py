"""Backfill within a quota.

A tenant's waiting jobs claim its quota in order. The first that finds too little *reserves* the
moment at which time limits will have freed enough. A later job *passes* it only if it will be gone
by then, or fits in what the reservation leaves over. So no job is put off by a later one that keeps
within those bounds, and large jobs do not starve.
"""

import math
from collections.abc import Callable, Iterable

from hocket.model.job import Request

NO_LIMIT_S = 30 * 86_400.0  # after which a reservation counts on a job that has no time limit

End = tuple[float, int]  # when so many accelerators come back


def end_of(request: Request, start_s: float) -> End:
    killed_s = request.killed_s(start_s)
    return killed_s if killed_s < math.inf else start_s + NO_LIMIT_S, request.accelerators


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
        for at_s, accelerators in (
            sorted((*self._running(), *self._claims)) if self.left > 0 else ()
        ):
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
