"""The size with which a job starts, and the stops that make better use of idle accelerators."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import Dimension, replicas_at, servers_in, with_fewer_replicas
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Ended, SiteView, Stop
from hocket.planner.policies.baselines import StandIn
from hocket.planner.traffic.matrix import matrix_of
from hocket.planner.traffic.replicas import with_replicas
from hocket.sim.expedite import ExpeditedBestFit
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.test_learning import seen
from tests.planner.test_stops import HOUR_S, run, save
from tests.planner.views import (
    adopted,
    gone,
    link_at,
    queued,
    quota_of,
    stopping,
)

RANGED = Request("ranged", 64, time_limit_s=10 * HOUR_S, min_accelerators=32, size_step=16)


def size(driver, name="ranged"):
    return len(driver.placements[name].servers) if name in driver.placements else 0


def beside(limit_s, policy="hocket"):
    driver = Driver(one_spine(1, 8), policy)
    driver.adopt("other", range(3), None, limit_s)
    return driver


@pytest.mark.parametrize(("limit_s", "servers"), [(600, 0), (500 * HOUR_S, 6)])
def test_alone_in_the_queue_a_job_shrinks_only_if_it_would_end_sooner(limit_s, servers):
    driver = Driver(one_spine(1, 10))
    driver.adopt("other", range(3), None, limit_s)
    driver.tell(queued(RANGED))
    assert size(driver) == servers


def test_a_job_does_not_shrink_to_pass_an_older_one_that_fits():
    driver = Driver(one_spine(1, 10))
    driver.adopt("other", range(6), None, 500 * HOUR_S)
    older = Request("older", 24, time_limit_s=10 * HOUR_S)
    driver.tell(queued(older), queued(replace(RANGED, submit_s=1.0, time_limit_s=HOUR_S)))
    assert set(driver.placements) == {"other", "older"}


def test_a_job_does_not_make_the_queue_deep_by_itself():
    driver = beside(600)
    driver.tell(queued(RANGED))
    assert size(driver) == 0


def test_behind_a_deep_queue_a_job_takes_what_is_idle():
    driver = beside(600)
    driver.tell(queued(RANGED), queued(Request("whole", 64, 1.0)))
    assert size(driver) == 4


def test_a_job_that_its_quota_holds_back_does_not_make_the_queue_deep():
    driver, held_back = beside(600), Request("whole", 64, 1.0, tenant="speech")
    driver.tell(quota_of("speech", 0), queued(RANGED), queued(held_back))
    assert size(driver) == 0


@pytest.mark.parametrize("policy", ["hocket", "best-fit", "switches"])
def test_a_job_that_asks_for_more_than_its_pool_or_quota_runs_within_them(policy):
    driver = Driver(one_spine(1, 7), policy)
    driver.tell(queued(RANGED))
    assert size(driver) == 6
    driver = Driver(one_spine(1, 16), policy)
    driver.adopt("other", range(1), None)
    driver.tell(quota_of("default", 48), queued(RANGED))
    assert size(driver) == 4


def test_the_latest_start_is_that_of_the_least_size_and_is_kept():
    driver = Driver(replace(one_spine(1, 10), max_delay_s=HOUR_S))
    driver.adopt("short", range(5), None, HOUR_S)
    driver.adopt("long", range(5, 10), None, 3 * HOUR_S)
    driver.tell(queued(replace(RANGED, time_limit_s=500 * HOUR_S)))
    assert driver.planner.explain("ranged").latest_start_s == 2 * HOUR_S
    driver.end("short", after_s=HOUR_S / 2)
    assert size(driver) == 0
    driver.tell(after_s=HOUR_S)
    assert size(driver) == 4


@pytest.mark.parametrize(("quota", "grown"), [(None, 8), (32, 4)])
def test_a_shrunk_job_grows_when_nobody_waits_and_its_quota_allows(quota, grown):
    driver, request = beside(500 * HOUR_S), replace(RANGED, stoppable=True)
    driver.tell(queued(request))
    driver.tell(quota_of("default", quota), gone("other", HOUR_S, False), after_s=HOUR_S)
    assert driver.stops == [Stop("ranged", "growth")] * (grown == 8)
    if driver.stops:
        again = replace(request, ran_s=HOUR_S / 2, stops=1)
        driver.requeue(again)
    assert size(driver) == grown


SHRUNK = replace(RANGED, stoppable=True).at_size(32)


def after_growth(driver, request, *facts):
    run(driver, request, range(4))
    driver.tell(*facts, after_s=HOUR_S)
    if driver.stops:
        assert driver.stops == [Stop("ranged", "growth")]
        requeue(driver, request)
        assert size(driver) > 4, "it was stopped for nothing"
    return size(driver)


def requeue(driver, request):
    again = replace(request.whole, stops=1, is_first_attempt=False)
    driver.requeue(again)


def test_a_job_that_keeps_its_size_is_not_stopped_to_grow():
    assert after_growth(Driver(one_spine(1, 8)), replace(SHRUNK, keeps_its_size=True)) == 4


def test_a_job_grows_as_far_as_its_quota_allows():
    assert after_growth(Driver(one_spine(1, 8)), SHRUNK, quota_of("default", 56)) == 6


def test_a_job_grows_into_those_servers_that_it_can_use():
    cluster = one_spine(1, 8)
    excluding = replace(SHRUNK, exclude=cluster.server_name(7))
    assert after_growth(Driver(cluster), excluding) == 6
    driver = Driver(one_spine(4, 2))
    driver.adopt("other", [5], None)
    in_pairs = replace(SHRUNK, segment=2)
    assert after_growth(driver, in_pairs) == 6
    driver = Driver(one_spine(5, 2))
    driver.adopt("other", [5, 7], None)
    assert after_growth(driver, in_pairs) == 6


@pytest.mark.parametrize("successor", ["hocket", "stand-in"])
def test_a_growth_outlasts_its_planner_and_a_job_that_comes_meanwhile(successor):
    old, new = Driver(one_spine(1, 7)), Driver(one_spine(1, 7))
    if successor == "stand-in":
        new.planner = StandIn(new.cluster)
    for driver in old, new:
        run(driver, SHRUNK, range(4))
    old.tell(after_s=HOUR_S)
    later = queued(Request("later", 16, HOUR_S))
    growing = replace(stopping(new.view("ranged"), HOUR_S), room=old.rooms[-1].servers)
    new.tell(growing, later, after_s=HOUR_S)
    requeue(new, replace(SHRUNK, time_limit_s=10 * HOUR_S))  # or it would break a promise
    assert (size(new), size(new, "later")) == (6, 0)


def test_a_job_with_a_priority_stops_others_though_it_cannot_have_its_full_size():
    driver = Driver(one_spine(1, 8))
    driver.adopt("fixed", range(2), None)
    run(driver, Request("low", 48, stoppable=True), range(2, 8))
    driver.tell(queued(replace(RANGED, priority=1)), after_s=HOUR_S)
    assert driver.stops == [Stop("low", "priority", "ranged")]
    assert save(driver, "low") == ["ranged"]
    assert size(driver) == 6


def test_a_job_with_a_priority_stops_others_rather_than_start_small():
    driver = Driver(one_spine(1, 8))
    run(driver, Request("low", 32, stoppable=True, time_limit_s=500 * HOUR_S), range(4))
    driver.tell(queued(replace(RANGED, priority=1)), after_s=HOUR_S)
    assert driver.stops == [Stop("low", "priority", "ranged")]


def test_a_job_grows_beside_a_reservation():
    booked = SiteView(calendar=(Reservation("booked", 0, 999 * HOUR_S, "7", users=("other",)),))
    assert after_growth(Driver(one_spine(1, 8)), SHRUNK, booked) == 6


def test_a_job_shrinks_to_its_reservation():
    driver = Driver(one_spine(1, 16))
    own = Reservation("own", 0, 999 * HOUR_S, "9-15", tenants=("default",))
    driver.tell(SiteView(calendar=(own,)), queued(replace(RANGED, reservation="own")))
    assert size(driver) == 6
    assert min(driver.placements["ranged"].servers) >= 9


@pytest.mark.parametrize(("hours", "servers"), [(15, 0), (25, 4)])
def test_a_job_takes_no_size_at_which_it_would_run_into_maintenance(hours, servers):
    driver = beside(500 * HOUR_S)
    work = Reservation("work", hours * HOUR_S, 99 * HOUR_S, maintenance=True)
    driver.tell(SiteView(calendar=(work,)), queued(RANGED))
    assert size(driver) == servers


def test_a_job_starts_and_grows_only_where_links_reach():
    cut_off = link_at(6, 0.0), link_at(7, 0.0)
    assert after_growth(Driver(one_spine(4, 2)), SHRUNK, *cut_off) == 6
    driver = Driver(one_spine(4, 2))
    driver.tell(*cut_off, queued(RANGED))
    assert sorted(driver.placements["ranged"].servers) == list(range(6))


def test_a_range_beyond_its_pool_has_an_expected_start():
    driver = Driver(one_spine(1, 6))
    driver.adopt("other", range(6), None, HOUR_S)
    driver.tell(queued(RANGED))
    assert 0 < driver.planner.forecast({}).starts_s["ranged"] <= HOUR_S


def test_slurm_expedites_a_shrunk_job_at_the_size_that_it_had():
    driver = Driver(one_spine(1, 5))
    driver.planner = ExpeditedBestFit(driver.cluster)
    driver.tell(queued(RANGED))
    driver.tell(queued(replace(RANGED, stops=1), ended=Ended("failed", 30)), after_s=30)
    assert driver.planner.running["ranged"].request.time_limit_s == 20 * HOUR_S
    assert driver.planner.held["default"] == 32


def test_a_job_that_waits_for_a_larger_size_is_told_so():
    driver = beside(600)
    driver.tell(queued(replace(RANGED, accelerators=48)))
    assert driver.planner.explain("ranged").reason == "size"


def scattered(sizes, stoppable=True):
    driver = Driver(one_spine(1, len(sizes) + 1))
    run(driver, Request("fixed", 8), [len(sizes)])
    for server, slots in enumerate(sizes):
        request = Request(f"on {server}", slots, time_limit_s=99 * HOUR_S, stoppable=stoppable)
        driver.tell(adopted(request, Placement((server,), tuple(range(slots))), 0, Plan(), None))
    return driver


def test_a_part_used_server_is_emptied_while_a_job_waits():
    driver = scattered([2, 5])
    driver.tell(after_s=HOUR_S)
    assert driver.stops == []
    driver.tell(queued(Request("all", 24)), after_s=HOUR_S)
    assert driver.stops == [Stop("on 0", "emptying")]
    assert save(driver, "on 0") == ["on 0"]
    assert driver.placements["on 0"].servers == (1,)


def test_the_slots_to_which_a_job_is_moved_are_kept_for_it():
    driver = scattered([2, 5])
    driver.tell(queued(Request("all", 24)), after_s=HOUR_S)
    assert driver.stops == [Stop("on 0", "emptying")]
    driver.tell(queued(Request("newcomer", 3, HOUR_S, time_limit_s=HOUR_S)), after_s=1)
    assert "on 0" in save(driver, "on 0")
    assert driver.placements["on 0"].servers == (1,)


def test_two_servers_are_not_emptied_into_each_other_or_into_the_same_slots():
    for sizes in [2, 2], [4, 4, 4]:
        driver = scattered(sizes)
        driver.tell(queued(Request("all", 8 * len(sizes) + 8)), after_s=HOUR_S)
        driver.tell(after_s=200)
        assert len(driver.stops) == 1


@pytest.mark.parametrize(("sizes", "stoppable"), [([2, 5], False), ([5, 5, 5], True)])
def test_no_server_is_emptied_whose_jobs_cannot_go_elsewhere(sizes, stoppable):
    driver = scattered(sizes, stoppable)
    driver.tell(queued(Request("all", 8 * len(sizes) + 8)), after_s=HOUR_S)
    assert driver.stops == []


@pytest.mark.parametrize(("allowed", "is_first"), [(True, True), (True, False), (False, True)])
def test_a_job_that_was_placed_on_a_wrong_guess_is_moved_early_once(allowed, is_first):
    driver = Driver(replace(Cluster.regular(2, 8, routing="sprayed"), early_stop=allowed))
    grid = Request("grid", 128, declared=loop(500), stoppable=True, is_first_attempt=is_first)
    run(driver, grid, range(16))
    driver.tell(seen("grid", range(16), "grid", 2), after_s=60)
    assert driver.stops == []
    driver.tell(after_s=90)
    assert driver.stops == [Stop("grid", "placement")] * (allowed and is_first)


def test_no_job_is_stopped_early_for_another():
    driver = Driver(replace(one_spine(1, 1), early_stop=True))
    run(driver, Request("young", 8, stoppable=True), [0])
    driver.tell(queued(Request("urgent", 8, priority=1)), after_s=600)
    assert driver.stops == []


@pytest.mark.parametrize(
    "dimensions",
    [
        [(8, "ring", 1.0)],
        [(8, "tree", 0.3), (4, "all_to_all", 0.7)],
        [(4, "ring", 0.8), (4, "ring", 0.2)],
        [(4, "ring", 0.2), (4, "ring", 0.8)],
        [(3, "chain", 0.1), (8, "ring", 0.2), (2, "all_to_all", 0.7)],
    ],
)
@pytest.mark.parametrize("wanted", [1, 2, 3, 9])
def test_a_seen_matrix_tells_what_other_numbers_of_replicas_send(dimensions, wanted):
    mesh = tuple(Dimension(*each) for each in dimensions)
    replicas = mesh[replicas_at(mesh)].size
    truth = matrix_of(with_fewer_replicas(mesh, wanted / replicas))
    found = with_replicas(matrix_of(mesh), servers_in(mesh) // replicas, wanted)
    assert found.servers == truth.servers
    assert found.overlap(truth) == pytest.approx(truth.overlap(truth), abs=0.1)


def test_a_matrix_without_replicas_tells_nothing():
    assert with_replicas(matrix_of((Dimension(8, "all_to_all", 1.0),)), 1, 4) is None
