"""How much of the memory that trainings do not hold they give back, for CPU jobs in the margin.

Those jobs cannot run again, so no later training is given memory that they use. It goes without
only what is really in use, so it can fail for that only if the server would otherwise be full.
A new CPU job starts elsewhere if trainings already use its memory. No I/O.
"""

from collections.abc import Sequence
from typing import NamedTuple

_ROUNDING_GIB = 1 / 64  # the scheduler counts each job in whole MiB


class Training(NamedTuple):
    share_gib: float
    lent_gib: float  # of that
    limit_gib: float  # so far; 0 if it is about to start
    used_gib: float


def limits_gib(trainings: Sequence[Training], room_gib: float) -> list[float]:
    """Each may take what is free of that room, and keeps what it holds or was given."""
    free_gib = room_gib - sum(it.used_gib for it in trainings)
    return [
        min(it.share_gib, max(it.used_gib + free_gib, it.share_gib - it.lent_gib, it.limit_gib))
        for it in trainings
    ]


def use_too_much(trainings: Sequence[Training], room_gib: float) -> bool:
    return sum(it.used_gib for it in trainings) > room_gib + _ROUNDING_GIB
