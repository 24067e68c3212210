"""How much of the loss from `best-fit` to the limit Hocket wins back, on each kind of workload."""

import json
from pathlib import Path

from bench.runs import losses_text, parser, standings, summary_of
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.presets import VARIED

SHOWN: list[SimulatedPolicy] = ["best-fit", "switches", "hocket"]


def main() -> None:
    table = standings(parser(__doc__, list(VARIED), seeds=3).parse_args(), ["hocket"])
    rows = []
    for workload, (by_policy, limit) in table.items():
        ours, won = by_policy["hocket"], by_policy["hocket"].loss_won_back
        rows.append(
            [
                Path(workload).name,
                *(f"{by_policy[policy].median.goodput:.1%}" for policy in SHOWN),
                f"{limit:.1%}",
                None if won is None else f"{won:z.0%}",
                f"{ours.guard_use:.2f}",
                f"{ours.median.decision_ms.p99:.0f}",
                losses_text([ours.median]),
            ]
        )
    print_table(["workload", *SHOWN, "limit", "won back", "guard use", "p99 ms", "lost to"], rows)
    print(json.dumps(summary_of("hocket", table)))


if __name__ == "__main__":
    main()
