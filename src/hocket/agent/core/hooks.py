"""When the site's prolog and epilog run, and what waits for them. No I/O and no clock.

A launch's prolog runs once its slots are free, and the launch is neither ready nor started until
that has passed. So its job is still on standby, and can be withdrawn. Every prolog is followed by
one epilog, whether or not the task began.

A task's exit is reported without waiting for the epilog, which therefore changes no outcome. The
next launch waits here instead: no prolog begins while an epilog runs. They take turns in the order
in which they came, so a launch waits only for the epilogs that were due then, and later ones wait
for its prolog. Otherwise a chain of overlapping epilogs would keep it waiting without end.
Its start takes no second turn: an epilog for other slots may run beside any task.

A failure is the server's problem until a `Desired` repeats it. By then the log has drained the
server, and has withdrawn the launches that were waiting: see `scheduler.core.servers.failed_hooks`.
In a shutdown a failure is only logged, since the services that the hook needs may have stopped.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Literal

from hocket.agent.core.events import BeginHooks, ForgetHooks, Hook, HookEnded, RunEpilog, TaskId
from hocket.model.messages import Launch
from hocket.model.spec import as_line

Stage = Hook | Literal["passed", "refused", "done"]  # a hook runs, or what has followed it


class Hooks:
    def __init__(self, enabled: bool) -> None:
        self.may_drain = True
        self._enabled = enabled
        self._stages: dict[TaskId, Stage] = {}
        self._failures: dict[TaskId, str] = {}  # that the log has yet to note, the oldest first
        self._clearing: set[TaskId] = set()  # whose epilogs run or are due
        self._waiting: dict[TaskId, set[TaskId]] = {}  # launches, each with those ahead of it
        self._waited: dict[TaskId, set[TaskId]] = {}  # the same, before `look_afresh`

    def adopt(self, latest: Mapping[TaskId, Hook]) -> None:
        """The hooks that an earlier agent began last. A `HookEnded` is to follow for each."""
        self._stages.update(latest)

    def hear(self, event: HookEnded) -> None:
        name, hook = event.task, self._stages[event.task]
        self._stages[name] = (
            "done" if hook == "epilog" else "refused" if event.failure else "passed"
        )
        if event.failure and self.may_drain:
            self._failures[name] = as_line(f"the {hook} of {name}, failed: {event.failure}")

    @property
    def owe_an_epilog(self) -> bool:
        return bool(self._stages)

    @property
    def problem(self) -> str:
        return next(iter(self._failures.values()), "")

    @property
    def refused(self) -> tuple[str, int] | None:
        """The job and attempt whose hook is the `problem`."""
        name = next(iter(self._failures), None)
        return (name.job, name.attempt) if name else None

    def has_passed(self, name: TaskId) -> bool:
        return not self._enabled or self._stages.get(name) == "passed"

    def look_afresh(self) -> None:
        """A launch keeps its place only if it now asks for its turn again."""
        self._waited, self._waiting = self._waiting, {}

    def _has_its_turn(self, name: TaskId) -> bool:
        ahead = self._waited.get(name, self._clearing) & self._clearing
        if must_wait := bool(ahead or self._failures):
            self._waiting[name] = ahead
        return not must_wait

    def prepare(self, name: TaskId, launch: Launch) -> Iterator[BeginHooks]:
        """For a launch whose slots are free."""
        if self._enabled and name not in self._stages and self._has_its_turn(name):
            self._stages[name] = "prolog"
            yield BeginHooks(launch)
        if name in self._waited and self._stages.get(name) == "prolog":
            self._waiting[name] = set()  # or the epilogs behind it would race with its prolog

    def clear_up(
        self, noted: str, is_over: Callable[[TaskId], bool], is_awaited: Callable[[TaskId], bool]
    ) -> Iterator[RunEpilog | ForgetHooks]:
        """An epilog waits for the health check, which is to see the server as the task left it."""
        self._failures = {name: text for name, text in self._failures.items() if text != noted}
        for name, stage in list(self._stages.items()):
            if name in self._failures:
                continue
            if stage == "done":
                del self._stages[name]
                yield ForgetHooks(name)
            elif any(name not in ahead for ahead in self._waiting.values()):
                continue
            elif stage == "refused" or (
                stage == "passed" and is_over(name) and not is_awaited(name)
            ):
                self._stages[name] = "epilog"
                yield RunEpilog(name)
        self._clearing = {
            name
            for name, stage in self._stages.items()
            if stage not in ("prolog", "passed") or is_over(name)
        }
