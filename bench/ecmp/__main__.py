"""Real bytes on the kernel's own ECMP with four spines, and jobs that declare nothing.

Each part has a lab of its own. Loops come from the jobs' records, and true paths from counters on
the spines. The parts are described in `seeing.py`, `steering.py` and `turns.py`.
"""

import argparse
from collections.abc import Callable
from functools import partial
from typing import get_args

from bench.ecmp import seeing, steering, turns
from bench.lab import Figures, report_parts
from bench.tiny import add_tiny

PARTS = ("seeing", "steering", "timing", "troubles")
WORST_OF = ("jitter", "overload", "heedless", "clock")


def runs_for(parts: list[str], seed: int, loops: int) -> dict[str, Callable[[], Figures]]:
    runs: dict[str, Callable[[], Figures]] = {}
    if "seeing" in parts:
        runs["seeing"] = partial(seeing.run, seed, loops)
    if "steering" in parts:
        runs["hashed"] = partial(steering.run, "hashed", seed, loops)
        runs["probed"] = partial(steering.run, "probed", seed, loops)
    for trouble in get_args(turns.Trouble):
        if ("timing" if trouble == "none" else "troubles") in parts:
            runs[trouble] = partial(turns.run, trouble, seed, loops)
    return runs


def headlines(results: dict[str, Figures]) -> Figures:
    figures = dict(results.get("seeing", {}))
    if "probed" in results:
        figures["steered_gain"] = results["hashed"]["mean"] / results["probed"]["mean"]
    if "none" in results:
        figures["timed_gain"] = results["none"]["gain"]
    if "ungated" in results:
        figures["worst_gain"] = min(results[trouble]["gain"] for trouble in WORST_OF)
        figures["ungated_gain"] = results["ungated"]["gain"]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--loops", type=int, default=150, help="of the slowest job, in each half")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    add_tiny(parser, loops=5, parts=["seeing", "steering", "timing"])
    options = parser.parse_args()
    runs = runs_for(options.parts, options.seed, options.loops)
    report_parts(runs, headlines, options.seed)


if __name__ == "__main__":
    main()
