"""Starts a burst of small jobs a few at a time, so that a broken server cannot kill them all.

A job that has been started cannot be run again elsewhere. So only three are started at first, and
the others wait until one of those has succeeded or lasted a few seconds. If three in a row fail,
the others are handed back unstarted, and jobs start one at a time until one does well. A job that
spans servers never waits here, since its other tasks would not, and nor does a part of a set.
No I/O and no clock.
"""

from hocket.agent.core.events import Event, TaskGone, TaskId, TaskLasted, TaskPutOff

ON_TRIAL = 3


class RampUp:
    def __init__(self, enabled: bool) -> None:
        self.hands_back = False  # the launches that wait now
        self._enabled = enabled
        self._admits_all = False  # that wait now
        # Those started since one last did well, and whether each is alive.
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

    def admit(self, name: TaskId) -> bool:
        """Whether the task may start now. If so, it is counted as started."""
        if len(self._on_trial) >= max(1, ON_TRIAL - self._failures) and not self._admits_all:
            return False
        if self._enabled:
            self._on_trial[name] = True
        return True

    def forget(self, name: TaskId, was_stopped: bool) -> None:
        """Counts a task's failure, now that the scheduler has recorded it and acted on it."""
        if name in self._on_trial:
            del self._on_trial[name]
            if not was_stopped:
                self._failures += 1
                self.hands_back = self._failures >= ON_TRIAL
