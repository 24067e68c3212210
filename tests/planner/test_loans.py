"""Borrowers use what owners leave, and an owner's start evicts those that lose least."""

from itertools import product
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import mesh_of
from hocket.model.plan import Placement
from hocket.model.planning import Ended, JobView, Placed, SiteView, Waiting
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.views import queued, quota_of

HOUR_S = 3600.0
EVERY_POLICY = pytest.mark.parametrize("policy", ["hocket", "best-fit", "switches", "cassini"])


def borrower(name, accelerators=8, **fields):
    return Request(name, accelerators, **{"borrow": True, "grace_s": 120.0} | fields)


def lent(name, servers, started_s=0.0, saved_s=None, slots=range(8), **fields):
    placement = Placement(tuple(servers), tuple(slots))
    request = borrower(name, len(placement.servers) * len(placement.slots), **fields)
    return JobView(name, request, Placed(placement, started_s, saved_s=saved_s))


def ring(name, servers):
    return Request(name, 8 * servers, declared=loop(500), mesh=mesh_of("all_to_all", servers))


@EVERY_POLICY
def test_a_borrower_needs_no_quota_and_goes_last(policy):
    site = Driver(one_spine(1, 2), policy)
    waiting = borrower("early", 16, priority=9), borrower("small"), Request("owner", 8, 5.0)
    site.tell(quota_of("default", 8), *map(queued, waiting), after_s=10)
    assert set(site.placements) == {"owner", "small"}
    assert site.planner.explain("early") == Waiting("loan")
    assert site.planner.held["default"] == 8


@EVERY_POLICY
def test_an_owner_starts_on_lent_servers_at_once(policy):
    site = Driver(one_spine(1, 2), policy)
    site.tell(queued(borrower("a", 16)))
    site.tell(queued(Request("owner", 8)), queued(borrower("b")), after_s=1)
    assert site.evicted == ["a"]
    assert site.planner.running["owner"].started_s == 121
    assert "b" not in site.placements
    site.tell(queued(borrower("a", 16)), after_s=120)
    assert set(site.placements) == {"owner", "b"}


@EVERY_POLICY
def test_a_team_borrows_no_more_than_its_limit(policy):
    site = Driver(one_spine(1, 4), policy)
    jobs = borrower("a"), borrower("b"), borrower("other", tenant="speech")
    site.tell(SiteView(borrow_limits={"default": 8}), *map(queued, jobs))
    assert set(site.placements) == {"a", "other"}
    assert site.planner.explain("b") == Waiting("loan limit")
    site.tell(SiteView(borrow_limits={"default": None}))
    assert "b" in site.placements


def test_a_job_that_ceases_to_borrow_changes_queues():
    site = Driver(one_spine(1, 1))
    site.tell(lent("holder", [0]), queued(borrower("a")))
    site.tell(queued(Request("a", 8)))
    assert site.evicted == ["holder"]
    assert not site.planner.lender.queue


def test_nobody_is_evicted_while_a_place_as_good_is_vacant():
    site = Driver(one_spine(2, 4))
    site.tell(lent("a", [0]), lent("b", [5]), lent("c", [6]))
    site.tell(queued(ring("owner", 3)), after_s=60)
    assert sorted(site.placements["owner"].servers) == [1, 2, 3]


def test_an_owner_gets_a_whole_rack_though_vacant_servers_are_enough():
    site = Driver(one_spine(2, 4))
    site.tell(lent("a", [0]), lent("b", [5]), lent("c", [6]))
    site.tell(queued(ring("owner", 4)), after_s=60)
    assert sorted(site.placements["owner"].servers) == [0, 1, 2, 3]
    assert site.evicted == ["a"]


@pytest.mark.parametrize(
    "cheap",
    [
        lent("cheap", [2], started_s=4.9 * HOUR_S),
        lent("cheap", [2], saved_s=4.9 * HOUR_S),
        lent("cheap", [2], stoppable=True, save_limit_s=120.0),
    ],
    ids=["young", "lately saved", "saves when told"],
)
def test_the_borrower_that_loses_least_is_evicted(cheap):
    site = Driver(one_spine(1, 4))
    others = lent("old", [0], saved_s=HOUR_S), lent("wide", [1, 3], started_s=4.9 * HOUR_S)
    site.tell(*others, cheap, after_s=5 * HOUR_S)
    site.tell(queued(Request("owner", 8)))
    assert site.evicted == ["cheap"]


