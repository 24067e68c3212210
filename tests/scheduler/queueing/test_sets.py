"""When and where a set starts, with the real planner on simulated time."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.planner.sets.planner import REST_S, WithSets
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_sets import submission
from tests.scheduler.queueing.site import HOUR_S, Conduct, Site

POOLS = (
    Pool("gpu", 8, 400.0, "", 64, 512.0),
    Pool("cpu", 0, 100.0, "", 64, 512.0),
    Pool("old", 8, 400.0),
)
THREE_POOLS = replace(Cluster.regular(7, 1), max_delay_s=600.0).with_pools(
    POOLS, (0, 0, 0, 0, 1, 2, 2)
)


class SiteWithSets(Site):
    def _new_planner(self):
        return WithSets(super()._new_planner(), self.state.ledger.cluster)

    def run_for(self, spec, run_s):
        return self.submit(replace(spec, time_limit_s=run_s + 1), Conduct(run_s))

    def submit_set(self, *specs, run_s=HOUR_S):
        specs = [replace(spec, time_limit_s=run_s + 1) for spec in specs]
        first = self.do(submission(*specs, key=f"set{next(self._keys)}")).job
        names = self.state.jobs[first].spec.part.jobs(first)
        self._conducts |= dict.fromkeys(names, Conduct(run_s))
        return names

    def start_of(self, names):
        (started_s,) = {self.started_s.get(name) for name in names}
        return started_s


def job(accelerators, pool=None):
    cores = None if accelerators else 40
    return JobSpec(("train",), accelerators, pool=pool, cores=cores, grace_s=0)


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_waiting_set_holds_nothing_that_a_short_job_could_use(policy):
    site = SiteWithSets(THREE_POOLS, policy)
    began_s, _ = site.now_s, site.run_for(job(0, "cpu"), HOUR_S)
    site.settle()
    parts = site.submit_set(job(16), job(2), job(0, "cpu"))
    site.run(60)
    short = site.run_for(job(32), 60)
    site.run(60)
    assert site.start_of([short]) and not site.start_of(parts)
    assert site.planner.explain(parts[0]).parts == (parts[2],)
    site.run(HOUR_S)
    assert site.start_of(parts) == began_s + HOUR_S
    assert sum(server.busy_slots for server in site.state.servers) == 18


def test_a_set_that_waits_for_accelerators_holds_no_cores():
    site = SiteWithSets(THREE_POOLS)
    site.run_for(job(32), HOUR_S)
    site.settle()
    parts = site.submit_set(job(16), job(0, "cpu"))
    site.run(60)
    short = site.run_for(job(0, "cpu"), 60)
    site.run(60)
    assert site.start_of([short]) and not site.start_of(parts)


@pytest.mark.parametrize("is_deposed", [False, True])
def test_a_set_is_first_and_keeps_its_latest_start_among_small_jobs(is_deposed):
    site = SiteWithSets(THREE_POOLS)
    for run_s in 600, 1200, 1800, 2400:
        site.run_for(job(8), run_s)
    site.settle()
    parts = site.submit_set(job(16), job(8), job(8), job(0, "cpu"))
    site.settle()
    latest_s = site.state.jobs[parts[0]].standing.latest_start_s  # it is not shown
    assert latest_s <= site.now_s + 2401 + 600
    while not site.start_of(parts) and site.now_s <= latest_s:
        site.run_for(job(8), 500)
        site.elect() if is_deposed else None
        site.run(200)
    assert site.start_of(parts) <= latest_s


def test_two_sets_never_wait_for_each_other():
    site = SiteWithSets(THREE_POOLS)
    site.run_for(job(32), 600), site.run_for(job(16, "old"), 900)
    site.settle()
    one = site.submit_set(job(32), job(16, "old"), job(0, "cpu"))
    other = site.submit_set(job(0, "cpu"), job(16, "old"), job(32))
    site.run(3 * HOUR_S)
    assert abs(site.start_of(one) - site.start_of(other)) == HOUR_S


@pytest.mark.parametrize("second", [job(0, "cpu"), job(16, "old")])
def test_two_full_queues_do_not_pass_a_set_back_and_forth(second):
    """The pools' jobs never end at the same time."""
    site = SiteWithSets(THREE_POOLS)
    site.run_for(job(32), 1000), site.run_for(second, 500)
    site.settle()
    parts = site.submit_set(job(32), second)
    for _ in range(40):
        site.run_for(job(32), 1000), site.run_for(second, 1000)
    site.run(10_000)
    assert site.start_of(parts)


