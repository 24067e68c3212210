"""Stops that put idle accelerators to work, though no job is badly placed.

- While jobs wait, a part-used server is *emptied* if its jobs all fit in other servers' free slots.
- While none waits, a job that started below its full size *grows* into the idle servers.

Both are weighed in server-seconds, like every other stop.
"""

from collections import Counter
from typing import NamedTuple

from hocket.model.job import Request
from hocket.planner.estimation.run_times import Departures
from hocket.planner.planner import Job
from hocket.planner.slots import Slots
from hocket.planner.stops.occupants import Occupant, Stoppable


class Growth(NamedTuple):
    gain_s: float
    job: Job
    request: Request  # at its new size


class Tidier:
    def __init__(self, slots: Slots, stoppable: Stoppable, departures: Departures) -> None:
        self._slots, self._stoppable, self._departures = slots, stoppable, departures

    def to_empty(self, now_s: float) -> list[Occupant]:
        """The servers' jobs for which that pays, the best first."""
        slots, width = self._slots, self._slots.width
        free = Counter(map(slots.free_on, slots.shared_with_room(1)))
        if sum(count * servers for count, servers in free.items()) < width:
            return []

        def goes_anywhere(request: Request) -> bool:
            return request.accelerators < width and not (request.is_restricted or request.avoid)

        def gain_s(occupant: Occupant) -> float:
            return float(self._departures.left_s[occupant.servers[0]]) - occupant.cost_s

        occupants = self._stoppable.occupants(Request("", width), goes_anywhere, now_s)
        paying = (each for each in occupants if gain_s(each) > 0 and self._fit(each, free.copy()))
        return sorted(paying, key=gain_s, reverse=True)

    def to_grow(self, now_s: float) -> list[Growth]:
        """The jobs for which that pays, the best first."""
        slots, stoppable, growths = self._slots, self._stoppable, []
        for job in stoppable.jobs.values() if slots.room else ():
            now = job.request
            if (
                now.asked
                and not now.closed
                and stoppable.may_stop(job, now_s, for_its_own_sake=True)
            ):
                more = now.whole.up_to(now.accelerators + slots.room * slots.width)
                left_s = float(self._departures.left_s[job.placement.servers[0]])
                saved_s = left_s * (1 - now.accelerators / more.accelerators)
                gain_s = saved_s * len(job.placement.servers) - stoppable.cost_s(now)
                growths += [Growth(gain_s, job, more)] * (gain_s > 0)
        return sorted(growths, key=lambda each: -each.gain_s)

    def _fit(self, occupant: Occupant, free: Counter[int]) -> bool:
        """`free` counts the part-used servers by their free slots."""
        free[self._slots.free_on(occupant.servers[0])] -= 1
        for size in sorted((job.request.accelerators for job in occupant.jobs), reverse=True):
            if not (tightest := min((count for count in +free if count >= size), default=0)):
                return False
            free.update({tightest: -1, tightest - size: +1})
        return True
