import math
from typing import get_args

import pytest
from msgspec.structs import replace

from bench import drift
from hocket.model.cluster import Cluster
from hocket.model.plan import Pin, Placement, Plan, Turns
from hocket.model.planning import Decision, Replan, Start
from hocket.planner.planner import Planner
from hocket.sim import SimulatedPolicy
from hocket.sim.events import Finished, Planned
from hocket.sim.generator import generate
from hocket.sim.limit import goodput_limit
from hocket.sim.playback import BadDecision
from hocket.sim.presets import PRESETS
from hocket.sim.replay import replay
from hocket.sim.score import Wait, guard_breaches, median_of
from hocket.sim.simulation import simulate
from hocket.sim.workload import JobSpec, Workload

TINY = generate(PRESETS["tiny"])
SMALL = Cluster.regular(2, 2, oversubscription=2)
JOB = JobSpec("a", 0, 16, 100, iteration_ms=1000, comm_fraction=0.5, gbps=400, jitter=0)
WHOLE = tuple(range(8))


def test_the_numbers_of_a_run_worked_out_by_hand() -> None:
    jobs = (
        replace(JOB, name="over before the window", iterations=10),
        replace(JOB, name="overloads its links", accelerators=24, gbps=800, submit_s=5),
        replace(JOB, name="waits 60 s", accelerators=32, submit_s=100, iterations=10**6),
        replace(JOB, name="never starts", accelerators=16, submit_s=260, comm_fraction=0.4),
    )
    summary = simulate(Workload(SMALL, jobs, 10.5, 360.5), "best-fit", stride=1).summary
    capacity_s = 32 * 350
    assert summary.goodput == pytest.approx((24 * 100 + 32 * 200) / capacity_s)
    assert summary.occupancy == pytest.approx((24 * 149.5 + 32 * 200.5) / capacity_s)
    assert summary.losses.own_links == pytest.approx(24 * 50 / capacity_s)
    assert summary.slowdown_p99 == pytest.approx(1.495)
    assert summary.waits["burst"] == {"long": Wait(1, 60, 60), "short": Wait(1, 100.5, 100.5)}


def test_the_guard_allows_a_quarter_more_and_five_minutes() -> None:
    base = simulate(Workload(SMALL, (JOB,), 0, 200), "best-fit").summary

    def breaches(mean_s: float, p99_s: float) -> list[str]:
        return guard_breaches(
            replace(base, waits={"pattern": {"ring": Wait(20, mean_s, p99_s)}}),
            replace(base, waits={"pattern": {"ring": Wait(20, 1200, 3600)}}),
        )

    assert breaches(1800, 7200) == []
    assert breaches(1860, 7200) == ["pattern ring: mean wait 31 min, limit 30"]
    assert breaches(1800, 7260) == ["pattern ring: p99 wait 121 min, limit 120"]


def test_the_guard_is_judged_on_the_median_seed_for_classes_of_20_jobs() -> None:
    base = simulate(Workload(SMALL, (JOB,), 0, 200), "best-fit").summary

    def broken(jobs: int, *means_s: float) -> bool:
        runs = [replace(base, waits={"burst": {"long": Wait(jobs, s, 0)}}) for s in means_s]
        return bool(guard_breaches(median_of(runs), base))

    assert broken(20, 0, 301, 9999)
    assert not broken(20, 0, 299, 9999)
    assert not broken(19, 0, 301, 9999)


def test_the_limit_splits_jobs_and_serves_them_in_order_of_arrival() -> None:
    # "b" has a third of its size until 100 s, and then all of it for the 66.7 s that are left.
    jobs = (replace(JOB, accelerators=24), replace(JOB, name="b", accelerators=24))
    assert goodput_limit(Workload(SMALL, jobs, 10, 90)) == pytest.approx(1)
    assert goodput_limit(Workload(SMALL, jobs, 100, 200)) == pytest.approx(0.75 * 2 / 3)


@pytest.mark.parametrize("policy", get_args(SimulatedPolicy))
def test_the_same_seed_gives_the_same_log(policy: SimulatedPolicy) -> None:
    first, again, other = (simulate(TINY, policy, seed=seed).playback.events for seed in (1, 1, 2))
    assert first == again != other


@pytest.mark.parametrize("policy", get_args(SimulatedPolicy))
def test_no_policy_consults_a_hash_that_is_unknown(
    policy: SimulatedPolicy, monkeypatch: pytest.MonkeyPatch
) -> None:
    def hashed_spine(cluster: Cluster, source: int, destination: int) -> int:
        assert cluster.hash_known
        return known(cluster, source, destination)

    known = Cluster.hashed_spine
    monkeypatch.setattr(Cluster, "hashed_spine", hashed_spine)
    simulate(generate(replace(PRESETS["tiny"], spines=4, hash_known=False, measured_h=0.1)), policy)


