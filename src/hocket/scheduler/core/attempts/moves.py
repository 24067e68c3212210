"""Moving a job off bad hardware with no person's word: it saves, and is placed again.

The evidence may be the job's own doing, and would then follow it wherever it goes. So after two
moves that came sooner than real faults would, the time until the next grows fourfold with each.
"""

import math
from collections.abc import Collection

from hocket.scheduler.core.attempts import bad_servers, reach, vacating
from hocket.scheduler.core.state import elements, leaving, places, pools, rights
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

# A move has helped if no other is needed for so long. A server falls sick about once in 32,000 h.
HELPED_SERVER_S, LEAST_HELPED_S = 2000 * 3600.0, 900.0


def obstacle(state: State, job: Job, off: Collection[int] = ()) -> str:
    """Why the job is not moved just now, off these servers. Empty if it may be."""
    if why := leaving.way_out(state.ledger, job, "hardware").why_not:
        return why
    has_a_held_array = job.is_element and elements.array_of(state, job).state == "held"
    if has_a_held_array or rights.bars(state, job):
        return "it would be held, and not run again"
    quota = math.inf if job.spec.borrow else state.ledger.quotas.get(job.spec.tenant, math.inf)
    if state.held_by[job.spec.tenant] > quota:
        return "its tenant is over its quota, so it could not start again"
    return "" if has_a_place(state, job, off) else "too few sound servers would be left for it"


def closed_to(state: State, job: Job) -> set[int]:
    """The servers that a placed job could not have once it has saved, or that its user avoids."""
    bars = places.bars(state, job, accelerators=job.accelerators, after_s=job.leaving_s)
    until_s = ((n, bad_servers.slow_until_s(state.servers[n], job.user)) for n in state.found_slow)
    slow = {number for number, end_s in until_s if end_s > state.ledger.uptime_s}
    return slow.union(*(bar.servers for bar in bars))


def has_a_place(state: State, job: Job, off: Collection[int], at_once: bool = False) -> bool:
    """Whether its pool could hold it without these servers. `at_once`: with no other job's."""
    cluster, closed = state.ledger.cluster, closed_to(state, job).union(off)
    counters = state.counters.of_pool[cluster.pool(job.spec.pool).name]
    by_rack = (counters.idle_of_rack if at_once else counters.usable_of_rack).copy()
    for number in closed:
        server = state.servers[number]
        is_counted = server.usable and not (at_once and server.busy_slots)
        if is_counted and pools.has(cluster, job.spec, number):
            by_rack[cluster.rack_of[number]] -= 1
    for number in job.placement.servers if at_once and job.placement.slots else ():
        by_rack[cluster.rack_of[number]] += state.servers[number].usable and number not in closed
    whole = {rack: count - count % job.spec.segment for rack, count in by_rack.items()}
    return reach.most_connected(state, whole) >= job.latest.width


def move(
    state: State, job: Job, reason: str, is_repeat: bool = False, returns: bool = False
) -> None:
    """`is_repeat`: the evidence is just like that for the last move, so that one did not help.

    `returns`: the job is to start again on the same servers.
    """
    now_s, wait_s = state.ledger.uptime_s, leaving.wait_between_moves_s(job)
    long_s = max(HELPED_SERVER_S / job.latest.width, LEAST_HELPED_S, 4 * wait_s)
    has_helped = not is_repeat and now_s >= job.backoff.moved_s + long_s
    moves = 1 if has_helped else job.backoff.moves + 1
    vacating.vacate(state, job, "hardware", reason, returns)
    state.put_job(state.jobs[job.id].with_backoff(moves=moves, moved_s=now_s))
