"""A server's prolog and epilog, which outlive its agent, and the order that they must keep."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from hocket.agent.core.events import (
    BeginHooks,
    ForgetHooks,
    Hook,
    HookEnded,
    Instruction,
    RunEpilog,
    StartTask,
    TaskId,
)
from hocket.model.messages import Launch

if TYPE_CHECKING:
    from tests.scheduler.simulation.hosts import Host

MEAN_S = 0.1


@dataclass
class Run:
    hook: Hook
    failure: str | None = None  # none while it runs


class FakeHooks:
    def __init__(self, host: "Host") -> None:
        self.fails_next: set[Hook] = set()
        self.runs: dict[TaskId, Run] = {}  # each task's latest, until the power goes
        self._slots: dict[TaskId, tuple[int, ...]] = {}
        self._host = host

    def hand_to_a_new_agent(self) -> None:
        self._host.agent.hooks.adopt({name: run.hook for name, run in self.runs.items()})
        for name, run in self.runs.items():
            if run.failure is not None:
                self._host.hear(HookEnded(name, run.failure))

    def obey(self, order: Instruction) -> None:
        match order:
            case BeginHooks(launch):
                name = TaskId(launch.job, launch.attempt)
                assert name not in self.runs, "hooks: a second prolog"
                assert not self._has_an_epilog(), "hooks: a prolog beside an epilog"
                self._slots[name] = launch.slots
                self._begin(name, "prolog")
            case RunEpilog(name):
                assert name not in self._host.processes, "hooks: an epilog beside its task"
                assert self.runs[name].hook == "prolog", "hooks: a second epilog"
                assert self.runs[name].failure is not None, "hooks: an epilog beside its prolog"
                self._begin(name, "epilog")
            case ForgetHooks(name):
                assert self.runs.pop(name).hook == "epilog", "hooks: no epilog"
            case StartTask(launch):
                self._check_start(launch)

    def _check_start(self, launch: Launch) -> None:
        run = self.runs.get(TaskId(launch.job, launch.attempt))
        assert run == Run("prolog", ""), "hooks: a task began without its prolog"
        clearing = (self._slots[name] for name, it in self.runs.items() if it.hook == "epilog")
        is_clear = all(map(set(launch.slots).isdisjoint, clearing))
        assert is_clear, "hooks: a task began beside an epilog for its slots"

    def _has_an_epilog(self) -> bool:
        return any(run.hook == "epilog" for run in self.runs.values())

    def _begin(self, name: TaskId, hook: Hook) -> None:
        run = self.runs[name] = Run(hook)
        lasts_s = self._host.network.timeline.random.expovariate(1 / MEAN_S)
        self._host.loop.call_later(lasts_s, self._end, name, run)

    def _end(self, name: TaskId, run: Run) -> None:
        if self.runs.get(name) is run:
            run.failure = "it exited with code 1" * (run.hook in self.fails_next)
            self.fails_next.discard(run.hook)
            self._host.hear(HookEnded(name, run.failure))
