"""Whom the planner stops, and what becomes of the room."""

from collections.abc import Iterable

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import (
    Fact,
    JobMeasured,
    JobView,
    RoomKept,
    Stop,
)
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.test_learning import REPORT, seen
from tests.planner.views import (
    adopted,
    gone,
    queued,
    server_is,
    stopping,
)

HOUR_S = 3600.0
SLOTS = tuple(range(8))


def run(driver: Driver, request: Request, servers: Iterable[int]) -> None:
    placement = Placement(tuple(servers), SLOTS)
    driver.tell(adopted(request, placement, driver.now_s, Plan(), request.declared))


def save(driver: Driver, name: str) -> list[str]:
    """The job leaves and queues again. Returns the jobs that start then."""
    again = replace(driver.planner.running[name].request, ran_s=driver.now_s)
    return [decision.job for decision in driver.requeue(again)]


def full(stoppable: bool = True) -> Driver:
    driver = Driver(one_spine(1, 4))
    run(driver, Request("pair", 16, stoppable=stoppable), (0, 1))
    run(driver, Request("single", 8, stoppable=stoppable), (2,))
    run(driver, Request("fixed", 8), (3,))
    return driver


URGENT = Request("urgent", 16, submit_s=HOUR_S, priority=1)


def test_a_higher_priority_stops_as_few_as_it_can_and_gets_their_servers() -> None:
    driver = full()
    driver.tell(queued(URGENT), queued(Request("other", 8, HOUR_S)), after_s=HOUR_S)
    assert driver.stops == [Stop("pair", "priority", for_job="urgent")]
    assert save(driver, "pair") == ["urgent"]


@pytest.mark.parametrize(("stoppable", "after_s"), [(False, HOUR_S), (True, 1700)])
def test_no_job_is_stopped_that_may_not_be(stoppable: bool, after_s: float) -> None:
    driver = full(stoppable)
    driver.tell(queued(URGENT), after_s=after_s)
    assert driver.stops == []


def test_a_running_job_is_stopped_only_while_it_is_said_to_be_stoppable() -> None:
    driver = full()
    driver.tell(driver.view("pair", stoppable=False), queued(URGENT), after_s=HOUR_S)
    assert driver.stops == []
    driver.tell(driver.view("pair", stoppable=True), after_s=60)
    assert driver.stops == [Stop("pair", "priority", for_job="urgent")]


def test_a_waiting_job_starts_as_stoppable_as_it_was_last_said_to_be() -> None:
    driver = full(stoppable=False)
    driver.tell(queued(Request("next", 16, stoppable=True)))
    driver.tell(driver.view("next", stoppable=False), JobView("unknown"))
    driver.end("pair")
    assert not driver.planner.running["next"].request.stoppable


def test_a_job_is_not_stopped_for_its_equal() -> None:
    driver = full()
    driver.tell(queued(Request("equal", 8)))
    for _ in range(48):
        driver.tell(after_s=HOUR_S)
    assert driver.stops == []


def test_a_smaller_job_gives_way_if_idle_servers_would_cost_more_than_its_stop() -> None:
    driver = full()
    driver.end("fixed", after_s=12 * HOUR_S)  # so the others are expected to run on for long
    driver.tell(queued(Request("larger", 16, driver.now_s)))
    assert driver.stops == [Stop("single", "room", for_job="larger")]
    assert save(driver, "single") == ["larger"]


def test_a_new_job_stops_nobody_while_older_work_waits() -> None:
    driver = full()
    driver.end("fixed", after_s=12 * HOUR_S)
    older = Request("older", 32, driver.now_s - 60)
    driver.tell(queued(older), queued(Request("larger", 16, driver.now_s)))
    assert [each.job for each in driver.standings if each.held_s] == ["larger"]
    assert driver.stops == []


def test_many_small_jobs_are_not_made_to_wait_in_place_of_one() -> None:
    driver = Driver(one_spine(1, 32))
    run(driver, Request("fixed", 128), range(16))
    for server in range(16, 32):
        run(driver, Request(f"small{server}", 8, stoppable=True), (server,))
    large = Request("large", 128, 99 * HOUR_S, time_limit_s=99 * HOUR_S)
    driver.tell(queued(large), after_s=99 * HOUR_S)
    assert driver.stops == []


