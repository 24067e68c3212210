"""How long jobs are expected to run."""

from collections.abc import Iterable

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import SAMPLES, Departures
from tests.planner.driver import Driver, loop, new_estimator, one_spine
from tests.planner.views import (
    queued,
)

HOUR_S = 3600.0


def job(limit_s: float | None = None, user: str = "alice", recipe: str | None = None) -> Request:
    return Request("job", 8, time_limit_s=limit_s, user=user, recipe=recipe)


def after(runs: Iterable[tuple[Request, float]], running_s: Iterable[float] = ()) -> Estimator:
    estimator = new_estimator(one_spine(1, 1))
    for request, ran_s in runs:
        estimator.learn_run(request, ran_s)
    estimator.review(np.array(list(running_s)))
    return estimator


def hours(seed: int) -> list[float]:
    return list(HOUR_S * np.random.default_rng(seed).lognormal(size=300))


def test_how_loose_the_limits_are_is_learned() -> None:
    expected = after((job(7 * s), s) for s in hours(0)).features(job(14 * HOUR_S))
    assert expected.run_s == pytest.approx(2 * HOUR_S, rel=0.1)
    assert expected.confidence > 0.6


def test_a_job_that_has_outlived_the_crashes_is_expected_to_run_in_full() -> None:
    estimator = after((job(7 * s), ran_s) for s in hours(0) for ran_s in (s, 1.0))
    assert estimator.features(job(14 * HOUR_S), age_s=300).run_s == pytest.approx(6900, rel=0.1)


def test_limits_that_say_nothing_are_not_believed() -> None:
    runs = zip(hours(0), hours(1), strict=True)
    estimator = after((job(500 * other_s), s) for s, other_s in runs)
    short, long = (estimator.features(job(limit_h * HOUR_S)) for limit_h in (90, 900))
    assert long.run_s < 1.5 * short.run_s
    assert long.confidence < 0.3


def test_without_limits_the_recipe_counts_most_then_the_user_then_the_site() -> None:
    others = [(job(user=f"user{number}"), HOUR_S) for number in range(100)]
    own = [(job(recipe="long"), 9 * HOUR_S), (job(recipe="short"), 60.0)] * 8
    estimator = after(others + own)
    requests = job(recipe="short"), job(user="bob"), job(recipe="long")
    assert [np.median(estimator.samples_s(each)) for each in requests] == [60, HOUR_S, 9 * HOUR_S]
    assert estimator.features(job(recipe="new")).run_s > 4 * HOUR_S


def test_the_first_jobs_to_end_are_not_taken_as_typical() -> None:
    ended_s = sorted(np.random.default_rng(0).exponential(HOUR_S, 500))[:100]
    estimator = after(((job(), s) for s in ended_s), running_s=[ended_s[-1]] * 400)
    assert estimator.features(job(user="bob")).run_s == pytest.approx(HOUR_S, rel=0.3)


@pytest.mark.parametrize(("limit_s", "server"), [(2 * HOUR_S, 1), (90 * HOUR_S, 3)])
def test_a_job_joins_the_rack_that_will_end_when_it_does(limit_s: float, server: int) -> None:
    driver = Driver(one_spine(4, 2))
    driver.adopt("where racks matter", (4, 5, 6, 7), loop(500))
    driver.adopt("short", (0,), None, limit_s=2 * HOUR_S)
    driver.adopt("long", (2,), None, limit_s=90 * HOUR_S)
    driver.tell(queued(Request("new", 8, declared=loop(500), time_limit_s=limit_s)), after_s=600)
    assert driver.placements["new"].servers == (server,)


def test_a_resumed_job_is_not_given_its_whole_time_limit_again() -> None:
    departures, request = Departures(1, 8), replace(job(10 * HOUR_S), ran_s=9 * HOUR_S)
    departures.started(request, Placement((0,), (0,)), np.full(SAMPLES, 90 * HOUR_S), at_s=0.0)
    assert departures.futures_s(np.array([0]), 0.0).max() == HOUR_S == request.killed_s(0.0)
