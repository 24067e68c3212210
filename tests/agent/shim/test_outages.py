"""A client's silence counts against its step only while the client could have reached it."""

import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from hocket.agent.executor.shims import find_shims
from hocket.client.errors import Unavailable
from hocket.client.steps import Ended, Step, StepSpec
from hocket.model.spec import Interactive
from hocket.model.steps import StepEvents
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

PATIENCE_S = 1.0


@pytest.mark.parametrize("away", ["replicas", "agent"])
def test_an_interactive_job_outlasts_an_outage_and_is_then_abandoned(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path, away: str
) -> None:
    beats, interactive = tmp_path / "beats", Interactive(abandoned_after_s=PATIENCE_S)
    script = f"trap 'echo hung up >>{beats}' HUP; while :; do echo >>{beats}; sleep 0.1; done"
    scheduler.pongs = False  # from before its start, so that no order of events matters
    scheduler.desire(launch(script=script, interactive=interactive, process_per="job", grace_s=0))
    eventually(beats.exists)
    if away == "agent":
        agent.kill()
    eventually(lambda: beats.stat().st_size > 40 * PATIENCE_S)
    if away == "agent":
        agent.start(scheduler)
    assert "hung up" not in beats.read_text()
    scheduler.pongs = True
    assert "nothing was heard from its client" in scheduler.exit_of("1").detail


def test_a_client_waits_out_an_outage_that_is_longer_than_its_steps_patience() -> None:
    tries = iter(range(4))

    def ask(*_: object, **__: object) -> StepEvents:
        if next(tries, None) is None:
            return StepEvents([Ended(0, 0)], complete=True)
        time.sleep(0.02)
        raise Unavailable("unavailable", "there is no quorum")

    assert list(Step(Mock(side_effect=ask), 1, 0, abandoned_after_s=0.01).events()) == [Ended(0, 0)]


def test_as_the_step_starts_it_does_so_for_as_long_as_its_caller_wants():
    tries = iter(range(6))

    def ask(*_, **__):
        if next(tries, None) is not None:
            time.sleep(0.02)
            raise Unavailable("unavailable", "the server cannot be reached")

    with Step(ask, 1, 0, abandoned_after_s=0.01) as step:
        with pytest.raises(Unavailable):
            step.start(StepSpec(("train",)), Mock(side_effect=[True, False]))
        step.start(StepSpec(("train",)), lambda _: True)


def test_a_task_that_ended_while_its_agent_was_down_tells_its_age(agent, scheduler, tmp_path):
    script = "sleep 1.1; : >begun; until [ -e go ]; do sleep 0.01; done"
    scheduler.desire(launch(script=script, process_per="job", workdir=str(tmp_path)))
    eventually((tmp_path / "begun").exists)
    agent.kill()
    with closing(next(iter(find_shims(agent.tags.__contains__)))) as shim:
        (tmp_path / "go").touch()
        eventually(lambda: shim.read_record()[1])
    agent.start(scheduler)
    assert scheduler.exit_of("1").is_success
    assert scheduler.task("1").ran_s >= 1.1