def test_policies_come_in_the_expected_order() -> None:
    policies: list[SimulatedPolicy] = ["first-fit", "best-fit", "hocket", "ideal"]
    first_fit, best_fit, hocket, ideal = (simulate(TINY, policy).summary for policy in policies)
    assert first_fit.goodput < best_fit.goodput < min(hocket.goodput, ideal.goodput)
    assert ideal.efficiency == pytest.approx(1, abs=0.005)


@pytest.mark.parametrize("policy", ["best-fit", "cassini", "hocket"])
def test_the_short_cut_is_within_a_point_of_an_exact_replay(policy: SimulatedPolicy) -> None:
    workload = generate(replace(PRESETS["tiny"], routing="pinned", spines=2, oversubscription=5))
    result = simulate(workload, policy)
    exact = replay(workload, result.playback.events, seed=99)
    assert exact.score.goodput == pytest.approx(result.summary.goodput, abs=0.01)
    assert exact.score.waits == result.summary.waits
    assert exact.finish_error.p50 < 0.01


def test_a_replay_sees_through_a_log_made_on_a_faster_network() -> None:
    events = simulate(TINY, "ideal").playback.events
    assert replay(TINY, events).finish_error.max > 0.2


def test_a_replay_gives_no_credit_for_a_false_finish() -> None:
    workload = Workload(SMALL, (JOB,), 0, 400)
    [start, _] = simulate(workload, "best-fit").playback.events
    for finish_s, loops, error in [(50.5, 50, 0.495), (200, 100, 1.0)]:
        replayed = replay(workload, [start, Finished(finish_s, "a")])
        assert replayed.score.goodput == pytest.approx(loops / 2 / 400)
        assert replayed.finish_error.max == pytest.approx(error)


def test_a_plan_is_logged_whole() -> None:
    for plan in [
        Plan(),
        Plan(Turns(816, 0, 0)),
        Plan(Turns(816, 120, 80), (Pin(26, 51, (0,)), Pin(50, 25, (0, 5)))),
    ]:
        assert Planned.of(12, "a", plan).plan == plan


class Scripted(Planner):
    def __init__(self, decisions: list[Decision]) -> None:
        super().__init__(SMALL)
        self._decisions = decisions

    def decide(self, now_s: float) -> list[Decision]:
        return self._decisions


def start(job: str, servers: tuple[int, ...], slots: tuple[int, ...] = WHOLE) -> Start:
    return Start(job, Placement(servers, slots), Plan(), None)


@pytest.mark.parametrize(
    ("decisions", "told"),
    [
        ([start("a", (0, 1)), start("a", (2, 3))], "starts twice"),
        ([start("a", (0, 1)), start("b", (1,), (0, 1))], "does not fit on server 1"),
        ([start("b", (0,), (0, 1)), start("c", (0,), (1, 2))], "cannot have the slots"),
        ([start("b", (0,), (0,))], "cannot have the slots"),
        ([start("a", (0, 0))], "needs 2 servers"),
        ([start("a", (0, 4))], "unknown server"),
        ([start("late", (0, 1))], "before it is submitted"),
        ([start("nobody", (0, 1))], "no job named"),
        ([Replan("a", Plan(), None)], "not running"),
        (
            [start("a", (0, 2)), Replan("a", Plan(None, (Pin(0, 2, (0,)),)), None)],
            "cannot be pinned",
        ),
        ([start("a", (0, 2)), Replan("a", Plan(Turns(9, math.nan, 0)), None)], "has Turns"),
    ],
)
def test_an_impossible_decision_stops_the_run(decisions: list[Decision], told: str) -> None:
    small = [replace(JOB, name=name, accelerators=2) for name in "bc"]
    jobs = (JOB, *small, replace(JOB, name="late", submit_s=9))
    with pytest.raises(BadDecision, match=told):
        simulate(Workload(SMALL, jobs, 0, 10), Scripted(decisions))


@pytest.mark.parametrize(
    ("padding", "slip", "loss"),
    [(0, 0.05, 0.073), (0.01, 1e6, 0.20), (0.01, 0.15, 0.015), (0.01, 0.3, 0.092)],
)
def test_each_gate_rule_loses_what_a_separate_model_found(
    padding: float, slip: float, loss: float
) -> None:
    assert drift.on_grid(drift.STEADY, padding, slip) == pytest.approx(loss, rel=0.1)


def test_the_planner_holds_two_equal_jobs_apart_where_one_shift_does_not() -> None:
    loss = drift.against_rivals(drift.STEADY)
    assert loss["free"] == pytest.approx(0.20, abs=0.01)
    assert loss["shift_once"] == pytest.approx(0.20, abs=0.01)
    assert loss["hocket"] <= 0.02
