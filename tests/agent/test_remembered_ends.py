"""What an agent can tell of a task's end long after it, as it must after an outage or a restore."""

import math
import time

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskGone, TaskStarted
from hocket.agent.executor.disk import AgentDisk
from hocket.model.messages import Exit
from tests.agent.core import test_state
from tests.agent.core.test_state import ONE, desired, feed, state  # noqa: F401
from tests.agent.launches import launch
from tests.waiting import eventually

CRASH = Exit("exited", 3, rank=0)


@pytest.mark.parametrize(("gang_port", "told"), [(0, [CRASH]), (9300, [])])
def test_it_remembers_the_crash_of_a_job_of_one_server(state, gang_port, told):  # noqa: F811
    """A gang's would cut short its other tasks, which may be saving."""
    job = replace(test_state.launch(), gang_port=gang_port)
    feed(state, desired(1, job), TaskStarted(ONE), TaskGone(ONE, CRASH), desired(2))
    [said] = feed(state, desired(3, job, to="void"))
    assert [task.exit for task in said.finished] == told


def test_a_task_that_ends_while_no_agent_runs_has_its_own_age(agent, scheduler, tmp_path):
    began_s = time.monotonic()
    scheduler.desire(job := launch("1", f"until [ -e {tmp_path}/end ]; do sleep 1; done"))
    eventually(lambda: scheduler.task("1"))
    agent.kill()
    (tmp_path / "end").touch()
    eventually(lambda: any(end for *_, end in AgentDisk(agent.data).records()))
    at_most_s = math.ceil(time.monotonic() - began_s)
    time.sleep(2)  # which must not count
    agent.start(scheduler)
    assert scheduler.exit_of("1").is_success
    assert 1 <= (age_s := scheduler.task("1").age_s) <= at_most_s

    scheduler.desire()
    eventually(lambda: AgentDisk(agent.data).successes())
    for is_new_agent in False, True:
        if is_new_agent:
            agent.kill()
            agent.start(scheduler)
        scheduler.finished = ()
        scheduler._commit("void", (job,))  # as a restore does
        assert [it.age_s for it in eventually(lambda: scheduler.finished)] == [age_s]
