"""How the calendar bears on estimated starts, which count accelerators and not servers."""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from hocket.model.job import Request
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.slots import Slots

PHASES = 4000  # that are looked ahead, for all kinds of job together; each kind's last one holds on


class Opening(NamedTuple):
    """What is open to some jobs, after so long and until their next opening."""

    wait_s: float
    jobs: list[int]  # by their places
    most: int  # the accelerators that they could ever have
    barred: int  # those that are free at present, on servers that are closed to them

    def needed(self, job: Request) -> float:
        """How many must be free, for the job to start."""
        return (
            min(job.accelerators, self.most) + self.barred if job.fewest <= self.most else math.inf
        )


def openings(
    waiting: Sequence[Request], calendar: Calendar, slots: Slots, now_s: float
) -> list[Opening]:
    """The last comes first."""
    kinds = defaultdict[object, list[int]](list)
    for place, job in enumerate(waiting if calendar.entries else ()):
        kinds[calendar.lead_s(job), job.reserved and job.reservation, _needs(job)].append(place)
    found, rooms = [], dict[object, tuple[int, int]]()
    for places in kinds.values():
        job = waiting[places[0]]
        for phase in islice(calendar.phases(job, now_s), PHASES // len(kinds)):
            if (key := (phase.closed, _needs(job))) not in rooms:
                idle = int((slots.idle_counts - slots.idle_counts_but(phase.closed)).sum())
                rooms[key] = slots.most_ever(replace(job, closed=phase.closed)), idle * slots.width
            found.append(Opening(phase.since_s - now_s, places, *rooms[key]))
    return sorted(found, key=lambda each: -each.wait_s)


def _needs(job: Request) -> object:
    return job.exclude, job.too_small, job.segment, job.needs_its_limit
