"""Nothing is stopped or evicted again and again for a job that then does not start."""

import pytest

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.planner.packing.selection import Selector
from hocket.planner.stops.brake import FREE_ROUNDS
from hocket.scheduler.core.attempts import validator
from hocket.scheduler.core.state import commands
from tests import braked_jobs
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_sets import THREE_POOLS, SiteWithSets

SAVING = {"stoppable": True, "checkpoint": "/run", "save_limit_s": 600}
ENDLESS = Conduct(100 * DAY_S)


@pytest.mark.parametrize(("spare_s", "starts"), [(300, False), (900, True)])
def test_no_job_is_stopped_for_one_that_its_save_could_make_late_for_the_calendar(spare_s, starts):
    site = Site(Cluster.regular(1, 1))
    site.has_true_clock = True
    slow = site.submit(JobSpec(("train",), 8, **SAVING), Conduct(DAY_S, stubborn=True))
    site.run(HOUR_S)
    start_s = site.now_s + 2 * HOUR_S + spare_s
    site.do(commands.Reserve(NewReservation("fans", start_s, duration_s=DAY_S, maintenance=True)))
    urgent = site.submit(JobSpec(("urgent",), 8, priority=10, time_limit_s=2 * HOUR_S), ENDLESS)
    site.run(HOUR_S)
    assert (urgent in site.started_s) == starts
    assert (site.state.jobs[slow].state == "running") != starts


@pytest.mark.parametrize("closing", range(3))
def test_a_wide_job_is_stopped_for_those_of_its_servers_that_stay_open(closing):
    site = Site(Cluster.regular(1, 3))
    site.has_true_clock = True
    site.submit(JobSpec(("train",), 24, **SAVING), Conduct(DAY_S, stubborn=True))
    site.run(HOUR_S)
    start_s = site.now_s + 2 * HOUR_S + 300
    entry = NewReservation("fans", start_s, None, DAY_S, f"server{closing}", maintenance=True)
    site.do(commands.Reserve(entry))
    urgent = site.submit(JobSpec(("urgent",), 8, priority=10, time_limit_s=2 * HOUR_S), ENDLESS)
    site.run(610)
    assert urgent in site.started_s


@pytest.mark.trips_the_brake
def test_a_job_that_never_takes_its_room_stops_others_ever_more_seldom(monkeypatch):
    site = Site(Cluster.regular(1, 1))
    victim = site.submit(JobSpec(("train",), 8, **SAVING), ENDLESS)
    site.run(HOUR_S)
    urgent = site.submit(JobSpec(("urgent",), 8, priority=10), ENDLESS)
    planted, requests = Selector.next, {}

    def starts_only_the_victim(selector, *arguments):
        choice = planted(selector, *arguments)
        if entry := selector.window.get(victim):
            requests[victim] = entry
        if choice and choice.entry.request.name == urgent:
            return choice._replace(entry=requests[victim])
        return choice

    monkeypatch.setattr(Selector, "on", lambda *arguments: None)
    monkeypatch.setattr(Selector, "next", starts_only_the_victim)
    site.run(DAY_S)
    assert FREE_ROUNDS < site.state.jobs[victim].attempt <= 12  # and not 48
    assert urgent not in site.started_s and urgent in braked_jobs.take()[0]


def evictions_for_an_owner_whose_claims_fail(monkeypatch, failures):
    """The borrower gets its server back each time, as the owner's backoff lets it."""
    site, claims = Site(Cluster.regular(1, 1)), []
    lent = site.submit(JobSpec(("sweep",), 8, borrow=True), Conduct(DAY_S, stubborn=True), "bob")
    site.run(60)
    owner, place = site.submit(JobSpec(("train",), 8), ENDLESS), validator._place

    def fails(state, job, start, untimed):
        if job.id != owner or len(claims) > failures:
            return place(state, job, start, untimed)
        return state.put_job(job.with_backoff(until_s=state.ledger.uptime_s + 5))

    site.before_commit = lambda it: claims.extend(
        [it] * (isinstance(it, Start) and it.job == owner)
    )
    monkeypatch.setattr(validator, "_place", fails)
    site.run(6 * HOUR_S)
    return site.state.jobs[lent].totals.evictions, owner in site.started_s


def test_an_owner_may_lose_a_few_claims(monkeypatch):
    assert evictions_for_an_owner_whose_claims_fail(monkeypatch, FREE_ROUNDS) == (4, True)


@pytest.mark.trips_the_brake
def test_an_owner_that_loses_every_claim_evicts_ever_more_seldom(monkeypatch):
    evictions, has_started = evictions_for_an_owner_whose_claims_fail(monkeypatch, 1000)
    assert FREE_ROUNDS < evictions <= 10 and not has_started


@pytest.mark.parametrize("victims_pool", ["gpu", "old"])
def test_the_quota_that_a_stop_frees_is_not_taken_back_in_another_pool(victims_pool):
    """The job that stops it is only second in its own pool's line."""
    site, (other,) = SiteWithSets(THREE_POOLS), {"gpu", "old"} - {victims_pool}
    site.do(commands.SetQuota("default", 16), commands.SetQuota("other", 64))
    site.submit(
        JobSpec(("firm",), 32 if other == "gpu" else 16, pool=other, tenant="other"), ENDLESS
    )
    victim = site.submit(JobSpec(("train",), 8, pool=victims_pool, **SAVING), ENDLESS)
    site.run(60)
    for priority in 10, 5:
        site.submit(JobSpec(("urgent",), 8, pool=other, priority=priority), ENDLESS)
    site.run(6 * HOUR_S)
    assert site.state.jobs[victim].attempt == 1
