"""What timing earns: the share of the untimed planner's loss against `ideal` that it wins back.

Every seed draws a fresh workload, with recipes of its own. The JSON's top-level figures are the
first workload's; the reference site is reported beside it.
"""

import json
from pathlib import Path
from statistics import mean

from bench.runs import losses_text, median_losses, middle_and_range, parser, run_all
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.score import guard_use
from hocket.sim.simulation import Summary


def figures(by_policy: dict[SimulatedPolicy, list[Summary]]) -> dict[str, object]:
    goodput = {policy: mean(run.goodput for run in runs) for policy, runs in by_policy.items()}
    timed, untimed = by_policy["hocket"], by_policy["hocket-untimed"]
    gains = [run.goodput - rival.goodput for run, rival in zip(timed, untimed, strict=True)]
    return {
        "loss_cut": round(mean(gains) / (goodput["ideal"] - goodput["hocket-untimed"]), 3),
        "goodput": {policy: round(value, 4) for policy, value in goodput.items()},
        "gains": [round(gain, 4) for gain in gains],
        "guard_use": round(max(map(guard_use, timed, by_policy["best-fit"])), 2),
        "losses": median_losses(timed),
        "untimed_losses": median_losses(untimed),
    }


def main() -> None:
    options = parser(__doc__, ["narrow", "tallow-full"], seeds=8).parse_args()
    table = run_all(options, ["hocket", "hocket-untimed", "best-fit", "ideal"])
    rows = [
        [
            Path(workload).name,
            policy,
            middle_and_range([100 * run.goodput for run in runs], ".1f"),
            f"{max(map(guard_use, runs, by_policy['best-fit'])):.2f}",
            losses_text(runs),
        ]
        for workload, by_policy in table.items()
        for policy, runs in by_policy.items()
    ]
    print_table(["workload", "policy", "goodput %", "worst guard use", "lost to"], rows)
    first, *others = table
    print(json.dumps(figures(table[first]) | {Path(w).name: figures(table[w]) for w in others}))


if __name__ == "__main__":
    main()
