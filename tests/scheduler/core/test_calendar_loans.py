"""Which jobs the calendar may end unsaved."""

from msgspec.structs import replace

from hocket.scheduler.core.calendar.changes import in_the_way
from tests.scheduler.core.test_calendar import HOUR_S, SAVING, keep_up, maintenance


def test_a_job_that_was_let_in_since_it_can_save_stays_and_is_named_if_it_objects(site):
    site.do(maintenance())
    job = site.run(replace(SAVING, restarts=1), 0)
    site.say(0, job, objection="its save raises")
    assert site.state.jobs[job].latest.rows.objecting
    keep_up(site, HOUR_S)
    assert site.state_of(job) == "running"
    assert list(in_the_way(site.state, site.state.ledger.calendar[0])) == [job]
