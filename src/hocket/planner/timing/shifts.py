"""A shift for each job of a connected part of the affinity graph, given their periods.

On a tree the walk is exact: each job begins just as the job it was reached from ends. A cycle
adds edges that the walk never looked at, and meeting them all is periodic timetabling, which is
NP-hard. Cutting one edge of the tree splits the jobs in two, and turning one side changes only
the edges across the cut. Overlap is piecewise linear in that turn, so the best one has some edge
across the cut with its arcs end to end, and there are few of those to try. What still overlaps
when no turn helps is what was cheapest to give up.

`price[j, k]` is what it costs for jobs j and k to burst together, and 0 where they have no edge.
"""

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, compiled
from hocket.planner.timing.circle import overlap_ms, small_circle_ms

MOST_ROOTS = 3
MOST_SWEEPS = 6
_NOTHING = 1e-9


@compiled
def solve_shifts(period_ms: Floats, burst_ms: Floats, price: Floats) -> Floats:
    """Walk from each job in turn and mend the cycles, until nothing overlaps; keep the best."""
    best_ms, least = np.zeros(len(period_ms)), np.inf
    for root in range(min(len(period_ms), MOST_ROOTS)):
        shift_ms, parent = walk(period_ms, burst_ms, price, root)
        _mend_cycles(period_ms, burst_ms, price, shift_ms, parent)
        cost = overlap_cost(period_ms, burst_ms, price, shift_ms)
        if cost < least - _NOTHING:
            best_ms, least = shift_ms, cost
        if least < _NOTHING or len(period_ms) == 2:
            break
    return best_ms


@compiled
def walk(period_ms: Floats, burst_ms: Floats, price: Floats, root: int) -> tuple[Floats, Ints]:
    """Shifts, and each job's parent, along the tree that takes the dearest edges first."""
    jobs = len(period_ms)
    shift_ms, parent = np.zeros(jobs), np.full(jobs, -1)
    reached = np.zeros(jobs, np.bool_)
    reached[root] = True
    for _ in range(jobs - 1):
        dearest, source, target = -1.0, 0, 0
        for j in range(jobs):
            for k in range(jobs):
                if reached[j] and not reached[k] and price[j, k] > dearest:
                    dearest, source, target = price[j, k], j, k
        shift_ms[target] = (shift_ms[source] + burst_ms[source]) % period_ms[target]
        parent[target], reached[target] = source, True
    return shift_ms, parent


@compiled
def overlap_cost(period_ms: Floats, burst_ms: Floats, price: Floats, shift_ms: Floats) -> float:
    """The sum over edges of the price times the share of time that both jobs burst."""
    cost = 0.0
    for j in range(len(period_ms)):
        for k in range(j):
            if price[j, k] > 0:
                circle_ms = small_circle_ms(period_ms[j], period_ms[k])
                both_ms = overlap_ms(circle_ms, shift_ms[k] - shift_ms[j], burst_ms[j], burst_ms[k])
                cost += price[j, k] * both_ms * circle_ms / (period_ms[j] * period_ms[k])
    return cost


@compiled
def _mend_cycles(
    period_ms: Floats, burst_ms: Floats, price: Floats, shift_ms: Floats, parent: Ints
) -> None:
    jobs = len(period_ms)
    side = np.zeros(jobs, np.bool_)
    cost = overlap_cost(period_ms, burst_ms, price, shift_ms)
    for _ in range(MOST_SWEEPS):
        before = cost
        for cut in range(2 * jobs):  # each job with all that hangs from it, and then alone
            if cost < _NOTHING:
                return
            for job in range(jobs):
                side[job] = _hangs_from(parent, job, cut) if cut < jobs else job == cut - jobs
            cost = _turn_side(period_ms, burst_ms, price, shift_ms, side, cost)
        if cost > before - _NOTHING:
            return


@compiled
def _hangs_from(parent: Ints, job: int, ancestor: int) -> bool:
    while job not in (ancestor, -1):
        job = parent[job]
    return job == ancestor


@compiled
def _turn_side(
    period_ms: Floats, burst_ms: Floats, price: Floats, shift_ms: Floats, side: Flags, cost: float
) -> float:
    """Turn one side of a cut to where it overlaps least, and return the new cost."""
    jobs = len(period_ms)
    start_ms, trial_ms = shift_ms.copy(), shift_ms.copy()
    for j in range(jobs):
        for k in range(jobs):
            if not side[j] or side[k] or price[j, k] == 0:
                continue
            for begin_ms in (start_ms[k] + burst_ms[k], start_ms[k] - burst_ms[j]):
                for job in range(jobs):
                    trial_ms[job] = start_ms[job] + side[job] * (begin_ms - start_ms[j])
                trial = overlap_cost(period_ms, burst_ms, price, trial_ms)
                if trial < cost - _NOTHING:
                    cost = trial
                    for job in range(jobs):
                        shift_ms[job] = trial_ms[job] % period_ms[job]
    return cost
