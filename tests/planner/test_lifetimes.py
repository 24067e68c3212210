import numpy as np
import pytest

from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import JobQueued
from hocket.planner.lifetimes import Lifetimes
from tests.planner.driver import Driver, loop, one_spine

HOUR_S = 3600.0
PLACEMENT = Placement((0,), (0,))


def job(limit_s: float | None) -> Request:
    return Request("job", 8, time_limit_s=limit_s)


def after(runs: list[tuple[float | None, float]]) -> Lifetimes:
    lifetimes = Lifetimes(servers=1)
    for limit_s, ran_s in runs:
        lifetimes.started(job(limit_s), PLACEMENT, 0.0)
        lifetimes.ended(job(limit_s), 0.0, ran_s)
    return lifetimes


def hours(seed: int) -> list[float]:
    return list(HOUR_S * np.random.default_rng(seed).lognormal(size=300))


def test_how_loose_the_limits_are_is_learned_and_crashes_hardly_count() -> None:
    lifetimes = after([run for s in hours(0) for run in ((7 * s, s), (7 * s, 30.0))])
    assert lifetimes.expected_s(job(14 * HOUR_S)) == pytest.approx(2 * HOUR_S, rel=0.1)
    assert lifetimes.confidence(job(HOUR_S)) > 0.6


def test_limits_that_say_nothing_are_not_believed() -> None:
    lifetimes = after([(500 * other_s, s) for s, other_s in zip(hours(0), hours(1), strict=True)])
    assert lifetimes.expected_s(job(900 * HOUR_S)) < 1.5 * lifetimes.expected_s(job(90 * HOUR_S))
    assert lifetimes.confidence(job(HOUR_S)) < 0.3


def test_the_first_jobs_to_end_are_not_taken_as_typical() -> None:
    lifetimes = Lifetimes(servers=1)
    for _ in range(200):
        lifetimes.started(job(None), PLACEMENT, 0.0)
    for ran_s in sorted(np.random.default_rng(0).exponential(HOUR_S, 200))[:40]:
        lifetimes.ended(job(None), 0.0, ran_s)
    assert lifetimes.expected_s(job(None)) == pytest.approx(HOUR_S, rel=0.3)


@pytest.mark.parametrize(("limit_s", "server"), [(2 * HOUR_S, 1), (90 * HOUR_S, 3)])
def test_a_job_joins_the_rack_that_will_end_when_it_does(limit_s: float, server: int) -> None:
    driver = Driver(one_spine(2, 2))
    driver.adopt("short", (0,), None, limit_s=2 * HOUR_S)
    driver.adopt("long", (2,), None, limit_s=90 * HOUR_S)
    driver.tell(JobQueued(Request("new", 8, declared=loop(500), time_limit_s=limit_s)))
    assert driver.placements["new"].servers == (server,)
