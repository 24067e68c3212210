"""Hocket against the baselines and the limit, on workload folders such as `hocket import` makes.

Every figure is the median of the seeds. A folder of workload folders stands for all of them.
"""

import json
from pathlib import Path

from bench.runs import lead, parser, standings, summary_of
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.comparison import Standing

POLICIES: list[SimulatedPolicy] = ["hocket", "hocket-no-stops", "hocket-untimed"]
HEADER = ["goodput %", "seeds", "lead", "won back", "guard use", "stops a job-day", "p99 ms"]


def row(standing: Standing, by_policy: dict[SimulatedPolicy, Standing]) -> list[str | None]:
    won = standing.loss_won_back
    return [
        f"{100 * standing.median.goodput:.1f}",
        f"{100 * min(standing.goodputs):.1f} to {100 * max(standing.goodputs):.1f}",
        f"{100 * lead(standing, by_policy):+.1f}",
        None if won is None else f"{won:z.0%}",
        f"{standing.guard_use:.2f}{' broken' * (standing.guard_use > 1)}",
        f"{standing.median.stops.per_job_day:.2f}",
        f"{standing.median.decision_ms.p99:.1f}",
    ]


def main() -> None:
    options = parser(__doc__, ["tallow-blind", "tallow-probed"], 5, POLICIES).parse_args()
    table = standings(options, options.policies)
    rows: list[list[str | None]] = []
    for workload, (by_policy, limit) in table.items():
        name = Path(workload).name
        rows += ([name, policy, *row(each, by_policy)] for policy, each in by_policy.items())
        rows.append([name, "limit", f"{100 * limit:.1f}", *[None] * (len(HEADER) - 1)])
    print_table(["workload", "policy", *HEADER], rows)
    print(json.dumps({policy: summary_of(policy, table) for policy in options.policies}))


if __name__ == "__main__":
    main()
