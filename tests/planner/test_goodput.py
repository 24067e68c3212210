"""The whole policy in the simulator, on workloads small enough for a test."""

from statistics import mean

import pytest
from msgspec.structs import replace

from hocket.sim import SimulatedPolicy
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS, Preset
from hocket.sim.score import guard_breaches
from hocket.sim.simulation import Summary, simulate

NARROW = replace(PRESETS["narrow"], measured_h=10, load=1.1)


def runs(preset: Preset, policy: SimulatedPolicy, seeds: int = 3) -> list[Summary]:
    return [simulate(generate(preset, seed), policy).summary for seed in range(seeds)]


@pytest.mark.timeout(900)
def test_behind_thin_links_placement_wins_much_and_timing_wins_more() -> None:
    """Timing's gain differs by about a point between workloads, so it takes several to see it."""
    best_fit, untimed, timed = (
        mean(run.goodput for run in runs(NARROW, policy, seeds=8))
        for policy in ("best-fit", "hocket-untimed", "hocket")
    )
    assert best_fit + 0.15 < untimed < timed


@pytest.mark.parametrize("oversubscription", [1, 8])
def test_nobody_waits_much_longer_than_under_best_fit(oversubscription: int) -> None:
    preset = replace(NARROW, oversubscription=oversubscription)
    for ours, theirs in zip(runs(preset, "hocket"), runs(preset, "best-fit"), strict=True):
        assert guard_breaches(ours, theirs) == []
