"""When the operator's health check runs, and what waits for it. No I/O and no clock.

It runs when the agent starts, after every task, and at intervals, one run at a time. Nothing starts
on a task's slots until a run that began after it has ended. Nor is its exit reported until then, so
that the scheduler learns of a failure and of a failed check together. A success is noted at
once, since no check can change it, and stands if the server dies meanwhile.
"""

from hocket.agent.core.events import Event, HealthCheckDue, HealthChecked, TaskGone, TaskId
from hocket.model.messages import FAILED_CHECK, NOT_CHECKED_YET, CheckState, Exit

_NEVER_RAN = "spawn_failed", "unstarted"


class Health:
    def __init__(self, enabled: bool) -> None:
        self.problem = NOT_CHECKED_YET if enabled else ""
        self.is_sick = False  # one failure may be only a slow answer, so this takes two in a row
        self.has_failed = False
        self._enabled = self._due = enabled
        self._for_next: set[TaskId] = set()
        self._for_current: set[TaskId] | None = None  # none: no run is under way

    def hear(self, event: Event) -> None:
        match event:
            case TaskGone(task, Exit(cause)) if self._enabled and cause not in _NEVER_RAN:
                self._due = True
                self._for_next.add(task)
            case HealthCheckDue():
                self._due = True
            case HealthChecked(failure):
                self.problem = failure and FAILED_CHECK + failure
                self.is_sick, self.has_failed = self.has_failed and bool(failure), bool(failure)
                self._for_current = None

    @property
    def check(self) -> CheckState | None:
        return "failed" if self.has_failed else "awaited" if self.problem else None

    def begin_check(self) -> bool:
        """Whether a run is to begin now."""
        if not self._due or self._for_current is not None:
            return False
        self._due, self._for_current, self._for_next = False, self._for_next, set()
        return True

    def holds_back(self, task: TaskId) -> bool:
        return task in self._for_next or task in (self._for_current or ())
