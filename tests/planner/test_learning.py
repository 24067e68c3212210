"""What the planner learns of jobs that declare nothing, and what it then does differently."""

from collections.abc import Sequence

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Pattern, Report, Request
from hocket.model.mesh import edges, mesh_of
from hocket.model.plan import Placement
from hocket.model.planning import (
    Ended,
    FlowsMeasured,
    JobMeasured,
    JobView,
    Running,
)
from hocket.planner.estimation import recipes
from tests.planner.driver import Driver, link_shares, loop, new_estimator, one_spine
from tests.planner.views import adopted, queued

HOUR_S = 3600.0
REPORT = Report(100, 275.0, 5.0, 225.0, 225.0, sent_bytes=400 * 225 * 125_000)


def unknown(name: str, servers: int, user: str = "alice", recipe: str = "model") -> Request:
    return Request(name, 8 * servers, user=user, recipe=recipe)


def seen(
    name: str, servers: Sequence[int], pattern: Pattern = "ring", stages: int = 1, spine: int = 0
) -> FlowsMeasured:
    sent: dict[int, list[tuple[int, float]]] = {}
    for source, destination, share in edges(mesh_of(pattern, len(servers), stages)):
        sent.setdefault(servers[source], []).append((servers[destination], share))
    outflows = (
        Outflows(source, tuple(p for p, _ in to), tuple(s for _, s in to), (spine,) * len(to))
        for source, to in sent.items()
    )
    return FlowsMeasured(name, tuple(outflows))


def why(driver: Driver, name: str) -> Running:
    explanation = driver.planner.explain(name)
    assert isinstance(explanation, Running)
    return explanation


def after_a_grid() -> Driver:
    driver = Driver(Cluster.regular(2, 8, spines=2, hash_known=False))
    driver.tell(queued(unknown("first", 16)))
    assert why(driver, "first").traffic_source == why(driver, "first").profile_source == "guess"
    driver.tell(seen("first", driver.placements["first"].servers, "grid", 2))
    driver.tell(JobMeasured("first", REPORT))
    assert why(driver, "first").traffic_source == why(driver, "first").profile_source == "measured"
    driver.end("first", after_s=100)
    return driver


def assert_is_laid_as_a_grid(driver: Driver) -> None:
    driver.tell(queued(unknown("second", 16)))
    sprayed = replace(driver.cluster, routing="sprayed")
    shares = link_shares(sprayed, driver.placements["second"].servers, mesh_of("grid", 16, 2))
    assert max(shares.values()) == 0.5  # in rank order it would be over 2
    assert why(driver, "second").traffic_source == "remembered"
    assert why(driver, "second").profile_source == "remembered"


def test_the_next_job_of_a_recipe_is_laid_out_for_its_pattern() -> None:
    assert_is_laid_as_a_grid(after_a_grid())


def test_a_new_planner_knows_what_the_last_had_saved() -> None:
    old = after_a_grid()
    new = Driver(old.cluster)
    new.tell(*old.learned)
    assert_is_laid_as_a_grid(new)


