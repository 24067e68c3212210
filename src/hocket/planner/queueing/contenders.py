"""Which of the foremost jobs contend for servers, where the calendar has a say.

A job that it shuts out for now does not, unless the job is first and will be let in within a day.
That one has a latest start, which later jobs must keep.

A reservation has a queue of its own, which goes before the common one. It has plain backfill: a job
passes one that lacks room only if it will be gone before that has it, or on servers which that
cannot use. One that waits for its quota holds back only its own tenant's jobs. One for which
others are being stopped holds back none, since its servers are kept for it.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.server_set import NONE
from hocket.planner.compiled import Flags
from hocket.planner.masks import flags_of, where
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.promise import Promises
from hocket.planner.slots import Slots


def contenders(
    jobs: Iterable[Request],
    slots: Slots,
    promises: Promises,
    calendar: Calendar,
    within_quota: Callable[[Request], bool],
    quota_could_hold: Callable[[Request], bool],
    is_served: Callable[[Request], bool],
    now_s: float,
) -> Iterator[Request]:
    """Of these, which are in order."""
    has_first, hopeless_s = False, dict[object, float]()  # by kind, a lead that is too long
    queues = defaultdict[str | None, _Backfill](lambda: _Backfill(slots, promises, calendar, now_s))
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
        elif job.reserved:
            queue = queues[job.reservation]
            if queue.would_delay(job, queue.short_of_quota.get(job.tenant)):
                continue
            if is_served(job) and not queue.would_delay(job, queue.sure_s):
                yield job
                continue
            if within_quota(job):
                yield from queue.admit(job)
                continue
            if quota_could_hold(job) and job.tenant not in queue.short_of_quota:
                queue.short_of_quota[job.tenant] = promises.sure_s(job, now_s)
        has_first |= not slots.is_choosy(job)
        yield job


class _Backfill:
    """Goes through one reservation's queue."""

    def __init__(self, slots: Slots, promises: Promises, calendar: Calendar, now_s: float) -> None:
        self.short_of_quota: dict[str, float] = {}  # by tenant, when its first such job has room
        self._slots, self._promises, self._now_s = slots, promises, now_s
        self._calendar, self._claimed = calendar, 0
        self.sure_s: float | None = None  # when the first job that lacks room will have it
        self._awaited = NONE  # all servers but those that it leaves, if it leaves any

    def would_delay(self, job: Request, sure_s: float | None) -> bool:
        if sure_s is None:
            return False
        return job.time_limit_s is None or job.killed_s(self._now_s) > sure_s

    def admit(self, job: Request) -> list[Request]:
        slots = self._slots
        if self.sure_s is None:
            if not _has_room(job, self._claimed, slots):
                self.sure_s = self._promises.sure_s(job, self._now_s)
                if (left := self._left_by(job, self.sure_s)).any():
                    self._awaited = where(~left)
        elif self.would_delay(job, self.sure_s):
            if not (awaited := self._awaited):
                return []
            aside = replace(job, closed=awaited | job.closed)
            return [aside] if slots.has_room_for(aside.least) else []
        self._claimed += job.accelerators
        return [job]

    def _left_by(self, job: Request, sure_s: float) -> Flags:
        """The servers that it excludes, and those that another entry closes until it has room."""
        flags = partial(flags_of, count=len(self._slots.rack_of))
        closed = flags(job.closed)
        left = flags(self._slots.barred(job)) & ~closed
        if len(self._calendar.entries) > 1 and sure_s < math.inf:
            brief = self._calendar.closed_to(replace(job, time_limit_s=1.0), self._now_s)
            left |= closed & ~flags(brief) & flags(self._calendar.closed_to(job, sure_s))
        return left


def _kind(job: Request) -> object:
    return job.fewest, job.closed, job.exclude, job.too_small, job.segment


def _has_room(job: Request, claimed: int, slots: Slots) -> bool:
    """Once the jobs ahead of it have taken so many accelerators."""
    if not claimed or job.accelerators < slots.width:
        return slots.has_room_for(job)
    idle = slots.room_for(job)
    return slots.servers_for(job.accelerators) + math.ceil(claimed / slots.width) <= idle
