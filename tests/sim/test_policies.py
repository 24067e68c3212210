from msgspec.structs import replace

from hocket.sim import SimulatedPolicy
from hocket.sim.generator import generate
from hocket.sim.policies import slurm_settings, tuned_slurm
from hocket.sim.presets import PRESETS
from hocket.sim.score import Score, Wait
from hocket.sim.simulation import simulate


def test_tuned_slurm_is_the_best_setting_that_keeps_the_guard_and_stops_only_if_it_may() -> None:
    plain = replace(simulate(generate(PRESETS["tiny"]), "best-fit").summary, goodput=0.8)
    scores: dict[SimulatedPolicy, Score] = dict.fromkeys(slurm_settings(stops=True), plain)
    scores["switches-16h"] = replace(
        plain, goodput=0.99, waits={"size": {"more": Wait(20, 9e9, 9e9)}}
    )
    scores["switches-8h"] = replace(plain, goodput=0.85)
    scores["tidy"] = replace(plain, goodput=0.9)
    assert tuned_slurm(scores, stops=False) == "switches-8h"
    assert tuned_slurm(scores, stops=True) == "tidy"


def test_tidy_stops_jobs_within_the_rules() -> None:
    preset = replace(PRESETS["narrow-blind"], racks=10, meshes=True, measured_h=12, median_h=2)
    tidy, switches = (simulate(generate(preset), name).summary for name in ("tidy", "switches"))
    assert tidy.stops.count > 0 == switches.stops.count
