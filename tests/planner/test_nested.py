"""Slurm's settings for pods, and every baseline's respect for segments."""

from random import Random
from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Start
from hocket.planner.policies.baselines import StandIn
from hocket.sim import SimulatedPolicy
from hocket.sim.policies import planner_for, slurm_settings
from tests.planner.views import (
    gone,
    queued,
    server_is,
)

# Two pods of two racks of three servers.
SITE = replace(
    Cluster.regular(4, 3), pod_of=(0, 0, 1, 1), cores=1, link_gbps=(400.0,) * 12, min_run_s=0.0
)
BASELINES = [name for name in get_args(SimulatedPolicy) if not name.startswith("hocket")]


def started(planner, *requests, now_s=0.0):
    for request in requests:
        planner.tell(queued(request))
    starts = (each for each in planner.decide(now_s) if isinstance(each, Start))
    return {start.job: start.placement.servers for start in starts}


def without(policy, *servers):
    """A planner for which an endless job holds each of these servers."""
    planner = planner_for(policy, SITE, 0)
    others = set(range(SITE.servers)).difference(servers)
    for server in others:
        planner.tell(server_is(server, False))
    started(planner, *(Request(f"on {n}", 8, time_limit_s=100.0) for n in servers))
    for server in others:
        planner.tell(server_is(server, True))
    return planner


def test_a_site_with_pods_has_seventeen_settings():
    assert len(set(slurm_settings(stops=True, pods=True))) == 17
    assert len(set(slurm_settings(stops=False, pods=True))) == 13
    assert set(slurm_settings(stops=True, faults=True, pods=True)) <= set(BASELINES)


@pytest.mark.parametrize(
    ("policy", "servers"),
    [("nested", (1, 2, 5)), ("nested-racks", (6, 7, 8)), ("block-racks", (6, 7, 8))],
)
def test_only_the_racks_kind_leaves_the_tightest_pod_for_fewer_racks(policy, servers):
    assert started(without(policy, 0, 3, 4), Request("a", 24)) == {"a": servers}


@pytest.mark.parametrize(
    ("policy", "starts"),
    [("nested-racks", True), ("block", True), ("block-racks", False), ("switches-racks", False)],
)
def test_who_waits_for_a_whole_rack(policy, starts):
    assert bool(started(without(policy, 0, 3, 6, 9), Request("a", 24))) == starts


def test_backfill_leaves_the_racks_that_the_first_job_s_segments_need():
    planner = without("best-fit", 0, 3, 6, 9)
    first = Request("first", 72, segment=3)
    long = [Request(f"long {n}", 8, n + 1.0, time_limit_s=500.0) for n in range(4)]
    short = Request("short", 8, 9.0, time_limit_s=50.0)
    starts = started(planner, first, *long, short)
    assert set(starts) == {"long 0", "long 1", "short"}
    assert {starts["long 0"], starts["long 1"]} == {(1,), (2,)}


@pytest.mark.parametrize("policy", [*BASELINES, "stand-in"])
def test_no_baseline_splits_a_segment_or_strands_its_job(policy):
    planner = StandIn(SITE) if policy == "stand-in" else planner_for(policy, SITE, 0)
    random, waiting, running = Random(1), {}, []
    for number in range(60):
        segment = random.choice([1, 2, 3])
        size = 8 * segment * random.randint(1, 3)
        request = Request(str(number), size, number, segment=segment, time_limit_s=9e4)
        waiting[request.name] = request
        planner.tell(queued(request))
    for hour in range(400):
        for name, servers in started(planner, now_s=3600.0 * hour).items():
            assert SITE.keeps_segments(servers, waiting.pop(name).segment)
            running.append(name)
        if running:
            planner.tell(gone(running.pop(random.randrange(len(running))), 3600.0 * hour))
    assert not waiting
