"""Fair share and estimated starts in the simulator, and how soon a large array is acknowledged.

Each site runs with fair share off and on. On *contested* sites every user is backlogged, and each
tenant has jobs of its own sizes and lengths. *Ordinary* ones are those of `bench/run sites`, with
30 tenants of equal shares whose jobs are alike. Errors and costs are shares, so 0.01 is one point.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from statistics import mean
from typing import NamedTuple

import numpy as np

from bench.runs import seeds_of
from bench.sharing.arrays import array_ack_s
from bench.sharing.demand import contested_site
from bench.sharing.trial import Trial, run_trial
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.usage import FairShare
from hocket.sim.sites import HELD_OUT_SEED, random_site

SOON_S = 300.0  # shorter waits count as this, when one is divided by another


class Pair(NamedTuple):
    name: str
    shares: dict[str, int]  # none on an ordinary site
    off: Trial
    on: Trial

    @property
    def cost(self) -> float:
        return self.off.goodput - self.on.goodput

    @property
    def same_sizes_cost(self) -> float:
        """Without what is lost merely because the jobs that are due more time are larger."""
        return self.off.goodput_with_sizes_of(self.on) - self.on.goodput


def run_pair(measured_h: float, kind: str, site: int, seed: int) -> Pair:
    is_contested = kind == "contested"
    jobs, shares = (
        contested_site(site, seed, measured_h) if is_contested else (random_site(site), {})
    )
    trials = (run_trial(jobs, FairShare(on, shares=shares), seed) for on in (False, True))
    return Pair(f"{kind}-{site}/{seed}", shares, *trials)


def estimates(trials: list[Trial]) -> dict[str, float]:
    if not (waits_s := np.array([each for trial in trials for each in trial.waits_s])).size:
        return {}
    errors_s, (estimated_s, real_s) = np.diff(waits_s), waits_s.clip(SOON_S).T
    figures = {
        "median_wait_h": np.median(waits_s[:, 1]) / 3600,
        "median_error_h": np.median(abs(errors_s)) / 3600,
        "p90_error_h": np.percentile(abs(errors_s), 90) / 3600,
        "within_twofold": np.mean(abs(np.log2(estimated_s / real_s)) <= 1),
        "median_ratio": np.median(estimated_s / real_s),
    }
    return {name: round(float(figure), 2) for name, figure in figures.items()}


def row(pair: Pair) -> list[object]:
    errors: tuple[float | None, ...] = (None,) * 4
    if pair.shares:
        errors = pair.off.share_errors(pair.shares)[0], *pair.on.share_errors(pair.shares)
    figures = (*errors, pair.on.goodput, pair.cost, pair.same_sizes_cost)
    return [pair.name, *(None if each is None else f"{100 * each:.1f}" for each in figures)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--contested", type=int, default=8, help="how many such sites")
    parser.add_argument("--ordinary", type=int, default=4, help="likewise")
    parser.add_argument("--held-out", action="store_true", help="sites that are never tuned on")
    parser.add_argument("--hours", type=float, default=72, help="measured, on a contested site")
    parser.add_argument("--seeds", type=int, default=3, help="how many")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=4)
    add_tiny(parser, contested=1, ordinary=0, hours=2, seeds=1, processes=1)
    options = parser.parse_args()
    first = HELD_OUT_SEED * options.held_out
    runs = [
        (kind, first + site, seed)
        for kind, sites in (("contested", options.contested), ("ordinary", options.ordinary))
        for site, seed in product(range(sites), seeds_of(options))
    ]
    with ProcessPoolExecutor(options.processes) as pool:
        pairs = list(pool.map(partial(run_pair, options.hours), *zip(*runs, strict=True)))
    errors = ["error-off", "tenant-error", "user-error", "within-tenant"]
    print_table(["site/seed", *errors, "goodput", "cost", "same-sizes-cost"], map(row, pairs))

    contested = [pair for pair in pairs if pair.shares]
    ordinary = [pair for pair in pairs if not pair.shares]
    tenant, user, within = np.max([pair.on.share_errors(pair.shares) for pair in contested], axis=0)
    figures = {
        "share_error": tenant,
        "user_share_error": user,
        "within_tenant_error": within,
        "goodput_cost": mean(pair.cost for pair in contested),
        "worst_goodput_cost": max(pair.cost for pair in contested),
        "same_sizes_cost": mean(pair.same_sizes_cost for pair in contested),
        "array_ack_s": array_ack_s(options.tiny),
    }
    if ordinary:
        figures["ordinary_cost"] = mean(pair.cost for pair in ordinary)
    starts = {
        "contested": estimates([pair.on for pair in contested]),
        "ordinary": estimates([pair.on for pair in ordinary]),
        "ordinary_off": estimates([pair.off for pair in ordinary]),
    }
    rounded = {name: round(float(figure), 4) for name, figure in figures.items()}
    print(json.dumps(rounded | {"estimated_starts": starts}))


if __name__ == "__main__":
    main()
