"""The promise about waiting, for the policies that have no queue of their own to keep it.

A latest start that is in the log binds whichever planner runs. So while a job that has been first
waits, and all the while that best-fit stands in for a planner that keeps dying, jobs start by these
rules: the first job takes any room, and the others only as in plain backfill.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import filterfalse

from hocket.model.job import Request
from hocket.planner.placement.choosing import in_whole_segments
from hocket.planner.queueing.promise import Promise, Promises
from hocket.planner.slots import Slots

ChooseIdle = Callable[[list[list[int]], int], list[int]]  # so many of these servers, by rack


def promise_among(
    jobs: Iterable[Request], slots: Slots, promises: Promises, now_s: float
) -> Promise | None:
    """To the first of these jobs, which are in order."""
    first = next(filterfalse(slots.is_choosy, jobs), None)
    return promises.to(first, now_s) if first else None


def next_start(
    jobs: Iterable[Request], slots: Slots, promise: Promise | None, choose: ChooseIdle
) -> tuple[Request, list[int]] | None:
    """The foremost of these jobs that has room and cannot put the first off, with its servers."""
    strict = promise and replace(promise, overdue_s=promise.now_s)
    for job in filter(slots.has_room_for, map(slots.fitted, jobs)):
        closed, wanted = slots.avoided(job), slots.servers_for(job.accelerators)
        shared = strict.shared_for(job) if strict else slots.shared_with_room(job.accelerators)
        for server in filterfalse(closed.__contains__, shared):
            return job, [server]
        if strict and not strict.allows_idle(job):
            continue
        idle = slots.idle_for(wanted, closed | strict.kept_from(job) if strict else closed)
        idle = in_whole_segments(idle, job.segment)
        if sum(map(len, idle)) >= wanted:
            return job, choose(idle, wanted)
    return None
