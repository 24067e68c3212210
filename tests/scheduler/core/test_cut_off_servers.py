"""What a job still loses if its servers are on, but cannot be heard."""

from msgspec.structs import replace

from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver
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


@known_bug("its agent knows only that the leader has changed, as it does if all replicas were down")
def test_a_lone_server_can_tell_a_failover_during_its_cut_from_an_outage():
    """Only after the first was it cut off, which earns its job a free restart."""

    def told_after(gap_s):
        (site := Driver()).run(SHORT, 0)
        site.epoch += 1
        site.wait(gap_s)
        return desired(site.state, 0)

    with the_bug():
        assert told_after(1) != told_after(60)
