"""How Slurm chooses servers on a site with pods. `idle` has each rack's idle servers, in order."""

from collections import Counter
from collections.abc import Sequence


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


def tightest_pods(idle_by_pod: Sequence[int], wanted: int) -> list[int]:
    """The emptiest pods until one holds the rest, and last the tightest that does."""
    pods, chosen = list(range(len(idle_by_pod))), []
    while wanted > 0:
        pod = min(pods, key=lambda pod: _misfit(idle_by_pod[pod], wanted))
        pods.remove(pod)
        chosen.append(pod)
        wanted -= idle_by_pod[pod]
    return chosen


def _misfit(free: int, wanted: int) -> tuple[bool, int]:
    return free < wanted, abs(free - wanted)
