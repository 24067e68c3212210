"""The calendar, as a planner goes by it.

At any moment it *closes* some servers to a job, which then count as if the job excluded them. That
changes only when a reservation begins or ends, or comes too near for the job to be gone in time.
The stretches in between are the job's *phases*. `kinds` follows those for all jobs.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import fit
from hocket.model.calendar import Reservation, own_of
from hocket.model.job import Request
from hocket.model.server_set import NONE, ServerSet
from hocket.planner.masks import all_of

DECIDING_S = 5.0  # for a start to reach the log, where it is judged again
ANSWERS_KEPT = 4096

_Moment = tuple[float, float]  # a date, and how far ahead the clock is that goes by it


class Phase(NamedTuple):
    since_s: float
    until_s: float
    closed: ServerSet
    closes_s: float  # when further servers are closed to the job


class OwnEntries:
    """One pool's part of a calendar. An entry's servers are numbered anew only if they change."""

    def __init__(self, pool: str, own_numbers: Mapping[int, int]) -> None:
        self._pool, self._own_numbers = pool, own_numbers
        self._servers: dict[tuple[str | None, str | None], str | None] = {}

    def of(self, entries: Iterable[Reservation]) -> tuple[Reservation, ...]:
        known, self._servers, own = self._servers, {}, []
        for entry in entries:
            if (key := (entry.servers, entry.pool)) not in known:
                known[key] = entry.within(self._pool, self._own_numbers).servers
            self._servers[key] = known[key]
            own.append(replace(entry, servers=known[key]))
        return tuple(own)


class Calendar:
    def __init__(self, scene: fit.Scene, min_run_s: float) -> None:
        self._scene, self._min_run_s = scene, min_run_s
        self.now_s = -math.inf
        self._closed: dict[object, ServerSet] = {}  # see `closed_to`
        self.note(())

    def note(self, entries: tuple[Reservation, ...]) -> None:
        """Also when servers have been added."""
        self._closed.clear()  # for a copy of this calendar, which keeps the old entries
        self.entries, self._closed = entries, {}
        self._starts = _in_order((it.start_s, it) for it in entries)
        self._ends = _in_order((it.end_s, it) for it in entries)
        # Another pool's entries have no servers here.
        self._closings = _in_order((it.start_s, it) for it in entries if it.servers != "")

    def kind_of(self, request: Request) -> object:
        """Jobs for which this is the same have the same phases, whatever is entered later."""
        if not request.reservation:
            return self.lead_s(request), bound_as(request)
        meant = tuple(it.first_job for it in self.entries if it.is_meant_by(request))
        whose = request.reservation, meant, request.tenant, request.user
        return self.lead_s(request), bound_as(request), whose

    def is_reserved(self, request: Request) -> bool:
        return bool(request.reservation and own_of(request, self.entries, self.now_s))

    def marked(self, request: Request) -> Request:
        """The request as it stands until its `next_turn_s`."""
        closed = self.closed_to(request, self.now_s)
        return replace(request, closed=closed, reserved=self.is_reserved(request))

    def next_turn_s(self, request: Request) -> float:
        """When its present phase ends."""
        return self._turn_after_s(request, self.now_s) if self.entries else math.inf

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
        lead_s, since_s = self.lead_s(request), now_s
        while since_s < math.inf:
            until_s = self._turn_after_s(request, since_s)
            closes_s = _first_after_s(self._closings, lead_s, since_s)
            yield Phase(since_s, until_s, self.closed_to(request, since_s), closes_s)
            since_s = until_s

    def lead_s(self, request: Request) -> float:
        """So long before an entry begins, its servers are closed to the job."""
        return request.least.stay_s(self._min_run_s) + DECIDING_S

    def _turn_after_s(self, request: Request, at_s: float) -> float:
        turn_s = min(
            _first_after_s(self._starts, self.lead_s(request), at_s),
            _first_after_s(self._ends, 0.0, at_s),
        )
        if not request.reservation:
            return turn_s
        own = _in_order((it.start_s, it) for it in self.entries if it.name == request.reservation)
        return min(turn_s, _first_after_s(own, 0.0, at_s))

    def closed_to(self, request: Request, at_s: float) -> ServerSet:
        """`fit` is asked once for all jobs to which the same entries are near, and not yet over."""
        if not self.entries:
            return NONE
        lead_s = self.lead_s(request)
        near = bisect_left(self._starts, True, key=lambda it: it[0] - lead_s > at_s + it[1])
        over = bisect_left(self._ends, True, key=lambda it: it[0] > at_s + it[1])
        own = own_of(request, self.entries, -math.inf) if request.reservation else None
        key = near, over, bound_as(request), own and (own.name, at_s)
        if (closed := self._closed.get(key)) is None:
            if len(self._closed) >= ANSWERS_KEPT:
                self._closed.clear()
            scene = self._scene._replace(calendar=self.entries, now_s=at_s, stay_s=lead_s)
            closed = self._closed[key] = all_of(fit.bars(request, scene, "calendar"))
        return closed


def bound_as(request: Request) -> object:
    """What decides which kinds of entry bind a job."""
    return request.borrow, request.needs_its_limit


def _in_order(dates_s: Iterator[tuple[float, Reservation]]) -> list[_Moment]:
    moments = ((at_s, ahead_s) for at_s, entry in dates_s for ahead_s in entry.clocks_s)
    return sorted(moments, key=lambda it: it[0] - it[1])


def _first_after_s(moments: list[_Moment], lead_s: float, after_s: float) -> float:
    """Of the times that are so long before these moments."""

    def time_s(moment: _Moment) -> float:
        return moment[0] - lead_s - moment[1]

    place = bisect_right(moments, after_s, key=time_s)
    return time_s(moments[place]) if place < len(moments) else math.inf
