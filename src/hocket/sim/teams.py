"""The numbers of a site with teams: how long owners were due, and what borrowers made and lost."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np
from msgspec import Struct

from hocket.sim.playback import Playback


class LoanScore(Struct, frozen=True):
    borrowed: float  # the part of goodput that borrowers made
    evictions: int  # in the window


def loan_score(playback: Playback) -> LoanScore | None:
    workload = playback.workload
    sizes = np.array([job.accelerators * job.borrow for job in workload.jobs])
    if not sizes.any():
        return None
    kept_ms = playback.window_total("worth_ms") - playback.window_total("lost_ms")
    capacity_s = workload.cluster.accelerators * (workload.to_s - workload.from_s)
    attempts = (attempt for own in playback.attempts for attempt in own)
    evictions = sum(each.evicted and each.halted_s >= workload.from_s for each in attempts)
    return LoanScore(float(sizes @ kept_ms) / 1000 / capacity_s, evictions)


def evicting_s(playback: Playback) -> float:
    """Accelerator-seconds in the window in which evicted jobs left, and loaded again."""
    workload, total_s = playback.workload, 0.0
    for job, attempts in zip(workload.jobs, playback.attempts, strict=True):
        spans = [(it.halted_s, min(it.released_s, it.hit_s), it) for it in attempts if it.evicted]
        spans += (
            (later.started_s, min(later.loaded_s, later.halted_s), later)
            for earlier, later in pairwise(attempts)
            if earlier.evicted and not earlier.is_hit
        )
        for since_s, until_s, attempt in spans:
            within_s = min(until_s, workload.to_s) - max(since_s, workload.from_s)
            total_s += job.accelerators * attempt.scale * max(0.0, within_s)
    return total_s


def delays_s(playback: Playback) -> dict[str, float]:
    """By owner, how long it was its tenant's first queued owner while the quota had room."""
    workload, due_s = playback.workload, defaultdict[str, float](float)
    changes = defaultdict[str, list[tuple[float, int, int, float]]](list)
    for index, (job, attempts) in enumerate(zip(workload.jobs, playback.attempts, strict=True)):
        if workload.quotas and not job.borrow:
            changes[job.tenant].append((job.submit_s, index, +1, 0))
            for each in attempts:
                held = job.accelerators * each.scale
                changes[job.tenant].append((each.started_s, index, -1, held))
                changes[job.tenant].append((each.released_s, index, each.is_interrupted, -held))
    for tenant, own in changes.items():
        room, queued = workload.quotas.get(tenant, math.inf), dict[int, int]()
        moments = [each for each in sorted(own) if each[0] < workload.to_s]
        for (at_s, index, joins, held), (next_s, *_) in pairwise(
            [*moments, (workload.to_s, 0, 0, 0)]
        ):
            room, queued[index] = room - held, queued.get(index, 0) + joins
            if not queued[index]:
                del queued[index]
            if queued and next_s > at_s:
                first = workload.jobs[min(queued, key=lambda n: (-workload.jobs[n].priority, n))]
                due_s[first.name] += (next_s - at_s) * (first.accelerators <= room)
    return due_s
