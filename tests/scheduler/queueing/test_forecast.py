"""Estimated starts, through the real state machine and planner."""

import pytest

from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from hocket.planner.packing.forecast import FORECAST
from hocket.scheduler.core.state import commands
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_fair_share import fair_site, submit


@pytest.mark.parametrize("size", [2, 8])
def test_they_are_close_once_a_recipes_run_time_is_known(size: int) -> None:
    """The limit says a day. Jobs that share a server are told apart."""
    site, spec = Site(Cluster.regular(1, 1)), JobSpec(("train",), size, time_limit_s=DAY_S)
    jobs = [site.submit(spec, Conduct(HOUR_S)) for _ in range(8 // size * 25)]
    site.run(20.5 * HOUR_S)
    asked_s, estimated_s = site.now_s, site.planner.forecast({}).starts_s
    assert estimated_s.keys() == set(jobs) - set(site.started_s)
    site.run(5 * HOUR_S)
    for job, at_s in estimated_s.items():
        assert at_s - asked_s == pytest.approx(site.started_s[job] - asked_s, rel=0.3)


def test_they_follow_fair_share() -> None:
    site = fair_site(1)
    heavy = submit(site, "alice", 20)
    site.run(60)
    [light] = submit(site, "bob")
    site.settle()
    estimated_s = site.planner.forecast({}).starts_s
    assert estimated_s[light] < estimated_s[heavy[2]]


def test_under_fair_share_a_wide_job_is_not_put_behind_every_small_one() -> None:
    site = fair_site(2)
    for hours in (1, 2.5):
        submit(site, "alice", run_s=hours * HOUR_S)
    small = submit(site, "alice", 50)
    site.run(60)
    [wide] = submit(site, "bob", size=16)
    site.settle()
    estimated_s = site.planner.forecast({}).starts_s
    assert estimated_s[wide] < estimated_s[small[10]]


def test_a_job_that_cannot_start_has_none() -> None:
    site = fair_site(2, vision=1)
    site.do(commands.SetQuota("vision", 4), commands.Drain(1, "repair"))
    submit(site, "vision/val")
    submit(site, "alice", size=16)
    _, waiting = submit(site, "alice", 2)
    site.settle()
    assert list(site.planner.forecast({}).starts_s) == [waiting]


def test_only_the_front_of_a_long_queue_has_them_in_every_pool() -> None:
    site = Site(Cluster.regular(1, 2).with_pools(POOLS, [0, 1]))
    for pool in POOLS:
        for _ in range(FORECAST + 50):
            site.submit(JobSpec(("a",), 1, pool=pool.name), Conduct(HOUR_S))
    site.settle()
    assert len(site.planner.forecast({}).starts_s) == 2 * FORECAST
