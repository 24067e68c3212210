"""Loans: goodput and the owners' guard on sites with teams, against Slurm with a scavenger QOS.

With `--endless`, the sites need no teams. Each is run with and without endless borrowers, to show
how much of the idle time those use and what the other jobs lose. Figures are medians of the seeds.
"""

import argparse
import csv
import json
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

from bench.runs import add_run_options, adjusted_workload, seeds_of, within
from bench.spent import time_spent, waits
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.limit import goodput_limit
from hocket.sim.policies import GUARD_BASE, settings_for, tuned_for_teams
from hocket.sim.presets import PRESETS
from hocket.sim.score import guard_breaches, guard_use, median_of
from hocket.sim.simulation import Summary, simulate
from hocket.sim.sites import HELD_OUT_SEED
from hocket.sim.team_sites import with_endless_borrowers, with_teams
from hocket.sim.workload import Workload

RANDOM_SITES = 8


class Run(NamedTuple):
    summary: Summary
    spent: dict[str, float]


class Site(NamedTuple):
    name: str
    ours: list[Summary]
    spent: list[dict[str, float]]  # likewise, by seed
    base: Summary  # of the guard
    setting: str  # of tuned Slurm
    slurm: float
    limit: float

    @property
    def goodput(self) -> float:
        return median(run.goodput for run in self.ours)

    @property
    def guard_use(self) -> float:
        return guard_use(median_of(self.ours), self.base)


def workload_of(options: argparse.Namespace, name: str, seed: int) -> Workload:
    if name in PRESETS and not options.endless:
        return with_teams(PRESETS[name], seed)
    return adjusted_workload(options, name, seed)


def run_once(
    options: argparse.Namespace, name: str, policy: SimulatedPolicy, seed: int, borrowers: bool
) -> Run:
    workload = workload_of(options, name, seed)
    if not borrowers:
        workload = workload.without_borrowers()
    elif options.endless:
        workload = with_endless_borrowers(workload, options.grace_s)
    result = simulate(workload, policy, seed=seed, stride=options.stride)
    if policy != "hocket" or options.endless:
        return Run(result.summary, {})
    return Run(result.summary, time_spent(result.playback, result.summary) | waits(result.playback))


def submit(
    pool: Executor, options: argparse.Namespace, name: str, policy: SimulatedPolicy, borrowers: bool
) -> list[Future[Run]]:
    seeds = seeds_of(options)
    return [pool.submit(run_once, options, name, policy, seed, borrowers) for seed in seeds]


def results(runs: list[Future[Run]]) -> list[Summary]:
    return [run.result().summary for run in runs]


def known_slurm(name: str) -> tuple[str, float] | None:
    """From a peers.csv beside the site, which saves twelve runs for each seed."""
    if not (path := Path(name).parent / "peers.csv").exists():
        return None
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = (row for row in csv.DictReader(file) if row["site"] == Path(name).name)
        return next(((row["tuned_setting"], float(row["tuned_slurm"])) for row in rows), None)


def run_sites(options: argparse.Namespace, names: list[str], pool: Executor) -> list[Site]:
    workloads = {name: workload_of(options, name, options.first_seed) for name in names}
    if without := [name for name, workload in workloads.items() if not workload.quotas]:
        raise SystemExit(f"{without[0]} has no [quotas]; try --endless, or `bench/run sites`")
    ours = {name: submit(pool, options, name, "hocket", True) for name in names}
    bases = {name: submit(pool, options, name, GUARD_BASE, False) for name in names}
    rivals = {
        name: {each: submit(pool, options, name, each, True) for each in settings_for(workload)}
        for name, workload in workloads.items()
        if not known_slurm(name)
    }
    sites = []
    for name, workload in workloads.items():
        base = median_of(results(bases[name]))
        if not (slurm := known_slurm(name)):
            scores = {each: median_of(results(runs)) for each, runs in rivals[name].items()}
            slurm = (best := tuned_for_teams(scores, base)), scores[best].goodput
        limit, spent = goodput_limit(workload), [run.result().spent for run in ours[name]]
        sites.append(Site(Path(name).name, results(ours[name]), spent, base, *slurm, limit))
    return sites


