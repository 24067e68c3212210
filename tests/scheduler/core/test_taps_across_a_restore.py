"""A job that comes back from its servers is shown with the tap that it has."""

from hocket.model.tap_api import TapSwitches
from hocket.scheduler.core.state import commands
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_taps import GANG, WATCHED, record, tap_of


def test_a_job_keeps_a_tap_that_was_switched_on_after_the_backup():
    site = Site()
    backup = site.back_up()
    record(site)
    job = site.start(GANG, 0, 1)
    assert tap_of(site, job) == WATCHED
    site.restore(backup)
    assert site.state_of(job) == "running"
    assert tap_of(site, job) == WATCHED


def test_nor_does_it_get_one_that_was_switched_off_since():
    site = Site()
    record(site)
    backup = site.back_up()
    site.do(commands.SwitchTap(TapSwitches(watching=False)))
    job = site.start(GANG, 0, 1)
    site.restore(backup)
    assert (site.state_of(job), tap_of(site, job)) == ("running", None)
