"""An entry gets the terms that its operator meant."""

from hocket.model.api import NewServer, PoolSettings
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.scheduler.core.state import commands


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
