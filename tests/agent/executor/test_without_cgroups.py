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


def start_under(limits: dict[int, int], agent: AgentProcess, scheduler: Scheduler) -> None:
    lines = [f"resource.setrlimit({name}, ({value}, {value}))" for name, value in limits.items()]
    agent.program = "; ".join(["import resource", *lines, agent.program])
    agent.cgroups = False
    agent.start(scheduler)


@pytest.mark.parametrize("outer_tag", [1 << 61, (1 << 62) - 1])
def test_an_agent_can_run_inside_another_agent_s_job(
    unstarted: AgentProcess, scheduler: Scheduler, outer_tag: int
) -> None:
    """As a lab does that was itself submitted. Its tags lie above or below the job's."""
    start_under({LOCKS: outer_tag, REALTIME: (1 << 63) - 1 - outer_tag}, unstarted, scheduler)
    scheduler.desire(launch("1", "echo $PPID $$; exec sleep 600"))
    eventually(lambda: (task := scheduler.task("1")) and (task.exit or scheduler.log("1")))
    assert (task := scheduler.task("1")) and not task.exit
    shim, process = processes_of(scheduler, "1")
    shim.kill()
    assert scheduler.exit_of("1").cause == "lost"
    assert not is_alive(process)


def test_no_neighbour_is_taken_for_a_job_s_remains_under_a_limit_on_real_time(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    """Desktops hand one down. It leaves each task's range open above, over higher tags."""
    start_under({REALTIME: 200_000}, unstarted, scheduler)
    script = "echo $PPID $$; exec sleep 600"
    scheduler.desire(launch("1", script), launch("2", script, slots=(1,)))
    tasks = {job: processes_of(scheduler, job) for job in "12"}
    lower, higher = sorted(tasks, key=lambda job: tasks[job][0].rlimit(LOCKS))
    tasks[higher][0].kill()
    eventually(lambda: scheduler.status.problem or scheduler.task(higher).exit)  # type: ignore[union-attr]
    assert scheduler.status and not scheduler.status.problem
    assert is_alive(tasks[lower][1]) and not is_alive(tasks[higher][1])
