"""Max-min fair speeds for the jobs that are bursting.

A link holds nobody back unless its bursting jobs would overload it at their top speeds. So when a
burst begins or ends, only the jobs that it reaches through such links can change speed. That group
is gathered and solved afresh: all its speeds rise together, and a job stops rising at its top speed
or when one of its links is full.
"""

import math

from hocket.sim.network.agenda import schedule
from hocket.sim.network.compiled import compiled
from hocket.sim.network.state import BURSTING, COMPUTING, State

FULL = 1 + 1e-9


@compiled
def begin_burst(state: State, job: int, work_ms: float, now_ms: float) -> None:
    burst = state.bursts[job]
    burst.phase, burst.left_ms, burst.as_of_ms, burst.speed = BURSTING, work_ms, now_ms, 0.0
    add_demand(state, job, burst.top_speed)
    reshare(state, enlist(state, job, 0), now_ms)


@compiled
def end_burst(state: State, job: int, now_ms: float) -> None:
    burst = state.bursts[job]
    burst.phase = COMPUTING
    jobs = 0
    for edge in state.by_job[burst.first : burst.stop]:
        link = state.links[edge.link]
        if link.demand > FULL:
            for user in state.by_link[link.first : link.stop]:
                jobs = enlist(state, user.job, jobs)
    add_demand(state, job, -burst.top_speed)
    reshare(state, jobs, now_ms)


@compiled
def add_demand(state: State, job: int, speed: float) -> None:
    burst = state.bursts[job]
    for edge in state.by_job[burst.first : burst.stop]:
        state.links[edge.link].demand += edge.load * speed


@compiled
def enlist(state: State, job: int, jobs: int) -> int:
    """Add a job to a group of `jobs` if it is bursting, and return the group's new size."""
    burst = state.bursts[job]
    if burst.phase != BURSTING or burst.rising:
        return jobs
    burst.rising = True
    state.group_jobs[jobs] = job
    return jobs + 1


@compiled
def reshare(state: State, jobs: int, now_ms: float) -> None:
    jobs, links = _gather(state, jobs)
    while jobs:
        tightest, level, links = _tightest_link(state, links)
        still_rising = 0
        before = jobs
        for job in state.group_jobs[:jobs]:
            burst = state.bursts[job]
            if burst.rising and burst.top_speed <= level:
                _settle(state, job, burst.top_speed, now_ms)
            elif burst.rising:
                state.group_jobs[still_rising] = job
                still_rising += 1
            else:
                before -= 1
        jobs = still_rising
        if jobs and jobs == before:
            link = state.links[tightest]
            for user in state.by_link[link.first : link.stop]:
                if state.bursts[user.job].rising:
                    _settle(state, user.job, level, now_ms)
    for number in state.group_links[:links]:
        state.links[number].gathered = False


@compiled
def _gather(state: State, jobs: int) -> tuple[int, int]:
    """Grow the group through overloaded links, and count its jobs and links."""
    visited = links = 0
    while visited < jobs:
        burst = state.bursts[state.group_jobs[visited]]
        visited += 1
        for edge in state.by_job[burst.first : burst.stop]:
            link = state.links[edge.link]
            if link.demand <= FULL:
                continue
            if not link.gathered:
                link.gathered, link.spare, link.rising_load = True, 1.0, 0.0
                state.group_links[links] = edge.link
                links += 1
                for user in state.by_link[link.first : link.stop]:
                    jobs = enlist(state, user.job, jobs)
            link.rising_load += edge.load
    return jobs, links


@compiled
def _tightest_link(state: State, links: int) -> tuple[int, float, int]:
    """The link that fills first and the speed at which it does. Drops links where nobody rises."""
    tightest, level, kept = -1, math.inf, 0
    for number in state.group_links[:links]:
        link = state.links[number]
        if link.rising_load < 1e-9:
            link.gathered = False
            continue
        state.group_links[kept] = number
        kept += 1
        if link.spare < level * link.rising_load:
            tightest, level = number, link.spare / link.rising_load
    return tightest, level, kept


@compiled
def _settle(state: State, job: int, speed: float, now_ms: float) -> None:
    burst = state.bursts[job]
    burst.rising = False
    for edge in state.by_job[burst.first : burst.stop]:
        link = state.links[edge.link]
        link.spare -= edge.load * speed
        link.rising_load -= edge.load
    if abs(speed - burst.speed) > 1e-12:
        burst.left_ms = max(0.0, burst.left_ms - burst.speed * (now_ms - burst.as_of_ms))
        burst.speed, burst.as_of_ms = speed, now_ms
        schedule(state, job, now_ms + burst.left_ms / speed)
