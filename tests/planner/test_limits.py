"""What users submit cannot make the planner's work or memory grow without bound."""

import pytest

from hocket.model.job import Report, Request
from hocket.model.mesh import Dimension
from hocket.model.plan import Placement
from hocket.planner.policies import phased
from hocket.planner.queueing.queue import LONGEST_FRONT
from hocket.planner.traffic.matrix import Matrix
from hocket.planner.traffic.memory import forget_matrices
from tests.planner.driver import Driver, new_estimator, one_spine
from tests.planner.views import (
    queued,
)


def test_thousands_of_lines_have_a_short_front_with_the_first_of_every_size() -> None:
    queue = Driver(one_spine(1, 1)).planner.queue
    for number in range(10_000):
        queue.add(Request(str(number), 8 * (1 + number // 1000), priority=-(number % 1000)))
    queue.add(Request("small", 1, priority=-1000))
    front = [request.name for request in queue.front(30)]
    assert len(front) <= LONGEST_FRONT
    assert front[:10] == [str(1000 * size) for size in range(10)]
    assert front[-1] == "small"


def test_the_matrices_of_jobs_that_have_gone_do_not_pile_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(phased, "MOST_PAIRS", 5000)
    forget_matrices()
    driver, before = Driver(one_spine(8, 8)), Matrix.pairs_in_memory
    for number in range(40):  # about 1,000 pairs each
        mesh = Dimension(4, "ring", 0.5), Dimension(16, "all_to_all", 0.5 + number / 100)
        driver.tell(queued(Request(str(number), 8 * 64, mesh=mesh)))
        driver.end(str(number))
    assert Matrix.pairs_in_memory < before + 10_000


@pytest.mark.parametrize(("racks", "remembered"), [(256, 1), (257, 0)])
def test_a_speed_is_remembered_only_if_its_racks_can_be_told_apart(
    racks: int, remembered: int
) -> None:
    estimator, request = new_estimator(one_spine(racks, 1)), Request("a", 8 * racks, recipe="r")
    report = Report(100, 300.0, 3.0, 200.0, 200.0, 1e9)
    estimator.learn_profile(request, report, None, 1.0)
    estimator.learn_speed(request, report, Placement(tuple(range(racks)), ()), None)
    assert len(estimator.recipes.of(request).speeds) == remembered
