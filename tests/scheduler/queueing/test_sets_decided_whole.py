"""A set takes nothing from other jobs for a part, unless the whole set then starts."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.messages import Exit
from hocket.model.planning import Replan, Stop
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_sets import submission
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_sets import POOLS, THREE_POOLS, SiteWithSets, job

FOR_LONG = Conduct(10 * DAY_S)
CPU_SERVERS = Cluster.regular(2, 1).with_pools(POOLS[1:2], ())


def stoppable(spec):
    return replace(spec, stoppable=True, checkpoint="/saved")


def noting(site, kind):
    seen = []
    site.before_commit = lambda it: seen.append(it) if isinstance(it, kind) else None
    return seen


def with_far_maintenance(cluster):
    site = SiteWithSets(cluster)
    site.has_true_clock = True
    entry = NewReservation("later", site.now_s + 30 * DAY_S, None, HOUR_S, maintenance=True)
    site.do(commands.Reserve(entry))
    assert site.state.ledger.calendar
    return site


@pytest.mark.parametrize("lacking", ["quota", "quota for now", "servers"])
def test_a_set_stops_nobody_for_one_pool_while_it_cannot_start(lacking):
    site = SiteWithSets(replace(THREE_POOLS, min_run_s=0.0))
    site.do(commands.SetQuota("default", {"quota": 8, "quota for now": 16}.get(lacking, 64)))
    site.do(commands.SetQuota("other", 32))
    site.submit(stoppable(replace(job(32), tenant="other")), FOR_LONG)
    if lacking != "quota":
        site.submit(job(16 if lacking == "servers" else 8, "old"), FOR_LONG)
    site.run(60)
    stops = noting(site, Stop)
    parts = site.submit_set(*(replace(job(8, pool), priority=10) for pool in ("gpu", "old")))
    site.run(2 * HOUR_S)
    assert not site.start_of(parts)
    assert not stops


def test_no_servers_are_gathered_for_a_set_that_its_quota_cannot_hold():
    site = SiteWithSets(THREE_POOLS)
    site.do(commands.SetQuota("default", 32), commands.SetQuota("other", 32))
    site.submit(replace(job(8), tenant="other", time_limit_s=DAY_S), FOR_LONG)
    site.settle()
    parts = site.submit_set(job(32), job(8, "old"))
    site.run(HOUR_S)
    later = site.submit(replace(job(8), tenant="other"), FOR_LONG)
    site.settle()
    assert site.start_of([later]) and site.planner.explain(parts[0]).reason == "quota"


@pytest.mark.parametrize("priority", [0, 5])
def test_two_sets_of_cpu_parts_take_their_pool_in_turn(priority):
    site = SiteWithSets(CPU_SERVERS)
    began_s, _ = site.now_s, site.run_for(job(0), 600)
    site.settle()
    one = site.submit_set(job(0), job(0))
    site.run(60)
    other = site.submit_set(*[replace(job(0), priority=priority)] * 2)
    site.run(60)
    short = site.run_for(job(0), 60)
    site.run(3 * HOUR_S)
    assert {site.start_of(one), site.start_of(other)} == {began_s + 600, began_s + 4200}
    assert site.start_of([short]) == began_s + 120


def test_small_cpu_jobs_do_not_pass_a_set_of_cpu_parts_for_ever():
    site = SiteWithSets(CPU_SERVERS)
    site.run_for(job(0), 1000), site.run_for(job(0), 500)
    site.settle()
    parts = site.submit_set(job(0), job(0))
    for _ in range(40):
        site.run_for(job(0), 1000)
    site.run(3000)
    assert site.start_of(parts)


@pytest.mark.parametrize("server", [0, 1])
def test_a_cpu_part_leaves_another_the_only_server_that_it_may_use(server):
    site = SiteWithSets(CPU_SERVERS)
    parts = site.submit_set(job(0), replace(job(0), exclude=f"server{server}"))
    site.run(60)
    assert site.start_of(parts)


def test_a_set_that_keeps_a_place_starts_before_a_far_maintenance():
    site = with_far_maintenance(THREE_POOLS)
    site.run_for(job(16, "old"), 600)
    site.settle()
    parts = site.submit_set(job(32), job(16, "old"))
    site.run(60)
    site.run_for(job(32), 1200)
    site.run(HOUR_S)
    assert site.start_of(parts)


def test_a_set_starts_before_a_far_maintenance_if_each_part_could():
    site = with_far_maintenance(THREE_POOLS)
    part = replace(job(8), restarts=2)
    first = site.do(submission(replace(part, time_limit_s=HOUR_S), part)).job
    site._conducts |= dict.fromkeys(site.state.jobs[first].spec.part.jobs(first), FOR_LONG)
    site.settle()
    assert site.start_of([first])


def test_a_set_that_awaits_a_borrower_elsewhere_does_not_pass_the_first_job():
    site = SiteWithSets(replace(THREE_POOLS, max_delay_s=0.0))
    site.submit(replace(job(32), borrow=True, grace_s=600), Conduct(DAY_S, stubborn=True))
    site.run_for(job(8, "old"), 300)
    site.settle()
    first = site.run_for(job(16, "old"), 60)
    site.settle()
    parts = site.submit_set(job(8), job(8, "old"), run_s=150)
    site.run(HOUR_S)
    assert site.start_of([first]) < min(site.started_s[name] for name in parts)


def test_a_place_that_is_only_noted_replans_no_running_job():
    cluster = Cluster.regular(3, 2, spines=1, oversubscription=4)
    site = SiteWithSets(cluster.with_pools(POOLS[::2], (0, 0, 0, 0, 1, 1)))
    looping = replace(job(16), declared=Profile(500, 0.4, 200))
    site.submit(replace(looping, exclude="server1,server3"), FOR_LONG)
    site.submit(job(16, "old"), FOR_LONG)
    site.run(60)
    plans = noting(site, Replan)
    parts = site.submit_set(looping, job(8, "old"))
    site.run(600)
    assert not site.start_of(parts)
    assert not plans


@pytest.mark.parametrize("count", [2, 3])
def test_a_set_that_restarts_is_in_no_queue_while_a_cancelled_part_is_stopping(count):
    site = SiteWithSets(Cluster.regular(1, count))
    *others, last = site.submit_set(*[replace(job(8), restarts=1)] * count)
    site.run(60)
    site.silence(server := site.state.jobs[last].placement.servers[0])
    site.do(commands.Cancel(last, "admin"))
    site.end_task(site.state.jobs[others[0]].placement.servers[0], others[0], Exit("exited", 1))
    site.run(60)
    later = site.run_for(job(8 * len(others)), 60)
    site.run(120)
    assert site.state.jobs[last].state == "stopping" and site.start_of([later])
    site.hear(server)
    site.run(120)
    assert {(it.state, it.attempt) for it in map(site.state.jobs.get, others)} == {("running", 2)}
