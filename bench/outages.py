"""Goodput and outages under faults, beside Slurm, and what each of Hocket's levers gains by itself.

The site `frontier` has 3,000 servers for five days. Four jobs of 512 to 2,048 servers have priority
and offer 60% of its capacity, and ordinary jobs offer 50%. A workload with no faults gets drawn
ones. Figures are means over all runs, but the 90th percentile of outages is the worst run's.

With `--groups`, each huge job is so many replica groups: a set under Hocket, and an array under
Slurm. It is assumed that a group which is hit loses no work, since it gets the weights from
another, and that all the others stand still for a minute when it leaves and again when it is back.
The traffic between groups is not simulated, so an array pays nothing for being scattered.
"""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import product
from statistics import mean
from typing import NamedTuple, cast
from unittest.mock import patch

from msgspec.structs import replace

from bench.runs import add_run_options, seeds_of, within, workload_for
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.mesh import Dimension
from hocket.scheduler.core.attempts import rooms, save_advice, sick_servers
from hocket.sim import SimulatedPolicy
from hocket.sim.fault_generator import draw_faults
from hocket.sim.generator import generate
from hocket.sim.outages import Outages
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import Result, simulate
from hocket.sim.workload import JobSpec, Workload

DAY_S = 86_400.0
FAULTS_A_SERVER_DAY = 0.0042
HUGE = "512 servers or more"
HUGE_JOBS = [
    (0.0, 2048, 1.6),
    (1.7, 1024, 3.0),
    (1.7, 512, 1.5),
    (3.3, 768, 2.0),
]  # day, size, days

GROUPS_STALL_S = 60.0

# What switches each lever off.
LEVERS = {
    "keep": [(rooms, "could_keep", False)],
    "advise": [(save_advice, "advise", None)],
    "leave": [(sick_servers, "sick_to_leave", ()), (sick_servers, "is_news", False)],
}
VARIANTS = ["hocket", "hocket:", *(f"hocket:{lever}" for lever in LEVERS), "best-fit-expedite"]


class Figures(NamedTuple):
    goodput: float
    huge_training: float
    huge_wait_s: float  # the mean, until each first starts
    outage_p50_s: float
    outage_p90_s: float


def frontier(seed: int) -> Workload:
    usual = replace(
        PRESETS["tallow-mesh"], routing="sprayed", warm_up_h=6, measured_h=114, load=0.5
    )
    site = generate(usual, seed)
    jobs = sorted((*site.jobs, *_huge_jobs()), key=lambda job: job.submit_s)
    return replace(site, jobs=tuple(jobs))


