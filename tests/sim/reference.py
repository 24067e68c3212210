"""The network model written the slow and obvious way, to hold the compiled one against.

It has no jitter, so that both give the same answer to rounding.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from hocket.model.cluster import Cluster
from hocket.model.mesh import Mesh, edges
from hocket.model.plan import Pin, Turns


@dataclass(eq=False)
class Job:
    compute_ms: float
    burst_ms: float
    loops: int
    loads: dict[int, float]  # by link, as shares of its capacity
    turns: Turns | None
    wake_ms: float = 0.0
    left_ms: float = 0.0
    unused_turn: int = -(10**9)


def flows(
    cluster: Cluster, servers: Sequence[int], mesh: Mesh, pins: Sequence[Pin]
) -> Iterator[tuple[int, int, int, float]]:
    """Source, destination, spine or -1, and share."""
    named = {(pin.source, pin.destination): pin.spines for pin in pins}
    for rank, peer, share in edges(mesh):
        pair = servers[rank], servers[peer]
        for flow in range(cluster.flows_per_pair):
            spine = cluster.hashed_spine(*pair, flow)
            if pair in named and cluster.routing != "hashed":
                spine = named[pair][flow % len(named[pair])]
            if cluster.routing == "sprayed" or len(cluster.racks_of(pair)) == 1:
                spine = -1
            yield *pair, spine, share / cluster.flows_per_pair


def link_shares(
    cluster: Cluster, servers: Sequence[int], mesh: Mesh, pins: Sequence[Pin]
) -> dict[int, float]:
    shares: dict[int, float] = defaultdict(float)
    for source, destination, taken, share in flows(cluster, servers, mesh, pins):
        if len(cluster.racks_of((source, destination))) == 2:
            spines = range(cluster.spines) if taken < 0 else [taken]
            for spine in spines:
                shares[cluster.uplink(cluster.rack_of[source], spine)] += share / len(spines)
                shares[cluster.downlink(cluster.rack_of[destination], spine)] += share / len(spines)
    return shares


def finish_times_ms(jobs: Sequence[Job]) -> list[float]:
    now_ms, finished_ms = 0.0, {}
    for job in jobs:
        _compute_and_wait(job, now_ms)
    while running := [job for job in jobs if job not in finished_ms]:
        speeds = _fair_speeds([job for job in running if job.wake_ms <= now_ms])
        next_ms = min(
            now_ms + job.left_ms / speeds[job] if job in speeds else job.wake_ms for job in running
        )
        for job, speed in speeds.items():
            job.left_ms -= speed * (next_ms - now_ms)
            if job.left_ms < 1e-9:
                job.loops -= 1
                _compute_and_wait(job, next_ms)
                if job.loops == 0:
                    finished_ms[job] = next_ms
        now_ms = next_ms
    return [finished_ms[job] for job in jobs]


def _compute_and_wait(job: Job, now_ms: float) -> None:
    job.wake_ms, job.left_ms = now_ms + job.compute_ms, job.burst_ms
    if turns := job.turns:
        turn = max(job.unused_turn, -10)
        while job.wake_ms - (turns.shift_ms + turn * turns.period_ms) > turns.slip_ms:
            turn += 1
        job.wake_ms = max(job.wake_ms, turns.shift_ms + turn * turns.period_ms)
        job.unused_turn = turn + 1


def _fair_speeds(bursting: list[Job]) -> dict[Job, float]:
    speeds: dict[Job, float] = {}
    while rising := [job for job in bursting if job not in speeds]:
        levels = {
            link: (1 - sum(job.loads.get(link, 0) * speed for job, speed in speeds.items()))
            / sum(job.loads.get(link, 0) for job in rising)
            for link in {link for job in rising for link in job.loads}
        }
        level = min([1.0, *levels.values()])
        for job in rising:
            if level == 1 or any(math.isclose(levels[link], level) for link in job.loads):
                speeds[job] = level
    return speeds
