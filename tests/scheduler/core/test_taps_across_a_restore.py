"""A job that comes back from its servers is shown with the tap that it has."""

from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_taps import GANG, WATCHED, record, tap_of


@known_bug("no ticket has it, so an adopted attempt has the tap that a new one would get")
def test_a_job_keeps_a_tap_that_was_switched_on_after_the_backup():
    site = Site()
    backup = site.back_up()
    record(site)
    job = site.start(GANG, 0, 1)
    assert tap_of(site, job) == WATCHED
    site.restore(backup)
    assert site.state_of(job) == "running"
    with the_bug():
        assert tap_of(site, job) == WATCHED
