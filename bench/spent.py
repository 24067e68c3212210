"""Where the accelerators' time went on a site with teams, and why the slowest jobs waited."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from hocket.sim.playback import Attempt, Playback
from hocket.sim.score import Score, wait_of
from hocket.sim.teams import delays_s
from hocket.sim.workload import JobSpec, Workload

CAUSES = (
    "an owner is due",  # it waits for borrowers to leave, or gathers servers
    "a borrower would fit",  # but refuses the place, or others are making way for it
    "parts of servers fit no borrower",
    "too few servers for any borrower",
    "only quotas hold jobs back",
    "nothing waits",
)

_Change = tuple[float, int, int, Sequence[int], int]  # when, job, joins the queue, servers, taken


def time_spent(playback: Playback, score: Score) -> dict[str, float]:
    """In points, which add up to 100."""
    lost, idle = score.losses, idle_by_cause(playback.workload, playback.attempts)
    shares = {
        "training": score.goodput,
        "broken": lost.broken,
        **{f"idle: {cause}": share for cause, share in idle.items()},
        "evicted work": lost.evicted_work,
        "leaving and loading": lost.evictions,
        "stops": lost.stops,
        "own links": lost.own_links + lost.more_flows,
        "shared links": lost.collisions + lost.padding + lost.skips,
        "periodic saves": lost.checkpoints,
        "jobs hit by faults": lost.detection + lost.reloading + lost.lost_work + lost.slow_servers,
    }
    shares["other"] = 1 - sum(shares.values())
    return {name: 100 * share for name, share in shares.items()}


def waits(playback: Playback) -> dict[str, float]:
    """An owner's wait is its quota's doing, but for its delay and its loading."""
    workload, due_s, figures = playback.workload, delays_s(playback), dict[str, float]()
    each = zip(workload.jobs, playback.attempts, strict=True)
    waited = [
        (job, own) for job, tries in each if (own := wait_of(job, tries, workload)) is not None
    ]
    for kind, borrow in ("owners", False), ("borrowers", True):
        rows = [(s, due_s[it.name], it.accelerators) for it, s in waited if it.borrow == borrow]
        wait_s, delay_s, sizes = np.array(rows or [(0.0, 0.0, 0)]).T
        is_slow = wait_s >= np.percentile(wait_s, 99)
        for name, own_s in (("wait", wait_s), ("delay", delay_s))[: 2 - borrow]:
            for rank in 50, 99:
                figures[f"{kind}' {name}, p{rank}, min"] = float(np.percentile(own_s, rank)) / 60
        if not borrow:
            share = delay_s[is_slow].sum() / max(1.0, wait_s[is_slow].sum())
            figures["slowest owners: % of wait that is delay"] = 100 * float(share)
        figures[f"slowest {kind}: times the mean size"] = sizes[is_slow].mean() / max(
            1, sizes.mean()
        )
    return figures


def idle_by_cause(workload: Workload, attempts: Sequence[Sequence[Attempt]]) -> dict[str, float]:
    """Shares of the window's accelerator time. Each cause has what the earlier ones leave."""
    cluster, jobs, width = workload.cluster, workload.jobs, workload.cluster.accelerators_per_server
    taken, held, queued = np.zeros(cluster.servers, np.int64), Counter[str](), Counter[int]()
    changes = sorted(each for each in _changes(workload, attempts) if each[0] < workload.to_s)
    idle_s = np.zeros(len(CAUSES))
    for (at_s, index, joins, servers, slots), (next_s, *_) in pairwise(
        [*changes, (workload.to_s, 0, 0, (), 0)]
    ):
        taken[list(servers)] += slots
        queued[index] += joins
        if not queued[index]:
            del queued[index]
        if index >= 0 and not jobs[index].borrow:
            held[jobs[index].tenant] += slots * len(servers)
        if (span_s := next_s - max(at_s, workload.from_s)) > 0:
            left = {tenant: quota - held[tenant] for tenant, quota in workload.quotas.items()}
            waiting = [jobs[each] for each in sorted(queued)]
            idle_s += span_s * np.array(_split((width - taken).clip(0), width, waiting, left))
    capacity_s = cluster.accelerators * (workload.to_s - workload.from_s)
    return dict(zip(CAUSES, (idle_s / capacity_s).tolist(), strict=True))


def _split(free: np.ndarray, width: int, waiting: list[JobSpec], left: dict[str, int]) -> list[int]:
    firsts = defaultdict[str, list[JobSpec]](list)
    for job in sorted((job for job in waiting if not job.borrow), key=lambda job: -job.priority):
        firsts[job.tenant].append(job)
    sizes = ((own[0].accelerators, left.get(tenant, math.inf)) for tenant, own in firsts.items())
    borrowers = [job.accelerators for job in waiting if job.borrow]
    idle, whole = int(free.sum()), width * int((free == width).sum())
    most = max(int(free.max()), whole)
    too_large = sum(size for size in borrowers if size > most)
    wanted = (
        sum(size for size, room in sizes if size <= room),
        sum(size for size in borrowers if size <= most),
        min(too_large, idle - whole),
        max(0, too_large - (idle - whole)),
        idle if firsts else 0,
        idle,
    )
    return np.diff(np.cumsum([0, *wanted]).clip(max=idle)).tolist()


def _changes(workload: Workload, attempts: Sequence[Sequence[Attempt]]) -> Iterator[_Change]:
    cluster, width = workload.cluster, workload.cluster.accelerators_per_server
    for index, (job, own) in enumerate(zip(workload.jobs, attempts, strict=True)):
        yield job.submit_s, index, +1, (), 0
        for each in own:
            slots = min(width, job.accelerators)
            yield each.started_s, index, -1, each.servers, slots
            yield each.released_s, index, int(each.is_interrupted), each.servers, -slots
    for fault in (each for each in workload.faults or () if not each.link):
        in_rack = (n for n, rack in enumerate(cluster.rack_of) if rack == fault.rack)
        servers = list(in_rack) if fault.server is None else [fault.server]
        yield fault.out_s, -1, 0, servers, width
        yield fault.back_s, -1, 0, servers, -width
