"""A launch is withdrawn from an unready server, which has recovered during a cut and started it."""

import pytest

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver


def withdraw(site: Driver, restarts: int = 0) -> str:
    site.place(job := site.submit(JobSpec(("train",), 8, restarts=restarts)), 0)
    site.ready(job, 0)
    site.report(0, problem="health check: it failed")
    site.do(commands.AbortGang(job, 1))
    assert desired(site.state, 0).launches[0].stop
    return job


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_job_that_has_finished_meanwhile_has_succeeded(site: Driver, restarts: int) -> None:
    site.report(0, job := withdraw(site, restarts), OK)
    assert (site.state_of(job), site.state.jobs[job].exit_code) == ("succeeded", 0)


def test_a_job_that_has_not_begun_is_queued_again(site: Driver) -> None:
    site.report(0, job := withdraw(site), Exit("unstarted"))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


def test_a_job_that_is_at_work_goes_on(site: Driver) -> None:
    job = withdraw(site)
    assert desired(site.state, 0).launches[0].unless_begun
    site.report(0, job)
    assert site.state_of(job) == "running" and not desired(site.state, 0).launches[0].stop
    site.report(0, job, OK)
    assert site.state_of(job) == "succeeded"


def test_but_not_if_it_has_been_cancelled_meanwhile(site: Driver) -> None:
    site.do(commands.Cancel(job := withdraw(site), "alice"))
    assert not desired(site.state, 0).launches[0].unless_begun
    site.report(0, job)
    assert site.state_of(job) == "stopping"
