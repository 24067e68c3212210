"""Goodput, slowdown and the wait guard of each policy, as the median and range over seeds.

Tuned Slurm is always among them, under the name of its best setting.
"""

import json
from pathlib import Path
from statistics import median

from bench.runs import (
    adjusted_workload,
    losses_text,
    median_losses,
    middle_and_range,
    parser,
    run_all,
    within,
)
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.policies import settings_for, tuned_slurm
from hocket.sim.score import guard_breaches, guard_use, median_of
from hocket.sim.simulation import Summary

WORKLOADS = [
    "tallow-blind",
    "tallow-probed",
    "tallow-full",
    "tallow-pinned",
    "narrow",
    "tallow-day",
]
POLICIES: list[SimulatedPolicy] = ["hocket", "hocket-untimed", "best-fit"]


def figures(runs: list[Summary], best_fit: list[Summary]) -> dict[str, object]:
    return {
        "goodput": round(median(run.goodput for run in runs), 4),
        "goodputs": [round(run.goodput, 4) for run in runs],
        "efficiency": round(median(run.efficiency for run in runs), 4),
        "slowdown_p99": round(median(run.slowdown_p99 for run in runs), 3),
        "losses": median_losses(runs),
        "guard_use": round(guard_use(median_of(runs), median_of(best_fit)), 2),
        "decision_p99_ms": round(max(run.decision_ms.p99 for run in runs), 1),
        "wall_s": round(max(run.wall_s for run in runs)),
    }


def row(runs: list[Summary], best_fit: list[Summary]) -> list[str]:
    return [
        middle_and_range([100 * run.goodput for run in runs], ".1f"),
        f"{100 * median(run.efficiency for run in runs):.1f}",
        middle_and_range([run.slowdown_p99 for run in runs], ".2f"),
        f"{guard_use(median_of(runs), median_of(best_fit)):.2f}",
        f"{max(run.decision_ms.p99 for run in runs):.0f}",
        losses_text(runs),
    ]


def main() -> None:
    options = parser(__doc__, WORKLOADS, 5, POLICIES).parse_args()
    stops = not options.no_stops
    workloads = (
        adjusted_workload(options, each, 0) for name in options.workloads for each in within(name)
    )
    settings = [s for w in workloads for s in settings_for(w if stops else w.without_stops())]
    table = run_all(options, dict.fromkeys([*options.policies, *settings]))

    result: dict[str, dict[str, object]] = {}
    rows = []
    for workload, by_policy in table.items():
        name, best_fit = Path(workload).name, by_policy["best-fit"]
        slurm = tuned_slurm({policy: median_of(runs) for policy, runs in by_policy.items()}, stops)
        result[name] = {"tuned-slurm": figures(by_policy[slurm], best_fit) | {"setting": slurm}}
        for policy in dict.fromkeys([*options.policies, slurm, "best-fit"]):
            runs = by_policy[policy]
            result[name][policy] = figures(runs, best_fit)
            rows.append([name, policy, *row(runs, best_fit)])
        if ours := by_policy.get("hocket"):
            for breach in guard_breaches(median_of(ours), median_of(best_fit)):
                print(f"{name} breaks the guard: {breach}")
    header = ["goodput %", "efficiency %", "p99 slowdown", "guard use", "p99 ms", "lost to"]
    print_table(["workload", "policy", *header], rows)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
