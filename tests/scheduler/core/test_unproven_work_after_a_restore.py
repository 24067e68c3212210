"""A restore neither charges for a task that may never have begun, nor blames a job for a link."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId, TaskStalled
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.real_agents import Site

ONE = JobSpec(("train",), 8)


@pytest.mark.parametrize("is_fenced", [False, True])
def test_a_task_that_was_on_standby_in_the_backup_is_not_charged(is_fenced):
    site = Site()
    site.away = {1}
    job = site.start(replace(ONE, accelerators=16), 0, 1)
    site.wait(100)
    assert site.state.jobs[job].latest.standby and not site.starts
    site.restore(site.back_up(), away=[0, 1])
    for number in 0, 1:
        site.boot(number)
        site.fence(number) if is_fenced else site.hear(number)
    assert site.state_of(job) == "held" and not site.starts
    assert site.charged_s() == 0


@pytest.mark.parametrize(("servers", "state"), [((0, 2), "held"), ((0, 1), "failed")])
def test_a_hang_that_a_forgotten_link_between_racks_may_have_excused_is_held(servers, state):
    site = Site()
    job = site.start(replace(ONE, accelerators=16, restarts=1, restart_if_hung=True), *servers)
    site.end(job, Exit("exited", 1, rank=0))
    site.wait(100)
    site.launch(job, *servers)
    backup = site.back_up()
    for number in servers:
        site._handle(number, TaskStalled(TaskId(job, 2), 90.0))
    site.settle()
    site.do(commands.RestartHung(job, 2))
    site.settle()
    site.restore(backup)
    assert site.state_of(job) == state
