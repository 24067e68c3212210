"""Goodput and the wait guard over a family of sites, run by run, to judge a change to the queue.

Two runs of one site differ by half a point, and in their use of the guard by a factor of two. So
this gives means over all runs. Each is held against one run of best-fit. For speed, the stride is
32 and the planner is woken every five minutes.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean

from msgspec.structs import replace

from bench.runs import Run, adjusted_workload, parser, runs_of
from hocket.cli.output import print_table
from hocket.sim.score import guard_use
from hocket.sim.simulation import Summary, simulate

STRIDE, TICK_S = 32, 300.0
FAR_OVER = 1.5  # times what the guard allows


def summarise(options: argparse.Namespace, run: Run) -> Summary:
    workload = adjusted_workload(options, run.workload, 0)
    if options.steps_left:
        jobs = (replace(job, says_steps_left=True) for job in workload.jobs)
        workload = replace(workload, jobs=tuple(jobs))
    settings = {"seed": run.seed, "stride": options.stride, "stops": not options.no_stops}
    return simulate(workload, run.policy, tick_s=TICK_S, **settings).summary


def main() -> None:
    arguments = parser(__doc__, ["varied"], seeds=3)
    arguments.add_argument("--steps-left", action="store_true", help="every job says them")
    arguments.set_defaults(stride=STRIDE)
    options = arguments.parse_args()
    ours = runs_of(options, ["hocket"])
    bases = {run.workload: Run(run.workload, "best-fit", 0) for run in ours}
    with ProcessPoolExecutor(options.processes) as pool:
        runs = [*ours, *bases.values()]
        done = dict(zip(runs, pool.map(partial(summarise, options), runs), strict=True))
    uses = {run: guard_use(done[run], done[bases[run.workload]]) for run in ours}
    rows = [
        [Path(run.workload).name, run.seed, f"{100 * done[run].goodput:.2f}", f"{uses[run]:.2f}"]
        for run in ours
    ]
    print_table(["site", "seed", "goodput %", "guard use"], rows)
    figures = {
        "runs": len(ours),
        "goodput": round(mean(done[run].goodput for run in ours), 4),
        "best_fit": round(mean(done[run].goodput for run in bases.values()), 4),
        "guard_broken": sum(use > 1 for use in uses.values()),
        "guard_far_over": sum(use > FAR_OVER for use in uses.values()),
        "worst_guard_use": round(max(uses.values()), 2),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
