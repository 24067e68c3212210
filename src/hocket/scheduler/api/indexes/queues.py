"""Queued jobs by how long they have waited, and their sums by tenant."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain

from msgspec import Struct

from hocket.model.arrays import split_id
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.api.indexes.jobs import put
from hocket.scheduler.core.state.array_index import unmade_state
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes


class Place(Struct, frozen=True, order=True, gc=False):
    """In the queue. An array has one while it has queued elements with no records."""

    is_array: bool
    since_s: float = -math.inf
    number: int = 0
    element: int = -1


class Queues(Index[str]):
    def queue(self, user: str | None) -> Sequence[Place]:
        """The longest queued first, and arrays last."""
        return self._queues.get(user, ())

    def oldest_by_tenant(self) -> dict[str, float]:
        """The uptime since when the tenant's longest queued job has waited."""
        return {
            tenant: min(it.since_s for it in (own[0], *own[bisect_left(own, Place(True)) :][:1]))
            for tenant, own in self._tenants_queues.items()
        }

    def _begin(self) -> Iterable[str]:
        self._queues: dict[str | None, list[Place]] = {}  # by user, or of all
        self._tenants_queues: dict[str, list[Place]] = {}
        self._entered: dict[str, Job] = {}  # the records as they were when they were entered
        self.queued_jobs, self.queued_accelerators = Counter[str](), Counter[str]()  # by tenant
        return chain(self.state.by_state["queued"], self.state.arrays)

    def _touched(self, changes: Changes) -> Iterable[str]:
        return changes.replaced

    def _renew(self, part: str) -> None:
        if old := self._entered.pop(part, None):
            self._line_up(old, -1)
        if (job := self.state.jobs.get(part)) and _queued(job):
            self._entered[part] = job
            self._line_up(job, +1)

    def _line_up(self, job: Job, sign: int) -> None:
        (number, element), tenant, count = split_id(job.id), job.spec.tenant, _queued(job)
        element = -1 if element is None else element
        place = Place(bool(job.array), job.queued_uptime_s, int(number), element)
        for user in job.user, None:
            put(self._queues, user, place, sign)
        put(self._tenants_queues, tenant, place, sign)
        self.queued_jobs[tenant] += sign * count
        self.queued_accelerators[tenant] += sign * count * job.accelerators


def _queued(job: Job) -> int:
    """How many jobs it stands for in the queue."""
    state, count = (unmade_state(job), job.array.unmade.count) if job.array else (job.state, 1)
    return count * (state == "queued")