def test_another_users_jobs_neither_change_a_recipe_nor_crowd_it_out(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(recipes, "MOST_RECIPES", 10)
    driver = after_a_grid()
    for number in range(30):
        driver.tell(queued(unknown("lie", 16, "mallory", str(number) if number else "model")))
        driver.tell(seen("lie", driver.placements["lie"].servers, "all_to_all"))
        driver.end("lie")
    assert_is_laid_as_a_grid(driver)


def two_rings(spines: tuple[int, int]) -> Driver:
    driver = Driver(Cluster.regular(2, 4, spines=4, oversubscription=1, hash_known=False))
    driver.adopt("one", (0, 4), loop(500))
    driver.adopt("other", (1, 5), loop(500))
    driver.tell(seen("one", (0, 4), spine=spines[0]), seen("other", (1, 5), spine=spines[1]))
    return driver


@pytest.mark.parametrize(("spine", "timed"), [(2, True), (3, False)])
def test_jobs_are_timed_on_the_spines_that_they_were_seen_to_take(spine: int, timed: bool) -> None:
    driver = two_rings((2, 0))
    driver.tell(seen("other", (1, 5), spine=spine))
    assert [bool(plan.turns) for plan in driver.plans.values()] == [timed, timed]


def test_jobs_whose_spines_were_not_found_are_not_timed() -> None:
    driver = two_rings((2, 0))
    driver.tell(seen("other", (1, 5), spine=-1))
    assert not any(plan.turns for plan in driver.plans.values())
    assert not why(driver, "other").spines_known


@pytest.mark.parametrize(("compute_ms", "timed"), [(255.0, False), (295.0, True)])
def test_a_job_without_a_gate_is_timed_around_only_if_it_is_the_slower(
    compute_ms: float, timed: bool
) -> None:
    driver = two_rings((2, 0))
    report = replace(REPORT, compute_ms=compute_ms, gated=False)
    driver.tell(JobMeasured("one", report), seen("other", (1, 5), spine=2))
    assert [bool(plan.turns) for plan in driver.plans.values()] == [timed, timed]


def test_a_new_planner_changes_no_plan_as_it_hears_of_the_flows_again() -> None:
    old = two_rings((2, 0))
    old.tell(seen("other", (1, 5), spine=2))
    new = Driver(old.cluster)
    for name, job in old.planner.running.items():
        new.tell(adopted(job.request, job.placement, 0.0, old.plans[name], job.profile))
    assert new.tell(seen("one", (0, 4), spine=2)) == []
    assert new.tell(seen("other", (1, 5), spine=2)) == []
    assert why(new, "one").neighbours


@pytest.mark.parametrize(("pattern", "stages"), [("ring", 1), ("grid", 2), ("grid", 4)])
def test_probed_spines_suit_a_new_job_whichever_pattern_it_has(
    pattern: Pattern, stages: int
) -> None:
    cluster = Cluster.regular(2, 16, spines=8, oversubscription=2, routing="probed")
    driver = Driver(replace(cluster, hash_known=False))
    driver.tell(queued(unknown("new", 32)))
    servers, pins = driver.placements["new"].servers, driver.plans["new"].pins
    assert max(link_shares(cluster, servers, mesh_of(pattern, 32, stages), pins).values()) <= 1


@pytest.mark.parametrize("alike", [True, False])
def test_another_users_command_counts_as_far_as_such_commands_have_been_alike(alike: bool) -> None:
    estimator = new_estimator(one_spine(4, 4))
    for number in range(10):
        sent_bytes = REPORT.sent_bytes / (1 if alike else number + 1)
        job = unknown(str(number), 2, user=f"user{number}")
        assert estimator.learn_profile(job, replace(REPORT, sent_bytes=sent_bytes), None, 1.0)
    assert estimator.profile(unknown("new", 2))[1] == ("remembered" if alike else "guess")


def test_a_job_that_its_links_held_back_is_taken_to_be_faster_at_another_size_too() -> None:
    estimator, first = new_estimator(one_spine(4, 4)), unknown("first", 8)
    held_back = replace(REPORT, sent_bytes=REPORT.sent_bytes / 4)  # 100 Gbit/s
    estimator.learn_profile(first, held_back, None, np.inf)
    estimator.learn_speed(first, held_back, Placement(tuple(range(8)), ()), limit_gbps=100.0)
    assert estimator.features(unknown("larger", 16)).gbps > 150


def test_a_job_that_reached_its_limit_teaches_a_run_time_and_no_save_time() -> None:
    driver = Driver(one_spine(1, 1))
    driver.tell(queued(Request("a", 8, time_limit_s=HOUR_S, user="ann", recipe="r")))
    driver.tell(JobView("a", ended=Ended("failed", HOUR_S, HOUR_S)), after_s=HOUR_S)
    (stats,) = [each.stats for each in driver.learned if each.recipe == "r"]
    assert stats.runs and stats.save_s is None


def test_a_planner_that_takes_over_saves_its_recipes_only_later() -> None:
    driver = Driver(one_spine(1, 1))
    driver.tell(queued(Request("a", 8, user="ann", recipe="r")))
    driver.planner.stand_by()
    driver.end("a", after_s=HOUR_S)
    assert driver.learned == []
    driver.tell(after_s=60)
    assert "r" in [each.recipe for each in driver.learned]


def test_a_start_that_was_handed_back_teaches_nothing() -> None:
    driver = Driver(one_spine(1, 2))
    request = Request("a", 8, user="ann", recipe="r")
    driver.tell(queued(request))
    driver.tell(queued(replace(request, avoid=(0,))))
    driver.tell(after_s=60)
    assert driver.learned == []


def run_once(driver: Driver, name: str, user: str, recipe: str, pattern: Pattern) -> None:
    driver.tell(queued(Request(name, 48, user=user, recipe=recipe)))
    driver.tell(seen(name, driver.placements[name].servers, pattern))
    driver.end(name, after_s=5)


def test_what_is_remembered_of_a_recipe_does_not_depend_on_other_users() -> None:
    driver = Driver(one_spine(1, 6))
    for n in range(8):
        run_once(driver, f"a{n}", "ann", "train", "ring")
    for n in range(100):  # each recipe votes all-to-all, and then shows that recipes mean nothing
        run_once(driver, f"m{n}", "mallory", f"r{n}", "all_to_all")
        run_once(driver, f"n{n}", "mallory", f"r{n}", "ring")
    for n in range(100):
        run_once(driver, f"o{n}", "mallory", f"s{n}", "all_to_all")
        run_once(driver, f"p{n}", "mallory", f"s{n}", "ring")
    driver.tell(queued(Request("next", 48, user="ann", recipe="train")))
    assert why(driver, "next").traffic.startswith("1 group of 6, in a ring")


def test_one_user_cannot_set_the_run_time_of_a_newcomer() -> None:
    estimator = new_estimator(one_spine(1, 1))
    for n in range(510):
        estimator.learn_run(
            Request("", 8, user="mallory" if n >= 10 else str(n)), 1 + HOUR_S * (n < 10)
        )
    estimator.review(np.zeros(0))
    assert estimator.features(Request("new", 8, user="bob")).run_s > 600
