"""What a job still loses if its servers are on, but cannot be heard."""

from msgspec.structs import replace

from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.test_calendar import HOUR_S, SHORT, limit
from tests.scheduler.core.test_extensions import KILLED


@known_bug("its shim keeps the old limit, and the job may not run twice")
def test_a_job_without_restarts_outlives_an_extension_that_its_server_missed(site):
    site.do(commands.Detached(0, (0,)), limit(job := site.run(SHORT, 0), HOUR_S))
    site.wait(600)
    site.report(0, job, replace(KILLED, ran_s=600))
    assert site.state.jobs[job].spec.time_limit_s == HOUR_S
    with the_bug():
        assert site.state_of(job) != "failed"
