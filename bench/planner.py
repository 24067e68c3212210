"""How long the planner takes over a job, how many others it disturbs, and what a simulation costs.

Each run has a process to itself, and they go one after another. The planner's times are processor
time, which on an idle core is the same as real time.
"""

import argparse
import json
import resource
import time
from concurrent.futures import ProcessPoolExecutor

from bench.runs import workload_for
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.planning import Policy, Replan, SiteView
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.planner.warm import warm_up
from hocket.sim.simulation import simulate


def measure(name: str, policy: Policy, seed: int) -> dict[str, float]:
    warm_up()
    workload = workload_for(name, seed)
    planner = make_planner(policy, workload.cluster, seed)
    summary = simulate(workload, planner, seed=seed).summary
    switch_timing(planner, workload.to_s, on=False)
    full_ms, full_replanned = switch_timing(planner, workload.to_s, on=True)
    return {
        "p50_ms": round(summary.decision_ms.p50, 1),
        "p99_ms": round(summary.decision_ms.p99, 1),
        "max_ms": round(summary.decision_ms.max, 1),
        "call_p99_ms": round(summary.call_ms.p99, 1),
        "replanned_p99": summary.replanned.p99,
        "replanned_max": summary.replanned.max,
        "full_resolve_ms": round(full_ms, 1),
        "full_resolve_replanned": full_replanned,
        "wall_s": round(summary.wall_s, 1),
        "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
    }


def switch_timing(planner: Planner, now_s: float, *, on: bool) -> tuple[float, int]:
    """Every running job is solved again. Returns the time in ms, and the jobs given a new plan."""
    began_s = time.thread_time()
    planner.tell(SiteView(timing=on))
    decisions = planner.decide(now_s)
    while planner.busy:
        decisions += planner.decide(now_s)
    replanned = {decision.job for decision in decisions if isinstance(decision, Replan)}
    return (time.thread_time() - began_s) * 1000, len(replanned)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="tallow-full", help="a preset or a folder")
    parser.add_argument("--seed", type=int, default=0)
    add_tiny(parser)
    options = parser.parse_args()
    runs: dict[str, tuple[str, Policy]] = {
        "reference": (options.workload, "hocket"),
        "12000_servers": ("tallow-12000", "hocket"),
        "12000_with_backlog": ("huge", "hocket"),
        "narrow": ("narrow", "hocket"),
        "best_fit": (options.workload, "best-fit"),
    }
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        measured = {
            name: pool.submit(
                measure, "tiny" if options.tiny else workload, policy, options.seed
            ).result()
            for name, (workload, policy) in runs.items()
        }
    reference, *large = (measured[name] for name in list(runs)[:3])
    rows = [[key, *(figures[key] for figures in measured.values())] for key in reference]
    print_table(["", *measured], rows)
    headline = {
        "p99_ms": reference["p99_ms"],
        "p99_ms_12000": max(figures["p99_ms"] for figures in large),
        "replanned_p99": reference["replanned_p99"],
        "full_resolve_ms": reference["full_resolve_ms"],
    }
    print(json.dumps(headline | measured))


if __name__ == "__main__":
    main()
