"""No valid job halts the replicas, hangs the planner, or waits on an idle site."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, Conduct, Site
from tests.waiting import without_spinning

BASELINES = "best-fit", "first-fit", "switches", "cassini"


def site_of(servers_per_rack, policy="hocket"):
    names = tuple(f"server{number}" for number in range(2 * servers_per_rack))
    return Site(replace(Cluster.regular(2, servers_per_rack), server_names=names), policy)


def submit(site, accelerators, run_s=DAY_S, user="alice", **fields):
    return site.submit(JobSpec(("train",), accelerators, **fields), Conduct(run_s), user)


def test_a_wide_range_with_a_long_limit_halts_no_replica():
    site = site_of(2)
    wide = submit(site, 1_000_000, min_accelerators=8, time_limit_s=365 * DAY_S)
    site.settle()
    behind = submit(site, 32)
    site.settle()
    site.do(commands.Update(wide, "alice", JobUpdate(time_limit_s=300 * DAY_S)))
    site.settle()
    assert site.first()[0] == behind


@pytest.mark.parametrize("policy", ["best-fit", "first-fit"])
def test_a_segment_that_no_rack_holds_keeps_no_other_job_waiting(policy):
    site = site_of(2, policy)
    site.do(commands.Drain(0, "fan"), commands.Drain(2, "fan"))
    submit(site, 16, segment=2)
    other = submit(site, 8)
    with without_spinning():
        site.settle()
    assert other in site.started_s


@pytest.mark.parametrize("policy", BASELINES)
def test_nor_does_a_range_that_excludes_the_idle_servers(policy):
    site = site_of(2, policy)
    submit(site, 8, exclude="server[0-2]")
    site.settle()
    submit(site, 32, min_accelerators=16, exclude="server[0-1]")
    other = submit(site, 8)
    with without_spinning():
        site.settle()
    assert other in site.started_s


@pytest.mark.parametrize(
    ("rack", "least", "most", "other", "both"),
    [(2, 8, 24, 24, {"exclude": "server0"}), (3, 16, 48, 32, {"segment": 2})],
)
def test_two_jobs_do_not_wait_for_each_other(rack, least, most, other, both):
    site = site_of(rack)
    submit(site, 16 * rack, run_s=5)
    site.settle()
    jobs = {submit(site, most, min_accelerators=least, time_limit_s=14 * DAY_S, **both)}
    site.run(1)
    jobs.add(submit(site, other, user="bob", time_limit_s=DAY_S, **both))
    site.run(600)
    assert jobs & site.started_s.keys()
