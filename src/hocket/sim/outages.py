"""What faults cost jobs: their outages, and the share of their time that became training."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from msgspec import Struct

from hocket.sim.playback import Attempt, Playback

FEWEST_SERVERS = 8  # of a job whose outages count
SIZES = {
    "1 server or less": 1,
    "2 to 8 servers": 8,
    "9 to 32 servers": 32,
    "33 to 511 servers": 511,
    "512 servers or more": math.inf,
}


class Outages(Struct, frozen=True):
    """From a hit in the window until the job loops again, or the window ends."""

    count: int
    p50_s: float
    p90_s: float


class FaultScore(Struct, frozen=True):
    hits: int  # of jobs of any size
    outages: Outages
    training: dict[str, float]  # by size, the share of jobs' time that became loops that were kept

    def in_words(self) -> dict[str, str]:
        outages = self.outages
        return {
            "jobs hit": f"{self.hits:,}",
            f"outages ({FEWEST_SERVERS} servers or more)": f"{outages.count:,}",
            "outage, median": f"{outages.p50_s / 60:.1f} min" if outages.count else "-",
            "outage, p90": f"{outages.p90_s / 60:.1f} min" if outages.count else "-",
        } | {f"time training, {size}": f"{share:.1%}" for size, share in self.training.items()}


def fault_score(playback: Playback) -> FaultScore | None:
    workload = playback.workload
    if workload.faults is None:
        return None
    hits, lengths_s = 0, list[float]()
    for job, attempts in zip(workload.jobs, playback.attempts, strict=True):
        own_s = list(_outages_s(attempts, workload.from_s, workload.to_s))
        hits += len(own_s)
        if workload.cluster.servers_for(job.accelerators) >= FEWEST_SERVERS:
            lengths_s += own_s
    outages = Outages(len(lengths_s), *np.percentile(lengths_s or [0], [50, 90]).tolist())
    return FaultScore(hits, outages, _training(playback))


def held_after_hits(playback: Playback) -> tuple[float, float, float]:
    """Accelerator-seconds in the window: from hits until their jobs failed, the part of that which
    was on broken servers, and loading afterwards.
    """
    workload = playback.workload
    from_s, to_s = workload.from_s, workload.to_s
    stalled_s = broken_s = loading_s = 0.0
    for job, attempts in zip(workload.jobs, playback.attempts, strict=True):
        for hit in (attempt for attempt in attempts if attempt.is_hit):
            since_s, until_s = max(hit.hit_s, from_s), min(hit.released_s, to_s)
            stalled_s += job.accelerators * hit.scale * max(0.0, until_s - since_s)
            out_s = playback.hardware.out_s(hit.servers, since_s, until_s)
            broken_s += job.accelerators * hit.scale / len(hit.servers) * out_s
        for restart in (later for earlier, later in pairwise(attempts) if earlier.is_hit):
            until_s = min(restart.loaded_s, restart.halted_s, to_s)
            held = job.accelerators * restart.scale
            loading_s += held * max(0.0, until_s - max(restart.started_s, from_s))
    return stalled_s, broken_s, loading_s


def _outages_s(attempts: list[Attempt], from_s: float, to_s: float) -> Iterator[float]:
    loops_again_s = to_s
    for attempt in reversed(attempts):
        if from_s <= attempt.hit_s < to_s:
            yield loops_again_s - attempt.hit_s
        if attempt.looped_s(to_s):
            loops_again_s = attempt.loaded_s


def _training(playback: Playback) -> dict[str, float]:
    workload, totals = playback.workload, playback.network.totals
    kept_ms = (totals["worth_ms"] - totals["lost_ms"]).tolist()
    trained_s, spent_s = defaultdict[str, float](float), defaultdict[str, float](float)
    for job, attempts, own_ms in zip(workload.jobs, playback.attempts, kept_ms, strict=True):
        since_s, until_s = attempts[0].started_s if attempts else job.submit_s, workload.to_s
        if attempts and not attempts[-1].is_interrupted:
            until_s = min(until_s, attempts[-1].halted_s)
        servers = workload.cluster.servers_for(job.accelerators)
        size = next(name for name, most in SIZES.items() if servers <= most)
        trained_s[size] += job.accelerators * own_ms / 1000
        spent_s[size] += job.accelerators * max(0.0, until_s - since_s)
    return {size: trained_s[size] / spent_s[size] for size in SIZES if spent_s[size]}
