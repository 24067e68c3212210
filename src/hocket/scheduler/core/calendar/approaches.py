"""The placed jobs that the calendar may soon need gone, so that the leader need not look at all.

It is no part of the state. Each job that can leave waits in a heap, until the date from which the
first entry in its way could concern it.
"""

import heapq
import math
from collections.abc import Iterator

from hocket.model.job import LEAVING_SLACK_S
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes, State

MOST_CHANGED = 100_000  # after which it begins afresh, as on a replica that no longer leads


class Approaches:
    def __init__(self) -> None:
        self._made_for: object = None
        self._due: list[tuple[float, str]] = []  # by date. A job's latest entry counts
        self._due_s: dict[str, float] = {}
        self._changed: dict[str, None] = {}  # and those that were near at the last look

    def changed(self, changes: Changes | None) -> None:
        if changes is None or len(self._changed) > MOST_CHANGED:
            self._made_for, self._changed = None, {}
        elif self._made_for:
            self._changed.update(dict.fromkeys(changes.replaced))

    def near(self, state: State, date_s: float) -> Iterator[Job]:
        entries, names, self._changed = state.ledger.calendar, self._changed, {}
        now = entries and (entries, [state.ledger.date_s < each.end_s for each in entries])
        if now != self._made_for or len(self._due) > 2 * len(state.jobs):
            self._made_for, self._due, self._due_s = now, [], {}
            names = {job.id: None for job in state.placed()} if entries else {}
        while self._due and self._due[0][0] < date_s:
            due_s, name = heapq.heappop(self._due)
            if self._due_s.get(name) == due_s:
                names[name] = None
        first_s = min((each.start_s for each in entries), default=math.inf)
        for name in names:
            job, before_s = state.jobs.get(name), self._due_s.pop(name, None)
            due_s = _due_s(state, job, first_s, date_s) if job else math.inf
            if job and due_s < date_s:
                self._changed[name] = None
                yield job
            elif due_s < math.inf:
                self._due_s[name] = due_s
                if due_s != before_s:
                    heapq.heappush(self._due, (due_s, name))


def _due_s(state: State, job: Job, first_s: float, date_s: float) -> float:
    """Not after the job must be looked at. While all entries are far off, the first will do."""
    if not (job.is_placed and (job.spec.stoppable or job.spec.borrow or job.latest.leaves_by_s)):
        return math.inf
    notice_s = job.leaving_s + LEAVING_SLACK_S
    if first_s - notice_s >= date_s:
        return first_s - notice_s
    hits = calendar.hits(state, job.request, job.placement.servers, math.inf)
    return min((hit.start_s for hit in hits), default=math.inf) - notice_s
