"""Max-min fair speeds for the jobs that are bursting.

Each link has a level: the speed at which it would be full, if the jobs that are held lower
elsewhere kept their speeds and the rest rose together. Each job runs at the lowest level among its
links, its bottleneck. When levels and speeds agree, every job is at its top speed or is the fastest
on a full link, which is what max-min fair means.

A burst that begins or ends makes its links' levels stale. Working one out again may change some
speeds, which makes more links stale, and so on. The lowest level settles first, then the next, so
this ends; and it goes only as far as speeds really change, however large the component is.
"""

import math

from hocket.planner.compiled import inlined
from hocket.sim.network.agenda import schedule
from hocket.sim.network.state import BURSTING, COMPUTING, NO_LINK, State

FULL = 1 + 1e-9
SAME = 1e-9  # speeds that differ by less are equal


@inlined
def begin_burst(state: State, job: int, work_ms: float, now_ms: float) -> None:
    burst = state.bursts[job]
    burst.phase, burst.left_ms, burst.as_of_ms, burst.speed = BURSTING, work_ms, now_ms, 0.0
    join(state, job, now_ms)
    settle(state, now_ms)


@inlined
def end_burst(state: State, job: int, now_ms: float) -> None:
    burst = state.bursts[job]
    burst.phase = COMPUTING
    _unsettle_links(state, job)
    _add_demand(state, job, -burst.top_speed)
    settle(state, now_ms)


@inlined
def join(state: State, job: int, now_ms: float) -> None:
    """Put a bursting job on its links."""
    burst = state.bursts[job]
    burst.bottleneck = NO_LINK
    _add_demand(state, job, burst.top_speed)
    _follow_levels(state, job, now_ms)
    _unsettle_links(state, job)


@inlined
def settle(state: State, now_ms: float) -> None:
    stale = state.stale[0]
    while stale.first != NO_LINK:
        number = stale.first
        link = state.links[number]
        stale.first, link.stale = link.next_stale, False
        level = _level(state, number)
        if level == link.level or abs(level - link.level) < SAME:
            continue
        link.level = level
        for user in state.by_link[link.first : link.stop]:
            burst = state.bursts[user.job]
            affected = burst.bottleneck == number or level < burst.speed - SAME
            if burst.phase == BURSTING and affected and _follow_levels(state, user.job, now_ms):
                _unsettle_links(state, user.job)


@inlined
def _level(state: State, number: int) -> float:
    link = state.links[number]
    if link.demand <= FULL:
        return math.inf
    level = 0.0
    while True:
        spare, rising = 1.0, 0.0
        for user in state.by_link[link.first : link.stop]:
            burst = state.bursts[user.job]
            if burst.phase == BURSTING:
                ceiling = burst.top_speed if burst.bottleneck == number else burst.speed
                if ceiling < level:
                    spare -= user.load * ceiling
                else:
                    rising += user.load
        if rising == 0:
            return math.inf
        if spare / rising <= level:
            return level
        level = spare / rising


@inlined
def _follow_levels(state: State, job: int, now_ms: float) -> bool:
    """Set a job's speed from its links' levels, and return whether anything changed."""
    burst = state.bursts[job]
    speed, bottleneck = burst.top_speed, NO_LINK
    for edge in state.by_job[burst.first : burst.stop]:
        if state.links[edge.link].level < speed:
            speed, bottleneck = state.links[edge.link].level, edge.link
    if speed == burst.speed and bottleneck == burst.bottleneck:
        return False
    burst.left_ms = max(0.0, burst.left_ms - burst.speed * (now_ms - burst.as_of_ms))
    burst.speed, burst.bottleneck, burst.as_of_ms = speed, bottleneck, now_ms
    schedule(state, job, now_ms + burst.left_ms / speed)
    return True


@inlined
def _add_demand(state: State, job: int, speed: float) -> None:
    burst = state.bursts[job]
    for edge in state.by_job[burst.first : burst.stop]:
        state.links[edge.link].demand += edge.load * speed


@inlined
def _unsettle_links(state: State, job: int) -> None:
    burst, stale = state.bursts[job], state.stale[0]
    for edge in state.by_job[burst.first : burst.stop]:
        link = state.links[edge.link]
        if link.demand > FULL and not link.stale:
            link.stale, link.next_stale = True, NO_LINK
            if stale.first == NO_LINK:
                stale.first = edge.link
            else:
                state.links[stale.last].next_stale = edge.link
            stale.last = edge.link