def _huge_jobs() -> Iterator[JobSpec]:
    for day, servers, days in HUGE_JOBS:
        yield JobSpec(
            name=f"huge{servers}",
            submit_s=day * DAY_S,
            accelerators=8 * servers,
            iterations=round(days * DAY_S / 2),
            iteration_ms=2000,
            comm_fraction=0.35,
            gbps=280,
            mesh=(Dimension(16, "chain", 0.1), Dimension(servers // 16, "ring", 0.9)),
            declared=None,
            pattern_declared=False,
            tenant="frontier",
            priority=1,
            save_s=120,
            load_s=420,
            time_limit_s=2 * days * DAY_S,
        )


def in_groups(workload: Workload, count: int, as_sets: bool) -> Workload:
    def groups(job: JobSpec) -> Iterator[JobSpec]:
        if job.tenant != "frontier":
            yield job
            return
        stages, replicas = job.mesh
        mesh = stages, replace(replicas, size=replicas.size // count)
        group = replace(job, accelerators=job.accelerators // count, mesh=mesh, save_s=None)
        group = replace(group, group_of=job.name, in_a_set=as_sets)
        yield from (replace(group, name=f"{job.name}+{index}") for index in range(count))

    return replace(workload, jobs=tuple(each for job in workload.jobs for each in groups(job)))


def tuned(workload: Workload) -> Workload:
    """Each owner saves at the interval that is best for their job."""

    def own(job: JobSpec) -> JobSpec:
        fault_every_s = DAY_S / FAULTS_A_SERVER_DAY / workload.cluster.servers_for(job.accelerators)
        return replace(job, checkpoint_s=math.sqrt(2 * job.stall_s * fault_every_s))

    return replace(workload, jobs=tuple(map(own, workload.jobs)))


def run(workload: Workload, variant: str, seed: int, stride: int) -> Result:
    """A variant is a policy. After a colon come the only levers that are on."""
    policy, colon, on = variant.partition(":")
    with ExitStack() as stack:
        for lever in LEVERS.keys() - on.split("+") if colon else ():
            for module, name, answer in LEVERS[lever]:
                stack.enter_context(patch.object(module, name, lambda *_, it=answer: it))
        return simulate(workload, cast(SimulatedPolicy, policy), seed=seed, stride=stride)


def figures_of(result: Result) -> Figures:
    workload, faults = result.playback.workload, result.summary.faults
    assert faults
    if any(job.group_of for job in workload.jobs):
        return _figures_of_groups(result, faults.outages)
    waits_s = [
        (attempts[0].started_s if attempts else workload.to_s) - job.submit_s
        for job, attempts in zip(workload.jobs, result.playback.attempts, strict=True)
        if workload.cluster.servers_for(job.accelerators) >= 512
    ]
    huge = faults.training.get(HUGE, 0.0), mean(waits_s or [0.0])
    return Figures(result.summary.goodput, *huge, faults.outages.p50_s, faults.outages.p90_s)


def _figures_of_groups(result: Result, outages: Outages) -> Figures:
    """A training has started once all its groups have."""
    playback, workload = result.playback, result.playback.workload
    kept_s = playback.network.totals["worth_ms"] / 1000
    trainings = defaultdict[str, list[int]](list)
    for index, job in enumerate(workload.jobs):
        if job.group_of:
            trainings[job.group_of].append(index)
    trained_s = spent_s = stalled_s = measured_s = 0.0
    waits_s = []
    for own in trainings.values():
        job, starts_s = workload.jobs[own[0]], list[float]()
        for index in own:
            attempts, end_s = playback.attempts[index], workload.to_s
            starts_s.append(attempts[0].started_s if attempts else end_s)
            if attempts and not attempts[-1].is_interrupted:
                end_s = min(end_s, attempts[-1].halted_s)
            trained_s += job.accelerators * float(kept_s[index])
            spent_s += job.accelerators * (end_s - starts_s[-1])
            hit_costs_s = job.accelerators * (len(own) - 1) * 2 * GROUPS_STALL_S
            stalled_s += hit_costs_s * sum(it.is_hit for it in attempts)
            measured_s += hit_costs_s * sum(
                it.is_hit and it.hit_s >= workload.from_s for it in attempts
            )
        waits_s.append(max(starts_s) - job.submit_s)
    cluster = workload.cluster
    offered_s = (
        cluster.servers * cluster.accelerators_per_server * (workload.to_s - workload.from_s)
    )
    goodput, training = (
        result.summary.goodput - measured_s / offered_s,
        (trained_s - stalled_s) / spent_s,
    )
    return Figures(goodput, training, mean(waits_s), outages.p50_s, outages.p90_s)


def _measure(options: argparse.Namespace, case: tuple[str, str, int]) -> Figures:
    variant, name, seed = case
    workload = frontier(seed) if name == "frontier" else workload_for(name, seed)
    if workload.faults is None:
        faults = draw_faults(workload.cluster, workload.to_s, seed, options.rate)
        workload = replace(workload, faults=faults)
    if options.groups > 1:
        workload = in_groups(workload, options.groups, not options.as_arrays)
    workload = tuned(workload) if options.tuned else workload
    return figures_of(run(workload, variant, seed, options.stride))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", default=["frontier"], help="presets or folders")
    parser.add_argument("--variants", nargs="+", default=VARIANTS, help=run.__doc__)
    parser.add_argument("--tuned", action="store_true", help=tuned.__doc__)
    parser.add_argument("--groups", type=int, choices=[1, 2, 4, 8], default=1, help="of a huge job")
    parser.add_argument("--as-arrays", action="store_true", help="under Hocket too")
    parser.add_argument("--rate", type=float, default=1.0, help="times the usual rate of faults")
    add_run_options(parser, seeds=4)
    parser.set_defaults(stride=32)
    add_tiny(parser, workloads=["tiny"], seeds=1, processes=2, rate=300.0)
    options = parser.parse_args()
    names = [each for name in options.workloads for each in within(name)]
    result, rows = {}, []
    with ProcessPoolExecutor(options.processes) as pool:
        measure = partial(pool.map, partial(_measure, options))
        runs = {
            each: measure(product([each], names, seeds_of(options))) for each in options.variants
        }
        for variant, pending in runs.items():
            goodputs, training, waits_s, medians_s, tails_s = zip(*pending, strict=True)
            all_ = Figures(*map(mean, (goodputs, training, waits_s, medians_s)), max(tails_s))
            result[variant] = all_._asdict() | {"goodputs": goodputs}
            shares, minutes = (f"{each:.1%}" for each in all_[:2]), (s / 60 for s in all_[2:])
            rows.append([variant, *shares, *(f"{each:.1f}" for each in minutes)])
    header = ["goodput", "huge jobs train", "their wait, min", "outage, median", "worst p90"]
    print_table(["variant", *header], rows)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