def test_a_set_waits_for_all_of_its_quota():
    site = SiteWithSets(THREE_POOLS)
    site.do(commands.SetQuota("default", 32))
    began_s, _ = site.now_s, site.run_for(job(8), 600)
    site.settle()
    parts = site.submit_set(job(16), job(16, "old"))
    site.run(60)
    assert site.planner.explain(parts[0]).reason == "quota"
    site.run(HOUR_S)
    assert 600 <= site.start_of(parts) - began_s <= 600 + 2 * REST_S


def test_a_set_has_lower_priorities_stopped():
    site = SiteWithSets(replace(THREE_POOLS, min_run_s=0.0))
    low = replace(job(32), stoppable=True, checkpoint="/saved")
    site.submit(low, Conduct(10 * HOUR_S))
    site.run(60)
    parts = site.submit_set(*[replace(job(16), priority=1)] * 2)
    site.run(600)
    assert site.start_of(parts)


def test_the_parts_of_a_pool_are_placed_near_each_other():
    """One by one, each would take the smallest hole that holds it."""
    site = SiteWithSets(Cluster.regular(3, 4))
    for server in 0, 1, 4, 5:
        site.do(commands.Drain(server, "away"))
    parts = site.submit_set(job(16), job(16))
    site.settle()
    assert {n for name in parts for n in site.state.jobs[name].placement.servers} == {8, 9, 10, 11}


def keep_the_quota_busy(site, hours):
    """With small jobs that never end at the same time."""
    for run_s in 300, 600, 900, 1200:
        site.run_for(job(4), run_s)
    site.settle()
    sets = [site.submit_set(job(8), job(8, "old")) for _ in range(2)]
    for _ in range(12 * hours):
        site.run_for(job(4), 1200)
    return sets


def test_no_set_in_two_pools_is_passed_for_ever_by_its_tenant_s_jobs():
    site = SiteWithSets(THREE_POOLS)
    site.do(commands.SetQuota("default", 16))
    sets = keep_the_quota_busy(site, 8)
    site.run(6 * HOUR_S)
    assert all(map(site.start_of, sets))


def test_a_set_that_keeps_part_of_its_quota_gives_way_to_a_job_that_needs_all():
    site = SiteWithSets(THREE_POOLS)
    site.do(commands.SetQuota("default", 16))
    began_s, _ = site.now_s, site.run_for(job(8), 2 * HOUR_S)
    site.settle()
    parts = site.submit_set(job(8), job(8, "old"))
    site.run(1.5 * HOUR_S)
    urgent = site.run_for(replace(job(16), priority=1), 600)
    site.run(HOUR_S)
    assert site.start_of([urgent]) == began_s + 2 * HOUR_S < site.start_of(parts)


def test_a_set_that_is_larger_than_its_quota_keeps_none_of_it():
    site = SiteWithSets(THREE_POOLS)
    site.do(commands.SetQuota("default", 24))
    site.submit_set(job(16), job(16, "old"))
    site.run(2 * HOUR_S)
    other = site.run_for(job(24), 600)
    site.run(2 * REST_S)
    assert site.start_of([other])


def test_a_set_keeps_no_cores_while_its_parts_cannot_fit_side_by_side():
    site = SiteWithSets(Cluster.regular(2, 1).with_pools(POOLS[1:2], ()))
    site.do(commands.Drain(1, "away"))
    parts = site.submit_set(job(0), job(0))
    site.run(600)
    other = site.run_for(job(0), 60)
    site.run(2 * REST_S)
    assert site.start_of([other]) and not site.start_of(parts)
    site.do(commands.Drain(1, None))
    site.run(600)
    assert site.start_of(parts)