def test_a_smaller_job_that_will_soon_have_left_is_not_stopped() -> None:
    driver = Driver(one_spine(1, 2))
    run(driver, Request("single", 8, time_limit_s=HOUR_S + 120, stoppable=True), (0,))
    driver.tell(queued(Request("larger", 16, HOUR_S)), after_s=HOUR_S)
    assert driver.stops == []


@pytest.mark.parametrize(("priority", "winner"), [(1, "urgent"), (2, "first")])
def test_the_next_planner_keeps_a_room_from_all_but_a_higher_priority(
    priority: int, winner: str
) -> None:
    old = full()
    old.end("fixed")
    old.tell(queued(URGENT), after_s=HOUR_S)
    assert old.rooms == [RoomKept("urgent", (3, 2))]
    new = Driver(old.cluster)
    for job in old.planner.running.values():
        run(new, job.request, job.placement.servers)
    first = Request("first", 8, priority=priority)
    new.tell(stopping(new.view("single"), 0), old.view("urgent"), queued(first))
    assert set(new.placements) == {"pair", "single"} and new.stops == []
    assert save(new, "single")[0] == winner


@pytest.mark.parametrize("spoiler", [gone("urgent", HOUR_S, False), server_is(2, False)])
def test_a_room_that_cannot_serve_is_given_up(spoiler: Fact) -> None:
    driver = full()
    driver.end("fixed")
    driver.tell(queued(URGENT), after_s=HOUR_S)
    driver.tell(spoiler)
    assert not driver.planner.slots.kept
    assert RoomKept("urgent", ()) in driver.rooms or not driver.planner.queue


def decline(driver: Driver, name: str) -> list[str]:
    """Returns the jobs that start then."""
    view = stopping(driver.view(name, stoppable=False), None)
    return [decision.job for decision in driver.tell(view, after_s=1)]


def test_after_a_decline_the_room_is_given_up_and_another_job_is_asked() -> None:
    driver = full()
    driver.end("fixed")
    driver.tell(queued(URGENT), after_s=HOUR_S)
    decline(driver, "single")
    assert RoomKept("urgent", ()) in driver.rooms and not driver.planner.slots.kept
    assert driver.planner.explain("urgent").reason == "slots"
    driver.tell(after_s=10)
    assert [stop.job for stop in driver.stops] == ["single", "pair"]
    assert save(driver, "pair") == ["urgent"]


def test_a_job_that_declined_is_not_asked_again_until_it_is_stoppable_again() -> None:
    driver = full()
    driver.tell(queued(URGENT), after_s=HOUR_S)
    decline(driver, "pair")
    for _ in range(100):
        driver.tell(after_s=60)
    assert len(driver.stops) == 1
    driver.tell(driver.view("pair", stoppable=True), after_s=60)
    assert len(driver.stops) == 2


def test_a_decline_does_not_move_the_latest_start() -> None:
    driver = Driver(one_spine(1, 2))
    run(driver, Request("pair", 16, time_limit_s=3 * HOUR_S, stoppable=True), (0, 1))
    driver.tell(queued(URGENT), after_s=HOUR_S)
    promised_s = driver.planner.explain("urgent").latest_start_s
    assert driver.stops and promised_s >= 3 * HOUR_S
    decline(driver, "pair")
    assert driver.planner.explain("urgent").latest_start_s == promised_s


def test_a_job_that_declines_its_own_move_keeps_no_room() -> None:
    driver = Driver(Cluster.regular(2, 8, routing="sprayed"))
    run(driver, Request("grid", 128, declared=loop(500), stoppable=True), range(16))
    driver.tell(seen("grid", range(16), "grid", 2), after_s=HOUR_S)
    assert driver.planner.slots.kept
    decline(driver, "grid")
    assert not driver.planner.slots.kept


