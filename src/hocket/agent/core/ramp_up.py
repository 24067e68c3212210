"""Starts a burst of small jobs a few at a time, so that a broken server cannot kill them all.

A job that has been started cannot be run again elsewhere. So only three are started at first, and
the others wait until one of those has succeeded or lasted a few seconds. If three in a row fail,
the others are handed back unstarted, and jobs start one at a time until one does well. A job that
spans servers never waits here, since its other tasks would not, and nor does a part of a set.
A task is admitted before it is said to be ready, so the order to start it never waits here.
No I/O and no clock.
"""

from collections.abc import Container

from hocket.agent.core.events import Event, TaskGone, TaskId, TaskLasted, TaskPutOff

ON_TRIAL = 3


class RampUp:
    def __init__(self, enabled: bool) -> None:
        self.hands_back = False  # the launches that wait now
        self._enabled = enabled
        self._admits_all = False  # that wait now
        self.admitted: set[TaskId] = set()  # and yet to be started
        # Those admitted since one last did well, and whether each has yet to fail.
        self._on_trial: dict[TaskId, bool] = {}
        self._failures = 0  # in a row

    def hear(self, event: Event) -> None:
        self.hands_back = self._admits_all = False
        match event:
            case TaskPutOff(name):
                self._on_trial.pop(name, None)
            case TaskGone(name, exit) if name in self._on_trial and not exit.is_success:
                self._on_trial[name] = False
            case TaskGone(name) | TaskLasted(name) if self._on_trial.get(name):
                self._on_trial.clear()
                self._admits_all, self._failures = True, 0

    def admit(self, name: TaskId) -> None:
        """Adds a task to `admitted`, if it may start now."""
        if self._admits_all or len(self._on_trial) < max(1, ON_TRIAL - self._failures):
            self.admitted.add(name)
            if self._enabled:
                self._on_trial[name] = True

    def note_start(self, name: TaskId) -> None:
        self.admitted.discard(name)

    def keep_only(self, waiting: Container[TaskId]) -> None:
        """An admitted task that will never start leaves its trial to another."""
        for name in [it for it in self.admitted if it not in waiting]:
            self.admitted.remove(name)
            self._on_trial.pop(name, None)

    def forget(self, name: TaskId, was_stopped: bool) -> None:
        """Counts a task's failure, now that the scheduler has recorded it and acted on it."""
        if name in self._on_trial:
            del self._on_trial[name]
            if not was_stopped:
                self._failures += 1
                self.hands_back = self._failures >= ON_TRIAL
