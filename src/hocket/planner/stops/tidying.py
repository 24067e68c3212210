"""Stops that put idle accelerators to work, though no job is badly placed.

- While jobs wait, a part-used server is *emptied* if its jobs all fit in other servers' free slots.
- While none waits, a job that started below its full size *grows* into the idle servers.

Both are weighed in server-seconds, like every other stop, and each job gets a room to start in.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from hocket.model.job import Request
from hocket.planner.estimation.run_times import Departures
from hocket.planner.planner import Job
from hocket.planner.queueing.promise import Promise
from hocket.planner.slots import Slots
from hocket.planner.stops.occupants import Occupant, Stoppable
from hocket.planner.stops.rooms import Rooms

KeepsQuota = Callable[[Request, int], bool]  # if a running job is moved, and takes so many more


class Growth(NamedTuple):
    gain_s: float
    job: Job
    request: Request  # at its new size


class Tidier:
    def __init__(
        self, slots: Slots, rooms: Rooms, stoppable: Stoppable, departures: Departures
    ) -> None:
        self._slots, self._rooms = slots, rooms
        self._stoppable, self._departures = stoppable, departures

    def to_empty(self, promise: Promise, keeps_quota: KeepsQuota, now_s: float) -> dict[int, Job]:
        """The jobs of the server for which that pays best, by the server to which each goes."""
        width = self._slots.width

        def could_move(request: Request) -> bool:
            return request.accelerators < width and keeps_quota(request, 0)

        def gain_s(occupant: Occupant) -> float:
            return float(self._departures.left_s[occupant.servers[0]]) - occupant.cost_s

        occupants = self._stoppable.occupants(Request("", width), could_move, now_s)
        paying = sorted((each for each in occupants if gain_s(each) > 0), key=gain_s, reverse=True)
        being_left = set(self._rooms.slots_being_left() if paying else ())
        moves = (self._new_homes(each, promise, being_left) for each in paying)
        return next(filter(None, moves), {})

    def to_grow(self, keeps_quota: KeepsQuota, now_s: float) -> list[Growth]:
        """The jobs for which that pays, the best first."""
        growths = (self._growth(job, keeps_quota) for job in self._shrunk(now_s))
        return sorted((each for each in growths if each.gain_s > 0), key=lambda each: -each.gain_s)

    def _shrunk(self, now_s: float) -> Iterator[Job]:
        return (
            job
            for job in (self._stoppable.jobs.values() if self._slots.room else ())
            if job.request.asked and not job.request.keeps_its_size
            if job.request.closed.isdisjoint(job.placement.servers)
            if self._stoppable.may_stop(job, now_s, for_its_own_sake=True)
        )

    def _growth(self, job: Job, keeps_quota: KeepsQuota) -> Growth:
        slots, now, servers = self._slots, job.request, job.placement.servers
        idle = slots.idle_counts_but(slots.barred(now))
        own = np.bincount(slots.rack_of[list(servers)], minlength=len(idle))
        most = now.whole.up_to(slots.most_for(now, idle + own) * slots.width)
        sizes = range(most.accelerators, now.accelerators, -now.size_step)
        at = bisect_left(sizes, True, key=lambda size: keeps_quota(now, size - now.accelerators))
        more = most.at_size(sizes[at]) if at < len(sizes) else now
        left_s = float(self._departures.left_s[servers[0]])
        saved_s = left_s * (1 - now.accelerators / more.accelerators)
        return Growth(saved_s * len(servers) - self._stoppable.cost_s(now), job, more)

    def _new_homes(self, occupant: Occupant, promise: Promise, left: set[int]) -> dict[int, Job]:
        """For all of its jobs or for none. They differ, since a server is kept for one job."""
        homes: dict[int, Job] = {}
        for job in sorted(occupant.jobs, key=lambda job: -job.request.accelerators):
            closed = self._slots.avoided(job.request), occupant.servers, homes, left
            shared = promise.shared_for(job.request)
            home = next((it for it in shared if not any(it in each for each in closed)), None)
            if home is None:
                return {}
            homes[home] = job
        is_allowed = all(promise.allows(job.request, list(homes)) for job in occupant.jobs)
        return homes if is_allowed else {}