def print_spent(sites: list[Site]) -> None:
    """Means of the seeds, so that the points add up."""
    means = {
        it: [mean(run[it] for run in site.spent) for site in sites] for it in sites[0].spent[0]
    }
    rows = [[name, *(f"{it:.2f}" for it in (*own, mean(own)))] for name, own in means.items()]
    print_table(["", *(site.name for site in sites), "mean"], rows)


def report_teams(sites: list[Site]) -> dict[str, object]:
    print_spent(sites)
    rows = [
        [
            site.name,
            f"{100 * site.slurm:.1f} {site.setting}",
            f"{100 * site.goodput:.1f}",
            " ".join(f"{100 * run.goodput:.1f}" for run in site.ours),
            f"{100 * site.limit:.1f}",
            f"{100 * (site.goodput - site.slurm):+.1f}",
            f"{site.guard_use:.2f}",
        ]
        for site in sites
    ]
    header = ["site", "tuned Slurm", "Hocket", "seeds", "limit", "lead", "guard use"]
    print_table(header, rows)
    breaches = {site.name: guard_breaches(median_of(site.ours), site.base) for site in sites}
    return {
        "goodput": round(mean(site.goodput for site in sites), 4),
        "tuned_slurm": round(mean(site.slurm for site in sites), 4),
        "limit": round(mean(site.limit for site in sites), 4),
        "worst_lead": round(100 * min(site.goodput - site.slurm for site in sites), 2),
        "guard_broken": sum(map(bool, breaches.values())),
        "worst_guard_use": round(max(site.guard_use for site in sites), 2),
        "guard_broken_on": {name: own for name, own in breaches.items() if own},
        "by_site": {site.name: round(site.goodput, 4) for site in sites},
    }


def run_endless(options: argparse.Namespace, names: list[str], pool: Executor) -> dict[str, object]:
    runs = {n: [submit(pool, options, n, "hocket", each) for each in (False, True)] for n in names}
    rows = []
    for name, both in runs.items():
        alone, lent = (median_of(results(each)) for each in both)
        borrowed = lent.loans.borrowed if lent.loans else 0.0
        lost = alone.goodput - (lent.goodput - borrowed)
        rows.append((Path(name).name, alone.goodput, alone.losses.idle, borrowed, lost))
    header = ["site", "goodput alone", "idle alone", "borrowers make", "others lose"]
    print_table(header, [[name, *(f"{100 * it:.1f}" for it in shares)] for name, *shares in rows])
    _, _, idle, made, losses = zip(*rows, strict=True)
    return {
        "idle": round(100 * mean(idle), 2),
        "borrowers_make": round(100 * mean(made), 2),
        "idle_time_used": round(sum(made) / max(1e-9, sum(idle)), 3),
        "others_lose": round(100 * mean(losses), 2),
        "others_lose_at_most": round(100 * max(losses), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("sites", nargs="*", help="folders, folders of them, presets or teams-N; none: random")
    add("--held-out", action="store_true", help="the random sites that nothing is tuned on")
    add("--endless", action="store_true", help="add borrowers that never end, for a seventh")
    add("--grace-s", type=float, default=10.0, help="of those, and their time to save")
    add_run_options(parser, seeds=3)
    add_tiny(parser, seeds=1, processes=2, stride=64)
    options = parser.parse_args()
    kind, first = "random" if options.endless else "teams", options.held_out * HELD_OUT_SEED
    drawn = ["tiny"] if options.tiny else [f"{kind}-{first + n}" for n in range(RANDOM_SITES)]
    names = [name for each in options.sites or drawn for name in within(each)]
    with ProcessPoolExecutor(options.processes) as pool:
        if options.endless:
            print(json.dumps(run_endless(options, names, pool)))
        else:
            print(json.dumps(report_teams(run_sites(options, names, pool))))


if __name__ == "__main__":
    main()
