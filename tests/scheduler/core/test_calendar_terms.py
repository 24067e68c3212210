"""An entry gets the terms that its operator meant."""

import pytest

from hocket.model.api import NewServer, PoolSettings
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_calendar import maintenance
from tests.scheduler.core.test_restores import restore


def test_a_change_keeps_the_end_of_an_entry_that_began_at_the_date_0(site):
    site.do(commands.Reserve(NewReservation("work", 0.0, site.now_s + 60, maintenance=True)))
    site.do(commands.ChangeReservation("work", ReservationChange(reason="cables")))
    [entry] = site.state.ledger.calendar
    assert (entry.reason, entry.end_s) == ("cables", site.now_s + 60)


def test_a_count_of_named_servers_needs_no_pool_named_too(site):
    site.do(commands.SetPool("small", PoolSettings(4)))
    for name in "s1", "s2":
        site.do(commands.AddServer(NewServer(name, 1, pool="small")))
    new = NewReservation("paper", duration_s=60, users=("bob",), servers="s[1-2]", count=1)
    assert site.refusal(commands.Reserve(new)) is None
    assert site.state.ledger.calendar[0].sizes == {"small": 1}


@pytest.mark.parametrize(("limit_s", "code"), [(36_000, "conflict"), (2000, None), (500, None)])
def test_a_job_whose_limit_a_restore_forgot_is_not_extended_into_it(site, limit_s, code):
    job = site.run(JobSpec(("train",), 8, time_limit_s=1000), 0)
    site.do(maintenance(3600))
    restore(site, job)
    site.say(0, job, limit_version=2)
    assert site.refusal(commands.Update(job, "root", JobUpdate(time_limit_s=limit_s))) == code