def test_a_job_that_turned_out_to_be_a_grid_is_moved_into_columns() -> None:
    driver = Driver(Cluster.regular(2, 8, routing="sprayed"))
    run(driver, Request("grid", 128, declared=loop(500), stoppable=True), range(16))
    driver.tell(seen("grid", range(16), "grid", 2), after_s=HOUR_S)
    assert driver.stops == [Stop("grid", "placement")]
    assert save(driver, "grid") == ["grid"]
    servers = driver.placements["grid"].servers
    assert all(servers[rank] // 8 == servers[rank + 8] // 8 for rank in range(8))
    driver.tell(seen("grid", servers, "grid", 2), after_s=HOUR_S)
    assert len(driver.stops) == 1


@pytest.mark.parametrize("routing", ["sprayed", "hashed", "pinned"])
@pytest.mark.parametrize(
    "sorts", [False, True], ids=["its paths are known", "it sorts its servers"]
)
def test_a_slow_job_is_not_stopped_for_the_place_that_it_has(routing, sorts) -> None:
    driver = Driver(Cluster.regular(2, 2, spines=1, oversubscription=1, routing=routing))
    request = Request("ring", 32, declared=loop(500), time_limit_s=24 * HOUR_S, stoppable=True)
    run(driver, replace(request, sorted_ranks=sorts), range(4))
    flows = [] if sorts else [seen("ring", range(4))]
    driver.tell(*flows, JobMeasured("ring", replace(REPORT, burst_ms=280.0)), after_s=HOUR_S)
    assert driver.stops == []


def test_a_job_that_no_move_helps_is_soon_left_alone() -> None:
    """Every move is made to end in the same poor place, so the next looks as worth while."""
    driver = Driver(Cluster.regular(2, 8, routing="sprayed"))
    request = Request("grid", 128, declared=loop(500), time_limit_s=99 * HOUR_S, stoppable=True)
    run(driver, request, range(16))
    for half_hour in range(1, 21):
        stops, servers = len(driver.stops), sorted(driver.placements["grid"].servers)
        driver.tell(seen("grid", servers, "grid", 2), after_s=HOUR_S / 2 + 1)
        if len(driver.stops) > stops:
            again = replace(request, ran_s=half_hour * HOUR_S / 2, stops=stops + 1)
            driver.tell(gone("grid", driver.now_s + 30, finished=False), after_s=30)
            driver.tell(
                adopted(
                    again, Placement(tuple(range(16)), SLOTS), driver.now_s, Plan(), again.declared
                )
            )
    assert 2 <= len(driver.stops) <= 10


def test_a_job_whose_stop_was_refused_can_end() -> None:
    driver = full()
    driver.tell(queued(URGENT), after_s=HOUR_S)
    job = driver.planner.running["pair"]
    again = adopted(job.request, job.placement, job.started_s, Plan(), None)
    driver.tell(again)
    driver.end("pair", after_s=60)


def test_a_room_whose_stop_was_refused_is_given_up() -> None:
    driver = full()
    driver.tell(queued(URGENT), after_s=HOUR_S)
    job = driver.planner.running["pair"]
    again = adopted(replace(job.request, stoppable=False), job.placement, 0.0, Plan(), None)
    driver.tell(again)
    driver.end("single", after_s=1)
    driver.end("fixed", after_s=1)
    driver.tell(after_s=600)
    assert "urgent" in driver.placements  # servers 2 and 3 are idle


def test_a_leader_died_between_the_room_and_its_stops() -> None:
    driver = full()
    driver.tell(queued(URGENT, room=(0, 1)), after_s=HOUR_S)
    driver.tell(after_s=600)
    assert driver.stops == [Stop("pair", "priority", for_job="urgent")]


def test_a_job_with_a_room_takes_servers_that_come_free_first() -> None:
    driver = full()
    driver.tell(queued(URGENT), after_s=HOUR_S)  # "pair" is slow to save
    ends = [gone(name, HOUR_S + 1) for name in ("single", "fixed")]
    driver.tell(*ends, queued(Request("low", 16, HOUR_S)), after_s=1)
    assert "urgent" in driver.placements and "low" not in driver.placements


def test_a_priority_stops_a_job_as_soon_as_that_has_run_long_enough() -> None:
    driver = full()
    driver.tell(queued(URGENT), after_s=driver.cluster.min_run_s - 1)
    for _ in range(30):
        driver.tell(after_s=1)
    assert driver.stops


def test_a_stream_of_starts_does_not_put_off_a_priority() -> None:
    driver = Driver(one_spine(1, 3))
    run(driver, Request("pair", 16, stoppable=True, time_limit_s=2 * HOUR_S), (0, 1))
    driver.tell(queued(Request("long", 1, time_limit_s=100 * HOUR_S)))
    driver.tell(queued(URGENT), queued(Request("0", 1, time_limit_s=60)), after_s=HOUR_S)
    for n in range(1, 300):
        small = Request(str(n), 1, driver.now_s, time_limit_s=60)
        driver.tell(gone(str(n - 1), driver.now_s + 1), queued(small), after_s=1)
    assert driver.stops


def test_a_priority_may_stop_many_small_jobs() -> None:
    driver = Driver(one_spine(5, 8))
    for server in range(40):
        run(driver, Request(str(server), 8, stoppable=True), (server,))
    driver.tell(queued(Request("urgent", 8 * 33, priority=10)), after_s=HOUR_S)
    for _ in range(24):
        driver.tell(after_s=HOUR_S)
    assert driver.stops


def test_one_accelerator_costs_one_stop() -> None:
    driver = Driver(one_spine(1, 1))
    driver.tell(*(queued(Request(str(n), 1, stoppable=True)) for n in range(8)))
    driver.tell(queued(Request("urgent", 1, priority=10)), after_s=HOUR_S)
    assert len(driver.stops) == 1


def test_a_small_priority_stops_a_job_that_shares_its_server_with_a_fixed_one() -> None:
    driver = Driver(one_spine(1, 1))
    driver.tell(queued(Request("low", 4, stoppable=True)), queued(Request("fixed", 4)))
    driver.tell(queued(Request("urgent", 4, priority=10)), after_s=HOUR_S)
    assert len(driver.stops) == 1


def test_servers_that_are_being_left_anyway_are_counted_on() -> None:
    driver = Driver(one_spine(1, 16))
    for n in range(4):
        run(driver, Request(str(n), 32, stoppable=True), range(4 * n, 4 * n + 4))
    driver.tell(*(queued(Request(f"u{n}", 8, priority=1)) for n in range(4)), after_s=HOUR_S)
    assert len(driver.stops) == 1


def test_a_stopped_job_goes_before_all_that_came_after_it() -> None:
    driver = Driver(one_spine(1, 2))
    run(driver, Request("fixed", 8), (0,))
    run(driver, Request("moved", 8, submit_s=2, stoppable=True), (1,))
    later = [queued(Request(str(n), 8, submit_s=3 + n)) for n in range(200)]
    driver.tell(queued(Request("too large for now", 24, submit_s=1)), *later, after_s=HOUR_S)
    driver.tell(stopping(driver.view("moved"), HOUR_S))
    save(driver, "moved")
    waiting = [request.name for request in driver.planner.queue]
    assert "moved" in waiting[:2] or "moved" in driver.placements


def test_the_room_of_a_job_that_is_being_moved_is_in_the_log_while_it_saves() -> None:
    driver = Driver(Cluster.regular(2, 8, routing="sprayed"))
    run(driver, Request("grid", 128, declared=loop(500), stoppable=True), range(16))
    driver.tell(seen("grid", range(16), "grid", 2), after_s=HOUR_S)
    assert driver.stops == [Stop("grid", "placement")]
    driver.tell(stopping(driver.view("grid"), HOUR_S), after_s=1)
    assert [room.job for room in driver.rooms] == ["grid"]


@pytest.mark.parametrize("ran_s", [20.0, 72 * HOUR_S])
def test_a_stopped_job_resumes_before_those_that_came_while_it_ran(ran_s) -> None:
    driver = Driver(replace(one_spine(1, 2), min_run_s=0.0, max_delay_s=100 * HOUR_S))
    first = Request("first", 16, time_limit_s=ran_s + HOUR_S, stoppable=True)
    driver.tell(queued(first))
    driver.tell(queued(replace(first, name="later", submit_s=1.0, number=1)), after_s=1)
    driver.tell(queued(replace(URGENT, submit_s=ran_s, time_limit_s=60.0)), after_s=ran_s - 1)
    assert [start.job for start in driver.requeue(replace(first, ran_s=ran_s, stops=1))] == [
        "urgent"
    ]
    assert [start.job for start in driver.end("urgent", after_s=10)] == ["first"]