def test_one_wide_borrower_is_evicted_in_place_of_parts_of_two():
    site = Driver(one_spine(4, 2))
    site.tell(lent("a", [0, 1, 2, 3]), lent("b", [4, 5, 6, 7], started_s=600), after_s=HOUR_S)
    site.tell(queued(ring("owner", 4)))
    assert site.evicted == ["b"]


def test_a_small_owner_takes_the_slots_that_cost_least():
    site = Driver(one_spine(1, 1))
    old, young = lent("old", [0], slots=range(4)), lent("young", [0], HOUR_S, slots=[4, 5])
    site.tell(old, young, after_s=HOUR_S)
    site.tell(queued(Request("two", 2)))
    assert (site.placements["two"].slots, site.evicted) == ((6, 7), [])
    site.tell(queued(Request("one", 1)))
    assert site.evicted == ["young"]


def test_a_borrower_is_spared_again_if_the_start_on_it_is_refused():
    site = Driver(one_spine(1, 2))
    site.tell(lent("a", [0]), lent("b", [1], started_s=60), after_s=120)
    site.tell(queued(Request("owner", 8)))
    site.tell(JobView("owner"), lent("a", [0], saved_s=120))
    site.tell(queued(Request("next", 8)))
    assert site.evicted == ["b", "a"]


def test_a_borrower_waits_for_no_better_place_if_all_that_it_may_use_is_vacant():
    site = Driver(one_spine(2, 4))
    exclude = ",".join(map(site.cluster.server_name, (0, 1, 4, 5)))
    site.tell(queued(replace(ring("a", 4), borrow=True, exclude=exclude)))
    assert sorted(site.placements["a"].servers) == [2, 3, 6, 7]


@pytest.mark.parametrize(("priority", "evicted"), [(0, ["small"]), (1, [])])
def test_a_small_borrower_makes_way_once_vacant_servers_have_stood_idle(priority, evicted):
    site = Driver(one_spine(1, 8))
    site.tell(lent("small", [0], priority=priority), queued(borrower("wide", 64)))
    assert not site.stops
    site.tell(after_s=300)
    assert [each.job for each in site.stops] == evicted
    if evicted:
        site.tell(queued(borrower("another")), after_s=60)
        site.tell(queued(borrower("small", stoppable=True, save_limit_s=120.0)), after_s=60)
        assert set(site.placements) == {"wide"}


def test_no_borrower_makes_way_in_the_round_in_which_it_starts():
    site = Driver(one_spine(1, 8))
    site.tell(lent("small", [0]), queued(borrower("wide", 64)))
    site.tell(queued(borrower("new")), after_s=300)
    assert "new" in site.placements and not site.stops


def test_a_small_borrower_moves_so_that_scattered_slots_can_be_used():
    site = Driver(one_spine(1, 2))
    small = lent("small", [0], slots=[0])
    site.tell(small, lent("seven", [1], slots=range(7)), queued(borrower("whole")))
    site.tell(after_s=300)
    assert [each.job for each in site.stops] == ["small"]
    site.tell(queued(small.request), after_s=120)
    assert (site.placements["whole"].servers, site.placements["small"].servers) == ((0,), (1,))


def test_a_borrower_that_can_save_starts_before_one_that_cannot():
    site = Driver(one_spine(1, 2))
    saver = borrower("saver", 16, submit_s=1.0, stoppable=True, save_limit_s=120.0)
    site.tell(queued(borrower("older", 16)), queued(saver), after_s=1)
    assert set(site.placements) == {"saver"}


def test_a_borrower_that_was_killed_while_it_saved_is_not_taken_to_save_again():
    site, saver = Driver(one_spine(1, 2)), {"stoppable": True, "save_limit_s": 120.0}
    site.tell(lent("slow", [0], **saver), lent("other", [1], saved_s=4.5 * HOUR_S))
    site.tell(queued(borrower("slow", **saver), ended=Ended("saved", 220, 100)), after_s=220)
    site.tell(queued(Request("owner", 8)), after_s=5 * HOUR_S)
    assert site.evicted == ["other"]


def test_an_owner_with_no_quota_does_not_wait_because_of_a_borrowers_traffic():
    site = Driver(one_spine(3, 2))
    site.tell(queued(Request("elsewhere", 16, time_limit_s=60.0)))
    pair = {"declared": loop(500), "mesh": mesh_of("ring", 4), "time_limit_s": 10 * HOUR_S}
    site.tell(queued(borrower("a", 32, **pair)))
    assert "a" in site.placements
    site.tell(queued(Request("owner", 32, **pair | {"declared": loop(730)})), after_s=1)
    assert site.evicted == ["a"]


