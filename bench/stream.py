"""Goodput in real bytes: one stream of arriving jobs, under `hocket`, `best-fit` and `switches`.

The racks use the kernel's ECMP, with three servers for each link, about as at the reference site.
Jobs are meshes with four flows a pair. They declare nothing, and half have no time limit. The
workload is made to fit a machine: 42 servers, rates 6,000 times lower, and arrivals, lengths and
time limits 60 times shorter. Loops keep their length. It offers more work than the cluster can do.

Every policy may use up to 16 flows a pair, and a third of the recipes have ranges of sizes.
Most jobs are stoppable, and a run is so short that each stop is an early one.

With `--teams` there are no ranges, and two teams have quotas. A third of the jobs borrow. Any that
are not stoppable begin again after an eviction, and their loops until then are taken off goodput.

The simulator runs the very same workload, with another hash and other jitter. `sim_error` is how
far its median goodput under `hocket` is from the lab's, and `worst_sim_error` takes in the other
policies. With several streams, each headline is their median.
"""

import argparse
import json
import math
import statistics
import time
import zlib
from collections.abc import Mapping
from functools import partial
from random import Random
from typing import cast

from msgspec.structs import replace

from bench.lab import Figures, open_trial, side_by_side
from bench.tiny import add_tiny
from hocket.lab.emulated.record import Record
from hocket.lab.lab import lab_cluster
from hocket.lab.trial import GBPS, Emulation, Trial
from hocket.model.planning import Policy
from hocket.sim import SimulatedPolicy
from hocket.sim.generator import generate
from hocket.sim.policies import FLOWS, RANGES
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import simulate
from hocket.sim.workload import JobSpec, Workload

PLAIN = lab_cluster(racks=7, servers_per_rack=6, spines=2, link_gbps=GBPS, flows_per_pair=4)
CLUSTER = replace(PLAIN, most_flows_per_pair=16, early_stop=True)
SIZES = {8: 10, 16: 7, 32: 26, 40: 6, 64: 30, 80: 9}
RATE_SCALE = GBPS / 300
TIME_SCALE = 1 / 60
GAINS: dict[Policy, str] = {"best-fit": "goodput_gain", "switches": "switches_gain"}
SIMULATIONS = 5
QUOTAS = {"vision": 176, "speech": 144}
BORROWING = 1 / 3  # of the jobs
GRACE_S, GRACE_TO_SAVE_S = 1.0, 10.0


def draw_workload(seed: int, warm_up_minutes: float, minutes: float) -> Workload:
    preset = replace(
        PRESETS["narrow-blind"],
        racks=CLUSTER.racks,
        servers_per_rack=CLUSTER.servers // CLUSTER.racks,
        sizes=SIZES,
        warm_up_h=warm_up_minutes,
        measured_h=minutes,
        load=1.1,
        backlog=10,
        meshes=True,
    )
    full = generate(preset, seed)
    jobs = tuple(map(_shrunk, full.jobs))
    return Workload(CLUSTER, jobs, full.from_s * TIME_SCALE, full.to_s * TIME_SCALE)


def with_two_teams(workload: Workload, seed: int) -> Workload:
    random = Random(seed)

    def of_a_team(job: JobSpec) -> JobSpec:
        [tenant] = random.choices(list(QUOTAS), list(QUOTAS.values()))
        job = replace(job, tenant=tenant, priority=0, checkpoint_s=None, min_accelerators=None)
        if random.random() >= BORROWING:
            return job
        if job.save_s is not None and random.random() < 0.5:
            return replace(job, borrow=True, grace_s=GRACE_TO_SAVE_S)
        return replace(job, borrow=True, grace_s=GRACE_S, save_s=None, load_s=0.0)

    return replace(workload, jobs=tuple(map(of_a_team, workload.jobs)), quotas=QUOTAS)


def _shrunk(job: JobSpec) -> JobSpec:
    has_range = zlib.crc32(f"{job.recipe}".encode()) % 3 == 0
    return replace(
        job,
        min_accelerators=job.accelerators // 2 if has_range else None,
        save_s=job.save_s and job.save_s * TIME_SCALE,
        load_s=job.load_s and job.load_s * TIME_SCALE,
        submit_s=job.submit_s * TIME_SCALE,
        iterations=math.ceil(job.iterations * TIME_SCALE),
        gbps=job.gbps * RATE_SCALE,
        time_limit_s=job.time_limit_s and job.time_limit_s * TIME_SCALE,
    )


def _emulation(job: JobSpec, seed: int, has_teams: bool) -> Emulation:
    return Emulation(
        name=job.name,
        servers=CLUSTER.servers_for(job.accelerators),
        profile=job.profile,
        seed=seed,
        loops=job.iterations,
        time_limit_s=job.time_limit_s,
        mesh=job.layout(CLUSTER.servers_for(job.accelerators)),
        declared=False,
        recipe=job.recipe,
        sizes=job.sizes(CLUSTER),
        save_s=job.save_s,
        load_s=job.load_s or 0.0,
        tenant=job.tenant if has_teams else "default",
        grace_s=job.grace_s if job.borrow else None,
    )


