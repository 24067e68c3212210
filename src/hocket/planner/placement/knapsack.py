"""The cheapest set of pieces that adds up to a job. Costs are by hole and by servers taken.

With pods there are two knapsacks, one within the other. The first says what any number of servers
would cost in each pod, and the second shares the job out between the pods.
"""

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled

MOST_STEPS = 20_000_000  # of an exact search, which take about 10 ms
EXACT = 2  # beyond that, only so many of the largest pieces' worth of a job is placed exactly


@compiled
def cheapest_pieces(costs: Floats, idle: Ints, servers: int) -> Ints:
    """The servers to take from each hole; all 0 if there is no way."""
    pieces, holes = np.zeros(len(idle), np.int64), np.arange(len(idle))
    if np.minimum(idle, servers).sum() * servers > MOST_STEPS:
        holes = _take_the_cheapest(costs, idle, servers, pieces)
    missing = servers - pieces.sum()
    least, choice = _search(costs, idle, holes, missing)
    if least[missing] == np.inf:
        return np.zeros_like(pieces)
    for index in range(len(holes) - 1, -1, -1):
        pieces[holes[index]] = choice[index, missing]
        missing -= choice[index, missing]
    return pieces


@compiled
def cheapest_in_pods(
    costs: Floats, idle: Ints, first: Ints, pod_costs: Floats, servers: int
) -> Ints:
    """Likewise. Pod p has the holes from `first[p]` up to `first[p + 1]`."""
    in_all, most = np.full_like(pod_costs, np.inf), np.zeros(len(pod_costs), np.int64)
    for pod in range(len(pod_costs)):
        holes = np.arange(first[pod], first[pod + 1])
        most[pod] = min(servers, idle[holes].sum())
        least, _ = _search(costs, idle, holes, most[pod])
        for taken in range(most[pod] + 1):
            in_all[pod, taken] = least[taken] + pod_costs[pod, taken]
    pieces = np.zeros(len(idle), np.int64)
    for pod, taken in enumerate(cheapest_pieces(in_all, most, servers)):
        holes = np.arange(first[pod], first[pod + 1])
        _, choice = _search(costs, idle, holes, taken)
        for index in range(len(holes) - 1, -1, -1):
            pieces[holes[index]] = choice[index, taken]
            taken -= choice[index, taken]
    return pieces


@compiled
def _search(costs: Floats, idle: Ints, holes: Ints, servers: int) -> tuple[Floats, Ints]:
    """The least cost of each total, and [hole among these, total so far]: what that hole gives."""
    least, reached = np.full(servers + 1, np.inf), 0
    least[0] = 0
    choice = np.zeros((len(holes), servers + 1), np.int64)
    for index, hole in enumerate(holes):
        before = least[: reached + 1].copy()
        for taken in range(1, min(servers, idle[hole]) + 1):
            price = costs[hole, taken]
            for total in range(min(reached, servers - taken) + 1 if price < np.inf else 0):
                if before[total] + price < least[total + taken]:
                    least[total + taken], choice[index, total + taken] = (
                        before[total] + price,
                        taken,
                    )
        reached = min(servers, reached + idle[hole])
    return least, choice


@compiled
def _take_the_cheapest(costs: Floats, idle: Ints, servers: int, pieces: Ints) -> Ints:
    """Fill in most of a wide job, by cost for each server. Returns the holes for the rest."""
    best, most = np.zeros_like(idle), np.zeros_like(idle)
    each = np.full(len(idle), np.inf)
    for hole in range(len(idle)):
        for taken in range(1, min(servers, idle[hole]) + 1):
            if costs[hole, taken] < np.inf:
                most[hole] = taken
                if costs[hole, taken] <= each[hole] * taken + 1e-9:
                    each[hole], best[hole] = costs[hole, taken] / taken, taken
    order, spare, exact = (
        np.argsort(each, kind="mergesort"),
        most.sum() - servers,
        EXACT * most.max(),
    )
    begin = 0
    while begin < len(order) and servers - most[order[begin]] >= exact:
        hole, begin = order[begin], begin + 1
        pieces[hole] = best[hole] if most[hole] - best[hole] <= spare else most[hole]
        spare, servers = spare - most[hole] + pieces[hole], servers - pieces[hole]
    end, offered = begin, 0
    while end < len(order) and offered < max(2 * servers, MOST_STEPS // servers):
        offered, end = offered + most[order[end]], end + 1
    return order[begin:end]
