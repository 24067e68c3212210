"""A job that fills its link is planned with no longer a burst than it is seen to have."""

import pytest

from hocket.gate.rule import trusted_loop_ms
from hocket.model.job import BYTES_PER_GBIT_MS, Outflows, Report, Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import FlowsMeasured, JobMeasured
from tests.planner.driver import LINK_GBPS, Driver, one_spine
from tests.planner.views import adopted, link_at

SERVERS = {"short": (0, 2), "long": (1, 3)}
LOOPS_MS = {"short": 200.0, "long": 206.0}


def flows(name, ratio):
    one, other = SERVERS[name]
    both = Outflows(one, (other,), (1.0,), (-1,), ratio), Outflows(other, (one,), (1.0,), (-1,), 1)
    return FlowsMeasured(name, both)


def report(name, slowed=1.0, free_loops=0):
    compute_ms, burst_ms = 0.6 * LOOPS_MS[name], 0.4 * LOOPS_MS[name]
    sent_bytes = LINK_GBPS * burst_ms * BYTES_PER_GBIT_MS
    took_ms = slowed * burst_ms
    times_ms = compute_ms, 0.2, took_ms, took_ms
    return JobMeasured(name, Report(12, *times_ms, sent_bytes, free_loops=free_loops))


def run(driver, reports):
    return [plan for _ in range(reports) for plan in driver.tell(*map(report, SERVERS), after_s=3)]


def pair(ratio):
    """The longer job's two servers send alike, but their first rates are in this ratio."""
    driver = Driver(one_spine(2, 2))
    for name, servers in SERVERS.items():
        driver.tell(
            adopted(Request(name, 16), Placement(servers, tuple(range(8))), 0.0, Plan(), None)
        )
    driver.tell(flows("short", 1), flows("long", ratio))
    return driver


def assert_plans_are_followed(driver):
    for name, loop_ms in LOOPS_MS.items():
        assert driver.turns(name).loop_ms == pytest.approx(loop_ms, rel=0.005)
        assert driver.turns(name).period_ms <= trusted_loop_ms(loop_ms)


@pytest.mark.parametrize("ratio", [1, 1.1, 1.4, 4.4])
def test_rates_that_were_measured_wrongly_do_not_lengthen_a_loop(ratio):
    driver = pair(ratio)
    run(driver, 5)
    assert_plans_are_followed(driver)
    driver.tell(flows("long", 1))
    run(driver, 5)
    assert_plans_are_followed(driver)
    assert not run(driver, 50)


def test_the_same_wrong_rates_again_change_no_plan():
    driver = pair(1.4)
    run(driver, 5)
    assert not driver.tell(flows("long", 1.41))
    assert_plans_are_followed(driver)


def test_one_burst_that_meets_no_rival_is_enough():
    """A job that has declined its turns runs free, and mostly collides."""
    driver = pair(1.4)
    for slowed in 1, 1.5, 1.5, 1.5, 1, 1.5:
        driver.tell(report("short"), report("long", slowed, free_loops=12))
    assert planned_burst_ms(driver) == pytest.approx(0.4 * 206)


def planned_burst_ms(driver):
    return driver.planner._network.senders["long"].node.burst_ms


def slow_the_links(driver):
    for link in range(len(driver.cluster.link_gbps)):
        driver.tell(link_at(link, LINK_GBPS / 2))


@pytest.mark.parametrize("ratio", [1, 1.4])
def test_a_link_that_slows_still_lengthens_it_though_earlier_loops_are_reported_late(ratio):
    driver = pair(ratio)
    run(driver, 5)
    slow_the_links(driver)
    run(driver, 2)
    for _ in range(10):
        driver.tell(report("long", slowed=2))
    assert planned_burst_ms(driver) == pytest.approx(2 * 0.4 * 206, rel=0.01)
