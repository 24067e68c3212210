"""What timing gains in real bytes: the same jobs on the same servers, running free and timed.

Nine jobs fill twelve racks of three servers. Six jobs have five servers, so each leaves one server
idle in a rack. The other three have two servers, so each must take two of those, and shares four
links with two other jobs. Which two is the scheduler's choice. Each family of loops has one small
job: its fastest, its middle or its slowest, one of each in every run. That matters, because a job
that is faster than both its neighbours falls into step with them by itself, and timing gains less.

There are three runs, each in a lab of its own: timed; placed in the same way but with timing then
switched off; and under `best-fit`. Every figure comes from the jobs' own records.
"""

import argparse
import json
import operator
import os
import random
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar

from bench.tiny import add_tiny
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import GBPS, Emulation, Loops, Slowdown, Trial, at_least
from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Policy
from hocket.sim.network.network import Network
from hocket.sim.workload import JobSpec

CLUSTER = lab_cluster(racks=12, servers_per_rack=3, link_gbps=GBPS)
FAMILIES_MS = (300, 500, 800)
STRETCH_LOOPS = 100
CORES_FOR_A_LAB = 2

Result = TypeVar("Result")
Figures = dict[str, float]
Placements = Mapping[Emulation, tuple[int, ...]]


class Run(NamedTuple):
    placements: Placements
    neighbours: list[tuple[Emulation, Emulation]]
    loops: Loops


def draw_jobs(seed: int) -> list[Emulation]:
    """In order of submission: shuffled, but the large ones first."""
    draws = random.Random(seed)
    jobs = []
    for family_ms, small in zip(FAMILIES_MS, draws.sample(range(3), 3), strict=True):
        for index, loop_ms in enumerate(_draw_loops_ms(family_ms, draws)):
            profile = Profile(loop_ms, draws.uniform(0.40, 0.48), GBPS, jitter=0.02)
            servers = 2 if index == small else 5
            jobs.append(
                Emulation(f"{family_ms}{'abc'[index]}", servers, profile, draws.getrandbits(32))
            )
    draws.shuffle(jobs)
    return sorted(jobs, key=lambda job: -job.servers)


def _draw_loops_ms(family_ms: float, draws: random.Random) -> list[float]:
    while True:
        loops_ms = sorted(family_ms * draws.uniform(0.95, 1.05) for _ in range(3))
        if all(longer > 1.02 * shorter for shorter, longer in pairwise(loops_ms)):
            return loops_ms


def open_lab(cluster: Cluster, policy: Policy) -> Lab:
    return Lab(cluster, Path(tempfile.mkdtemp(prefix="hocket-bench-")), policy=policy)


@contextmanager
def open_trial(cluster: Cluster, policy: Policy) -> Iterator[Trial]:
    with open_lab(cluster, policy) as lab:
        yield Trial(lab)


def side_by_side(*runs: Callable[[], Result]) -> list[Result]:
    """As many at once as there are cores for."""
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_LAB)) as pool:
        return list(pool.map(operator.call, runs))


def report_parts(
    runs: Mapping[str, Callable[[], Figures]],
    headlines: Callable[[dict[str, Figures]], Figures],
    seed: int,
) -> None:
    """Runs them side by side, and prints a line for each and then the headlines."""
    print_parts(dict(zip(runs, side_by_side(*runs.values()), strict=True)), headlines, seed)


def print_parts(
    results: dict[str, Figures], headlines: Callable[[dict[str, Figures]], Figures], seed: int
) -> None:
    for name, each in results.items():
        print(f"{name:9}", *(f"{key} {value:.3f}" for key, value in each.items()))
    rounded = {key: round(value, 4) for key, value in headlines(results).items()}
    print(json.dumps({"seed": seed} | rounded))


def run(policy: Policy, timing: bool, jobs: list[Emulation], loops: int) -> Run:
    with open_trial(CLUSTER, policy) as trial:
        trial.start(jobs)
        measured = trial.run(timing=timing, until=at_least(loops))
        return Run({job: trial.servers(job) for job in jobs}, list(trial.neighbours()), measured)


