from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver


def test_an_array_that_its_user_held_shows_the_hold_of_a_restore_too():
    site = Driver()
    array = site.submit(JobSpec(("train",), array="0-2", hold=True))
    assert summary(site.state, site.state.jobs[array]).holds == ("user",)
    site.do(commands.Restored(int(site.now_s)))
    shown = summary(site.state, site.state.jobs[array])
    assert shown.holds == ("user", "restore")
    assert "alice put it on hold" in shown.reason
    assert "3 of its elements may have run since the backup" in shown.reason
