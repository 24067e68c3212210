"""Hocket against tuned Slurm and the limit, site by site and over a suite of sites.

A site's figures are medians of the seeds. Over the suite, the lead is a mean, and the loss won back
is taken from the mean goodputs. Leads and losses are in points of goodput.
"""

import argparse
import csv
import hashlib
import json
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from bench import suites
from bench.runs import add_run_options, adjusted_workload, losses_text, seeds_of, within
from bench.tiny import add_tiny
from hocket.cli.output import note, print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.comparison import Standing
from hocket.sim.limit import goodput_limit, loss_won_back
from hocket.sim.policies import as_run_by, settings_for, tuned_slurm
from hocket.sim.simulation import Summary, simulate
from hocket.sim.sites import HELD_OUT_SEED

RANDOM_SITES = 24
NEW_LEADER_S = 6 * 3600.0


class Mode(NamedTuple):
    policy: SimulatedPolicy = "hocket"
    stops: bool = True
    blind: bool = False  # no flows are seen, and nothing is declared
    new_leader_s: float | None = None


MODES = {
    "no-stops": Mode(stops=False),
    "stops": Mode(),
    "blind": Mode(blind=True),
    "new-leader": Mode(new_leader_s=NEW_LEADER_S),
    "blind-no-stops": Mode(stops=False, blind=True),
    "new-leader-no-stops": Mode(stops=False, new_leader_s=NEW_LEADER_S),
    "untimed": Mode("hocket-untimed"),
}
USUAL_MODES = ["no-stops", "stops", "blind", "new-leader"]
BASELINE_COLUMNS = [
    "best_fit",
    "tuned_slurm",
    "tuned_slurm_with_stops",
    "limitless_network",
    "limit",
]


class Site(NamedTuple):
    name: str
    limit: float
    standings: dict[Mode, Standing]

    def goodput(self, mode: Mode) -> float:
        return self.standings[mode].median.goodput

    def slurm(self, stops: bool) -> Mode:
        scores = {mode.policy: each.median for mode, each in self.standings.items()}
        return Mode(tuned_slurm(scores, stops))

    def lead(self, mode: Mode) -> float:
        return 100 * (self.goodput(mode) - self.goodput(self.slurm(mode.stops)))


def run_once(options: argparse.Namespace, name: str, mode: Mode, seed: int) -> Summary:
    workload, kept = adjusted_workload(options, name, seed), None
    if options.keep and not mode.policy.startswith("hocket"):
        run = msgspec.msgpack.encode(
            [as_run_by(mode.policy, workload), mode.policy, seed, options.stride]
        )
        kept = options.keep / f"{hashlib.sha256(run).hexdigest()}.json"
        if kept.exists():
            return msgspec.json.decode(kept.read_bytes(), type=Summary)
    if options.max_delay_h is not None:
        cluster = replace(workload.cluster, max_delay_s=3600 * options.max_delay_h)
        workload = replace(workload, cluster=cluster)
    summary = simulate(
        workload.blind() if mode.blind else workload,
        mode.policy,
        seed=seed,
        stride=options.stride,
        stops=mode.stops,
        new_leader_s=mode.new_leader_s,
    ).summary
    if kept:
        kept.write_bytes(msgspec.json.encode(summary))
    return summary


def limit_of(options: argparse.Namespace, name: str) -> float:
    return median(
        goodput_limit(adjusted_workload(options, name, seed)) for seed in seeds_of(options)
    )


def run_sites(options: argparse.Namespace, names: list[str], pool: Executor) -> list[Site]:
    ours = [MODES[name] for name in options.modes]
    ours += [Mode("ideal")] * bool(options.csv)
    runs: dict[str, dict[Mode, list[Future[Summary]]]] = {name: {} for name in names}
    limits = {name: pool.submit(limit_of, options, name) for name in names}
    for name in names:
        for mode in *ours, *map(Mode, settings_for(adjusted_workload(options, name, 0))):
            runs[name][mode] = [
                pool.submit(run_once, options, name, mode, seed) for seed in seeds_of(options)
            ]
    sites = []
    for name in names:
        done = {mode: [run.result() for run in by_seed] for mode, by_seed in runs[name].items()}
        limit, best_fit = limits[name].result(), done[Mode("best-fit")]
        standings = {mode: Standing.of(done[mode], best_fit, limit) for mode in done}
        sites.append(Site(Path(name).name, limit, standings))
        note(f"Done with {len(sites)} of {len(names)} sites.")
    return sites


def won_back(sites: list[Site], goodput: float) -> float | None:
    best_fit = mean(site.goodput(Mode("best-fit")) for site in sites)
    won = loss_won_back(goodput, best_fit, mean(site.limit for site in sites))
    return None if won is None else round(won, 3)


def slurm_figures(sites: list[Site], stops: bool) -> dict[str, object]:
    goodput = mean(site.goodput(site.slurm(stops)) for site in sites)
    return {"goodput": round(goodput, 4), "loss_won_back": won_back(sites, goodput)}


