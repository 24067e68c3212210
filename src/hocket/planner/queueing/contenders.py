"""Which of the foremost jobs contend for servers, where the calendar has a say.

A job that it shuts out for now does not, unless the job is first and will be let in within a day.
That one has a latest start, which later jobs must keep.

A reservation has a queue of its own, which goes before the common one. It has plain backfill: a job
passes one that lacks room only if it will be gone before that has it.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from hocket.model.job import Request
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.promise import Promises
from hocket.planner.slots import Slots


def contenders(
    jobs: Iterable[Request],
    slots: Slots,
    promises: Promises,
    calendar: Calendar,
    within_quota: Callable[[Request], bool],
    now_s: float,
) -> Iterator[Request]:
    """Of these, which are in order."""
    has_first, hopeless_s = False, dict[object, float]()  # by kind, a lead that is too long
    claimed, sure_s = Counter[str | None](), dict[str | None, float]()  # by reservation
    for job in jobs:
        if slots.is_shut_out(job):
            if has_first or slots.is_choosy(job):
                continue
            kind, lead_s = _kind(job), calendar.lead_s(job)
            if kind in hopeless_s and lead_s >= hopeless_s[kind]:
                continue
            if not promises.is_let_in_soon(job, now_s):
                hopeless_s[kind] = lead_s
                continue
        elif job.reserved and within_quota(job):
            if job.reservation in sure_s:
                if job.killed_s(now_s) > sure_s[job.reservation] or job.time_limit_s is None:
                    continue
            elif not _has_room(job, claimed[job.reservation], slots):
                sure_s[job.reservation] = promises.sure_s(job, now_s)
            claimed[job.reservation] += job.accelerators
        has_first |= not slots.is_choosy(job)
        yield job


def _kind(job: Request) -> object:
    return job.fewest, job.closed, job.exclude, job.too_small, job.segment


def _has_room(job: Request, claimed: int, slots: Slots) -> bool:
    """Once the jobs ahead of it have taken so many accelerators."""
    if not claimed or job.accelerators < slots.width:
        return slots.has_room_for(job)
    idle = slots.most_for(job, slots.idle_counts_but(slots.barred(job)))
    return slots.servers_for(job.accelerators) + math.ceil(claimed / slots.width) <= idle
