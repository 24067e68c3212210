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

from msgspec import Struct, field

LOOPS = 40
LEAST_SHARE = 0.9  # of those loops
LEAST_EXCESS = 0.03  # of its compute over the other servers'
SMOOTHING = 0.1  # the weight of the latest loop in the mean burst
LOOPS_A_LOOK = 10
LASTING_MS = 30_000.0  # for which a server must have been named, before anything is done about it
SLOWED_BY = 1.5  # bursts that have grown so many times as long are worth telling of

_RANK, _DELAY, _OTHERS, _BURST = range(COLUMNS := 4)


class LastingLag(NamedTuple):
    node_rank: int
    slower_by: float
    from_the_start: bool


def are_plausible(loops: "array[float]", servers: int) -> bool:
    if not loops or len(loops) % COLUMNS or not math.isfinite(sum(loops)):
        return False
    node_ranks = set(loops[_RANK::COLUMNS])
    return min(node_ranks) >= 0 and max(node_ranks) < servers


class Stragglers(Struct, array_like=True, gc=False):
    """Finds the straggler of one attempt, from the loops that every server has reported."""

    servers: int
    lasting: LastingLag | None = None
    burst_ms: float = 0.0  # the recent mean
    best_burst_ms: float = math.inf  # its lowest ever
    _latest: bytearray = field(default_factory=bytearray)  # loops, as `extend` takes them
    _loops: int = 0
    _looped_ms: float = 0.0
    _named: int | None = None  # at the last look
    _none_before: int = 0  # so many loops, before which none can have been slowest often enough
    _since: tuple[int, float] = 0, 0.0  # the loops, and their time, when `_named` changed

    @property
    def bursts_ms(self) -> tuple[float, float] | None:
        """The recent mean and the best, once an unusual first burst has faded."""
        return (self.burst_ms, self.best_burst_ms) if self.best_burst_ms < math.inf else None

    def extend(self, loops: "array[float]") -> None:
        """Takes `COLUMNS` numbers for each loop.

        They are its slowest node rank, that one's delay, the others' mean compute, and the shortest
        burst.
        """
        for first in range(0, len(loops), LOOPS * COLUMNS):
            some = loops[first : first + LOOPS * COLUMNS]
            before, count = self._loops, self._loops
            mean_ms, best_ms = self.burst_ms if count else some[_BURST], self.best_burst_ms
            for burst_ms in some[_BURST::COLUMNS]:
                mean_ms += SMOOTHING * (burst_ms - mean_ms)
                count += 1
                if mean_ms < best_ms and count >= LOOPS // 2:  # an unusual first burst has faded
                    best_ms = mean_ms
            self._loops, self.burst_ms, self.best_burst_ms = count, mean_ms, best_ms
            self._looped_ms += sum(some) - sum(some[_RANK::COLUMNS])
            self._latest += some.tobytes()
            del self._latest[: -LOOPS * COLUMNS * some.itemsize]
            if count // LOOPS_A_LOOK > before // LOOPS_A_LOOK:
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
        if self._loops < self._none_before:
            return None
        latest = array("d", self._latest)
        node_ranks = latest[_RANK::COLUMNS]
        counts = Counter(node_ranks).most_common(1 if self.servers < 4 else 2)
        if counts and counts[0][1] >= LEAST_SHARE * LOOPS:
            del counts[1:]
        if (lacking := LEAST_SHARE * LOOPS - sum(times for _, times in counts)) > 0:
            self._none_before = self._loops + int(lacking)
            return None
        node_rank = min(node_rank for node_rank, _ in counts)
        loops = zip(node_ranks, latest[_DELAY::COLUMNS], strict=True)
        delay_ms = median(delay_ms for slowest, delay_ms in loops if slowest == node_rank)
        excess = delay_ms / (median(latest[_OTHERS::COLUMNS]) or math.inf)
        is_its_own = delay_ms > self.burst_ms - self.best_burst_ms
        return (int(node_rank), excess) if excess >= LEAST_EXCESS and is_its_own else None
