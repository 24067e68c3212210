"""Whom the planner stops, and what becomes of the room."""

from collections.abc import Iterable

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import (
    JobAdopted,
    JobGone,
    JobQueued,
    JobStopping,
    RoomKept,
    ServerChanged,
    Stop,
)
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.test_learning import seen

HOUR_S = 3600.0


def run(driver: Driver, request: Request, servers: Iterable[int]) -> None:
    placement = Placement(tuple(servers), tuple(range(8)))
    driver.tell(JobAdopted(request, placement, driver.now_s, Plan(), request.declared))


def save(driver: Driver, name: str) -> list[str]:
    """The job leaves and queues again. Returns the jobs that start then."""
    again = replace(driver.planner.running[name].request, ran_s=driver.now_s)
    gone = JobGone(name, driver.now_s + 30, finished=False)
    return [decision.job for decision in driver.tell(gone, JobQueued(again), after_s=30)]


def full(stoppable: bool = True) -> Driver:
    driver = Driver(one_spine(1, 4))
    run(driver, Request("pair", 16, stoppable=stoppable), (0, 1))
    run(driver, Request("single", 8, stoppable=stoppable), (2,))
    run(driver, Request("fixed", 8), (3,))
    return driver


URGENT = Request("urgent", 16, submit_s=HOUR_S, priority=1)


def test_a_higher_priority_stops_as_few_as_it_can_and_gets_their_servers() -> None:
    driver = full()
    driver.tell(JobQueued(URGENT), JobQueued(Request("other", 8, HOUR_S)), after_s=HOUR_S)
    assert driver.stops == [Stop("pair", "priority", for_job="urgent")]
    assert save(driver, "pair") == ["urgent"]


@pytest.mark.parametrize(("stoppable", "after_s"), [(False, HOUR_S), (True, 1700)])
def test_no_job_is_stopped_that_may_not_be(stoppable: bool, after_s: float) -> None:
    driver = full(stoppable)
    driver.tell(JobQueued(URGENT), after_s=after_s)
    assert driver.stops == []


def test_a_job_is_not_stopped_for_its_equal() -> None:
    driver = full()
    driver.tell(JobQueued(Request("equal", 8)))
    for _ in range(48):
        driver.tell(after_s=HOUR_S)
    assert driver.stops == []


def test_a_smaller_job_gives_way_once_idle_servers_have_cost_more_than_its_stop() -> None:
    driver = full()
    driver.end("fixed", after_s=HOUR_S)
    driver.tell(JobQueued(Request("larger", 16, driver.now_s)))
    assert driver.stops == []
    driver.tell(after_s=1800)
    assert driver.stops == [Stop("single", "room", for_job="larger")]
    assert save(driver, "single") == ["larger"]


def test_the_room_is_kept_for_its_job_by_the_next_planner() -> None:
    old = full()
    old.end("fixed")
    old.tell(JobQueued(URGENT), after_s=HOUR_S)
    assert old.rooms == [RoomKept("urgent", (3, 2))]
    new = Driver(old.cluster)
    for job in old.planner.running.values():
        run(new, job.request, job.placement.servers)
    first = Request("first", 8, priority=2)
    new.tell(JobStopping("single", 0), JobQueued(URGENT), *old.rooms, JobQueued(first))
    assert set(new.placements) == {"pair", "single"} and new.stops == []
    assert save(new, "single") == ["urgent"]


@pytest.mark.parametrize("spoiler", [JobGone("urgent", HOUR_S, False), ServerChanged(2, False)])
def test_a_room_that_cannot_serve_is_given_up(spoiler: JobGone | ServerChanged) -> None:
    driver = full()
    driver.end("fixed")
    driver.tell(JobQueued(URGENT), after_s=HOUR_S)
    driver.tell(spoiler)
    assert RoomKept("urgent", ()) in driver.rooms and 3 not in driver.planner.slots.kept


def test_a_job_that_turned_out_to_be_a_grid_is_moved_into_columns() -> None:
    driver = Driver(Cluster.regular(2, 8, routing="sprayed"))
    run(driver, Request("grid", 128, pattern=None, declared=loop(500), stoppable=True), range(16))
    driver.tell(seen("grid", range(16), "grid", 2), after_s=HOUR_S)
    assert driver.stops == [Stop("grid", "placement")]
    assert save(driver, "grid") == ["grid"]
    servers = driver.placements["grid"].servers
    assert all(servers[rank] // 8 == servers[rank + 8] // 8 for rank in range(8))
    driver.tell(seen("grid", servers, "grid", 2), after_s=HOUR_S)
    assert len(driver.stops) == 1
