"""Names the server that is nearly always the last of its job to be ready for the burst."""

from collections import Counter, deque
from statistics import median

LOOPS = 40
LEAST_SHARE = 0.9  # of those loops
LEAST_EXCESS = 0.03  # of its compute over the other servers'


class Stragglers:
    """For one attempt of a job. It is told only of loops that every server has reported."""

    def __init__(self) -> None:
        self._loops: deque[tuple[int, float]] = deque(maxlen=LOOPS)

    def add(self, rank: int, longest_ms: float, others_ms: float) -> None:
        """A loop's slowest rank, its compute, and the mean of the others'."""
        self._loops.append((rank, longest_ms / others_ms - 1 if others_ms else 0.0))

    def find(self) -> tuple[int, float] | None:
        """Its rank, and by what share its compute is longer."""
        for rank, times in Counter(rank for rank, _ in self._loops).most_common(1):
            excess = median(excess for slowest, excess in self._loops if slowest == rank)
            if times >= LEAST_SHARE * LOOPS and excess >= LEAST_EXCESS:
                return rank, excess
        return None
