"""How Slurm chooses servers. `idle` has each rack's idle servers, in order."""

from collections import Counter
from collections.abc import Sequence
from itertools import chain, islice

import numpy as np
from numpy.typing import ArrayLike


def tightest_racks(idle: list[list[int]], wanted: int) -> list[int]:
    """Take the tightest rack that holds what is wanted; failing that, the emptiest, and repeat."""
    racks = [servers for servers in idle if servers]
    chosen: list[int] = []
    while (missing := wanted - len(chosen)) > 0:
        holding = [servers for servers in racks if len(servers) >= missing]
        rack = min(holding, key=len) if holding else max(racks, key=len)
        racks.remove(rack)
        chosen += rack[:missing]
    return chosen


def in_whole_segments(idle: list[list[int]], segment: int) -> list[list[int]]:
    return idle if segment == 1 else [rack[: len(rack) - len(rack) % segment] for rack in idle]


def tightest_blocks(idle: list[list[int]], wanted: int, segment: int) -> list[int]:
    """As `topology/block`: each segment in the tightest rack that holds it."""
    racks = in_whole_segments(sorted(idle, key=len), segment)
    return in_order(list(islice(chain.from_iterable(racks), wanted)), segment)


def in_order(servers: list[int], segment: int) -> list[int]:
    """By number, as far as that keeps each segment together."""
    runs = sorted(servers[at : at + segment] for at in range(0, len(servers), segment))
    return list(chain.from_iterable(runs))


def tree_racks(idle: list[list[int]], pod_of: Sequence[int], wanted: int) -> list[int]:
    """As `topology/tree`: a rack at a time, the best fit among those near the ones it has."""
    racks = [rack for rack, servers in enumerate(idle) if servers]
    in_pod, picked = Counter[int](), Counter[int]()
    for rack in racks:
        in_pod[pod_of[rack]] += len(idle[rack])

    def beats(rack: int, kept: int, missing: int) -> bool:
        pod, kept_pod = pod_of[rack], pod_of[kept]
        free, kept_free = len(idle[rack]), len(idle[kept])
        if pod != kept_pod and max(free, kept_free) < missing:
            free, kept_free = in_pod[pod], in_pod[kept_pod]
        if picked[pod] > picked[kept_pod] and free >= missing:
            return True
        is_better = _misfit(free, missing) < _misfit(kept_free, missing)
        return picked[pod] >= picked[kept_pod] and is_better

    chosen: list[int] = []
    while (missing := wanted - len(chosen)) > 0:
        best = racks[0]
        for rack in racks:
            if beats(rack, best, missing):
                best = rack
        racks.remove(best)
        picked[pod_of[best]] += 1
        in_pod[pod_of[best]] -= len(idle[best])
        chosen += idle[best][:missing]
    return sorted(chosen)


def nested_racks(pods: list[list[list[int]]], wanted: int, by_racks: bool) -> list[int]:
    """The emptiest pods until one holds the rest, and then the tightest that does.

    With `by_racks`, that is the tightest of those that hold the rest in the fewest racks.
    """
    free = {pod: sum(map(len, racks)) for pod, racks in enumerate(pods)}
    chosen: list[list[int]] = []
    while max(free.values()) < wanted:
        emptiest = max(free, key=free.__getitem__)
        chosen += pods[emptiest]
        wanted -= free.pop(emptiest)

    def looseness(pod: int) -> tuple[int, int]:
        racks = fewest_holding([len(rack) for rack in pods[pod]], wanted) if by_racks else 0
        return racks, free[pod]

    last = min((pod for pod in free if free[pod] >= wanted), key=looseness)
    chosen += [tightest_racks(pods[last], wanted)]
    return list(chain.from_iterable(chosen))


def fewest_holding(counts: ArrayLike, wanted: int) -> int:
    """How many of these it takes, the largest first. One more than there are if all are too few."""
    return int(np.sort(counts)[::-1].cumsum().searchsorted(wanted)) + 1


def _misfit(free: int, wanted: int) -> tuple[bool, int]:
    return free < wanted, abs(free - wanted)
