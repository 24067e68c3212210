"""What a job still loses if its servers are on, but cannot be heard."""

from msgspec.structs import replace

from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.test_calendar import HOUR_S, SHORT, limit
from tests.scheduler.core.test_extensions import KILLED
from tests.scheduler.core.test_power_orders import order, silence_racks, stall, wide_job


@known_bug("a rack whose switch is dead looks the same, and must be fenced unaided")
def test_a_rack_that_is_on_and_only_cut_off_is_not_switched_off():
    site, job = wide_job()
    silence_racks(site, 0)
    stall(site, job, *range(3, 12))
    refusal = order(site, 0, ground="stalled")
    with the_bug():
        assert refusal


@known_bug("its shim keeps the old limit, and the job may not run twice")
def test_a_job_without_restarts_outlives_an_extension_that_its_server_missed(site):
    site.do(commands.Detached(0, (0,)), limit(job := site.run(SHORT, 0), HOUR_S))
    site.wait(600)
    site.report(0, job, replace(KILLED, ran_s=600))
    assert site.state.jobs[job].spec.time_limit_s == HOUR_S
    with the_bug():
        assert site.state_of(job) != "failed"
