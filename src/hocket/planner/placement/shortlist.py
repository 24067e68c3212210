"""Which holes are worth pricing for a job, so that the work follows the job and not the site.

Pods come first: the cheapest few that hold all of the job, and the roomiest of the others. Then, if
there are many racks in those, the cheapest and an even sample of the rest, which has the small
holes that complete a job. Enough is always kept for the job, if there was enough.
"""

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.placement.pieces import Holes

PODS = 4  # of each kind, at least
RACKS = 64  # likewise
PLENTY = 2  # times the job's servers, in the pods that it would be split over, and in racks
PIECE = 0.1  # servers: what a piece is guessed to cost, and as much again in a rack with full links


@compiled
def guessed_prices(peak: Floats, holes: Holes, taken: Ints, cost: Floats) -> Floats:
    """Of each server, if so many are taken from each hole, at this cost beside collisions."""
    each = holes.crowding.copy()
    for hole, rack in enumerate(holes.rack):
        price = cost[hole] + PIECE * (1 + peak[rack].mean())
        if len(holes.stranded):
            idle = holes.idle[hole]
            price += holes.stranded[idle - taken[hole]] - holes.stranded[idle]
        each[hole] += price / max(1, taken[hole])
    return each


@compiled
def shortlist(pod: Ints, idle: Ints, each: Floats, servers: int) -> Ints:
    """Holes, in order of pod. `each` is a guess at what a server would cost in each."""
    if not len(pod):
        return pod
    order = np.argsort(each, kind="mergesort")
    room, cost = np.zeros(pod.max() + 1, np.int64), np.zeros(pod.max() + 1)
    for hole in order:
        cost[pod[hole]] += each[hole] * min(idle[hole], max(0, servers - room[pod[hole]]))
        room[pod[hole]] += idle[hole]
    is_chosen, whole, parts, found = np.zeros(len(room), np.bool_), 0, 0, 0
    for one in np.argsort(cost, kind="mergesort"):
        if room[one] >= servers and whole < PODS:
            is_chosen[one], whole = True, whole + 1
    for one in np.argsort(-room, kind="mergesort"):
        if room[one] < servers and (parts < PODS or (not whole and found < PLENTY * servers)):
            is_chosen[one], parts, found = True, parts + 1, found + room[one]
    is_kept, seen, kept = np.zeros(len(pod), np.bool_), np.zeros_like(room), np.zeros_like(room)
    count = np.bincount(pod)
    for hole in order:
        one = pod[hole]
        is_cheap = seen[one] < RACKS or kept[one] < PLENTY * servers
        is_sampled = seen[one] % (count[one] // RACKS + 1) == 0
        is_kept[hole] = is_chosen[one] and idle[hole] > 0 and (is_cheap or is_sampled)
        seen[one], kept[one] = seen[one] + 1, kept[one] + idle[hole]
    holes = np.flatnonzero(is_kept)
    return holes[np.argsort(pod[holes], kind="mergesort")]


@compiled
def by_pod(pod: Ints, idle: Ints) -> tuple[Ints, Ints, Ints]:
    """Where each pod's holes begin and the last end, those pods, and their idle servers."""
    first, in_all, pods = np.zeros(len(pod) + 1, np.int64), np.zeros_like(idle), 0
    for hole in range(len(pod)):
        pods += hole == 0 or pod[hole] != pod[hole - 1]
        first[pods], in_all[pods - 1] = hole + 1, in_all[pods - 1] + idle[hole]
    return first[: pods + 1], pod[first[:pods]], in_all[:pods]
