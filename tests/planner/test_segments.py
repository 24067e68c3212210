"""A segment lies in one rack, wherever the planner counts servers."""

import random
from itertools import combinations

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import Dimension
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Waiting
from tests.known_bugs import known_bug, the_bug
from tests.planner.driver import Driver, loop, with_pods
from tests.planner.test_stops import run
from tests.planner.views import (
    adopted,
    gone,
    queued,
    server_is,
)

HOUR_S = 3600.0


def wide(servers, segment, **fields):
    return Request("wide", 8 * servers, segment=segment, **fields)


@pytest.mark.parametrize("sorted_ranks", [False, True])
@pytest.mark.parametrize("routing", ["hashed", "probed"])
def test_segments_stay_whole_though_the_heavy_traffic_runs_across_them(sorted_ranks, routing):
    cluster = with_pods((0, 0, 0, 1, 1, 1), 5, spines=2, cores=2, routing=routing)
    cluster = replace(cluster, server_names=tuple(f"n{n % 5}-{n}" for n in range(30)))
    mesh = Dimension(4, "all_to_all", 0.9), Dimension(4, "ring", 0.1)
    driver = Driver(cluster)
    driver.tell(queued(wide(16, 4, mesh=mesh, declared=loop(500), sorted_ranks=sorted_ranks)))
    assert cluster.keeps_segments(driver.placements["wide"].servers, 4)


def test_the_latest_start_is_when_whole_segments_are_free():
    driver = Driver(Cluster.regular(3, 3))
    for rack, hours in enumerate((1, 2, 3)):
        driver.adopt(str(rack), [3 * rack], None, hours * HOUR_S)
    driver.tell(queued(wide(6, 3)))
    why = driver.planner.explain("wide")
    assert isinstance(why, Waiting)
    assert (why.reason, why.latest_start_s) == ("slots", 2 * HOUR_S + driver.cluster.max_delay_s)


@pytest.mark.parametrize("segment", [4, 8])
def test_a_job_that_spans_racks_is_stopped_for_whole_segments(segment):
    """Enough servers are idle, but each rack has one too few."""
    racks = 8
    driver = Driver(Cluster.regular(racks, segment))
    low = Request("low", 8 * racks, stoppable=True, priority=-1)
    run(driver, low, range(0, racks * segment, segment))
    driver.tell(queued(wide(2 * segment, segment)), after_s=HOUR_S)
    assert driver.planner.slots.room_for(wide(2 * segment, segment)) == 0
    assert [(stop.job, stop.for_job) for stop in driver.stops] == [("low", "wide")]


@pytest.mark.parametrize("movable", [0, 1])
def test_a_job_that_can_start_again_on_the_odd_servers_is_stopped_first(movable):
    driver = Driver(Cluster.regular(12, 10))
    for rack in range(12):
        segment, limit_s = 1 if rack == movable else 8, 500 * HOUR_S
        job = Request(str(rack), 64, time_limit_s=limit_s, stoppable=rack < 2, segment=segment)
        run(driver, job, range(10 * rack, 10 * rack + 8))
    driver.tell(queued(wide(10, 10)), after_s=HOUR_S)
    assert [stop.job for stop in driver.stops] == [str(movable)]


def test_a_job_that_has_lost_a_segment_for_good_holds_nobody_up():
    driver = Driver(replace(Cluster.regular(2, 3), max_delay_s=0.0))
    driver.tell(server_is(0, usable=False), server_is(3, usable=False))
    driver.tell(queued(wide(3, 3)), queued(Request("next", 32, 1.0)))
    assert list(driver.placements) == ["next"]


def test_jobs_are_stopped_for_whole_segments():
    cluster = Cluster.regular(3, 3)
    driver = Driver(cluster)
    for rack in range(3):
        driver.tell(*(server_is(s, usable=s == 3 * rack) for s in range(3 * rack, 9)))
        driver.tell(queued(Request(str(rack), 8, stoppable=True)))
        driver.tell(*(server_is(s, usable=False) for s in range(9)))
    driver.tell(*(server_is(s, usable=True) for s in range(9)))
    driver.tell(queued(wide(6, 3, priority=1)), after_s=HOUR_S)
    assert len(driver.stops) == 2
    driver.tell(*(gone(stop.job, driver.now_s) for stop in driver.stops))
    assert cluster.keeps_segments(driver.placements["wide"].servers, 3)


