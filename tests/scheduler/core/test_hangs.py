"""When the log takes a job to be hung, and what it then does."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_evictions import TOLD

REPORTED = JobSpec(("true",), accelerators=16, restarts=1)
RESTARTED = JobSpec(("true",), accelerators=16, restarts=1, restart_if_hung=True)


def stall(site: Driver, job: str, *servers: int, stalled_s: float = 40.0) -> None:
    for server in servers:
        tasks = (TaskStatus(job, 1, stalled_s=stalled_s),)
        site.do(commands.Reported(server, 0, Status("boot", "boot", "host", 9000, tasks)))


def watch(site: Driver, seconds: int) -> None:
    watchdog = Watchdog()
    for now_s in range(seconds):
        site.do(*watchdog.overdue(site.state, (), now_s))


def test_a_job_is_hung_while_all_its_servers_say_so_and_is_left_running(site: Driver) -> None:
    job = site.run(REPORTED, 0, 1)
    stall(site, job, 0)
    assert not site.state.hung
    stall(site, job, 1)
    watch(site, 60)
    assert site.state.hung == {job} and site.state_of(job) == "running"
    stall(site, job, 0, stalled_s=0)
    assert not site.state.hung


def test_a_hung_job_that_asked_is_restarted_with_a_clean_slate(site: Driver) -> None:
    job = site.run(RESTARTED, 0, 1)
    stall(site, job, 0, 1)
    watch(site, 9)
    assert site.state_of(job) == "running"
    watch(site, 12)
    assert "it hung" in site.state.jobs[job].reason
    for server in 0, 1:
        site.report(server, job, TOLD)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 1)
    site.now_s += 3600
    watch(site, 60)
    site.place(job, 2, 3)
    for server in 2, 3:
        site.report(server, job, attempt=2)
    assert site.state_of(job) == "running" and not site.state.hung


@pytest.mark.parametrize("change", ["silent", "loops again", "a task ends"])
def test_a_restart_that_is_under_way_is_judged_again(site: Driver, change: str) -> None:
    job = site.run(RESTARTED, 0, 1)
    stall(site, job, 0, 1)
    match change:
        case "silent":
            site.do(commands.Detached(0, (1,)))
        case "loops again":
            stall(site, job, 1, stalled_s=0)
        case _:
            site.report(1, job, OK)
    site.do(commands.RestartHung(job, 1))
    assert site.state_of(job) == "running"


def test_a_restart_needs_restarts() -> None:
    with pytest.raises(ValueError, match="must allow some restarts"):
        JobSpec(("true",), restart_if_hung=True)


def stall_a_restart_before_it_loops(site: Driver) -> str:
    job = site.run(JobSpec(("true",), accelerators=16, restarts=5, restart_if_hung=True), 0, 1)
    site.wait(10)
    site.say(0, job, looped=True)
    for server in 0, 1:
        site.report(server, job, replace(OK, code=1))
    site.wait(10)
    site.place(job, 0, 1)
    assert desired(site.state, 0).launches[0].first_loops_within_s == 80
    for server in 0, 1:
        site.say(server, job)
        site.say(server, job, stalled_s=80)
    site.wait(3600)
    watch(site, 12)
    return job


def test_a_restart_that_may_still_be_starting_is_shown_as_hung_and_not_ended(site: Driver) -> None:
    job = stall_a_restart_before_it_loops(site)
    assert site.state.hung == {job} and site.state_of(job) == "running"


@known_bug("one that only computes would look the same")
def test_one_that_really_hangs_is_ended(site: Driver) -> None:
    job = stall_a_restart_before_it_loops(site)
    with the_bug():
        assert site.state_of(job) == "stopping"


def test_a_job_that_finishes_before_the_order_reaches_it_has_succeeded(site: Driver) -> None:
    stall(site, job := site.run(RESTARTED, 0, 1), 0, 1)
    watch(site, 21)
    assert site.state.jobs[job].stop_cause == "hang"
    for server in 0, 1:
        site.report(server, job, OK)
    assert site.state_of(job) == "succeeded"
