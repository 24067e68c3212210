"""Many simulations at once, for the benchmarks that compare policies."""

import argparse
import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median
from typing import NamedTuple

from hocket.sim import DEFAULT_STRIDE, SimulatedPolicy
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import Summary, simulate
from hocket.sim.workload import Workload, load_workload


class Run(NamedTuple):
    workload: str  # a preset, or the path of a folder
    policy: SimulatedPolicy
    seed: int  # of the simulation, and of the workload where that is a preset


def parser(
    description: str | None, workloads: Sequence[str], seeds: int
) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--workloads", nargs="+", default=workloads, help="presets or folders")
    options.add_argument("--seeds", type=int, default=seeds, help="how many")
    options.add_argument("--first-seed", type=int, default=0)
    options.add_argument("--stride", type=int, default=DEFAULT_STRIDE)
    options.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    return options


def workload_for(name: str, seed: int) -> Workload:
    return generate(PRESETS[name], seed) if name in PRESETS else load_workload(Path(name))


def runs_of(options: argparse.Namespace, policies: Iterable[SimulatedPolicy]) -> list[Run]:
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    return [
        Run(w, policy, seed) for policy in policies for w in options.workloads for seed in seeds
    ]


def run_all(
    options: argparse.Namespace, policies: Iterable[SimulatedPolicy]
) -> dict[str, dict[SimulatedPolicy, list[Summary]]]:
    """By workload and by policy, a summary for each seed."""
    runs = runs_of(options, policies)
    table: dict[str, dict[SimulatedPolicy, list[Summary]]] = {}
    with ProcessPoolExecutor(options.processes) as pool:
        summaries = pool.map(_summarise, runs, [options.stride] * len(runs))
        for run, summary in zip(runs, summaries, strict=True):
            table.setdefault(run.workload, {}).setdefault(run.policy, []).append(summary)
    return table


def middle_and_range(values: Sequence[float], form: str) -> str:
    return f"{median(values):{form}} ({min(values):{form}} to {max(values):{form}})"


def median_losses(summaries: Sequence[Summary]) -> dict[str, float]:
    losses = [summary.losses.by_cause() for summary in summaries]
    return {cause: round(median(lost[cause] for lost in losses), 4) for cause in losses[0]}


def losses_text(summaries: Sequence[Summary]) -> str:
    lost = median_losses(summaries).items()
    return ", ".join(f"{cause} {share:.1%}" for cause, share in lost if share >= 0.0005)


def _summarise(run: Run, stride: int) -> Summary:
    workload = workload_for(run.workload, run.seed)
    return simulate(workload, run.policy, seed=run.seed, stride=stride).summary