@pytest.mark.parametrize("seed", range(12))
def test_a_stream_of_other_jobs_does_not_put_off_the_latest_start(seed):
    draw = random.Random(seed)
    cluster = replace(with_pods((0, 0, 1, 1, 1), 5), max_delay_s=draw.choice((0.0, HOUR_S)))
    driver, ends_s, limits_s, promised_s = Driver(cluster), {}, {}, {}
    for step in range(250):
        servers, segment = draw.choice([(0.5, 1), (1, 1), (1, 1), (3, 1), (4, 2), (8, 4), (12, 3)])
        name = str(step)
        limits_s[name] = 600.0 * draw.randint(1, 30)
        job = Request(name, int(8 * servers), driver.now_s, None, limits_s[name], segment=segment)
        ends = [gone(n, driver.now_s + 600) for n in ends_s if ends_s[n] <= driver.now_s + 600]
        driver.tell(*ends, *[queued(job)] * (len(driver.planner.queue) < 8), after_s=600)
        ends_s = {n: ends_s.get(n, driver.now_s + limits_s[n]) for n in driver.placements}
        for standing in driver.standings:
            if standing.latest_start_s is not None:
                promised_s.setdefault(standing.job, standing.latest_start_s)
        assert all(promised_s.get(j.name, 1e99) > driver.now_s for j in driver.planner.queue)
        for running in driver.planner.running.values():
            assert cluster.keeps_segments(running.placement.servers, running.request.segment)
    assert len(promised_s) > 5


def is_whole_by_name(cluster, servers, segment):
    return cluster.keeps_segments(sorted(servers, key=cluster.server_name), segment)


@pytest.mark.parametrize("seed", range(20))
def test_segments_are_whole_in_the_order_of_a_job_that_sorts_wherever_they_can_be(seed):
    draw = random.Random(seed)
    names = [f"n{n}" for n in range(1, 13)]
    names = draw.sample(names, 12) if seed else names
    cluster = replace(Cluster.regular(4, 3), server_names=tuple(names))
    driver = Driver(cluster)
    driver.tell(queued(wide(6, 2, sorted_ranks=True)))
    can_be = any(is_whole_by_name(cluster, some, 2) for some in combinations(range(12), 6))
    assert is_whole_by_name(cluster, driver.placements["wide"].servers, 2) == can_be


def unpadded(policy="hocket"):
    """As text, n2 comes between n19 and n20."""
    names = tuple(f"n{n}" for n in range(1, 25))
    return Driver(replace(Cluster.regular(6, 4), server_names=names), policy)


def leave_idle(driver, *numbers, stoppable=()):
    for server in set(range(24)) - {number - 1 for number in numbers}:
        placement = Placement((server,), tuple(range(8)))
        request = Request(f"on {server}", 8, stoppable=server + 1 in stoppable)
        driver.tell(adopted(request, placement, 0.0, Plan(), None))


@pytest.mark.parametrize("policy", ["hocket", "best-fit", "backfill"])
def test_a_job_that_sorts_waits_for_servers_that_sort_into_whole_segments(policy):
    leave_idle(driver := unpadded(policy), 1, 2, 13, 14)
    driver.tell(queued(wide(4, 2, sorted_ranks=True)))
    assert "wide" not in driver.placements
    driver.tell(gone("on 16", 0.0), gone("on 17", 0.0))
    assert driver.placements["wide"].servers == (12, 13, 16, 17)


@pytest.mark.parametrize(("stoppable", "stops"), [((13, 14, 20), 0), ((13, 14, 20, 21, 22), 4)])
def test_jobs_are_stopped_only_for_such_servers(stoppable, stops):
    leave_idle(driver := unpadded(), 2, 3, 19, stoppable=stoppable)
    driver.tell(queued(wide(4, 2, sorted_ranks=True, priority=1)), after_s=HOUR_S)
    driver.tell(*(gone(stop.job, driver.now_s) for stop in driver.stops))
    placed = driver.placements.get("wide")
    assert (len(driver.stops), bool(placed)) == (stops, bool(stops))
    assert not placed or is_whole_by_name(driver.cluster, placed.servers, 2)


@known_bug("it would otherwise wait until servers are repaired or renamed")
def test_nor_is_one_split_if_no_usable_servers_sort_well():
    leave_idle(driver := unpadded(), 1, 2, 13, 14)
    driver.tell(queued(wide(4, 2, sorted_ranks=True)))
    driver.tell(*(server_is(n, usable=False) for n in set(range(24)) - {0, 1, 12, 13}))
    servers = driver.placements["wide"].servers
    with the_bug():
        assert is_whole_by_name(driver.cluster, servers, 2)
