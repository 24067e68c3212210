"""A job that ended between a backup and its restore."""

from hocket.model.messages import TaskStatus
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, START_S
from tests.scheduler.core.test_restores import ONE, register


@known_bug("an end is dated by when the log hears of it")
def test_it_keeps_the_date_of_its_end(site):
    job = site.run(ONE, 0)
    site.clock_error_s = 3600
    site.do(commands.Restored(int(START_S + 3600)))
    register(site, 0, finished=(TaskStatus(job, 1, OK, age_s=60),))
    assert site.state_of(job) == "succeeded"
    with the_bug():
        assert site.state.jobs[job].finished_s < START_S + 120
