"""Large jobs leave small ones as many servers as those have lately wanted."""

import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from tests.planner.driver import Driver, one_spine
from tests.planner.test_ranges import size
from tests.planner.test_stops import HOUR_S, run
from tests.planner.views import queued

RANGED = Request("ranged", 8 * 32, time_limit_s=HOUR_S, min_accelerators=80, size_step=8)
LONG_S = 5000 * HOUR_S


def after_small_jobs(count, idle_s=60.0):
    """Sixteen of 40 servers are idle, and so many small jobs ran until a while ago."""
    driver = Driver(one_spine(1, 40))
    driver.adopt("large", range(24), None, LONG_S)
    for number in range(count):
        driver.adopt(f"small{number}", [24 + number], None)
    driver.tell(after_s=HOUR_S)
    for number in range(count):
        driver.end(f"small{number}")
    driver.tell(after_s=idle_s)
    return driver


@pytest.mark.parametrize(
    ("small_jobs", "idle_s", "servers"),
    [(0, 60, 16), (2, 60, 14), (7, 60, 0), (12, 60, 16), (2, 200 * HOUR_S, 16)],
)
def test_a_job_that_shrinks_leaves_the_lane(small_jobs, idle_s, servers):
    driver = after_small_jobs(small_jobs, idle_s)
    driver.tell(queued(replace(RANGED, submit_s=driver.now_s)))
    assert size(driver) == servers


def test_a_job_that_fits_or_is_overdue_does_not():
    driver = after_small_jobs(2)
    driver.tell(queued(replace(RANGED, accelerators=8 * 16, submit_s=driver.now_s)))
    assert size(driver) == 16
    driver = after_small_jobs(7)
    driver.tell(queued(replace(RANGED, min_accelerators=8 * 16, submit_s=driver.now_s)))
    assert size(driver) == 0
    driver.tell(after_s=driver.cluster.max_delay_s)
    assert size(driver) == 16


@pytest.mark.parametrize(("priority", "stops"), [(0, []), (1, ["small"])])
def test_a_small_job_gives_way_only_to_a_higher_priority(priority, stops):
    driver = Driver(one_spine(1, 40))
    driver.adopt("large", range(24), None, LONG_S)
    run(driver, Request("small", 8, stoppable=True, time_limit_s=LONG_S), [24])
    driver.tell(after_s=HOUR_S)
    driver.tell(queued(Request("next", 8 * 16, driver.now_s, priority=priority)), after_s=60)
    assert [stop.job for stop in driver.stops] == stops


def test_many_small_jobs_have_none():
    driver = Driver(one_spine(1, 400))
    driver.adopt("large", range(352), None, LONG_S)
    for number in range(6):
        driver.adopt(f"small{number}", range(352 + 8 * number, 360 + 8 * number), None)
    driver.tell(after_s=HOUR_S)
    driver.end("small0")
    driver.end("small1")
    driver.tell(queued(replace(RANGED, submit_s=driver.now_s)))
    assert size(driver) == 16


def test_a_large_job_that_has_shrunk_earns_none():
    driver = Driver(one_spine(1, 40))
    driver.adopt("large", range(24), None, LONG_S)
    shrunk = replace(RANGED, name="shrunk", min_accelerators=32).at_size(32)
    run(driver, shrunk, range(24, 28))
    driver.tell(after_s=HOUR_S)
    driver.end("shrunk")
    driver.tell(queued(replace(RANGED, submit_s=driver.now_s)))
    assert size(driver) == 16
