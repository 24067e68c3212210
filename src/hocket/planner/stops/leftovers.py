"""The idle servers that complete no segment of a waiting job.

A job that is stopped for that one may be able to start again on them at once. It then does not
wait, and puts to work servers that stood idle, so such jobs are stopped first.
"""

from hocket.model.job import Request
from hocket.planner.slots import Slots
from hocket.planner.stops.occupants import Occupant

MOVED = 0.3  # what the cost of such a stop counts


class Leftovers:
    def __init__(self, slots: Slots, claimant: Request) -> None:
        self._slots, self._by_rack = slots, slots.idle_counts % claimant.segment
        self._room: dict[int, int] = {}  # by segment

    def hold(self, request: Request) -> bool:
        if request.segment not in self._room:
            self._room[request.segment] = self._slots.most_for(request, self._by_rack)
        return self._slots.servers_for(request.accelerators) <= self._room[request.segment]

    def priced(self, occupant: Occupant) -> Occupant:
        moves = occupant.jobs and self.hold(occupant.jobs[0].request)
        return occupant._replace(cost_s=MOVED * occupant.cost_s) if moves else occupant
