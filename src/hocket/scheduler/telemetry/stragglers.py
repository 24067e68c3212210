"""Names the server that is nearly always the last of its job to be ready for the burst.

A longer compute alone does not show that. A server that leaves a slow burst first waits for the
others in its next collective, and its gate counts that as compute. So it must also be ready later
by the clock, and by more than the job's bursts have slowed. See journal/say-what-is-known.md.
"""

import math
from array import array
from collections import Counter
from statistics import median
from typing import NamedTuple

LOOPS = 40
LEAST_SHARE = 0.9  # of those loops
LEAST_EXCESS = 0.03  # of its compute over the other servers'
SMOOTHING = 0.1  # the weight of the latest loop in the mean burst
LOOPS_A_LOOK = 10
LASTING_MS = 30_000.0  # for which a server must have been named, before anything is done about it


class LastingLag(NamedTuple):
    node_rank: int
    slower_by: float
    from_the_start: bool


class Stragglers:
    """Finds the straggler of one attempt, from the loops that every server has reported."""

    def __init__(self, servers: int) -> None:
        self._most_at_once = 1 if servers < 4 else 2
        self._node_ranks = array("i")  # this and the next two: of the latest loops
        self._delays_ms, self._others_ms = array("d"), array("d")
        self.lasting: LastingLag | None = None
        self._loops, self._looped_ms = 0, 0.0
        self._named: int | None = None  # at the last look
        self._since = 0, 0.0  # the loops, and their time, when that changed
        self.burst_ms, self.best_burst_ms = 0.0, math.inf  # the recent mean, and its lowest ever

    def add(self, node_rank: int, delay_ms: float, others_ms: float, burst_ms: float) -> None:
        """A loop's slowest node rank, its delay, the others' mean compute, the shortest burst."""
        self.burst_ms += (SMOOTHING if self._node_ranks else 1) * (burst_ms - self.burst_ms)
        self._node_ranks.append(node_rank)
        self._delays_ms.append(delay_ms)
        self._others_ms.append(others_ms)
        if len(self._node_ranks) >= LOOPS // 2:  # by then an unusual first burst has faded
            self.best_burst_ms = min(self.best_burst_ms, self.burst_ms)
        if len(self._node_ranks) > LOOPS:
            del self._node_ranks[0], self._delays_ms[0], self._others_ms[0]
        self._loops += 1
        self._looped_ms += others_ms + delay_ms + burst_ms
        if self._loops % LOOPS_A_LOOK == 0:
            self._look()

    def _look(self) -> None:
        found = self.find()
        if (named := found and found[0]) != self._named:
            self._named, self._since = named, (self._loops, self._looped_ms)
        loops, since_ms = self._since
        has_lasted = self._looped_ms - since_ms >= LASTING_MS
        self.lasting = LastingLag(*found, loops < 2 * LOOPS) if found and has_lasted else None

    def find(self) -> tuple[int, float] | None:
        """The straggler's node rank, and by what share its compute is longer, if there is one.

        Two that are about as slow take turns at being last. The first of them is named then.
        """
        counts = Counter(self._node_ranks).most_common(self._most_at_once)
        if counts and counts[0][1] >= LEAST_SHARE * LOOPS:
            del counts[1:]
        if sum(times for _, times in counts) < LEAST_SHARE * LOOPS:
            return None
        node_rank = min(node_rank for node_rank, _ in counts)
        loops = zip(self._node_ranks, self._delays_ms, strict=True)
        delay_ms = median(delay_ms for slowest, delay_ms in loops if slowest == node_rank)
        excess = delay_ms / (median(self._others_ms) or math.inf)
        is_its_own = delay_ms > self.burst_ms - self.best_burst_ms
        return (node_rank, excess) if excess >= LEAST_EXCESS and is_its_own else None
