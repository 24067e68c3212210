"""Owners and borrowers, with the real planner."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_sets import THREE_POOLS, SiteWithSets, job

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


def test_an_owner_that_keeps_crashing_starts_smaller_on_idle_servers():
    owner, _ = after_two_crashes()
    assert owner.state == "running"


def before_a_maintenance(graces_s, spare_s, policy="hocket"):
    """A borrower for each grace. A job of two hours could start up to `spare_s` from now."""
    site = Site(Cluster.regular(1, len(graces_s)), policy)
    site.has_true_clock = True
    specs = (replace(BORROWER, grace_s=grace_s) for grace_s in graces_s)
    lent = [site.submit(spec, Conduct(DAY_S, stubborn=True), "bob") for spec in specs]
    site.run(60)
    start_s = site.now_s + 2 * HOUR_S + spare_s
    site.do(commands.Reserve(NewReservation("fans", start_s, duration_s=DAY_S, maintenance=True)))
    return site, lent


def evictions(site, jobs):
    return [site.state.jobs[name].totals.evictions for name in jobs]


OWNER = JobSpec(("train",), 8, time_limit_s=2 * HOUR_S)


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
@pytest.mark.parametrize("spare_s", [50, 300, 620, 640, 660, 900])
def test_no_borrower_is_evicted_for_an_owner_that_then_cannot_start(policy, spare_s):
    site, lent = before_a_maintenance([600], spare_s, policy)
    owner = site.submit(OWNER, LONG)
    site.run(HOUR_S)
    assert evictions(site, lent) == [owner in site.started_s]
    assert (owner in site.started_s) == (spare_s > 640)


def test_an_owner_with_little_time_evicts_the_borrower_that_leaves_in_time():
    site, lent = before_a_maintenance([600, 30, 600], 300)
    site.elect()
    owner = site.submit(OWNER, LONG)
    site.run(HOUR_S)
    assert owner in site.started_s and evictions(site, lent) == [0, 1, 0]


def test_it_starts_if_the_slow_borrower_ends_in_time():
    site, (lent,) = before_a_maintenance([600], 300)
    owner = site.submit(OWNER, LONG)
    site.run(60)
    site.end_task(0, lent, Exit("exited", 0))
    site.run(60)
    assert owner in site.started_s


def test_no_borrower_is_evicted_for_a_set_whose_other_part_would_then_be_too_late():
    site = SiteWithSets(THREE_POOLS)
    site.has_true_clock = True
    lent = site.submit(replace(BORROWER, accelerators=32, grace_s=600), LONG, "bob")
    site.run(60)
    entry = NewReservation("fans", site.now_s + 2 * HOUR_S + 300, None, DAY_S, "server[5-6]")
    site.do(commands.Reserve(replace(entry, maintenance=True)))
    parts = site.submit_set(job(8), job(8, "old"), run_s=2 * HOUR_S)
    site.run(HOUR_S)
    assert evictions(site, [lent]) == [0] and not site.start_of(parts)


def test_a_latest_start_before_a_maintenance_leaves_time_for_an_eviction():
    site = Site(Cluster.regular(1, 2))
    site.has_true_clock = True
    site.submit(replace(OWNER, time_limit_s=HOUR_S), LONG)
    site.submit(replace(BORROWER, grace_s=600), Conduct(DAY_S, stubborn=True), "bob")
    site.run(1)
    start_s = site.now_s + 3 * HOUR_S + 300
    site.do(commands.Reserve(NewReservation("fans", start_s, duration_s=HOUR_S, maintenance=True)))
    owner = site.submit(replace(OWNER, accelerators=16), LONG)
    site.run(60)
    _, latest_s = site.first()
    site.run(DAY_S, until=lambda: owner in site.started_s)
    assert site.started_s[owner] <= latest_s
