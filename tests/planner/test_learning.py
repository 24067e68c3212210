"""What the planner learns of jobs that declare nothing, and what it then does differently."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.flows import flows, link_shares
from hocket.model.job import Outflows, Pattern, Report, Request
from hocket.model.planning import FlowsMeasured, JobAdopted, JobMeasured, JobQueued, Running
from hocket.planner.estimation import recipes
from tests.planner.driver import Driver, loop

REPORT = Report(100, 275.0, 5.0, 225.0, 225.0, sent_bytes=400 * 225 * 125_000)


def unknown(name: str, servers: int, user: str = "alice", recipe: str = "model") -> Request:
    return Request(name, 8 * servers, pattern=None, user=user, recipe=recipe)


def seen(
    name: str, servers: Sequence[int], pattern: Pattern = "ring", stages: int = 1, spine: int = 0
) -> FlowsMeasured:
    sent: dict[int, list[tuple[int, float]]] = {}
    for source, destination, share in flows(pattern, len(servers), stages):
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
    driver.tell(JobQueued(unknown("first", 16)))
    assert why(driver, "first").pattern_source == why(driver, "first").profile_source == "guess"
    driver.tell(seen("first", driver.placements["first"].servers, "grid", 2))
    driver.tell(JobMeasured("first", REPORT))
    assert why(driver, "first").pattern_source == why(driver, "first").profile_source == "measured"
    driver.end("first", after_s=100)
    return driver


def assert_is_laid_as_a_grid(driver: Driver) -> None:
    driver.tell(JobQueued(unknown("second", 16)))
    sprayed = replace(driver.cluster, routing="sprayed")
    shares = link_shares(sprayed, driver.placements["second"].servers, "grid", 2)
    assert max(shares.values()) == 0.5  # in rank order it would be over 2
    assert why(driver, "second").pattern_source == "remembered"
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
        driver.tell(JobQueued(unknown("lie", 16, "mallory", str(number) if number else "model")))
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
        new.tell(JobAdopted(job.request, job.placement, 0.0, old.plans[name], job.profile))
    assert new.tell(seen("one", (0, 4), spine=2)) == []
    assert new.tell(seen("other", (1, 5), spine=2)) == []
    assert why(new, "one").neighbours


@pytest.mark.parametrize(("pattern", "stages"), [("ring", 1), ("grid", 2), ("grid", 4)])
def test_probed_spines_suit_a_new_job_whichever_pattern_it_has(
    pattern: Pattern, stages: int
) -> None:
    cluster = Cluster.regular(2, 16, spines=8, oversubscription=2, routing="probed")
    driver = Driver(replace(cluster, hash_known=False))
    driver.tell(JobQueued(unknown("new", 32)))
    servers, pins = driver.placements["new"].servers, driver.plans["new"].pins
    assert max(link_shares(cluster, servers, pattern, stages, pins).values()) <= 1
