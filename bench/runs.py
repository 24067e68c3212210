"""Many simulations at once, for the benchmarks that compare policies."""

import argparse
import os
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median
from typing import NamedTuple, get_args

from bench.tiny import add_tiny
from hocket.sim import DEFAULT_STRIDE, SimulatedPolicy
from hocket.sim.generator import generate
from hocket.sim.habits import with_levers
from hocket.sim.presets import PRESETS, VARIED
from hocket.sim.simulation import Summary, simulate
from hocket.sim.sites import random_site
from hocket.sim.team_sites import team_site
from hocket.sim.workload import Workload, load_workload


class Run(NamedTuple):
    workload: str  # a preset, or the path of a folder
    policy: SimulatedPolicy
    seed: int  # of the simulation, and of the workload where that is a preset


def parser(
    description: str | None,
    workloads: Sequence[str],
    seeds: int,
    policies: Sequence[SimulatedPolicy] = (),
) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--workloads", nargs="+", default=workloads, help="presets or folders")
    options.add_argument("--no-stops", action="store_true", help="no job can checkpoint")
    add_run_options(options, seeds)
    add_tiny(options, workloads=["tiny"], seeds=1, processes=2)
    if policies:
        choices = get_args(SimulatedPolicy)
        options.add_argument("--policies", nargs="+", default=policies, choices=choices)
    return options


def add_run_options(options: argparse.ArgumentParser, seeds: int) -> None:
    options.add_argument("--seeds", type=int, default=seeds, help="how many")
    options.add_argument("--first-seed", type=int, default=0)
    options.add_argument("--stride", type=int, default=DEFAULT_STRIDE)
    options.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options.add_argument("--checkpoint-s", type=float, help="every job's time to save, and to load")
    options.add_argument("--levers", action="store_true", help="add flows, ranges and early stops")


def seeds_of(options: argparse.Namespace) -> range:
    return range(options.first_seed, options.first_seed + options.seeds)


def workload_for(name: str, seed: int) -> Workload:
    """A preset is drawn anew for each seed. `random-N`, `teams-N` and a folder are not."""
    if drawn := re.fullmatch(r"teams-(\d+)", name):
        return team_site(int(drawn[1]))
    if drawn := re.fullmatch(r"random-(\d+)", name):
        return random_site(int(drawn[1]))
    return generate(PRESETS[name], seed) if name in PRESETS else load_workload(Path(name))


def adjusted_workload(options: argparse.Namespace, name: str, seed: int) -> Workload:
    workload, seconds = workload_for(name, seed), options.checkpoint_s
    workload = with_levers(workload) if options.levers else workload
    return workload if seconds is None else workload.with_checkpoint_s(seconds)


def within(name: str) -> list[str]:
    """A folder of workloads stands for all of them, and `varied` for those presets."""
    if name == "varied":
        return list(VARIED)
    inside = [] if name in PRESETS else sorted(Path(name).glob("*/cluster.toml"))
    return [str(file.parent) for file in inside] or [name]


def runs_of(options: argparse.Namespace, policies: Iterable[SimulatedPolicy]) -> list[Run]:
    workloads = [each for name in options.workloads for each in within(name)]
    return [
        Run(w, each, seed) for each in policies for w in workloads for seed in seeds_of(options)
    ]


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


def middle_and_range(values: Sequence[float], form: str) -> str:
    return f"{median(values):{form}} ({min(values):{form}} to {max(values):{form}})"


def median_losses(summaries: Sequence[Summary]) -> dict[str, float]:
    losses = [summary.losses.by_cause() for summary in summaries]
    return {cause: round(median(lost[cause] for lost in losses), 4) for cause in losses[0]}


def losses_text(summaries: Sequence[Summary]) -> str:
    lost = median_losses(summaries).items()
    return ", ".join(f"{cause} {share:.1%}" for cause, share in lost if share >= 0.0005)


def _summarise(options: argparse.Namespace, run: Run) -> Summary:
    workload, stops = adjusted_workload(options, run.workload, run.seed), not options.no_stops
    return simulate(workload, run.policy, seed=run.seed, stride=options.stride, stops=stops).summary
