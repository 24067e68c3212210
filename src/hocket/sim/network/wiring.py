"""Which jobs are coupled by which links, worked out again when a job comes, goes or is rerouted.

Most links can be left out without changing any speed: those that their users cannot overload, and
those that always fill after some other link. That is most of what makes sharing cheap.
"""

import math

import numpy as np

from hocket.planner.compiled import Records, inlined, lean
from hocket.sim.network.sharing import FULL, join, settle
from hocket.sim.network.state import BURSTING, State


def rewire(state: State, edges: Records, now_ms: float) -> State:
    """`edges` holds every link that every running job uses, each job's edges together."""
    wired = state._replace(by_job=np.empty_like(edges), by_link=np.empty_like(edges))
    _rewire(wired, edges, now_ms)
    return wired


@lean
def _rewire(state: State, edges: Records, now_ms: float) -> None:
    for link in state.links:
        link.demand, link.dominated = 0.0, False
    for edge in edges:
        state.links[edge.link].demand += edge.load * state.bursts[edge.job].top_speed
    _index(state, edges)
    for number in range(len(state.links)):
        state.links[number].dominated = _is_dominated(state, number)
    _index(state, edges)

    for link in state.links:
        link.demand, link.level = 0.0, math.inf
    last = -1
    for edge in edges:
        if edge.job != last and state.bursts[edge.job].phase == BURSTING:
            join(state, edge.job, now_ms)
        last = edge.job
    settle(state, now_ms)


@inlined
def _index(state: State, edges: Records) -> None:
    """Sort the edges of the links that matter by job and by link."""
    for link in state.links:
        link.stop = 0
    kept, last = 0, -1
    for edge in edges:
        burst, link = state.bursts[edge.job], state.links[edge.link]
        if edge.job != last:
            last, burst.first = edge.job, kept
        if link.demand > FULL and not link.dominated:
            state.by_job[kept] = edge
            kept += 1
            link.stop += 1
        burst.stop = kept
    position = 0
    for link in state.links:
        users = link.stop
        link.first = link.stop = position
        position += users
    for edge in state.by_job[:kept]:
        link = state.links[edge.link]
        state.by_link[link.stop] = edge
        link.stop += 1


@inlined
def _is_dominated(state: State, number: int) -> bool:
    link = state.links[number]
    if link.first == link.stop:
        return False
    burst = state.bursts[state.by_link[link.first].job]
    for edge in state.by_job[burst.first : burst.stop]:
        other = state.links[edge.link]
        if edge.link != number and not other.dominated and _covers(state, edge.link, number):
            return True
    return False


@inlined
def _covers(state: State, heavier: int, lighter: int) -> bool:
    """Whether each user of one link loads the other at least as much. Both list users in order."""
    heavy, light = state.links[heavier], state.links[lighter]
    matched = light.first
    for user in state.by_link[heavy.first : heavy.stop]:
        if matched < light.stop and user.job == state.by_link[matched].job:
            matched += user.load >= state.by_link[matched].load
    return bool(matched == light.stop)
