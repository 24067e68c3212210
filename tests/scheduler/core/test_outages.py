"""A job's outages, and the time that they cost."""

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.api import jobs
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

SPEC = JobSpec(("train",), 16, restarts=9, restart_if_hung=True)
CRASH = Exit("exited", 1)


def end(site: Driver, job: str, *servers: int) -> None:
    for server in servers:
        site.report(server, job, CRASH, attempt=site.state.jobs[job].attempt)


def restart(site: Driver, job: str, after_s: float, *servers: int) -> None:
    site.wait(after_s)
    site.place(job, *servers)
    for server in servers:
        site.say(server, job)
    assert site.state_of(job) == "running"


def cost(site: Driver, job: str) -> tuple[int, float, bool]:
    outages = site.state.jobs[job].totals.outages
    return outages.count, outages.total_s(site.now_s), outages.is_open


def test_one_lasts_from_a_servers_silence_until_the_job_loops_again(site: Driver) -> None:
    job = site.run(SPEC, 0, 1)
    site.say(0, job, looped=True)
    site.wait(1000)
    site.do(commands.Detached(0, (1,)))
    site.wait(30)
    site.fence(1)
    end(site, job, 0)
    restart(site, job, 10, 0, 2)
    end(site, job, 0, 2)
    restart(site, job, 400, 0, 3)
    site.wait(60)
    assert cost(site, job) == (1, 500, True)
    site.say(0, job, looped=True)
    site.wait(1000)
    assert cost(site, job) == (1, 500, False)
    assert site.state.jobs[job].totals.outages.latest[0].server == 1


def test_a_hang_counts_from_the_last_loop_and_a_cancellation_ends_it(site: Driver) -> None:
    job = site.run(SPEC, 0, 1)
    site.wait(1000)
    for server in 0, 1:
        site.say(server, job, stalled_s=40.0)
    site.do(commands.RestartHung(job, 1))
    end(site, job, 0, 1)
    site.wait(5)
    site.do(commands.Cancel(job, "alice"))
    site.wait(1000)
    assert cost(site, job) == (1, 45, False)


def test_a_job_that_never_loops_is_back_once_it_runs_and_all_are_counted(site: Driver) -> None:
    job = site.run(SPEC, 0, 1)
    for _ in range(7):
        site.wait(1000)
        end(site, job, 0, 1)
        restart(site, job, 700, 0, 1)
    assert cost(site, job) == (7, 4900, False)
    assert len(site.state.jobs[job].totals.outages.latest) == 5


def test_neither_a_stop_nor_a_last_failure_is_one(site: Driver) -> None:
    job = site.run(JobSpec(("train",), 8, stoppable=True), 0)
    site.requeue(job)
    site.report(0, job, Exit("exited", 0, save="in_time"))
    restart(site, job, 10, 0)
    end(site, job, 0)
    assert (site.state_of(job), *cost(site, job)) == ("failed", 0, 0, False)


def test_its_date_stays_though_the_scheduler_is_away_for_a_day(site: Driver) -> None:
    job = site.run(SPEC, 0, 1)
    site.wait(1000)
    end(site, job, 0, 1)
    failed_s, site.clock_error_s = site.now_s, 86_400.0
    restart(site, job, 60, 0, 1)
    [outage] = site.state.jobs[job].totals.outages.latest
    assert jobs._outage(site.state, outage).at_s == failed_s
