"""`hocket timing off` frees a borrower as it does an owner."""

from msgspec.structs import replace

from hocket.model.planning import JobView, Placed
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.test_loans import ring
from tests.planner.views import queued


def turns_with_timing_off(borrow):
    driver = Driver(one_spine(2, 2))
    driver.adopt("neighbour", (0, 2), loop(500))
    driver.tell(queued(request := replace(ring("job", 2), borrow=borrow)))
    assert driver.turns("job")
    placed = Placed(driver.placements["job"], driver.now_s, driver.plans["job"])
    driver.tell(JobView("job", replace(request, timing=False), placed))
    return driver.plans["job"].turns


def test_an_owner_whose_timing_is_switched_off_runs_free():
    assert not turns_with_timing_off(borrow=False)


def test_a_borrower_whose_timing_is_switched_off_runs_free():
    turns = turns_with_timing_off(borrow=True)
    assert not turns
