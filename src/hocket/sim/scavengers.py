"""Slurm with a quota on each account, and a scavenger QOS that is preempted and requeued.

A setting has three words. docs/workloads.md says what they mean.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice, product

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import Decision, Ended
from hocket.planner.compiled import Ints
from hocket.planner.job import Job
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.lender import Lender
from hocket.planner.lending.vacancies import Vacant
from hocket.planner.policies.baselines import BACKFILL_DEPTH
from hocket.planner.policies.nested import Nested
from hocket.planner.policies.reservations import ByCount

SETTINGS = [
    "-".join(words)
    for words in product(("reserve", "skip"), ("any", "racks"), ("any", "racks", "1h"))
]
PATIENCE_S = {"any": 0.0, "1h": 3600.0, "racks": np.inf}  # of a borrower, for the fewest racks


class Scavenging(Nested):
    def __init__(self, cluster: Cluster, queue: str, owners: str, borrowers: str) -> None:
        super().__init__(cluster, by_racks=True)
        self._reserves, self._seeks_racks = queue == "reserve", owners == "racks"
        self._lend_with(_Scavengers(self, PATIENCE_S[borrowers]))
        self._borrowers = self.lender.borrowers
        self._out: set[Job] = set()  # the borrowers that were counted out for the last owner

    def _for_owners(self, now_s: float) -> list[Decision]:
        self.catch_up(now_s)
        self._leads, self.busy, has_news, self._has_news = True, False, self._has_news, False
        lines = defaultdict[str, list[Request]](list)
        for request in self.queue if has_news else ():
            lines[request.tenant].append(request)
        allowed = (each for line in lines.values() for each in self._allowed(line, now_s))
        return [start for each in allowed if self._fits(each) for start in self.start(each, now_s)]

    def _allowed(self, line: list[Request], now_s: float) -> Iterator[Request]:
        """Of one tenant's, those that its quota lets start. Each is started before the next."""
        reservation = None
        for request in line[: BACKFILL_DEPTH + 1]:
            if self.within_quota(request):
                is_gone = not reservation or now_s + self._limit_s(request) <= reservation.at_s
                if is_gone or (reservation and reservation.spares(request)):
                    yield request
            elif self._reserves and not reservation:
                own = self._running_of.get(request.tenant, {}).values()
                limits, left = (
                    sorted(map(self._freed_by_limit, own)),
                    self._quota_left(request.tenant),
                )
                reservation = ByCount(request, int(left), limits, now_s)

    def choose(self, request: Request) -> list[int]:
        """Borrowers are counted out, the youngest first."""
        slots, borrowers, free = self.slots, self._borrowers, self.slots.free_counts.copy()
        staying = [job for name, job in borrowers.running.items() if not borrowers.is_leaving(name)]
        leaving = [job for name, job in borrowers.running.items() if borrowers.is_leaving(name)]
        youngest = sorted(staying, key=lambda job: job.started_s, reverse=True)
        self._out = {*leaving}
        for job in staying:
            free[list(job.placement.servers)] -= len(job.placement.slots)
        is_fussy = self._seeks_racks and self._is_compact(request, slots.idle_counts)
        for job in youngest:
            if self._holds(request, free, is_fussy):
                break
            free[list(job.placement.servers)] += len(job.placement.slots)
            self._out.add(job)
        if request.accelerators < slots.width and len(
            shared := _shared(request, free, slots.width)
        ):
            return [int(shared[free[shared].argmin()])]
        return self.on(request, ByRack(slots, free == slots.width))

    def on(self, request: Request, offered: Sequence[list[int]]) -> list[int]:
        return self._select(list(offered), request)

    def is_compact(self, request: Request, by_rack: Ints) -> bool:
        return self._is_compact(request, by_rack)

    def _holds(self, request: Request, free: Ints, is_fussy: bool) -> bool:
        slots = self.slots
        if request.accelerators < slots.width:
            return bool(free.max() >= request.accelerators)
        by_rack = np.bincount(slots.rack_of[free == slots.width], minlength=len(slots.idle))
        return (self._is_compact if is_fussy else self._has_shape)(request, by_rack)

    def _placement(self, request: Request, servers: list[int]) -> Placement:
        placement, borrowers = super()._placement(request, servers), self._borrowers
        if request.accelerators >= self.slots.width:
            return placement
        rows = borrowers.rows_on(servers)
        costs_s = np.zeros(len(borrowers.rows))
        costs_s[rows] = [1e9 * (job not in self._out) for job in borrowers.jobs_in(rows.tolist())]
        _, own = borrowers.cheapest_slots(servers[0], request.accelerators, costs_s)
        return replace(placement, slots=tuple(own))


class _Scavengers(Lender):
    def __init__(self, planner: Scavenging, patience_s: float) -> None:
        super().__init__(planner.slots, planner.calendar, planner._scene)
        self._planner, self._patience_s = planner, patience_s
        self._queued_s: dict[str, float] = {}  # of those that have run

    def _end(self, job: Job, ended: Ended | None) -> None:
        super()._end(job, ended)
        self._queued_s[job.request.name] = ended.at_s if ended else self._now_s

    def _front(self) -> list[Request]:
        return list(islice(self.queue, BACKFILL_DEPTH))

    def _order(self, request: Request) -> tuple[float, ...]:
        return (-request.accelerators if self._patience_s else 0,)

    def _try(self, request: Request, offered: Vacant) -> Job | None:
        waited_s = self._now_s - self._queued_s.get(request.name, request.submit_s)
        if waited_s < self._patience_s and not self._planner.is_compact(request, offered.counts):
            return None
        return self._start(request, self._planner.on(request, offered))


def _shared(request: Request, free: Ints, width: int) -> Ints:
    return np.flatnonzero((free >= request.accelerators) & (free < width))
