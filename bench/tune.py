"""Search for better prices, on generated workloads that no other benchmark uses.

Packing is chaotic, so one run says little. Each step therefore nudges all the prices at random,
runs the nudge and its opposite on the same fresh workload, and moves along the mean of many such
differences. Copy the result into `hocket.planner.prices` only if `general` and `timing` agree.
"""

import argparse
import json
import math
import os
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial

import numpy as np
from msgspec.structs import replace

from hocket.planner.compiled import Floats
from hocket.planner.phased import Phased
from hocket.planner.prices import UNTIMED, Prices
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS, USUAL_SIZES, Preset
from hocket.sim.score import guard_use
from hocket.sim.simulation import Summary, simulate

SEEDS = range(1000, 1200)
STRIDE = 64
PAIRS = 96  # in one step
NUDGE = 0.3  # in the logarithm of a price
RATE = 0.3
FIXED = ("fair", "forgiven")  # a limit that is promised, and a share that must stay below 1
SHAPES = [(30, 25, 8), (60, 8, 2), (12, 64, 16), (36, 16, 4), (24, 32, 8), (48, 12, 2), (40, 16, 1)]


def preset_for(seed: int) -> Preset:
    """Half are narrow sites. The others mix the ways in which a workload can be awkward."""
    if seed % 2:
        return replace(PRESETS["narrow"], load=0.8 if seed % 10 == 1 else PRESETS["narrow"].load)
    choose = random.Random(seed).choice
    racks, servers_per_rack, spines = choose(SHAPES)
    routing = choose([PRESETS[kind].routing for kind in ("medium",) * 3 + ("pinned", "sprayed")])
    one_lane = spines == 1 or routing == "sprayed"
    return replace(
        PRESETS["medium"],
        racks=racks,
        servers_per_rack=servers_per_rack,
        spines=spines,
        routing=routing,
        oversubscription=choose([4, 7, 7] if one_lane else [2, 3, 4, 4, 4, 5]),
        hash_known=choose([True] * 6 + [False]),
        sizes=choose([PRESETS["part-server"].sizes, *[USUAL_SIZES, PRESETS["medium"].sizes] * 2]),
        load=choose([0.95, 1.05, 1.05, 1.1, 1.15, 1.3]),
        measured_h=13,
        all_to_all_share=choose([0.1, 0.2, 0.3, 0.5]),
        gbps=choose([(240, 300)] * 6 + [(300, 400)]),
        sweep_share=choose([0] * 6 + [0.05]),
        dying_share=choose([0] * 6 + [0.4]),
        limit_factor=choose([(2, 4)] * 3 + [(2, 20)]),
        no_limit_share=choose([0, 0, 0, 0.4, 1]),
        jitter=choose([(0.02, 0.02)] * 4 + [(0.02, 0.08)]),
        no_profile_share=choose([0] * 6 + [0.4]),
    )


@cache
def best_fit(seed: int) -> Summary:
    return simulate(generate(preset_for(seed), seed), "best-fit", stride=2 * STRIDE).summary


def prices_at(timed: bool, point: Floats) -> Prices:
    moved = zip(Prices._fields, Prices() if timed else UNTIMED, point, strict=True)
    return Prices(*(old if name in FIXED else old * math.exp(step) for name, old, step in moved))


def merit(timed: bool, seed: int, point: Floats) -> float:
    """Points of goodput, less fines for nearing the wait guard and for a long tail."""
    workload = generate(preset_for(seed), seed)
    planner = Phased(workload.cluster, seed, timed, prices_at(timed, point))
    run = simulate(workload, planner, seed=seed, stride=STRIDE).summary
    guard = guard_use(run, best_fit(seed))
    points = 100 * run.goodput + (40 * run.efficiency if preset_for(seed).load < 0.9 else 0)
    points -= 6 * math.log(max(1, guard / 0.85)) + 1.5 * (guard > 1)
    return points - 3 * max(0, min(run.slowdown_p99, 1.6) - 1.15)


def slope(timed: bool, point: Floats, seed: int, nudge: Floats) -> float:
    difference = merit(timed, seed, point + nudge) - merit(timed, seed, point - nudge)
    return float(np.clip(difference / 2, -2, 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--untimed", action="store_true", help="tune `hocket-untimed`")
    options = parser.parse_args()
    draws, began_s = np.random.default_rng(0), time.monotonic()
    path = [np.zeros(len(Prices()))]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for step in range(1, options.steps + 1):
            nudges = draws.normal(0, NUDGE, (PAIRS, len(Prices())))
            seeds = draws.choice(SEEDS, PAIRS).tolist()
            slopes = list(pool.map(partial(slope, not options.untimed, path[-1]), seeds, nudges))
            gradient = np.array(slopes) @ nudges / PAIRS / NUDGE**2
            path.append(path[-1] + np.clip(RATE * gradient, -NUDGE, NUDGE))
            print(f"step {step} after {time.monotonic() - began_s:.0f} s", file=sys.stderr)
    settled = prices_at(not options.untimed, np.mean(path[len(path) * 2 // 3 :], axis=0))
    print(json.dumps({name: float(f"{price:.3g}") for name, price in settled._asdict().items()}))


if __name__ == "__main__":
    main()
