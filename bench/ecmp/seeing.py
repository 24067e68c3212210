"""What Hocket finds out about jobs that have no gate and declare nothing."""

import random
import time
from collections import defaultdict
from collections.abc import Iterable
from statistics import fmean, quantiles

from bench.ecmp.switches import Flow, SpineCounters
from bench.lab import open_lab
from bench.matrices import Matrix, agreement, matrix_of
from hocket.lab.lab import lab_cluster
from hocket.lab.trial import GBPS, Emulation, Trial, at_least
from hocket.model.job import Outflows, Profile
from hocket.model.mesh import Dimension, Mesh, edges, mesh_of, servers_in

CLUSTER = lab_cluster(racks=12, servers_per_rack=3, spines=4, link_gbps=GBPS)
SHAPES: dict[str, Mesh] = {
    "ring": mesh_of("ring", 4),
    "tree": mesh_of("tree", 7),
    "pipeline": (Dimension(3, "chain", 0.2), Dimension(2, "ring", 0.8)),
    "grid": mesh_of("grid", 9, 3),
    "all_to_all": mesh_of("all_to_all", 4),
    "experts": (Dimension(3, "all_to_all", 0.75), Dimension(2, "ring", 0.25)),
}
MATCHING = 0.95  # of the bytes, between the right servers
LOOPS_TO_RECOGNISE = 30
LOOPS_TO_LEARN = 120


def draw_jobs(seed: int) -> list[Emulation]:
    draws = random.Random(seed)
    return [
        Emulation(
            name,
            servers_in(mesh),
            Profile(
                draws.uniform(200, 900),
                draws.uniform(0.15, 0.6),
                GBPS * draws.uniform(0.4, 0.9),
                draws.uniform(0.01, 0.05),
            ),
            draws.getrandbits(32),
            mesh=mesh,
            declared=False,
            flags=("--gate=none",),
        )
        for name, mesh in draws.sample(list(SHAPES.items()), len(SHAPES))
    ]


def reported_spines(outflows: Iterable[Outflows]) -> dict[Flow, int]:
    return {
        (one.source, destination): spine
        for one in outflows
        for destination, spine in zip(one.destinations, one.spines, strict=True)
    }


def run(seed: int, most_loops: int) -> dict[str, float]:
    jobs = draw_jobs(seed)
    with open_lab(CLUSTER, "hocket") as lab:
        assert lab.fabric
        trial, counters = Trial(lab), SpineCounters(CLUSTER, lab.fabric)
        trial.start(jobs)
        patterns = _patterns_right(trial)
        agents = [agent.process for agent in lab.agents if agent.process]
        for agent in agents:
            agent.cpu_percent()
        loops = min(most_loops, LOOPS_TO_LEARN - LOOPS_TO_RECOGNISE)
        trial.run(timing=True, until=at_least(loops))
        reported = reported_spines(one for job in jobs for one in trial.flows(job).outflows)
        spines = counters.spines()
        paths = [reported.get(flow) == spine for flow, spine in spines.items()]
        errors = [_loop_errors(trial, job, _forced_burst_ms(trial, job, spines)) for job in jobs]
        return {
            "paths_right": fmean(paths),
            "patterns_right": fmean(patterns),
            "loop_error": max(unhindered for _, unhindered in errors),
            "loop_error_in_place": max(in_place for in_place, _ in errors),
            "flows": len(paths),
            "agent_cpu_percent": max(agent.cpu_percent() for agent in agents),
            "agent_mib": max(agent.memory_info().rss for agent in agents) / 2**20,
        }


def _patterns_right(trial: Trial) -> list[bool]:
    """Whether each job's measured matrix matched its true one before its 30th loop had ended."""
    right = dict.fromkeys(trial.ids, False)
    young = set(trial.ids)
    while young:
        time.sleep(0.2)
        trial.require_running()
        for job in list(young):
            seen, record = trial.flows(job), trial.record(job)
            if record and len(record.loops) >= LOOPS_TO_RECOGNISE:
                young.remove(job)
            else:
                right[job] = agreement(matrix_of(seen.outflows), _truth(trial, job)) >= MATCHING
    return list(right.values())


def _truth(trial: Trial, job: Emulation) -> Matrix:
    servers, matrix = trial.servers(job), defaultdict[Flow, float](float)
    for source, destination, share in edges(job.layout):
        matrix[servers[source], servers[destination]] += share
    return matrix


def _forced_burst_ms(trial: Trial, job: Emulation, spines: dict[Flow, int]) -> float:
    """The least that a job's bursts can take, if its own flows overload a link. Otherwise 0."""
    gbps = defaultdict[tuple[str, int, int], float](float)
    for (source, destination), share in _truth(trial, job).items():
        if (spine := spines.get((source, destination))) is not None:
            gbps["up", CLUSTER.rack_of[source], spine] += share * job.profile.gbps
            gbps["down", CLUSTER.rack_of[destination], spine] += share * job.profile.gbps
    load = max(gbps.values(), default=0.0) / GBPS
    return load * job.profile.burst_ms if load > 1 else 0.0


def _loop_errors(trial: Trial, job: Emulation, forced_ms: float) -> tuple[float, float]:
    """The error of a job's learned loop: on its own links, and on links that are fast enough.

    Both leave collisions with other jobs out, as a profile does. They differ only for a job that
    overloads a link by itself. It never makes a faster burst, so nothing can show that it could.
    """
    record, profile = trial.record(job), trial.status(job).profile
    assert record
    if profile is None:
        return 1.0, 1.0
    loops = record.loops[1:]
    burst_ms = fmean(loop.burst_ms for loop in loops)
    unhindered_ms = min(quantiles((loop.burst_ms for loop in loops), n=10)[0], job.profile.burst_ms)
    compute_ms = fmean(loop.compute_ms for loop in loops)
    true_ms, learned_ms = compute_ms + unhindered_ms, profile.iteration_ms
    hindered = f"its bursts took {burst_ms / job.profile.burst_ms:.2f} times their length"
    print(f"{job.name}: a loop of {true_ms:.1f} ms learned as {learned_ms:.1f}; {hindered}")
    true_here_ms = compute_ms + max(unhindered_ms, forced_ms)
    learned_here_ms = profile.compute_ms + max(profile.burst_ms, forced_ms)
    return abs(learned_here_ms / true_here_ms - 1), abs(learned_ms / true_ms - 1)
