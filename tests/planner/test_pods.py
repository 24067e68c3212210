"""Placement, rank order, steering and turns on a site with pods."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.mesh import Dimension, mesh_of
from hocket.model.planning import SiteView
from hocket.model.topology import DOWN, UP
from tests.planner.driver import LINK_GBPS, Driver, loop, with_pods
from tests.planner.views import (
    link_at,
    queued,
    server_is,
)


def submit(driver, name, servers, mesh=None, **fields):
    mesh = mesh or mesh_of("ring", servers)
    driver.tell(queued(Request(name, 8 * servers, declared=loop(500), mesh=mesh, **fields)))
    driver.tell(after_s=86_400)
    return driver.placements[name].servers


def pods_of(cluster, servers):
    return [cluster.pod_of[cluster.rack_of[server]] for server in servers]


def leave_only(driver, servers):
    closed = set(range(driver.cluster.servers)) - set(servers)
    driver.tell(*(server_is(server, usable=False) for server in closed))


@pytest.mark.parametrize("pod_of", [(0, 0, 0, 1, 1, 1), (1, 0, 1, 0, 0, 1)])
def test_a_job_takes_more_racks_to_stay_in_one_pod(pod_of):
    driver = Driver(with_pods(pod_of, 4))
    racks = {pod: [rack for rack in range(6) if pod_of[rack] == pod] for pod in (0, 1)}
    idle = dict(zip([*racks[0], racks[1][0]], (4, 2, 2, 4), strict=True))
    leave_only(driver, [4 * rack + n for rack, count in idle.items() for n in range(count)])
    servers = submit(driver, "a", 8, mesh_of("all_to_all", 8))
    assert set(pods_of(driver.cluster, servers)) == {0}


@pytest.mark.parametrize("heavy_is_inner", [True, False])
def test_the_lightest_dimension_is_cut_between_pods(heavy_is_inner):
    driver = Driver(with_pods((0,) * 4 + (1,) * 4, 2))
    mesh = Dimension(2, "chain", 0.1), Dimension(8, "all_to_all", 0.9)
    pods = pods_of(driver.cluster, submit(driver, "a", 16, mesh if heavy_is_inner else mesh[::-1]))
    groups = (pods[:8], pods[8:]) if heavy_is_inner else (pods[::2], pods[1::2])
    assert [len(set(group)) for group in groups] == [1, 1]


def test_flows_from_different_racks_are_steered_to_different_cores():
    cluster = with_pods((0,) * 4 + (1,) * 4, 1, spines=2, cores=4, routing="probed")
    driver = Driver(cluster)
    for job in range(4):
        driver.tell(*(server_is(s, usable=s % 4 <= job) for s in range(8)))
        submit(driver, str(job), 2)
    used = Counter(
        link
        for plan in driver.plans.values()
        for pin in plan.pins
        for link in cluster.topology.links_on(pin.source, pin.destination, pin.spines[0])
    )
    assert len(used) == 4 * 2 * 4
    assert not any(plan.turns for plan in driver.plans.values())


def test_a_pinned_flow_leaves_a_core_link_that_goes_down():
    cluster = with_pods((0, 1), 1, cores=4, routing="pinned")
    driver = Driver(cluster)
    submit(driver, "a", 2)

    def core():
        return next(pin.spines[0] for pin in driver.plans["a"].pins if pin.source == 0)

    driver.tell(link_at(cluster.topology.core_link(0, old := core(), UP), 0.0))
    assert core() != old


def test_jobs_that_share_only_a_core_link_take_turns():
    cluster = with_pods((0, 0, 1, 1), 1)
    driver = Driver(cluster)
    driver.adopt("a", (0, 2), loop(500))
    driver.adopt("b", (1, 3), loop(500))
    driver.tell(SiteView(timing=True))
    a, b = driver.turns("a"), driver.turns("b")
    assert a.period_ms == b.period_ms
    assert 225 <= abs(a.shift_ms - b.shift_ms) <= a.period_ms - 225
    shared = driver.planner.explain("a").neighbours
    assert {cluster.topology.link(link).is_core for link in shared} == {True}


def test_a_core_that_carries_both_jobs_needs_no_turns():
    cluster = with_pods((0, 0, 1, 1), 1)
    driver = Driver(replace(cluster, link_gbps=(2 * LINK_GBPS,) * len(cluster.link_gbps)))
    driver.adopt("a", (0, 2), loop(500))
    driver.adopt("b", (1, 3), loop(500))
    driver.tell(SiteView(timing=True))
    assert not any(plan.turns for plan in driver.plans.values())


def test_no_job_spans_pods_that_no_core_joins():
    cluster = with_pods((0, 1, 2), 2, cores=2)
    driver, link = Driver(cluster), cluster.topology.core_link
    driver.tell(link_at(link(0, 0, UP), 0.0), link_at(link(1, 1, DOWN), 0.0))
    driver.tell(queued(Request("all", 48)), after_s=86_400)
    assert not driver.placements
    assert 2 in pods_of(cluster, submit(driver, "some", 4))
    driver.end("some")
    driver.tell(link_at(link(0, 0, UP), LINK_GBPS))
    assert "all" in driver.placements