def run(policy: Policy, workload: Workload) -> dict[str, float]:
    with open_trial(CLUSTER, policy) as trial:
        for tenant, accelerators in workload.quotas.items():
            trial.set_quota(tenant, accelerators)
        origin_s = time.time()
        for seed, job in enumerate(workload.jobs):
            time.sleep(max(0, origin_s + job.submit_s - time.time()))
            trial.submit(_emulation(job, seed, bool(workload.quotas)))
        time.sleep(max(0, origin_s + workload.to_s - time.time()))
        window_s = (origin_s + workload.from_s, origin_s + workload.to_s)
        return _from_records(trial, *window_s) | _from_scheduler(trial, *window_s)


def _from_records(trial: Trial, from_s: float, to_s: float) -> dict[str, float]:
    worth_s = held_s = lost_s = shrunk = 0.0
    for job in trial.ids:
        records = sorted(trial.attempts(job), key=lambda record: record.started.attempt)
        if job.grace_s is not None and job.save_s is None:
            lost_s += job.servers * job.profile.iteration_ms / 1000 * _lost(records, from_s, to_s)
        for record in records:
            shrunk += (servers := len(record.started.servers)) < job.servers
            ends_s = ((loop.began_ms + loop.burst_ms) / 1000 for loop in record.loops)
            loops = sum(from_s <= end_s < to_s for end_s in ends_s)
            worth_s += servers * loops * job.profile.iteration_ms / 1000
            exited_s = record.exited.at_ms / 1000 if record.exited else to_s
            inside_s = min(exited_s, to_s) - max(record.started.at_ms / 1000, from_s)
            held_s += servers * max(0, inside_s)
    all_s = CLUSTER.servers * (to_s - from_s)
    return {
        "goodput": (worth_s - lost_s) / all_s,
        "evicted_work": lost_s / all_s,
        "occupancy": held_s / all_s,
        "efficiency": (worth_s - lost_s) / held_s,
        "shrunk_starts": shrunk,
    }


def _lost(records: list[Record], from_s: float, to_s: float) -> int:
    """The loops of the attempts that were cut short in the window, if a job never saves."""
    cut = (it for it in records if (it.exited.code if it.exited else it is not records[-1]))
    return sum(
        len(it.loops) for it in cut if it.loops and from_s <= it.loops[-1].began_ms / 1000 < to_s
    )


def _from_scheduler(trial: Trial, from_s: float, to_s: float) -> dict[str, float]:
    jobs = [trial.status(job) for job in trial.ids]
    records = map(trial.record, trial.ids)
    starts_s = [
        (job.submitted_s, min(first.started.at_ms / 1000 if first else to_s, to_s))
        for job, first in zip(jobs, records, strict=True)
    ]
    for job in jobs:
        if job.state == "failed":
            print(f"{job.name} failed: {job.reason}")
    return {
        "wait_mean_s": statistics.mean(at - since for since, at in starts_s if at >= from_s),
        "stops": sum(len(job.stops) for job in jobs),
        "with_more_flows": sum(job.flows_per_pair > CLUSTER.flows_per_pair for job in jobs),
        "succeeded": sum(job.state == "succeeded" for job in jobs),
        "failed": sum(job.state == "failed" for job in jobs),
    }


def live_and_simulated(policy: Policy, workload: Workload) -> Figures:
    measured = run(policy, workload)
    name = cast(SimulatedPolicy, policy if policy == "hocket" else policy + FLOWS + RANGES)
    runs = (simulate(workload, name, seed=seed, stride=1) for seed in range(SIMULATIONS))
    summaries = [each.summary for each in runs]
    goodputs = [each.goodput for each in summaries]
    return measured | {
        "simulated_goodput": statistics.median(goodputs),
        "simulated_efficiency": statistics.median(each.efficiency for each in summaries),
        "simulated_evicted_work": statistics.median(it.losses.evicted_work for it in summaries),
        "simulated_least": min(goodputs),
        "simulated_most": max(goodputs),
    }


def headlines(results: Mapping[Policy, Figures]) -> Figures:
    errors = {name: abs(r["goodput"] - r["simulated_goodput"]) for name, r in results.items()}
    gains = {
        name: results["hocket"]["goodput"] / results[rival]["goodput"]
        for rival, name in GAINS.items()
        if rival in results
    }
    return gains | {"sim_error": errors["hocket"], "worst_sim_error": max(errors.values())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--streams", type=int, default=1, help="with seeds from that one on")
    parser.add_argument("--rivals", nargs="*", choices=GAINS, default=list(GAINS))
    parser.add_argument("--minutes", type=float, default=13, help="measured, after a warm-up")
    parser.add_argument("--warm-up", type=float, default=2, help="in minutes")
    parser.add_argument("--teams", action="store_true", help="with two quotas, and borrowers")
    add_tiny(parser, minutes=0.4, warm_up=0.1)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.streams)
    policies: list[Policy] = ["hocket", *options.rivals]
    workloads = [draw_workload(seed, options.warm_up, options.minutes) for seed in seeds]
    if options.teams:
        workloads = list(map(with_two_teams, workloads, seeds))
    runs = (partial(live_and_simulated, policy, each) for each in workloads for policy in policies)
    in_order = iter(side_by_side(*runs))
    results = [{policy: next(in_order) for policy in policies} for _ in seeds]
    for seed, by_policy in zip(seeds, results, strict=True):
        for policy, figures in by_policy.items():
            print(f"{seed} {policy:8}", *(f"{key} {x:.4g}" for key, x in figures.items()))
    streams = list(map(headlines, results))
    medians = {key: round(statistics.median(s[key] for s in streams), 4) for key in streams[0]}
    print(json.dumps({"seed": options.seed, "streams": options.streams} | medians))


if __name__ == "__main__":
    main()
