"""What jobs without accelerators cost trainings, and how fast their planner is.

Each workload is simulated by itself, and then with as many CPU jobs again, with and without faults.
Then the planner of CPU jobs fills a pool from a long queue, and refills it as single jobs end.
Times are processor time.
"""

import argparse
import json
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from random import Random
from statistics import mean

from msgspec.structs import replace

from bench.runs import add_run_options, seeds_of, within, workload_for
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import JobView, Placed
from hocket.planner.cpu.planner import CpuPlanner
from hocket.sim.cpu_load import draw_cpu_jobs, with_sizes
from hocket.sim.fault_generator import draw_faults
from hocket.sim.simulation import Summary, simulate

ROUNDS = 1000


def simulated(name: str, seed: int, has_faults: bool, has_cpu_jobs: bool, stride: int) -> Summary:
    workload = workload_for(name, seed)
    if has_faults:
        workload = replace(workload, faults=draw_faults(workload.cluster, workload.to_s, seed))
    users = sorted({job.user for job in workload.jobs})
    drawn = draw_cpu_jobs(len(workload.jobs) * has_cpu_jobs, workload.to_s, users, seed)
    return simulate(replace(workload, cpu_jobs=drawn), "hocket", seed=seed, stride=stride).summary


def goodput(options: argparse.Namespace) -> dict[str, float]:
    names = [each for name in options.workloads for each in within(name)]
    runs = list(product(names, seeds_of(options), [False, True], [False, True], [options.stride]))
    with ProcessPoolExecutor(options.processes) as pool:
        found = list(pool.map(simulated, *zip(*runs, strict=True)))
    rows, moves = [], []
    for run, alone, mixed in zip(runs[::2], found[::2], found[1::2], strict=True):
        cpu = mixed.cpu_jobs
        assert cpu
        moves.append(100 * (mixed.goodput - alone.goodput))
        rows.append([*map(str, run[:3]), f"{100 * alone.goodput:.3f}", f"{moves[-1]:+.3f}"])
        rows[-1] += map(str, (cpu.submitted, cpu.succeeded, cpu.failed, cpu.ran_again))
        rows[-1] += f"{cpu.wait_s.p50:.0f}", f"{cpu.wait_s.p99:.0f}"
    header = "workload seed faults goodput moved cpu-jobs succeeded failed again wait-p50 wait-p99"
    print_table(header.split(), rows)
    return {"mean_move_points": mean(moves), "largest_move_points": max(map(abs, moves))}


def speed(servers: int, queued: int) -> dict[str, float]:
    """Every server trains, so only the margins are free."""
    planner, random = CpuPlanner(with_sizes(Cluster.regular(servers // 20, 20))), Random(0)
    trainings = [
        JobView(
            name := f"training{first}",
            Request(name, 160),
            Placed(Placement(tuple(range(first, first + 20)), tuple(range(8))), 0.0),
        )
        for first in range(0, servers, 20)
    ]
    for fact in trainings:
        planner.takes(fact)
    for number in range(queued):
        cores, memory_gib = random.choice([1, 2, 4, 8, 8, 16, 16, 64]), random.randrange(100)
        job = Request(str(number), 0, number, cores=cores, memory_gib=memory_gib)
        planner.takes(JobView(job.name, replace(job, may_run_again=random.random() < 0.5)))
    running: list[str] = []

    def round_ms(now_s: float) -> float:
        began_s = time.process_time()
        while planner.busy:
            running.extend(start.job for start in planner.decide(now_s))
        return 1000 * (time.process_time() - began_s)

    fill_ms, started = round_ms(0.0), len(running)
    refills_ms, beside_ms = [], []
    for turn in range(min(ROUNDS, started)):
        planner.takes(JobView(running.pop(random.randrange(len(running)))))
        refills_ms.append(round_ms(turn / 100))
        planner.takes(JobView((training := random.choice(trainings)).job))
        planner.takes(training)
        beside_ms.append(round_ms(turn / 100))
    return {
        "running": started,
        "fill_ms_a_job": fill_ms / started,
        "refill_ms": mean(refills_ms),
        "after_a_training_ms": mean(beside_ms),
        "slowest_round_ms": max(*refills_ms, *beside_ms),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="*", default=["narrow", "medium", "part-server"])
    parser.add_argument("--servers", type=int, nargs="*", default=[3_000, 30_000, 100_000])
    parser.add_argument("--queued", type=int, default=400_000)
    add_run_options(parser, seeds=2)
    add_tiny(parser, workloads=["tiny"], seeds=1, processes=2, servers=[40], queued=300)
    options = parser.parse_args()
    found: dict[str, object] = {**goodput(options)} if options.workloads else {}
    print(json.dumps(found | {str(n): speed(n, options.queued) for n in options.servers}))


if __name__ == "__main__":
    main()
