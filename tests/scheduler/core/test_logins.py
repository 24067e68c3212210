"""The submitter's environment is kept once for an array, and only while the job can run."""

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

LOGIN = {f"EBROOT{number}": "/apps/software" for number in range(600)} | {"TOKEN": "secret"}


@pytest.mark.parametrize("array", [None, "0-9999"])
def test_a_login_is_kept_once_and_dropped_at_the_end(site: Driver, array: str | None) -> None:
    def copies() -> int:
        return sum(bool(job.spec.login_env) for job in site.state.jobs.values())

    job = site.submit(JobSpec(("train",), array=array, login_env=LOGIN))
    assert copies() == 1
    site.do(commands.Cancel(job, "alice"))
    site.wait(1)
    assert site.state.jobs[job].is_finished and copies() == 0
