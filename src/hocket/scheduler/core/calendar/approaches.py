"""The placed jobs that the calendar will soon need gone, and when to tell each.

It is no part of the state. Every replica keeps it, a slice at a time, so a new leader goes on where
the last one was.

A job is *due* when only its time to leave, and some slack, are left before an entry. If more jobs
are due at once than the log can take, the first of them are told earlier: as late as still lets
all be told in time. See journal/calendar-at-peak.md.
"""

import math
from bisect import bisect_left, insort
from collections import OrderedDict, deque
from collections.abc import Iterable

from hocket.model.job import LEAVING_SLACK_S
from hocket.scheduler.core.calendar.upkeep import is_too_late, to_leave_for
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.commands import MakeWay
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import Changes, State

TASKS_A_SECOND = 1000  # that a full site is counted on to stop, and to book the ends of
TASKS_IN_THE_SLACK = 5000  # so many need no more notice than one does
MOST_EARLY_S = 900.0
TASKS_A_BATCH = 500
GLANCES_A_SLICE = 8000  # of about 3 microseconds
GLANCES_A_JUDGEMENT = 10
MOST_UNREAD = 100_000  # changed jobs beyond the state's own, after which it begins afresh


class _Timetable:
    """Jobs by date, with how many tasks each date has."""

    def __init__(self) -> None:
        self.dates_s: list[float] = []  # in order
        self.jobs: dict[float, OrderedDict[str, int]] = {}
        self.tasks: dict[float, int] = {}
        self._date_s: dict[str, float] = {}

    def put(self, name: str, date_s: float, tasks: int = 0) -> None:
        if date_s not in self.jobs:
            insort(self.dates_s, date_s)
            self.jobs[date_s], self.tasks[date_s] = OrderedDict(), 0
        self._date_s[name], self.jobs[date_s][name] = date_s, tasks
        self.tasks[date_s] += tasks

    def discard(self, name: str) -> int:
        """Returns its tasks."""
        if (date_s := self._date_s.pop(name, None)) is None:
            return 0
        self.tasks[date_s] -= (tasks := self.jobs[date_s].pop(name))
        if not self.jobs[date_s]:
            del self.jobs[date_s], self.tasks[date_s]
            del self.dates_s[bisect_left(self.dates_s, date_s)]
        return tasks

    def first(self) -> tuple[float, str]:
        if not self.dates_s:
            return math.inf, ""
        return self.dates_s[0], next(iter(self.jobs[self.dates_s[0]]))


class Approaches:
    def __init__(self) -> None:
        self._forget()

    def _forget(self) -> None:
        self._made_for: object = None
        self._unswept = deque[str]()  # of all placed jobs, after the calendar has changed
        self._stale = OrderedDict[str, None]()  # that have changed, the first first
        self._later = _Timetable()  # by the date at which they are judged again
        self._leaving = _Timetable()  # by the date at which they are due
        self._watched: dict[str, None] = {}  # whose fate may change though their records do not

    def changed(self, state: State, changes: Changes | None) -> None:
        if changes is None or len(self._stale) > len(state.jobs) + MOST_UNREAD:
            self._forget()
        elif self._made_for:
            self._outdate(changes.replaced)

    def look_again(self) -> None:
        """At launches, and at jobs that were due and have not left."""
        self._outdate(self._watched)

    def _outdate(self, names: Iterable[str]) -> None:
        self._stale.update(dict.fromkeys(names))

    def catch_up(self, state: State, date_s: float) -> bool:
        """Judges a slice of the jobs that await that. Returns whether none is left.

        A sweep is finished before the next begins, so frequent changes starve no job.
        """
        if not (entries := state.ledger.calendar):
            self._forget()
            return True
        terms = entries, [state.ledger.date_s < each.end_s for each in entries]
        glances = 0
        while glances < GLANCES_A_SLICE:
            if self._unswept:
                job_id = self._unswept.popleft()
            elif terms != self._made_for:
                self._made_for = terms
                for name in PLACED:
                    self._unswept.extend(state.by_state[name])
                continue
            elif self._stale:
                job_id = self._stale.popitem(last=False)[0]
            elif (first := self._later.first())[0] < date_s:
                job_id = first[1]
            else:
                return True
            glances += self._judge(state, job_id, date_s)
        return False

    def _judge(self, state: State, name: str, date_s: float) -> int:
        """Returns what that cost, in glances."""
        self._later.discard(name)
        self._leaving.discard(name)
        self._watched.pop(name, None)
        if not (job := state.jobs.get(name)) or not job.is_placed or job.state == "stopping":
            return 1
        glances = GLANCES_A_JUDGEMENT + job.latest.width // 16
        if is_starting := job.state == "starting":
            self._watched[name] = None
            if is_too_late(state, job):
                self._leaving.put(name, -math.inf, job.latest.width)
                return glances
        glance = glances if is_starting else 1
        if not (job.spec.stoppable or job.spec.borrow or job.latest.leaves_by_s):
            return glance
        notice_s = job.leaving_s + LEAVING_SLACK_S
        if date_s <= (again_s := state.ledger.calendar[0].start_s - notice_s - MOST_EARLY_S):
            self._later.put(name, again_s)
            return glance + 1
        if hit := calendar.first_hit(state, job.request, job.placement.servers, math.inf):
            self._enter(state, job, hit.start_s - notice_s, date_s)
        return glances

    def _enter(self, state: State, job: Job, due_s: float, date_s: float) -> None:
        if date_s <= due_s - MOST_EARLY_S:
            self._later.put(job.id, due_s - MOST_EARLY_S)
        elif to_leave_for(state, job, date_s + _early_s(due_s, date_s)):
            self._leaving.put(job.id, due_s, job.latest.width)
        elif date_s <= due_s:
            self._later.put(job.id, due_s)
        else:
            self._watched[job.id] = None

    def is_time(self, date_s: float) -> bool:
        """Whether any job is to be told now."""
        return self._leaving.first()[0] < date_s or self._tasks_behind(date_s) > 0

    def take(self, state: State, date_s: float) -> list[MakeWay]:
        """The next batch, of which `settled` is to be told."""
        batch, tasks, behind = list[MakeWay](), 0, self._tasks_behind(date_s)
        while tasks < TASKS_A_BATCH:
            due_s, name = self._leaving.first()
            if not name or (due_s >= date_s and tasks >= behind):
                break
            tasks += self._leaving.discard(name)
            job, early_s = state.jobs.get(name), _early_s(due_s, date_s)
            if job and (is_too_late(state, job) or to_leave_for(state, job, date_s + early_s)):
                batch.append(MakeWay(name, job.attempt, early_s))
            else:
                self._watched[name] = None
        return batch

    def settled(self, batch: Iterable[MakeWay]) -> None:
        """It has been applied, or lost. `look_again` finds any job that it has not moved."""
        self._watched.update(dict.fromkeys(command.job for command in batch))

    def _tasks_behind(self, date_s: float) -> float:
        """How many must be told now, if the rest are to be told by their dates."""
        tasks, most = -TASKS_IN_THE_SLACK, 0.0
        for due_s in self._leaving.dates_s:
            tasks += self._leaving.tasks[due_s]
            most = max(most, tasks - TASKS_A_SECOND * max(0.0, due_s - date_s))
        return most


def _early_s(due_s: float, date_s: float) -> float:
    """How far ahead one must look for a job to be overdue."""
    return 0.0 if due_s < date_s else due_s - date_s + 1.0
