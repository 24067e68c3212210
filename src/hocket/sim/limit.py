"""The limit: a workload's goodput if placement and the network cost nothing.

Jobs are split, stopped and moved for free, so at every moment the accelerators go to the unfinished
jobs in order of arrival, and the last job served may get only a part of what it asked for.
With teams, owners get their quotas first, and borrowers the rest of the sound servers.
"""

import math

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.sim.hardware import Hardware
from hocket.sim.workload import Workload

DONE_S = 1e-6


def goodput_limit(workload: Workload) -> float:
    jobs, capacity = workload.jobs, workload.cluster.accelerators
    sizes = np.array([job.accelerators for job in jobs])
    left_s = np.array([job.worth_ms / 1000 for job in jobs])
    numbers = {tenant: n for n, tenant in enumerate(dict.fromkeys(job.tenant for job in jobs))}
    teams = np.array([-1 if job.borrow else numbers[job.tenant] for job in jobs])
    quotas = [workload.quotas.get(tenant, capacity) for tenant in numbers]
    changes_s, broken = _broken(workload)
    unfinished = np.empty(0, np.int64)
    now_s = done_s = 0.0
    arrived = 0
    while now_s < workload.to_s:
        first = arrived
        while arrived < len(jobs) and jobs[arrived].submit_s <= now_s:
            arrived += 1
        unfinished = np.r_[unfinished[left_s[unfinished] > DONE_S], first:arrived]
        asked = sizes[unfinished]
        given = _in_order(capacity, asked)
        if workload.quotas:
            given = _by_quotas(
                capacity - broken[np.searchsorted(changes_s, now_s, "right")],
                asked,
                teams[unfinished],
                quotas,
            )
        served, speeds = unfinished[given > 0], (given / asked)[given > 0]
        next_s = min(
            now_s + (left_s[served] / speeds).min(initial=math.inf),
            jobs[arrived].submit_s if arrived < len(jobs) else math.inf,
            *changes_s[changes_s > now_s][:1],
            workload.to_s,
        )
        left_s[served] -= speeds * (next_s - now_s)
        done_s += given.sum() * max(0.0, next_s - max(now_s, workload.from_s))
        now_s = next_s
    return float(done_s / capacity / (workload.to_s - workload.from_s))


def _in_order(room: float, asked: Ints) -> Ints:
    return np.asarray(np.clip(room - asked.cumsum() + asked, 0, asked))


def _by_quotas(room: int, asked: Ints, teams: Ints, quotas: list[int]) -> Ints:
    """A borrower's team is -1."""
    given = np.zeros_like(asked)
    for team, quota in enumerate(quotas):
        given[teams == team] = _in_order(quota, asked[teams == team])
    given = _in_order(room, given)
    given[teams < 0] = _in_order(room - given.sum(), asked[teams < 0])
    return given


def _broken(workload: Workload) -> tuple[Floats, list[int]]:
    """With teams: when servers go out or come back, and the accelerators out before each moment."""
    faults = [each for each in workload.faults or () if workload.quotas and not each.link]
    hardware, width = Hardware(workload.cluster, faults), workload.cluster.accelerators_per_server
    changes_s = sorted({at_s for each in faults for at_s in (each.out_s, each.back_s)})
    out = (
        {server for each in faults if each.is_out(at_s) for server in hardware.servers_of(each)}
        for at_s in changes_s
    )
    return np.array(changes_s), [0, *(width * len(servers) for servers in out)]


def loss_won_back(goodput: float, best_fit: float, limit: float) -> float | None:
    """The share of the gap between best-fit and the limit that is closed, if there is a gap."""
    return (goodput - best_fit) / (limit - best_fit) if limit - best_fit > 0.001 else None
