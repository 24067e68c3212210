"""Arrays, dependencies, holds and updates keep their promises under faults."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from hocket.model.dependencies import Dependency
from hocket.scheduler.core import machine
from hocket.scheduler.core.attempts import holds, validator
from hocket.scheduler.core.state import commands, elements
from hocket.scheduler.core.state.array_index import ArrayIndex
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.scheduler.simulation.sweeps import simulate_sweeps


@pytest.mark.parametrize("seed", range(4))
def test_promises_hold(seed: int) -> None:
    counts = simulate_sweeps(seed).counts
    assert all(counts[each] for each in ("elements", "dependencies met", "holds", "updates"))


def start_on_an_outdated_request(patch: pytest.MonkeyPatch) -> None:
    def carry_out(state: State, command: commands.Decided) -> None:
        validator.carry_out(state, replace(command, seen=None))

    patch.setitem(machine.HANDLERS, commands.Decided, carry_out)


def leave_stopping_elements_out_of_the_limit(patch: pytest.MonkeyPatch) -> None:
    def admitted(index: ArrayIndex) -> int:
        return len(index) - len(index.by_state["held"]) - len(index.by_state["stopping"])

    patch.setattr(ArrayIndex, "admitted", property(admitted))


def take_any_end_for_a_success(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Dependency, "is_met", lambda dependency, succeeded: True)


def keep_a_held_jobs_age(patch: pytest.MonkeyPatch) -> None:
    honest = holds.reconsider

    def reconsider(state: State, job: Job, event: str | None = None) -> None:
        since_s = elements.shown(state, job.id).queued_uptime_s
        honest(state, replace(job, queued_uptime_s=since_s), event)

    patch.setattr(holds, "reconsider", reconsider)


@pytest.mark.parametrize(
    ("plant", "complaint"),
    [
        (start_on_an_outdated_request, "P14"),
        (leave_stopping_elements_out_of_the_limit, "P15: an array runs more"),
        (take_any_end_for_a_success, "P15: a job was placed before"),
        (keep_a_held_jobs_age, "P14: a job gathered age"),
    ],
)
def test_a_planted_bug_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], complaint: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=complaint):
        for seed in range(30):
            simulate_sweeps(seed)
