"""Owners and borrowers, with the real planner."""

from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

BORROWER = JobSpec(("sweep",), 8, borrow=True)
LONG = Conduct(DAY_S)


def after_two_crashes():
    site = Site(Cluster.regular(1, 8))
    lent = site.submit(replace(BORROWER, exclude="server[1-7]"), LONG, "bob")
    site.run(60)
    spec = JobSpec(("train",), 64, min_accelerators=8, resizable=True, restarts=9)
    owner = site.submit(spec, LONG)
    for _ in range(2):
        site.run(5)
        site.end_task(max(site.state.jobs[owner].placement.servers), owner, Exit("exited", 1))
        site.settle()
    site.run(30)
    assert site.state.jobs[owner].restarts_used == 2
    return site.state.jobs[owner], site.state.jobs[lent]


def test_the_latest_start_that_comes_with_a_start_ends_no_pause():
    _, lent = after_two_crashes()
    assert (lent.state, lent.totals.evictions) == ("running", 2)


@known_bug("the planner does not know that the owner may not evict")
def test_an_owner_that_keeps_crashing_starts_smaller_on_idle_servers():
    owner, _ = after_two_crashes()
    with the_bug():
        assert owner.state == "running"


@known_bug("the calendar leaves an owner no time for an eviction")
def test_no_borrower_is_evicted_for_an_owner_that_then_cannot_start():
    site = Site(Cluster.regular(1, 1))
    site.has_true_clock = True
    lent = site.submit(replace(BORROWER, grace_s=600), Conduct(DAY_S, stubborn=True), "bob")
    site.run(60)
    start_s = site.now_s + 2 * HOUR_S + 300
    site.do(commands.Reserve(NewReservation("fans", start_s, duration_s=DAY_S, maintenance=True)))
    owner = site.submit(JobSpec(("train",), 8, time_limit_s=2 * HOUR_S), LONG)
    site.run(HOUR_S)
    with the_bug():
        assert owner in site.started_s or not site.state.jobs[lent].totals.evictions
