"""A new planner changes no turns that rest on flows which it has yet to hear of."""

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Report, Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import JobMeasured, SiteView
from hocket.planner.replanning import FLOWS_AWAITED_S
from tests.planner.driver import Driver, loop
from tests.planner.test_learning import seen
from tests.planner.views import adopted, link_at

SERVERS = {"one": (0, 2), "other": (1, 3)}
CHANGES = {
    "timing": SiteView(timing=True),
    "link": link_at(0, 400.0),
    "loops": JobMeasured("one", Report(12, 275.0, 10.0, 260.0, 260.0, 1.3e10)),
}


def planner_with(plans):
    driver = Driver(Cluster.regular(2, 2, spines=2, hash_known=False))
    for name, servers in SERVERS.items():
        request, placement = Request(name, 16, declared=loop(500)), Placement(servers, (*range(8),))
        assert not driver.tell(adopted(request, placement, 0.0, plans[name], loop(500)))
    return driver


def first_plans():
    driver = planner_with(dict.fromkeys(SERVERS, Plan()))
    driver.tell(SiteView(timing=True))
    driver.tell(*(seen(name, servers) for name, servers in SERVERS.items()))
    return driver.plans


def test_jobs_whose_timing_was_switched_on_get_turns_once_their_flows_come():
    assert all(plan.turns for plan in first_plans().values())


@pytest.mark.parametrize("change", CHANGES)
def test_a_harmless_change_moves_no_plan_while_flows_come_in(change):
    driver = planner_with(first_plans())
    assert not driver.tell(CHANGES[change])
    for name, servers in SERVERS.items():
        assert not driver.tell(seen(name, servers), after_s=20)
        assert not driver.tell(CHANGES["timing"])


def test_a_job_whose_neighbour_ends_meanwhile_is_freed_once_its_flows_come():
    driver = planner_with(first_plans())
    driver.tell(CHANGES["timing"])
    driver.end("other")
    driver.tell(seen("one", SERVERS["one"]))
    assert not driver.plans["one"].turns


def test_flows_are_not_awaited_for_ever():
    driver = planner_with(first_plans())
    driver.tell(CHANGES["timing"])
    driver.tell(after_s=FLOWS_AWAITED_S)
    assert not any(plan.turns for plan in driver.plans.values())
