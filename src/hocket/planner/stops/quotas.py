"""Stops that give an urgent job its tenant's quota, which lower priorities hold.

A quota is shared by all pools, so the jobs that give way may run in any of them. They are stopped
only if the urgent job will then have servers, which are kept for it meanwhile. Without the quota it
cannot gather any, so once it has waited for the site's maximum delay they are stopped all the same.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import takewhile
from typing import NamedTuple

from hocket.model.job import Request
from hocket.planner.job import Job
from hocket.planner.packing.selection import EFFORT
from hocket.planner.packing.window import LEAST_EFFORT, Entry, Window
from hocket.planner.queueing.promise import waiting_since_s
from hocket.planner.queueing.quotas import InLine
from hocket.planner.slots import Slots
from hocket.planner.stops.mover import JOBS_PER_EFFORT, URGENT_RETRY_S, Mover
from hocket.planner.stops.rooms import Rooms


class _Try(NamedTuple):
    at_s: float = -math.inf
    names: frozenset[str] = frozenset()  # of the jobs that waited then


class QuotaStops:
    """For the jobs that wait in one pool."""

    def __init__(
        self,
        slots: Slots,
        window: Window,
        rooms: Rooms,
        mover: Mover,
        held: Counter[str],
        running_of: Mapping[str, Mapping[str, Job]],
        max_delay_s: float,
    ) -> None:
        self._slots, self._window, self._rooms, self._mover = slots, window, rooms, mover
        self._held, self._running_of, self.max_delay_s = held, running_of, max_delay_s
        self.pools: list[QuotaStops] = [self]  # its owner adds any others
        self._tried: dict[str, _Try] = {}  # by tenant
        self._most_effort, self._has_stopped = 0, False  # in this call

    def are_under_way_for(self, request: Request) -> bool:
        """Whether jobs that it outranks are about to give back their part of its quota."""
        leaving = self._leaving()
        return any(it.tenant == request.tenant and it.priority < request.priority for it in leaving)

    def take_back(
        self,
        lines: Mapping[str, list[InLine]],
        with_other_pools: Callable[[list[InLine]], Iterable[InLine]],
        quotas: Mapping[str, int],
    ) -> bool:
        """For the tenants of these lines, whose quotas hold a job back. Says if any is stopped."""
        lowest = min(pool._mover.stoppable.lowest for pool in self.pools)
        urgent = {
            tenant: names
            for tenant, line in lines.items()
            if (names := frozenset(job.name for job, *_ in line if job.priority > lowest))
        }
        self._tried = {tenant: self._tried.get(tenant, _Try()) for tenant in urgent}
        self._most_effort, now_s = self._window.effort + EFFORT, self._window.now_s
        self._has_stopped = False
        for tenant in sorted(urgent, key=lambda each: self._tried[each].at_s):
            tried, names, line = self._tried[tenant], urgent[tenant], lines[tenant]
            is_due = not names <= tried.names or abs(now_s - tried.at_s) >= URGENT_RETRY_S
            if is_due and self._window.effort < self._most_effort:
                self._tried[tenant] = _Try(now_s, names)
                above = takewhile(lambda it: it.request.priority > lowest, with_other_pools(line))
                self._serve(line[0].request, above, quotas[tenant])
        return self._has_stopped

    def _serve(self, first: Request, line: Iterable[InLine], quota: int) -> None:
        """One tenant's jobs, until one must go on waiting, since the later ones wait for it."""
        now_s, tenant = self._window.now_s, first.tenant
        if not (running := self._outranked_by(first)):
            return
        self._mover.retry_s = min(self._mover.retry_s, now_s + URGENT_RETRY_S)
        left = quota - sum(pool._held[tenant] for pool in self.pools)
        left += sum(each.accelerators for each in self._leaving() if each.tenant == tenant)
        for request, claims, is_here in line:
            if request.fewest <= left or not is_here:
                left -= claims * request.up_to(left).accelerators
                continue
            if request is not first and self._window.effort >= self._most_effort:
                self._tried[tenant] = _Try(now_s)  # the next call goes on
                return
            self._window.effort += LEAST_EFFORT + len(running) // JOBS_PER_EFFORT
            lower = {
                job: pool
                for job, pool in running.items()
                if job.request.priority < request.priority
                if pool._mover.stoppable.may_ask(job, now_s)
            }
            largest = request.up_to(left + _held_by(lower))
            for size in {each.accelerators: each for each in (largest, request.least)}.values():
                if going := self._stop_for(size, size.accelerators - left, lower):
                    left += _held_by(going) - size.accelerators
                    self._has_stopped = True
                    break
            else:
                if claims:
                    return

    def _stop_for(
        self, request: Request, missing: int, lower: dict[Job, "QuotaStops"]
    ) -> list[Job]:
        """Returns those of its tenant's jobs that are stopped."""
        slots, mover, now_s = self._slots, self._mover, self._window.now_s
        if not (mover.may_stop_for(request) and (going := mover.stoppable.enough(lower, missing))):
            return []
        if request.name not in self._rooms and not self._keep_slots_beside_others(request):
            entry = Entry(request, slots.servers_for(request.accelerators))
            if room := mover.room_after(entry, [job for job in going if lower[job] is self]):
                self._rooms.keep(request, room.servers)
                mover.stop_for(request, [job for job in room.jobs if job not in lower])
                taken, own = set(room.servers), [job for job in room.jobs if job in lower]
                own += (
                    job
                    for job in going
                    if lower[job] is self and not taken.isdisjoint(job.placement.servers)
                )
                rest = [job for job in going if job not in own]
                going = own + (mover.stoppable.enough(rest, missing - _held_by(own)) or [])
            elif not self._is_overdue(request):
                return []
        for job in going:
            lower[job]._rooms.note_stop(job, now_s)
        mover.stop_for(request, [job for job in going if lower[job] is self])
        mover.stop_elsewhere(request, [job for job in going if lower[job] is not self])
        return going

    def _keep_slots_beside_others(self, request: Request) -> bool:
        server = self._mover.server_to_share(request)
        self._rooms.keep(request, () if server is None else (server,))
        return request.name in self._rooms

    def _is_overdue(self, request: Request) -> bool:
        could_be_first = not (self._slots.is_choosy(request) or self._slots.is_shut_out(request))
        has_waited = self._window.now_s >= waiting_since_s(request) + self.max_delay_s
        return could_be_first and has_waited and request.accelerators == request.fewest

    def _outranked_by(self, request: Request) -> dict[Job, "QuotaStops"]:
        """The stoppable jobs of its tenant, each with its pool."""
        return {
            job: pool
            for pool in self.pools
            for job in pool._running_of.get(request.tenant, {}).values()
            if job.request.stoppable and job.request.priority < request.priority
        }

    def _leaving(self) -> Iterator[Request]:
        return (each.job.request for pool in self.pools for each in pool._rooms.leaving.values())


def _held_by(jobs: Iterable[Job]) -> int:
    return sum(job.request.accelerators for job in jobs)