def simulated_mean(run: Run, seed: int) -> float:
    """The simulator's mean slowdown for the same placement, plans and length of time."""
    placements, _, measured = run
    network = Network(CLUSTER, list(map(_endless, placements)), seed=seed)
    from_ms = min(loops[0].began_ms for loops in measured.values())
    for index, servers in enumerate(placements.values()):
        network.start(index, servers)
    for at_ms, index, plan in sorted(_plans(measured, from_ms), key=lambda change: change[:2]):
        network.run(at_ms / 1000)
        network.replan(index, plan)
    network.run((max(loops[-1].began_ms for loops in measured.values()) - from_ms) / 1000)
    return float((network.now_s * 1000 / network.totals["worth_ms"]).mean())


def _endless(job: Emulation) -> JobSpec:
    return JobSpec(
        name=job.name,
        submit_s=0,
        accelerators=job.servers * CLUSTER.accelerators_per_server,
        iterations=10**9,
        iteration_ms=job.profile.iteration_ms,
        comm_fraction=job.profile.comm_fraction,
        gbps=job.profile.gbps,
        jitter=job.profile.jitter,
    )


def _plans(measured: Loops, from_ms: float) -> Iterator[tuple[float, int, Plan]]:
    """Each plan that a job obeyed, with when and by which job, on a clock that starts at 0."""
    for index, loops in enumerate(measured.values()):
        for loop in {loop.version: loop for loop in reversed(loops)}.values():
            turns = Turns(loop.period_ms, loop.shift_ms - from_ms, loop.slip_ms)
            at_ms = max(0, loop.began_ms - loop.hold_ms - from_ms)
            yield at_ms, index, Plan(turns if loop.period_ms else None)


def figures(runs: list[Run], seed: int) -> dict[str, float]:
    timed, free, rival = (Slowdown.of(run.loops) for run in runs)
    first, last = (
        Slowdown.of({job: loops[stretch] for job, loops in runs[0].loops.items()})
        for stretch in (slice(STRETCH_LOOPS), slice(-STRETCH_LOOPS, None))
    )
    simulated, simulated_free = (simulated_mean(run, seed) for run in runs[:2])
    return {
        "mean_gain": free.mean / timed.mean,
        "p99_gain": free.p99 / timed.p99,
        "sim_error": max(abs(simulated / timed.mean - 1), abs(simulated_free / free.mean - 1)),
        "best_fit_mean_gain": rival.mean / timed.mean,
        "best_fit_p99_gain": rival.p99 / timed.p99,
        "timed_mean": timed.mean,
        "timed_p99": timed.p99,
        "timed_first_100": first.mean,
        "timed_last_100": last.mean,
        "timed_simulated": simulated,
        "free_mean": free.mean,
        "free_p99": free.p99,
        "free_simulated": simulated_free,
        "best_fit_mean": rival.mean,
        "best_fit_p99": rival.p99,
        "loops": min(map(len, runs[0].loops.values())),
    }


def print_jobs(runs: list[Run]) -> None:
    timed = runs[0]
    print("job   loop ms  burst  mean, p99: timed         free     best-fit  plans  shares with")
    for job in sorted(timed.placements):
        slowdowns = (Slowdown.of({job: run.loops[job]}) for run in runs)
        others = [b if a == job else a for a, b in timed.neighbours if job in (a, b)]
        print(
            f"{job.name} {job.profile.iteration_ms:8.1f} {job.profile.comm_fraction:6.2f} {'':4}",
            *(f"{mean:6.3f} {p99:5.3f}" for mean, p99 in slowdowns),
            f"{len({loop.version for loop in timed.loops[job]}):6} ",
            *(other.name for other in others),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--loops", type=int, default=500, help="of the slowest job, in each run")
    add_tiny(parser, loops=5)
    options = parser.parse_args()
    jobs = draw_jobs(options.seed)
    ways: list[tuple[Policy, bool]] = [("hocket", True), ("hocket", False), ("best-fit", False)]
    runs = side_by_side(*(partial(run, *way, jobs, options.loops) for way in ways))
    print_jobs(runs)
    if runs[0].neighbours != runs[1].neighbours and not options.tiny:
        sys.exit("The timed and the free jobs were placed differently, so they cannot be compared.")
    result = figures(runs, options.seed)
    print(json.dumps({"seed": options.seed} | {key: round(x, 4) for key, x in result.items()}))


if __name__ == "__main__":
    main()
