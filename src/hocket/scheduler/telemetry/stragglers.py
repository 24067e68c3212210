"""Names the server that is nearly always the last of its job to be ready for the burst."""

from array import array
from collections import Counter
from statistics import median

LOOPS = 40
LEAST_SHARE = 0.9  # of those loops
LEAST_EXCESS = 0.03  # of its compute over the other servers'


class Stragglers:
    """Finds the straggler of one attempt, from the loops that every server has reported."""

    __slots__ = ("_excesses", "_node_ranks")

    def __init__(self) -> None:
        self._node_ranks, self._excesses = array("i"), array("d")  # of the latest loops

    def add(self, node_rank: int, longest_ms: float, others_ms: float) -> None:
        """A loop's slowest node rank, its compute, and the mean of the others'."""
        self._node_ranks.append(node_rank)
        self._excesses.append(longest_ms / others_ms - 1 if others_ms else 0.0)
        if len(self._node_ranks) > LOOPS:
            del self._node_ranks[0], self._excesses[0]

    def find(self) -> tuple[int, float] | None:
        """The straggler's node rank, and by what share its compute is longer.

        None if there is none.
        """
        for node_rank, times in Counter(self._node_ranks).most_common(1):
            loops = zip(self._node_ranks, self._excesses, strict=True)
            excess = median(excess for slowest, excess in loops if slowest == node_rank)
            if times >= LEAST_SHARE * LOOPS and excess >= LEAST_EXCESS:
                return node_rank, excess
        return None
