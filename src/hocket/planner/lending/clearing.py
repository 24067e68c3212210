"""Evicting small borrowers, so that a larger one can use vacant servers that fit no waiting job.

Nobody knows how long those would stay vacant. So this is done once they have stood for about as
long as it costs, which is never much worse than knowing. Only a larger job takes a borrower's
place, and never one of a lower priority, so evictions cannot go in circles.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hocket.model.job import LEAVING_SLACK_S, Request
from hocket.model.plan import Placement
from hocket.model.planning import Stop
from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.job import Job
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.slots import Slots

EVERY_S = 120.0
SIZES = 3  # the smallest of those that do not fit, for which it is tried
SERVERS = 16  # likewise, for a job within one
MOST_EVICTED = 16  # borrowers, for one
STAYS = 2.0  # times as long as they have been: for so long servers are expected to stay vacant
LEAST_GAIN = 0.02  # of the pool: fewer servers than that soon come into use by themselves
EXPOSURE = 0.2  # of its time: what a borrower that cannot save is expected to lose


class _Clearing(NamedTuple):
    request: Request
    evicted: list[Job]
    offered: Flags  # by server, what the job could then have
    gained: float  # servers' worth of work
    cost_s: float  # in server-seconds


class Clearer:
    def __init__(
        self,
        slots: Slots,
        borrowers: Borrowers,
        open_to: Callable[[Request], Flags],
        risk: Callable[[Request], float],
        lost_on: Callable[[Request, ByRack], float],
    ) -> None:
        self._slots, self._borrowers = slots, borrowers
        self._open_to, self._risk, self._lost_on = open_to, risk, lost_on
        self.for_job: str | None = None  # until that has had its chance to start
        self._evicted: list[Job] = []
        self._stops: list[Stop] = []
        self._looked_s = -math.inf
        self._scattered_s = (
            math.inf
        )  # since when vacant slots have been enough, but on no one server

    def take_stops(self) -> list[Stop]:
        stops, self._stops = self._stops, []
        return stops

    def is_under_way(self, now_s: float) -> bool:
        """No borrower starts meanwhile, or it would take what is being cleared."""
        return any(
            self._borrowers.running.get(job.request.name) is job
            and abs(now_s - self._looked_s) < job.request.grace_s + LEAVING_SLACK_S
            for job in self._evicted
        )

    def is_due(self, vacant_since_s: Floats, now_s: float) -> bool:
        stood = np.count_nonzero(vacant_since_s <= now_s - EVERY_S)
        is_enough = bool(stood > LEAST_GAIN * self._slots.usable_servers)
        return is_enough and abs(now_s - self._looked_s) >= EVERY_S

    def clear(self, waiting: Sequence[Request], vacant_since_s: Floats, now_s: float) -> None:
        """For one of these, which are in order."""
        slots, self._looked_s, self._evicted = self._slots, now_s, []
        stood_s = now_s - np.sort(vacant_since_s[np.isfinite(vacant_since_s)])
        by_size = {job.fewest: job.least for job in reversed(waiting)}
        sizes = sorted(size for size in by_size if size > len(stood_s) * slots.width)

        def gain_s(clearing: _Clearing, lost: float = 0.0) -> float:
            gained = min(clearing.gained - lost, len(stood_s))
            if gained < LEAST_GAIN * slots.usable_servers:
                return 0.0
            return float(STAYS * gained * stood_s[int(gained // 2)] - clearing.cost_s)

        found = (each for size in sizes[:SIZES] for each in self._clearings(by_size[size], now_s))
        if (best := max(found, key=gain_s, default=None)) is None or gain_s(best) <= 0:
            return
        if gain_s(best, self._lost_on(best.request, ByRack(slots, best.offered))) > 0:
            self._evict(best.evicted, best.request)

    def gather(self, waiting: Sequence[Request], now_s: float) -> None:
        """Likewise within servers: small borrowers move to other servers' vacant slots."""
        slots, borrowers, vacant = self._slots, self._borrowers, self._borrowers.vacant_slots()
        on_one, in_all = int(vacant.max()), int(vacant.sum())
        small = [job for job in waiting if on_one < job.accelerators <= in_all]
        self._scattered_s = min(self._scattered_s, now_s) if small else math.inf
        if not small or abs(now_s - self._looked_s) < EVERY_S:
            return
        request, costs_s = min(small, key=lambda job: job.accelerators), borrowers.costs_s(now_s)
        self._looked_s, wanted = now_s, request.accelerators
        servers = np.flatnonzero(
            self._open_to(request) & (vacant > 0) & (slots.free_counts >= wanted)
        )
        options = (
            (*borrowers.cheapest_slots(server, wanted, costs_s), server)
            for server in servers[np.argsort(-vacant[servers], kind="stable")[:SERVERS]].tolist()
        )
        gain_s = STAYS * wanted / slots.width * (now_s - self._scattered_s)
        for cost_s, own, server in sorted(options):
            jobs = borrowers.jobs_in(borrowers.rows_at(Placement((server,), tuple(own))).tolist())
            elsewhere = np.delete(vacant, server)
            if (
                cost_s < gain_s
                and all(_yields(it, request, now_s) for it in jobs)
                and _fit(jobs, elsewhere)
            ):
                self._evict(jobs, request)
                self._scattered_s = math.inf
                return

    def _evict(self, jobs: list[Job], request: Request) -> None:
        self.for_job, self._evicted = request.name, jobs
        self._stops += (Stop(job.request.name, "room", request.name) for job in jobs)

    def _clearings(self, request: Request, now_s: float) -> Iterator[_Clearing]:
        slots, borrowers, costs_s = self._slots, self._borrowers, self._borrowers.costs_s(now_s)
        is_open, wanted = (
            self._open_to(request) & slots.is_idle,
            slots.servers_for(request.accelerators),
        )
        vacant = is_open & (borrowers.lent == 0)
        lent = np.flatnonzero(is_open & ~vacant)
        holders = borrowers.holder[lent].max(axis=1)  # one of each server's
        freed = np.bincount(holders, minlength=len(costs_s))
        for chosen in _covers(freed, costs_s, wanted - int(vacant.sum()), wanted):
            offered, servers = vacant.copy(), lent[np.isin(holders, chosen)]
            offered[servers], rows = True, borrowers.rows_on(servers)
            jobs = borrowers.jobs_in(rows.tolist())
            if len(jobs) <= MOST_EVICTED and all(_yields(it, request, now_s) for it in jobs):
                gained = self._worth(request) - sum(self._worth(job.request) for job in jobs)
                cost_s = costs_s[rows].sum() + gained * borrowers.rows["leave_s"][rows].max()
                yield _Clearing(request, jobs, offered, gained, float(cost_s))

    def _worth(self, request: Request) -> float:
        return request.accelerators / self._slots.width * (1 - EXPOSURE * self._risk(request))


def _yields(job: Job, to: Request, now_s: float) -> bool:
    """The start of one that has only just been placed may not be in the log."""
    is_less = job.request.priority <= to.priority and job.request.accelerators < to.accelerators
    return is_less and job.started_s < now_s


def _fit(jobs: list[Job], vacant: Ints) -> bool:
    for size in sorted((job.request.accelerators for job in jobs), reverse=True):
        if not len(roomy := np.flatnonzero(vacant >= size)):
            return False
        vacant[roomy[vacant[roomy].argmin()]] -= size
    return True


def _covers(freed: Ints, costs_s: Floats, missing: int, wanted: int) -> Iterator[Ints]:
    """Rows that free enough: the cheapest that does so alone, and the cheapest of the smaller."""
    if len(alone := np.flatnonzero((freed >= missing) & (freed < wanted))):
        yield alone[[(costs_s[alone] / (wanted - freed[alone])).argmin()]]
    smaller = np.flatnonzero((freed > 0) & (freed < missing))
    smaller = smaller[(costs_s[smaller] / freed[smaller]).argsort(kind="stable")[:MOST_EVICTED]]
    if (enough := int(freed[smaller].cumsum().searchsorted(missing))) < len(smaller):
        yield smaller[: enough + 1]
