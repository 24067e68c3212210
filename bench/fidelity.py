"""The simulator's short cut, against a loop-by-loop replay of the same decisions.

The replay has random numbers of its own. Errors are simulated less replayed, in points of goodput.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bench.runs import Run, parser, runs_of, workload_for
from hocket.cli.output import print_table
from hocket.sim.replay import replay
from hocket.sim.simulation import simulate

HOUR_S = 3600


def measure(run: Run, stride: int, hours: float) -> dict[str, float]:
    workload = workload_for(run.workload, run.seed)
    workload = replace(workload, to_s=min(workload.to_s, workload.from_s + hours * HOUR_S))
    result = simulate(workload, run.policy, seed=run.seed, stride=stride)
    exact = replay(workload, result.playback.events, seed=run.seed + 1000)
    return {
        "goodput": round(result.summary.goodput, 4),
        "error_points": round(100 * (result.summary.goodput - exact.score.goodput), 3),
        "slowdown_p99": round(result.summary.slowdown_p99, 3),
        "replayed_p99": round(exact.score.slowdown_p99, 3),
        "finish_error_p99": round(exact.finish_error.p99, 4),
        "finish_error_max": round(exact.finish_error.max, 4),
        "wall_s": round(result.summary.wall_s, 1),
    }


def main() -> None:
    arguments = parser(__doc__, ["tallow-full", "narrow"], seeds=3)
    arguments.add_argument("--hours", type=float, default=1, help="of the window to compare")
    options = arguments.parse_args()
    runs = runs_of(options, ["best-fit", "hocket"])
    with ProcessPoolExecutor(options.processes) as pool:
        table = list(pool.map(partial(measure, stride=options.stride, hours=options.hours), runs))
    rows = [
        [Path(run.workload).name, run.policy, run.seed, *figures.values()]
        for run, figures in zip(runs, table, strict=True)
    ]
    print_table(["workload", "policy", "seed", *table[0]], rows)
    worst = ["error_points", "finish_error_p99", "finish_error_max"]
    print(json.dumps({key: max(abs(figures[key]) for figures in table) for key in worst}))


if __name__ == "__main__":
    main()