def test_a_latest_start_leaves_time_for_an_eviction():
    site = Driver(replace(one_spine(1, 2), max_delay_s=0.0))
    site.tell(queued(Request("running", 8, time_limit_s=HOUR_S)))
    site.tell(queued(Request("first", 16)), queued(borrower("a")))
    assert "a" in site.placements
    assert site.planner.explain("first").latest_start_s == HOUR_S + 120


def test_no_borrower_starts_whose_grace_would_break_a_latest_start():
    site = Driver(replace(one_spine(1, 2), max_delay_s=60.0))
    site.tell(queued(Request("running", 8, time_limit_s=HOUR_S)))
    site.tell(queued(Request("first", 16)))
    site.tell(queued(borrower("slow")), queued(borrower("quick", grace_s=30.0)), after_s=60)
    assert set(site.placements) == {"running", "quick"}


@pytest.mark.parametrize("racks", [2, 8])
def test_the_network_has_room_for_owners_beside_the_borrowers_that_are_leaving(racks):
    site = Driver(one_spine(racks, 1), "hocket")
    site.tell(queued(replace(ring("lent", 2), borrow=True)))
    site.tell(queued(ring("owner", racks)), after_s=1)
    assert site.evicted == ["lent"]
    loads = site.planner._network.loads
    assert loads.senders.max() == 2 <= loads.row.shape[1]


@pytest.mark.parametrize("dear_rack", [0, 1])
def test_an_owner_that_stops_jobs_for_its_quota_spares_borrowers(dear_rack):
    site, first = Driver(one_spine(3, 4)), 4 * dear_rack
    low = Request("low", 32, stoppable=True, save_limit_s=60.0)
    running = JobView("low", low, Placed(Placement((8, 9, 10, 11), tuple(range(8))), 0.0))
    site.tell(
        quota_of("default", 32), running, lent("old", range(first, first + 4)), after_s=HOUR_S
    )
    site.tell(queued(Request("urgent", 32, HOUR_S, priority=1)))
    assert [stop.job for stop in site.stops] == ["low"]
    site.requeue(replace(low, ran_s=HOUR_S))
    assert "urgent" in site.placements
    assert site.evicted == []


def test_an_owner_leaves_whole_a_rack_that_only_borrowers_use():
    site = Driver(one_spine(2, 4))
    site.adopt("neighbour", [4], None)
    site.tell(lent("a", [0, 1, 2]))
    site.tell(queued(Request("owner", 8)))
    assert site.placements["owner"].servers[0] in (5, 6, 7)


def test_the_evicted_lose_little_more_than_the_least_that_would_free_enough():
    ample, evicted_s, least_s = Cluster.regular(4, 8, oversubscription=0.5), 0.0, 0.0
    for seed in range(20):
        site, draw, servers = Driver(ample), Random(seed), list(range(32))
        draw.shuffle(servers)
        sizes, costs_s = [1, 1, 2, 2, 4, 6, 8, 8], {}
        for number, size in enumerate(sizes):
            age_s = draw.uniform(0, 10 * HOUR_S)
            site.tell(lent(f"b{number}", [servers.pop() for _ in range(size)], -age_s))
            costs_s[f"b{number}"] = size * age_s
        site.tell(queued(Request("owner", 8 * 12)))
        evicted_s += sum(costs_s[name] for name in site.evicted)
        least_s += min(
            np.dot(chosen, list(costs_s.values()))
            for chosen in product((0, 1), repeat=len(sizes))
            if np.dot(chosen, sizes) >= 12
        )
    assert least_s <= evicted_s < 1.1 * least_s


@pytest.mark.parametrize(("gbps", "first"), [(1.0, "wide"), (400.0, "narrow")])
def test_a_borrower_that_would_waste_its_servers_is_passed(gbps, first):
    site, narrow = Driver(one_spine(2, 4)), borrower("narrow", 32)
    wide = replace(ring("wide", 8), borrow=True, declared=replace(loop(500), gbps=gbps))
    site.tell(queued(wide), queued(narrow))
    assert set(site.placements) == {first}


def test_a_borrower_with_a_range_that_refuses_to_be_spread_starts_within_a_rack():
    site = Driver(one_spine(2, 4))
    site.adopt("a", [0, 1], None)
    site.adopt("b", [4, 5], None)
    site.tell(queued(replace(ring("c", 4), borrow=True, min_accelerators=8, size_step=8)))
    assert sorted(site.placements["c"].servers) in ([2, 3], [6, 7])
