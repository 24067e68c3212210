"""A step's processes share their GPUs with no later step, however their srun has gone."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast
from unittest.mock import Mock, patch

import psutil
import pytest

from hocket.agent.shim import steps
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.step import Step
from hocket.model.steps import Accepted
from tests.agent.rig import Scheduler
from tests.agent.shim.ends import ALONE
from tests.agent.shim.test_steps import RawStep, run
from tests.waiting import DEADLINE_S, eventually


def of_srun(number: int) -> dict[str, Any]:
    return {"claims": ("0-0",), "processes": ({"SLURM_STEP_ID": str(number)},)}


def has_ended(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("trap", ["trap '' HUP", "true"], ids=["outlasts it", "dies of it"])
@pytest.mark.parametrize("has_successor", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_a_hang_up_ends_a_launcher_s_workers(
    scheduler: Scheduler, trap: str, has_successor: bool
) -> None:
    step = run(scheduler)
    step.start(f"{trap}; setsid sh -c 'echo $$; exec sleep 600' & wait", **of_srun(1))
    worker = psutil.Process(int(step.line()))
    launcher = psutil.Process(worker.ppid())
    step.ask("end")
    eventually(lambda: trap != "true" or has_ended(launcher))
    if has_successor:
        eventually(lambda: RawStep(scheduler, "next").start("true", **of_srun(2)) == Accepted())
    eventually(lambda: has_ended(worker))


@pytest.mark.usefixtures("agent")
def test_a_dead_srun_s_late_request_kills_no_later_step(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    step, go = run(scheduler), tmp_path / "go"
    step.start(f"until [ -e {go} ]; do sleep 0.05; done", **of_srun(10))
    assert RawStep(scheduler, "late").start("true", **of_srun(9)).code == "conflict"
    go.touch()
    assert step.rest() == (b"", 0)


def test_of_two_steps_that_wait_to_be_forked_only_one_gets_the_gpus() -> None:
    whose = {"job": "1", "key": "k", "user": "alice"}
    shim = steps.Steps(cast(Orders, ALONE | whose | {"account": None}))

    def start(number: int) -> object:
        request = {"verb": "start", "step": str(number), "body": {"spec": of_srun(number)}}
        return shim.answer(whose | request, is_own=False)

    with (
        patch.object(steps, "wake_main_thread") as wake,
        patch.object(Step, "add_process", lambda it, *_: it.processes.append(Mock(code=None))),
        ThreadPoolExecutor() as threads,
    ):
        first = threads.submit(start, 1)
        eventually(lambda: wake.call_count == 1)
        second = threads.submit(start, 2)
        eventually(lambda: wake.call_count == 2)
        shim.tend(lambda: False)
        shim.tend(lambda: False)
    assert first.result(DEADLINE_S) == {}
    with pytest.raises(steps.Refusal, match="retry_later"):
        second.result(DEADLINE_S)


def test_srun_is_not_told_of_a_good_end_once_a_task_has_asked_for_a_requeue(tmp_path: Path) -> None:
    """On a server that is not the script's, and before the shim's main thread has seen either."""
    whose = {"job": "1", "key": "k", "user": "alice"}
    batch = {"may_requeue": True, "folder": str(tmp_path)}
    own = steps.Steps(cast(Orders, ALONE | whose | {"processes": [], "batch": batch}))
    own._steps["a"] = Step(own.lock, True, DEADLINE_S)
    read = whose | {"verb": "read", "step": "a", "body": {}}
    assert own.answer(read, is_own=True)["complete"]
    (tmp_path / "requeue").write_text("!")
    with pytest.raises(steps.Refusal, match=steps.ENDING):
        own.answer(read, is_own=True)
