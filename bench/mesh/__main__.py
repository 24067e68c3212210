"""Real PyTorch jobs with parallel layouts, on the kernel's ECMP with the agents' sockets off.

There are 8 flows between two servers. Jobs are batch scripts with srun, torchrun and its c10d
rendezvous. They declare nothing, and only call `take_turns` or `report_traffic`. A tapped one
calls neither. Each part has a lab of its own, and is described in `matrix.py`, `placing.py` or
`turns.py`. Steps are timed by the jobs themselves. Each headline is that of its worst kind of job.
"""

import argparse
import sys
from collections.abc import Callable
from functools import partial
from importlib.util import find_spec

from bench.lab import Figures, report_parts
from bench.mesh import matrix, placing, turns
from bench.tiny import add_tiny

PARTS = ("matrix", "placing", "turns")


def runs_for(parts: list[str], seed: int, steps: int) -> dict[str, Callable[[], Figures]]:
    runs: dict[str, Callable[[], Figures]] = {}
    if "turns" in parts:
        runs["turns"] = partial(turns.run, seed, 3 * steps)
    if "placing" in parts:
        runs["hocket"] = partial(placing.run, "hocket", seed, steps)
        runs["tapped"] = partial(placing.run, "hocket", seed, steps, tapped=True)
        runs["best_fit"] = partial(placing.run, "best-fit", seed, steps)
    if "matrix" in parts:
        runs["matrix"] = partial(matrix.run, seed, steps)
        runs["tapped_matrix"] = partial(matrix.run, seed, steps, tapped=True)
    return runs


def headlines(results: dict[str, Figures]) -> Figures:
    figures = {}
    if "matrix" in results:
        figures["matrix_right"] = min(results["matrix"].values())
        figures["tapped_matrix_right"] = min(results["tapped_matrix"].values())
    if "hocket" in results:
        seconds = [f"{name}_second_ms" for name in placing.JOBS]
        for figure, arm in ("placed_gain", "hocket"), ("tapped_gain", "tapped"):
            figures[figure] = min(results["best_fit"][k] / results[arm][k] for k in seconds)
    if "turns" in results:
        figures["timed_gain"] = results["turns"]["gain"]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=40, help="a run; thrice that in each spell")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    add_tiny(parser, steps=2)
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    runs = runs_for(options.parts, options.seed, options.steps)
    report_parts(runs, headlines, options.seed)


if __name__ == "__main__":
    main()
