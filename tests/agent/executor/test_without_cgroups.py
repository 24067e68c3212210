"""Without cgroups too, no slot is freed under a process that has outlived its shim."""

import sys

import pytest

from tests.agent.executor.test_processes import is_alive, processes_of
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

LOCKS, REALTIME = 10, 15

# It lowers these limits by one, or tries to lift them.
SHEDDER = """
import contextlib, os, resource, time
for limit in {limits}:
    now = resource.getrlimit(limit)[0]
    with contextlib.suppress(ValueError):
        resource.setrlimit(limit, (now - 1, now - 1) if {lowers} and now > 0 else (-1, -1))
print(os.getppid(), os.getpid(), flush=True)
time.sleep(600)
"""


@pytest.fixture
def agent(unstarted: AgentProcess, scheduler: Scheduler) -> AgentProcess:
    unstarted.cgroups = False
    unstarted.start(scheduler)
    return unstarted


@pytest.mark.parametrize("agent_too", [False, True])
@pytest.mark.parametrize(("limits", "lowers"), [([LOCKS], True), ([LOCKS, REALTIME], False)])
def test_a_job_that_changes_its_limits_does_not_outlive_its_shim(
    agent: AgentProcess, scheduler: Scheduler, limits: list[int], lowers: bool, agent_too: bool
) -> None:
    program = SHEDDER.format(limits=limits, lowers=lowers)
    scheduler.desire(launch(command=(sys.executable, "-c", program)))
    shim, process = processes_of(scheduler, "1")
    try:
        if agent_too:
            agent.kill()
        shim.kill()
        if agent_too:
            agent.start(scheduler)
        assert scheduler.exit_of("1").cause == "lost"
        assert not is_alive(process)
    finally:
        if is_alive(process):
            process.kill()


@pytest.mark.parametrize("agent_too", [False, True])
def test_slots_are_kept_while_a_process_may_be_the_jobs_and_the_server_says_so(
    agent: AgentProcess, scheduler: Scheduler, agent_too: bool
) -> None:
    program = SHEDDER.format(limits=[LOCKS, REALTIME], lowers=True)
    scheduler.desire(launch(command=(sys.executable, "-c", program)))
    shim, process = processes_of(scheduler, "1")

    def problem() -> str:
        return scheduler.status.problem if scheduler.status else ""

    try:
        if agent_too:
            agent.kill()
        shim.kill()
        if agent_too:
            agent.start(scheduler)
        eventually(lambda: problem() or ((task := scheduler.task("1")) and task.exit))
        assert (task := scheduler.task("1")) and not task.exit
        eventually(lambda: f"process {process.pid} may be left of job 1" in problem())
    finally:
        process.kill()
    assert scheduler.exit_of("1").cause == "lost"
    eventually(lambda: not problem())
