"""How much of the memory that trainings do not hold they give back, for CPU jobs in the margin.

Those jobs cannot run again, so no later training is given memory that they use. A training gives up
at most half of what it does not use, since one that is near its limit may need it all. A new CPU
job starts elsewhere if trainings already use its memory. No I/O.
"""

from collections.abc import Sequence
from typing import NamedTuple

_ROUNDING_GIB = 1 / 64  # the scheduler counts each job in whole MiB


class Training(NamedTuple):
    share_gib: float
    lent_gib: float  # of that
    limit_gib: float  # so far
    used_gib: float

    @property
    def spare_gib(self) -> float:
        given_gib, unused_gib = self.share_gib - self.limit_gib, self.share_gib - self.used_gib
        return min(self.lent_gib, max(0.0, given_gib, unused_gib / 2))


def limits_gib(trainings: Sequence[Training], room_gib: float) -> list[float]:
    """Their limits, as near to fitting that room as they can be."""
    excess_gib = max(0.0, sum(it.share_gib for it in trainings) - room_gib)
    spare_gib = sum(it.spare_gib for it in trainings)
    part = excess_gib and excess_gib / max(excess_gib, spare_gib)
    return [it.share_gib - part * it.spare_gib for it in trainings]


def use_too_much(trainings: Sequence[Training], room_gib: float) -> bool:
    return sum(it.used_gib for it in trainings) > room_gib + _ROUNDING_GIB
