"""No queue makes one round of the planner long. Work is counted here, and never timed."""

from collections import Counter
from collections.abc import Callable
from typing import Any

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Report, Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import (
    JobMeasured,
    Start,
    Stop,
)
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.packing import selection
from hocket.planner.placement.placer import Placer
from hocket.planner.policies import phased
from hocket.planner.traffic.matrix import Matrix
from hocket.planner.traffic.memory import forget_matrices
from tests.planner.driver import Driver
from tests.planner.views import (
    adopted,
    link_at,
    queued,
)

HEAVY = Profile(500, 1.0, 4000)
SIZES = range(201, 401)  # of servers, where 200 are idle
FEW = len(SIZES) // 2


@pytest.fixture
def calls(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    counts = Counter[str]()

    def count(owner: type, name: str) -> None:
        honest: Callable[..., Any] = getattr(owner, name)

        def counted(*arguments: Any, **options: Any) -> Any:
            counts[name] += 1
            return honest(*arguments, **options)

        monkeypatch.setattr(owner, name, counted)

    count(Placer, "shape")
    count(Estimator, "features")
    return counts


def half_full() -> Driver:
    driver = Driver(Cluster.regular(16, 25, spines=8, hash_known=False, flows_seen=False))
    driver.adopt("running", range(200), None, limit_s=86_400)
    return driver


def queue_every_size(driver: Driver, **fields: Any) -> None:
    for servers in SIZES:
        request = Request(str(servers), 8 * servers, time_limit_s=3600, user="mallory", **fields)
        driver.planner.tell(queued(request))


def test_heavy_declarations_are_worked_out_a_few_in_each_round(calls: Counter[str]) -> None:
    driver = half_full()
    queue_every_size(driver, declared=HEAVY)
    for _ in range(20):
        calls.clear()
        driver.planner.decide(1.0)
        assert calls["shape"] < FEW
    assert not calls["shape"], "the work has an end"
    driver.planner.tell(link_at(0, 100.0))
    driver.planner.decide(2.0)
    assert calls["shape"] < FEW


def test_one_recipe_at_many_sizes_is_not_inferred_for_each(calls: Counter[str]) -> None:
    driver, seen = half_full(), Request("seen", 8 * 30, user="mallory", recipe="train")
    placement = Placement(tuple(range(200, 230)), tuple(range(8)))
    driver.tell(adopted(seen, placement, 0.0, Plan(), None))
    driver.tell(JobMeasured("seen", Report(120, 300.0, 3.0, 200.0, 199.0, 5e9, free_loops=120)))
    driver.end("seen", after_s=600)
    queue_every_size(driver, recipe="train")
    calls.clear()
    driver.planner.decide(601.0)
    assert calls["features"] < FEW


def test_such_a_queue_does_not_use_up_the_effort_for_a_job_that_fits() -> None:
    driver = half_full()
    queue_every_size(driver, declared=HEAVY, submit_s=-1e7)
    light = Profile(500, 0.01, 1)
    driver.planner.tell(queued(Request("fits", 8 * 50, 0.0, light, 60.0, priority=-1)))
    assert [each.job for each in driver.planner.decide(1.0) if isinstance(each, Start)] == ["fits"]


def test_waiting_jobs_do_not_keep_their_matrices(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(phased, "MOST_PAIRS", 100_000)
    monkeypatch.setattr(selection, "EFFORT", 1000)
    forget_matrices()
    driver, before = half_full(), Matrix.pairs_in_memory
    queue_every_size(driver, declared=HEAVY)
    for _ in range(30):
        driver.planner.decide(1.0)
        assert Matrix.pairs_in_memory < before + 500_000


def test_rooms_are_made_a_few_in_each_round() -> None:
    driver = Driver(Cluster.regular(8, 25))
    for server in range(200):
        request = Request(f"on{server}", 8, stoppable=True)
        placement = Placement((server,), tuple(range(8)))
        driver.planner.tell(adopted(request, placement, 0.0, Plan(), None))
    for number in range(200):  # each in a line of its own, so that all are considered
        request = Request(str(number), 8, priority=1, user=str(number), exclude="elsewhere")
        driver.planner.tell(queued(request))
    driver.now_s = 7200.0
    stops = sum(isinstance(each, Stop) for each in driver.planner.decide(driver.now_s))
    driver.tell()
    assert 0 < stops < 100 and stops + len(driver.stops) == 200
