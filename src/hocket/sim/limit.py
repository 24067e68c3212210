"""The limit: a workload's goodput if placement and the network cost nothing.

Jobs are split, stopped and moved for free, so at every moment the accelerators go to the unfinished
jobs in order of arrival, and the last job served may get only a part of what it asked for.
"""

import math

import numpy as np

from hocket.sim.workload import Workload

DONE_S = 1e-6


def goodput_limit(workload: Workload) -> float:
    jobs, capacity = workload.jobs, workload.cluster.accelerators
    sizes = np.array([job.accelerators for job in jobs])
    left_s = np.array([job.worth_ms / 1000 for job in jobs])
    unfinished = np.empty(0, np.int64)
    now_s = done_s = 0.0
    arrived = 0
    while now_s < workload.to_s:
        first = arrived
        while arrived < len(jobs) and jobs[arrived].submit_s <= now_s:
            arrived += 1
        unfinished = np.r_[unfinished[left_s[unfinished] > DONE_S], first:arrived]
        asked = sizes[unfinished]
        given = np.clip(capacity - asked.cumsum() + asked, 0, asked)
        served, speeds = unfinished[given > 0], (given / asked)[given > 0]
        next_s = min(
            now_s + (left_s[served] / speeds).min(initial=math.inf),
            jobs[arrived].submit_s if arrived < len(jobs) else math.inf,
            workload.to_s,
        )
        left_s[served] -= speeds * (next_s - now_s)
        done_s += given.sum() * max(0.0, next_s - max(now_s, workload.from_s))
        now_s = next_s
    return float(done_s / capacity / (workload.to_s - workload.from_s))


def loss_won_back(goodput: float, best_fit: float, limit: float) -> float | None:
    """The share of the gap between best-fit and the limit that is closed, if there is a gap."""
    return (goodput - best_fit) / (limit - best_fit) if limit - best_fit > 0.001 else None
