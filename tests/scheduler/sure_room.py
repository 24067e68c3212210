"""When time limits guarantee a job room, from the log and with none of the planner's code."""

import math
from collections.abc import Iterable
from itertools import combinations, permutations

from hocket.model.plan import Placement
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import parts
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

Claims = list[list[tuple[float, int]]]  # by server: when each task is killed, and its slots


def killed_s(job: Job, start_s: float, placement: Placement | None = None) -> float:
    spec = job.spec
    if spec.time_limit_s is None:
        return math.inf
    left_s = max(0.1, spec.time_limit_s - job.limit_used_s)
    if spec.min_accelerators:
        placement = placement or job.placement
        left_s *= spec.accelerators / (len(placement.servers) * len(placement.slots))
    return start_s + left_s + time_to_leave_s(spec)


def time_to_leave_s(spec: JobSpec) -> float:
    saves = bool(spec.stoppable or spec.after_save) and not spec.borrow
    return max(spec.grace_s, spec.save_limit_s * saves)


def claims_in(state: State, with_borrowers: bool = False) -> Claims:
    """Those of owners, with the slots that they are taking back from borrowers."""

    def claim(job: Job) -> tuple[float, int]:
        return killed_s(job, job.latest.launched_uptime_s), len(job.placement.slots)

    claims: Claims = [[] for _ in state.servers]
    for job in (job for job in state.by_state["queued"].values() if job.claim):
        at = job.claim.placement
        for number in at.servers:
            claims[number].append((killed_s(job, job.claim.ready_s, at), len(at.slots)))
    for job in (job for job in state.placed() if with_borrowers or not job.spec.borrow):
        for number in job.placement.servers:
            if not job.latest.partly_released or state.servers[number].task_of(job.id):
                claims[number].append(claim(job))
    return claims


def pool_of(state: State, job: Job) -> str:
    return state.ledger.cluster.pool(job.spec.pool).name


def may_use(state: State, spec: JobSpec, server: int) -> bool:
    """Tests write out each name that a job excludes, so that no parser is needed here."""
    cluster = state.ledger.cluster
    in_pool = cluster.pool_of(server).name == (spec.pool or cluster.pools[0].name)
    return in_pool and cluster.server_name(server) not in (spec.exclude or "").split(",")


def excludes_most(state: State, job: Job) -> bool:
    cluster, pool = state.ledger.cluster, pool_of(state, job)
    own = [number for number in range(cluster.servers) if cluster.pool_of(number).name == pool]
    return 2 * sum(may_use(state, job.spec, number) for number in own) < len(own)


def open_to(state: State, job: Job) -> list[int]:
    usable = (number for number, server in enumerate(state.servers) if server.usable)
    return [n for n in usable if may_use(state, job.spec, n) and is_large_enough(state, job, n)]


def is_large_enough(state: State, job: Job, server: int) -> bool:
    return (job.spec.memory_gib or 0) <= (state.servers[server].machine.memory_gib or math.inf)


def reach_each_other(state: State, servers: Iterable[int]) -> bool:
    cluster, gbps = state.ledger.cluster, state.ledger.link_gbps
    topology = cluster.topology
    return all(
        any(
            all(gbps.get(link) != 0 for link in topology.links_on(one, other, path))
            for path in range(topology.paths(one, other))
        )
        for one, other in permutations(cluster.racks_of(servers), 2)
    )


def most_together(state: State, servers: list[int], segment: int = 1) -> int:
    """How many of these could hold one job, in whole segments, by trying every set of racks."""
    cluster = state.ledger.cluster
    racks = range(cluster.racks)
    by_rack = ([number for number in servers if cluster.rack_of[number] == rack] for rack in racks)
    servers = [number for own in by_rack for number in own[len(own) % segment :]]
    if not state.ledger.link_gbps:
        return len(servers)
    sets = (some for size in range(cluster.racks + 1) for some in combinations(racks, size))
    each = ([number for number in servers if cluster.rack_of[number] in some] for some in sets)
    return max(len(own) for own in each if reach_each_other(state, own))


def sure_room_s(state: State, job: Job, claims: Claims) -> float:
    """By trying each moment at which a task is killed."""
    cluster, now_s = state.ledger.cluster, state.ledger.uptime_s
    pool, usable = cluster.pool(job.spec.pool), open_to(state, job)
    width, needed = pool.accelerators_per_server, pool.servers_for(job.spec.accelerators)
    if job.spec.min_accelerators:
        needed = pool.servers_for(job.sizes(cluster)[-1])
    if job.starts_with > 1:  # of a set whose parts all take whole servers of one pool
        needed = sum(pool.servers_for(it.spec.accelerators) for it in parts.unfinished(state, job))
    segment = job.spec.segment
    rest = [number for number in usable if number not in job.backoff.avoid]
    if job.backoff.avoid and most_together(state, rest, segment) >= needed:
        usable = rest

    def has_room(tasks: Iterable[tuple[float, int]], at_s: float) -> bool:
        held = sum(slots for until_s, slots in tasks if until_s > at_s)
        return width - held >= min(width, job.spec.accelerators)

    moments_s = {now_s, *(until_s for tasks in claims for until_s, _ in tasks if until_s > now_s)}
    for at_s in sorted(moments_s):
        free = [number for number in usable if has_room(claims[number], at_s)]
        if most_together(state, free, segment) >= needed:
            return at_s
    return math.inf
