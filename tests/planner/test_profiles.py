import numpy as np
import pytest

from hocket.model.job import BYTES_PER_GBIT_MS, Profile, Report
from hocket.planner.estimation.profiles import MANY_LOOPS, Learner

TRUTH = Profile(500, 0.4, 300)


class Host:
    def __init__(self, known: Profile | None) -> None:
        self.known = known
        self.changes = 0
        self._learner = Learner(usual_gbps=280)
        self._random = np.random.default_rng(0)

    def run(
        self,
        truth: Profile,
        reports: int,
        *,
        stall_ms: float = 0,
        slowed: float = 1,
        hindrance: float = 1,
    ) -> Profile:
        for _ in range(reports):
            compute_ms = self._random.normal(truth.compute_ms, truth.jitter * truth.iteration_ms, 4)
            compute_ms[0] += stall_ms
            burst_ms = slowed * truth.burst_ms
            sent_bytes = truth.burst_ms * truth.gbps * BYTES_PER_GBIT_MS
            report = Report(4, compute_ms.mean(), compute_ms.std(), burst_ms, burst_ms, sent_bytes)
            if profile := self._learner.learn(report, self.known, hindrance):
                self.known, self.changes = profile, self.changes + 1
        assert self.known
        return self.known


def assert_near(learned: Profile, truth: Profile) -> None:
    assert learned.iteration_ms == pytest.approx(truth.iteration_ms, rel=0.015)
    assert learned.burst_ms == pytest.approx(truth.burst_ms, rel=0.02)
    assert learned.gbps == pytest.approx(truth.gbps, rel=0.02)
    assert learned.jitter == pytest.approx(truth.jitter, rel=0.5)


def test_a_true_profile_is_never_changed() -> None:
    host = Host(TRUTH)
    host.run(TRUTH, 5000)
    assert host.changes == 0


@pytest.mark.parametrize(
    "declared",
    [None, Profile(800, 0.4, 300), Profile(500, 0.2, 600), Profile(500, 0.4, 100), TRUTH],
)
def test_the_real_profile_is_learned_and_then_left_alone(declared: Profile | None) -> None:
    host, truth = Host(declared), Profile(500, 0.4, 300, jitter=0.06)
    assert_near(host.run(truth, 3000), truth)
    assert host.changes <= 4


def test_a_first_profile_is_replaced_once_by_one_from_many_loops() -> None:
    host = Host(None)
    host.run(TRUTH, MANY_LOOPS // 4 - 1)
    assert host.changes == 1
    host.run(TRUTH, 1)
    assert host.changes == 2
    host.run(TRUTH, 3000)
    assert host.changes == 2


def test_a_loop_that_changes_is_learned_again() -> None:
    host, later = Host(TRUTH), Profile(560, 0.35, 300)
    host.run(TRUTH, 300)
    assert_near(host.run(later, 30), later)


def test_a_checkpoint_is_not_a_new_loop() -> None:
    host = Host(TRUTH)
    for _ in range(20):
        host.run(TRUTH, 30)
        host.run(TRUTH, 1, stall_ms=20_000)
    assert host.changes == 0


def test_a_slow_first_loop_is_soon_forgotten() -> None:
    host = Host(TRUTH)
    host.run(TRUTH, 1, stall_ms=20_000)
    assert_near(host.run(TRUTH, 12), TRUTH)


def test_bursts_slowed_by_a_neighbour_are_not_taken_for_the_jobs_own() -> None:
    host = Host(TRUTH)
    host.run(TRUTH, 300, slowed=1.6, hindrance=2)
    assert host.changes == 0


def test_a_link_that_slows_down_is_not_learned() -> None:
    host = Host(None)
    host.run(TRUTH, 40)
    assert_near(host.run(TRUTH, 100, slowed=10), TRUTH)
    assert_near(host.run(TRUTH, 100, slowed=2.5, hindrance=2), TRUTH)


@pytest.mark.parametrize(("deviations", "changes"), [(4.2, 0), (8.0, 1)])
def test_a_profile_s_own_error_by_chance_is_no_change_of_the_loop(deviations, changes) -> None:
    """As a new planner finds it, which has more loops than the profile was learned from."""
    sd_ms = TRUTH.jitter * TRUTH.iteration_ms
    compute_ms = TRUTH.compute_ms + deviations * sd_ms / MANY_LOOPS**0.5
    sent_bytes = TRUTH.burst_ms * TRUTH.gbps * BYTES_PER_GBIT_MS
    report = Report(12, compute_ms, sd_ms, TRUTH.burst_ms, TRUTH.burst_ms, sent_bytes)
    learner = Learner(usual_gbps=280)
    assert any(learner.learn(report, TRUTH, 1.0) for _ in range(100)) == bool(changes)
