"""How much of the gap from `best-fit` to `ideal` Hocket closes, on fresh workloads of each kind."""

import json
from pathlib import Path
from statistics import mean

from bench.runs import losses_text, parser, run_all
from hocket.cli.output import print_table
from hocket.sim.presets import VARIED
from hocket.sim.score import guard_use

SMALLEST_GAP = 0.002  # below this, the share closed is only noise


def main() -> None:
    options = parser(__doc__, list(VARIED), seeds=2).parse_args()
    rows = []
    closed: dict[str, float] = {}
    leads: list[float] = []
    breached = []
    for workload, by_policy in run_all(options, ["hocket", "best-fit", "ideal"]).items():
        name, runs, rivals = Path(workload).name, by_policy["hocket"], by_policy["best-fit"]
        ours, best_fit, ideal = (mean(run.goodput for run in each) for each in by_policy.values())
        if ideal - best_fit >= SMALLEST_GAP:
            closed[name] = round((ours - best_fit) / (ideal - best_fit), 3)
        leads += (run.goodput - rival.goodput for run, rival in zip(runs, rivals, strict=True))
        guard = max(map(guard_use, runs, rivals))
        if guard > 1:
            breached.append(name)
        goodputs = [f"{goodput:.1%}" for goodput in (best_fit, ours, ideal)]
        slowest_ms = round(max(run.decision_ms.p99 for run in runs))
        rows.append(
            [name, *goodputs, closed.get(name), f"{guard:.2f}", slowest_ms, losses_text(runs)]
        )
    header = ["best-fit", "hocket", "ideal", "closed", "guard use", "p99 ms", "lost to"]
    print_table(["workload", *header], rows)
    result = {
        "gap_closed": round(mean(closed.values()), 3) if closed else None,
        "least_lead_over_best_fit": round(min(leads), 4),
        "guard_broken_on": breached,
        "by_workload": closed,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
