"""Pairs of jobs on a link each: what they lose to drift, timed by the planner and by fixed rules.

Placement is given, so that every pair must share. Nothing is sampled: the stride is 1. A loss is
the mean loop over the unhindered loop, less 1, with every hold and every stall counted.
"""

import argparse
import json
from collections.abc import Callable
from functools import partial
from statistics import mean

import numpy as np
from msgspec.structs import replace

from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.cluster import Cluster
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import Decision, Fact, JobView, Placed, SiteView, Start
from hocket.planner.compiled import Records
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.sim.score import slowdowns
from hocket.sim.simulation import simulate
from hocket.sim.workload import Change, Checkpoint, JobSpec, Workload

LOOP_MS = 1000.0
JOB = JobSpec("", 0, 16, 10_000, LOOP_MS, comm_fraction=0.45, gbps=400, jitter=0.02)

Pair = tuple[JobSpec, JobSpec]
STEADY = (JOB, JOB)
SCENARIOS: dict[str, Pair] = {
    "steady": STEADY,
    "jitter 5%": (replace(JOB, jitter=0.05),) * 2,
    "jitter 8%": (replace(JOB, jitter=0.08),) * 2,
    "correlated jitter": (replace(JOB, jitter_correlation=0.7),) * 2,
    "checkpoints": (
        replace(JOB, checkpoint=Checkpoint(500, 3300)),
        replace(JOB, checkpoint=Checkpoint(700, 4600)),
    ),
    "one loop grows 10%": (replace(JOB, change=Change(3000, 1100, 0.41)), JOB),
    "both loops shrink 20%": (replace(JOB, change=Change(3000, 800, 0.45)),) * 2,
    "no profile": (replace(JOB, declared=None),) * 2,
}


class Paired(Planner):
    """Starts jobs 2n and 2n + 1 across racks 2n and 2n + 1, on a given grid or running free."""

    def __init__(self, cluster: Cluster, grid: tuple[float, float] | None = None) -> None:
        super().__init__(cluster)
        self._grid = grid  # padding and slip, as shares of the loop

    def decide(self, now_s: float) -> list[Decision]:
        starts: list[Decision] = []
        for request in list(self.queue):
            pair, second = divmod(int(request.name), 2)
            placement = Placement((4 * pair + second, 4 * pair + second + 2), tuple(range(8)))
            plan = Plan()
            if self._grid:
                period_ms, slip_ms = LOOP_MS * (1 + self._grid[0]), LOOP_MS * self._grid[1]
                plan = Plan(Turns(period_ms, second * period_ms / 2, slip_ms))
            self.tell(
                JobView(request.name, request, Placed(placement, now_s, plan, request.declared))
            )
            starts.append(Start(request.name, placement, plan, request.declared))
        return starts


class Planned(Paired):
    """The same placement, with all timing left to the real planner."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._planner = make_planner("hocket", cluster)

    def tell(self, fact: Fact) -> None:
        super().tell(fact)
        is_new = isinstance(fact, JobView) and fact.job not in self._planner.running
        if not (isinstance(fact, JobView) and fact.waiting):
            self._planner.tell(fact)
        if isinstance(fact, JobView) and fact.placed and is_new:
            self._planner.tell(SiteView(stale_plans=(fact.job,)))

    def decide(self, now_s: float) -> list[Decision]:
        decisions = super().decide(now_s) + self._planner.decide(now_s)
        self.busy = self._planner.busy
        return decisions


def losses(
    pairs: list[Pair], planner: Callable[[Cluster], Planner], seed: int = 0, apart: bool = False
) -> Records:
    """Each job's loss. Jobs start at random, or with `apart` half a loop from their partners."""
    jobs = [job for pair in pairs for job in pair]
    starts_s = np.random.default_rng(seed).uniform(0, LOOP_MS / 1000, len(jobs))
    if apart:
        starts_s[1::2] = starts_s[::2] + LOOP_MS / 2000
    order = np.argsort(starts_s).tolist()
    arrivals = tuple(replace(jobs[n], name=str(n), submit_s=float(starts_s[n])) for n in order)
    cluster = Cluster.regular(len(jobs), 2, oversubscription=2)
    workload = Workload(cluster, arrivals, 0, 3 * JOB.iterations * LOOP_MS / 1000)
    playback = simulate(workload, planner(cluster), seed=seed, stride=1).playback
    return np.asarray(slowdowns(playback)[np.argsort(order)] - 1)


def on_grid(pair: Pair, padding: float, slip: float, pairs: int = 20) -> float:
    return float(losses([pair] * pairs, partial(Paired, grid=(padding, slip))).mean())


def against_rivals(pair: Pair, pairs: int = 20) -> dict[str, float]:
    return {
        "free": round(losses([pair] * pairs, Paired).mean(), 4),
        "shift_once": round(losses([pair] * pairs, Paired, apart=True).mean(), 4),
        "hocket": round(losses([pair] * pairs, Planned).mean(), 4),
    }


def sweep() -> dict[str, object]:
    """The loss under each fixed padding and slip, to compare the planner's choice with."""
    paddings = [0, 0.005, 0.01, 0.015, 0.02, 0.03, 0.04, 0.06, 0.09]
    slips = [0.05, 0.1, 0.125, 0.15, 0.2, 0.25, 0.3, 0.4, 1e6]
    best: dict[str, object] = {}
    for name in ["steady", "jitter 5%", "jitter 8%", "correlated jitter", "checkpoints"]:
        loss = {(p, s): on_grid(SCENARIOS[name], p, s, pairs=5) for p in paddings for s in slips}
        header = [f"{name}: padding \\ slip", *(f"{s:.1%}" if s < 1 else "never" for s in slips)]
        rows = [[f"{p:.1%}", *(f"{loss[p, s]:.2%}" for s in slips)] for p in paddings]
        print_table(header, rows)
        padding, slip = min(loss, key=loss.__getitem__)
        best[name] = {"padding": padding, "slip": slip, "loss": round(loss[padding, slip], 4)}
    return best


def measure(pairs: int) -> dict[str, object]:
    scenarios = {name: against_rivals(pair, pairs) for name, pair in SCENARIOS.items()}
    rows = [[name, *(f"{loss:.2%}" for loss in by.values())] for name, by in scenarios.items()]
    print_table([f"mean loss of {pairs} pairs", "free", "shift once", "hocket"], rows)

    one_pair = [float(losses([STEADY], Planned, seed).mean()) for seed in range(5)]
    calm = losses([STEADY] * 10 * pairs, Planned)
    stalled = (replace(JOB, checkpoint=Checkpoint(6000, 60_300)), JOB)
    shaken = losses([stalled, *[STEADY] * (10 * pairs - 1)], Planned)
    return {
        "loss": round(max(one_pair), 4),
        "loss_mean": round(mean(one_pair), 4),
        "loss_400": round(calm.mean(), 4),
        "worst_of_400": round(calm.max(), 4),
        "stalled_job_loss": round(shaken[0], 4),
        "others_held_by_stall": int((abs(shaken - calm)[2:] > 1e-9).sum()),
        "scenarios": scenarios,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sweep", action="store_true", help="try fixed paddings and slips")
    add_tiny(parser)
    options = parser.parse_args()
    print(json.dumps(sweep() if options.sweep else measure(1 if options.tiny else 20)))


if __name__ == "__main__":
    main()
