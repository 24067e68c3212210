"""Many simulations at once, for the benchmarks that compare policies."""

import argparse
import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median
from typing import NamedTuple, get_args

from bench.tiny import add_tiny
from hocket.sim import DEFAULT_STRIDE, SimulatedPolicy
from hocket.sim.comparison import Standing
from hocket.sim.conclusion import RIVALS
from hocket.sim.generator import generate
from hocket.sim.limit import goodput_limit, loss_won_back
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import Summary, simulate
from hocket.sim.workload import Workload, load_workload


class Run(NamedTuple):
    workload: str  # a preset, or the path of a folder
    policy: SimulatedPolicy
    seed: int  # of the simulation, and of the workload where that is a preset


class Standings(NamedTuple):
    by_policy: dict[SimulatedPolicy, Standing]
    limit: float


def parser(
    description: str | None,
    workloads: Sequence[str],
    seeds: int,
    policies: Sequence[SimulatedPolicy] = (),
) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--workloads", nargs="+", default=workloads, help="presets or folders")
    options.add_argument("--seeds", type=int, default=seeds, help="how many")
    options.add_argument("--first-seed", type=int, default=0)
    options.add_argument("--stride", type=int, default=DEFAULT_STRIDE)
    options.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options.add_argument("--no-stops", action="store_true", help="no job can checkpoint")
    options.add_argument("--checkpoint-s", type=float, help="every job's time to save, and to load")
    add_tiny(options, workloads=["tiny"], seeds=1, processes=2)
    if policies:
        choices = get_args(SimulatedPolicy)
        options.add_argument("--policies", nargs="+", default=policies, choices=choices)
    return options


def workload_for(name: str, seed: int) -> Workload:
    return generate(PRESETS[name], seed) if name in PRESETS else load_workload(Path(name))


def runs_of(options: argparse.Namespace, policies: Iterable[SimulatedPolicy]) -> list[Run]:
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    workloads = [each for name in options.workloads for each in _within(name)]
    return [Run(w, policy, seed) for policy in policies for w in workloads for seed in seeds]


def run_all(
    options: argparse.Namespace, policies: Iterable[SimulatedPolicy]
) -> dict[str, dict[SimulatedPolicy, list[Summary]]]:
    """By workload and by policy, a summary for each seed."""
    runs = runs_of(options, policies)
    table: dict[str, dict[SimulatedPolicy, list[Summary]]] = {}
    with ProcessPoolExecutor(options.processes) as pool:
        summaries = pool.map(partial(_summarise, options), runs)
        for run, summary in zip(runs, summaries, strict=True):
            table.setdefault(run.workload, {}).setdefault(run.policy, []).append(summary)
    return table


def standings(
    options: argparse.Namespace, policies: Iterable[SimulatedPolicy]
) -> dict[str, Standings]:
    """By workload: these policies, the baselines and the limit, each as the median of the seeds."""
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    table = {}
    for name, runs in run_all(options, dict.fromkeys([*policies, *RIVALS])).items():
        variants = seeds if name in PRESETS else seeds[:1]
        limit = median(goodput_limit(workload_for(name, seed)) for seed in variants)
        by_policy = {policy: Standing.of(runs[policy], runs["best-fit"], limit) for policy in runs}
        table[name] = Standings(by_policy, limit)
    return table


def lead(standing: Standing, by_policy: dict[SimulatedPolicy, Standing]) -> float:
    """In goodput, over the better baseline."""
    return standing.median.goodput - max(by_policy[rival].median.goodput for rival in RIVALS)


def summary_of(policy: SimulatedPolicy, table: dict[str, Standings]) -> dict[str, object]:
    """Over all the workloads. The loss won back is their summed gains over their summed losses."""
    ours = {Path(name).name: each.by_policy[policy] for name, each in table.items()}
    best_fit = sum(each.by_policy["best-fit"].median.goodput for each in table.values())
    limit = sum(each.limit for each in table.values())
    won = loss_won_back(sum(each.median.goodput for each in ours.values()), best_fit, limit)
    leads = (lead(each.by_policy[policy], each.by_policy) for each in table.values())
    return {
        "loss_won_back": None if won is None else round(won, 3),
        "least_lead": round(min(leads), 4),
        "guard_broken_on": [name for name, each in ours.items() if each.guard_breaches],
        "decision_p99_ms": round(max(each.median.decision_ms.p99 for each in ours.values()), 1),
        "goodput": {name: round(each.median.goodput, 4) for name, each in ours.items()},
    }


def middle_and_range(values: Sequence[float], form: str) -> str:
    return f"{median(values):{form}} ({min(values):{form}} to {max(values):{form}})"


def median_losses(summaries: Sequence[Summary]) -> dict[str, float]:
    losses = [summary.losses.by_cause() for summary in summaries]
    return {cause: round(median(lost[cause] for lost in losses), 4) for cause in losses[0]}


def losses_text(summaries: Sequence[Summary]) -> str:
    lost = median_losses(summaries).items()
    return ", ".join(f"{cause} {share:.1%}" for cause, share in lost if share >= 0.0005)


def _within(name: str) -> list[str]:
    """A folder of workloads stands for all of them."""
    inside = [] if name in PRESETS else sorted(Path(name).glob("*/cluster.toml"))
    return [str(file.parent) for file in inside] or [name]


def _summarise(options: argparse.Namespace, run: Run) -> Summary:
    workload, stops = workload_for(run.workload, run.seed), not options.no_stops
    if options.checkpoint_s is not None:
        workload = workload.with_checkpoint_s(options.checkpoint_s)
    return simulate(workload, run.policy, seed=run.seed, stride=options.stride, stops=stops).summary