def figures(sites: list[Site], mode: Mode) -> dict[str, object]:
    ours = {site.name: site.standings[mode] for site in sites}
    goodput = mean(site.goodput(mode) for site in sites)
    worst = min(sites, key=lambda site: site.lead(mode))
    broken = {name: round(each.guard_use, 2) for name, each in ours.items() if each.guard_breaches}
    found: dict[str, object] = {
        "goodput": round(goodput, 4),
        "loss_won_back": won_back(sites, goodput),
        "lead": round(mean(site.lead(mode) for site in sites), 2),
        "worst_lead": round(worst.lead(mode), 2),
        "worst_site": worst.name,
        "guard_broken": len(broken),
        "worst_guard_use": round(max(each.guard_use for each in ours.values()), 2),
        "decision_p99_ms": round(max(each.median.decision_ms.p99 for each in ours.values()), 1),
    }
    if mode.new_leader_s and (steady := mode._replace(new_leader_s=None)) in worst.standings:
        lost = mean(site.goodput(steady) for site in sites) - goodput
        found["lost_to_new_leader"] = round(100 * lost, 2)
    by_site = {site.name: round(site.goodput(mode), 4) for site in sites}
    return found | {"guard_broken_on": broken, "by_site": by_site}


def print_sites(sites: list[Site], name: str) -> None:
    mode, rows = MODES[name], []
    for site in sites:
        ours, slurm = site.standings[mode], site.slurm(mode.stops)
        rows.append(
            [
                site.name,
                f"{100 * site.goodput(Mode('best-fit')):.1f}",
                f"{100 * site.goodput(slurm):.1f} {slurm.policy}",
                f"{100 * site.goodput(mode):.1f}",
                f"{100 * min(ours.goodputs):.1f} to {100 * max(ours.goodputs):.1f}",
                f"{100 * site.limit:.1f}",
                f"{site.lead(mode):+.1f}",
                None if ours.loss_won_back is None else f"{ours.loss_won_back:z.0%}",
                f"{ours.guard_use:.2f}{' broken' * bool(ours.guard_breaches)}",
                f"{ours.median.decision_ms.p99:.0f}",
                losses_text([ours.median]),
            ]
        )
    header = ["best-fit", "tuned Slurm", "Hocket", "seeds", "limit", "lead", "won back"]
    print_table([name, *header, "guard use", "p99 ms", "lost to"], rows)
    print()


def print_suite(by_mode: dict[str, dict[str, object]]) -> None:
    shown = {
        k: None for each in by_mode.values() for k, v in each.items() if not isinstance(v, dict)
    }
    rows = [[key, *(each.get(key) for each in by_mode.values())] for key in shown]
    print_table(["all sites", *by_mode], rows)


def write_baselines(sites: list[Site], path: Path) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["site", *BASELINE_COLUMNS])
        for site in sites:
            modes = Mode("best-fit"), site.slurm(stops=False), site.slurm(stops=True), Mode("ideal")
            goodputs = (*map(site.goodput, modes), site.limit)
            writer.writerow([site.name, *(round(goodput, 4) for goodput in goodputs)])


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("sites", nargs="*", help="folders, folders of them, presets or `varied`; none: random")
    add("--held-out", action="store_true", help="the random sites that nothing is tuned on")
    add("--modes", nargs="*", choices=list(MODES), default=USUAL_MODES)
    add("--max-delay-h", type=float, help="the most that packing may delay the first job")
    add("--keep", type=Path, help="a folder of the baselines' runs; empty it when they change")
    add("--csv", type=Path, help="write the baselines' goodputs there")
    add("--write", type=Path, help="run nothing, and write a suite of sites to this folder")
    add("--logs", type=Path, help="with --write: a folder of public logs, to import weeks from")
    add_run_options(parser, seeds=3)
    add_tiny(parser, seeds=1, processes=2)
    return parser.parse_args()


def main() -> None:
    options = parse()
    if options.write:
        print(json.dumps(suites.write(options.write, options.logs, options.held_out)))
        return
    if options.keep:
        options.keep.mkdir(parents=True, exist_ok=True)
    drawn = [f"random-{options.held_out * HELD_OUT_SEED + n}" for n in range(RANDOM_SITES)]
    given = options.sites or (["tiny"] if options.tiny else drawn)
    with ProcessPoolExecutor(options.processes) as pool:
        sites = run_sites(options, [name for each in given for name in within(each)], pool)
    if options.csv:
        write_baselines(sites, options.csv)
    for name in options.modes:
        print_sites(sites, name)
    by_mode = {name: figures(sites, MODES[name]) for name in options.modes}
    by_mode["slurm-no-stops"] = slurm_figures(sites, stops=False)
    by_mode["slurm-stops"] = slurm_figures(sites, stops=True)
    print_suite(by_mode)
    print(json.dumps(by_mode))


if __name__ == "__main__":
    main()
