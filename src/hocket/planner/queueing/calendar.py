"""The calendar, as a planner goes by it.

At any moment it *closes* some servers to a job, which then count as if the job excluded them. That
changes only when a reservation begins or ends, or comes too near for the job to be gone in time.
The stretches in between are the job's *phases*. Each job is looked at again when its phase ends.
"""

import heapq
import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import fit
from hocket.model.calendar import Reservation, own_of
from hocket.model.job import Request

DECIDING_S = 5.0  # for a start to reach the log, where it is judged again
OUTDATED_KEPT = 256  # looks


class Phase(NamedTuple):
    since_s: float
    until_s: float
    closed: frozenset[int]
    closes_s: float  # when further servers are closed to the job


class Calendar:
    def __init__(self, scene: fit.Scene, min_run_s: float) -> None:
        self._scene, self._min_run_s = scene, min_run_s
        self.entries: tuple[Reservation, ...] = ()
        self._looks: list[tuple[float, str]] = []  # a heap of `_look_s`, some outdated
        self._look_s: dict[str, float] = {}  # by job, when its phase ends
        self._is_stale = False  # every job must be looked at again
        self.now_s = -math.inf

    def note(self, entries: tuple[Reservation, ...]) -> None:
        """Also when servers have been added."""
        self._is_stale |= bool(entries or self.entries)
        self.entries, self._looks, self._look_s = entries, [], {}

    def forget(self, name: str) -> None:
        self._look_s.pop(name, None)
        if len(self._looks) > 2 * len(self._look_s) + OUTDATED_KEPT:
            self._looks = sorted((at_s, job) for job, at_s in self._look_s.items())

    def advance(self, now_s: float, everybody: Iterable[str]) -> list[str]:
        """The jobs whose phase has ended, or all of them if the calendar has changed."""
        names = list(everybody) if self._is_stale else []
        self.now_s, self._is_stale = now_s, False
        while self._looks and self._looks[0][0] <= self.now_s:
            at_s, name = heapq.heappop(self._looks)
            if self._look_s.get(name) == at_s:
                del self._look_s[name]
                names.append(name)
        return names

    def marked(self, request: Request) -> Request:
        """The request as it stands now. `advance` names the job once that is out of date."""
        if not (self.entries or request.closed or request.reserved):
            return request
        name, now_s = request.name, self.now_s
        next_s = min((at_s for at_s in self._turns_s(request) if at_s > now_s), default=None)
        if next_s is not None and self._look_s.get(name) != next_s:
            self._look_s[name] = next_s
            heapq.heappush(self._looks, (next_s, name))
        closed = self.closed_to(request, now_s)
        reserved = own_of(request, self.entries, now_s) is not None
        is_same = closed is request.closed or not (closed or request.closed)
        if is_same and reserved == request.reserved:
            return request
        return replace(request, closed=closed, reserved=reserved)

    def narrowed(self, request: Request) -> Request:
        """With only those sizes of its range that end as timely as the largest."""
        fixed = replace(request, min_accelerators=0)
        closed = self.closed_to(fixed, self.now_s)

        def is_worse(size: int) -> bool:
            return len(self.closed_to(fixed.at_size(size), self.now_s)) > len(closed)

        fewest = request.sizes[bisect_left(request.sizes, True, key=is_worse) - 1]
        return replace(request, min_accelerators=fewest, closed=closed)

    def phases(self, request: Request, now_s: float) -> Iterator[Phase]:
        """From the present one on."""
        lead_s = self.lead_s(request)
        here = (it for it in self.entries if it.servers != "")  # another pool's have none
        closings_s = [it.start_s - lead_s - ahead for it in here for ahead in it.clocks_s]
        turns_s = sorted({at_s for at_s in self._turns_s(request) if at_s > now_s})
        for since_s, until_s in pairwise([now_s, *turns_s, math.inf]):
            closes_s = min((at_s for at_s in closings_s if at_s > since_s), default=math.inf)
            yield Phase(since_s, until_s, self.closed_to(request, since_s), closes_s)

    def lead_s(self, request: Request) -> float:
        """So long before an entry begins, its servers are closed to the job."""
        return request.least.stay_s(self._min_run_s) + DECIDING_S

    def _turns_s(self, request: Request) -> Iterator[float]:
        lead_s = self.lead_s(request)
        for each in self.entries:
            for ahead_s in each.clocks_s:
                yield from (each.start_s - lead_s - ahead_s, each.end_s - ahead_s)
                if each.name == request.reservation:
                    yield each.start_s - ahead_s

    def closed_to(self, request: Request, at_s: float) -> frozenset[int]:
        scene = self._scene._replace(calendar=self.entries, now_s=at_s, stay_s=self.lead_s(request))
        return fit.barred(request, scene, "calendar")
