"""A launch is withdrawn from an unready server, which has recovered during a cut and started it."""

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver


def withdraw(site: Driver, restarts: int = 0) -> str:
    site.place(job := site.submit(JobSpec(("train",), 8, restarts=restarts)), 0)
    site.report(0, problem="health check: it failed")
    site.do(commands.AbortGang(job, 1))
    assert site.state.jobs[job].stop_cause == "withdrawal"
    return job


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_job_that_has_finished_meanwhile_has_succeeded(site: Driver, restarts: int) -> None:
    site.report(0, job := withdraw(site, restarts), OK)
    assert (site.state_of(job), site.state.jobs[job].exit_code) == ("succeeded", 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an order to stop is unconditional")
def test_a_job_that_is_at_work_goes_on(site: Driver) -> None:
    site.report(0, job := withdraw(site))
    assert site.state_of(job) == "running" and not desired(site.state, 0).launches[0].stop
