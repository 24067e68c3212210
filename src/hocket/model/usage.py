"""Decayed usage and the settings of fair share, as the scheduler and the simulator keep them.

Usage is the accelerator time that a user's jobs have held, in one pool and under one tenant. It
includes running jobs, and outlasts finished ones. Times are uptimes, which no wrong clock moves.
"""

import math

from msgspec import Struct

from hocket.model.planning import Holder, UsageCounted

DAY_S = 86_400.0
COUNT_S = 5.0  # how often usage is brought up to date
FORGOTTEN_S = 0.01  # of one accelerator: less usage than this is dropped


_CORES, _LOANS = "/cores", "/loans"


def cores_of(pool: str) -> str:
    """The cores of a pool's CPU jobs are counted like the accelerators of a pool of this name."""
    return pool + _CORES


def loans_of(pool: str) -> str:
    """Likewise what is borrowed, so that it never puts a tenant's other jobs behind."""
    return pool + _LOANS


def is_of_cores(pool: str) -> bool:
    return pool.endswith(_CORES)


class Use(Struct, array_like=True, gc=False):
    decayed_s: float = 0.0  # accelerator-seconds, as of the last count
    held: int = 0  # accelerators, now
    correction_s: float = 0.0  # for what it has taken or given back since the last count


class FairShare(Struct):
    # In simulation, fair share brought the worst tenant from 27.7 points off its share to 2.2, and
    # to 6.5 on unseen sites. It is off because it cost 1.7 points of goodput on average. Turn it on
    # where some users' backlogs keep the others waiting. See journal/fair-share.md.
    on: bool = False
    half_life_s: float = 7 * DAY_S
    max_wait_s: float = 3 * DAY_S  # for which a user's next job may be passed over
    shares: dict[str, int] = {}  # by tenant; any other has 1
    uses: dict[Holder, Use] = {}
    counted_s: float = 0.0

    def hold(self, holder: Holder, more: int, now_s: float) -> None:
        """From now on a user holds so many more accelerators, or fewer."""
        use = self.uses.setdefault(holder, Use())
        use.held += more
        use.correction_s -= more * (now_s - self.counted_s)

    def add(self, holder: Holder, more_s: float) -> None:
        """Usage for which no uptime passed."""
        self.uses.setdefault(holder, Use()).correction_s += more_s

    def correct(self, holder: Holder, size: int, more_s: float) -> None:
        """So many were held for this much longer than was counted, or less, until just now."""
        if more_s < 0:  # what is taken back has decayed meanwhile
            mean_life_s = self.half_life_s / math.log(2)
            more_s = mean_life_s * math.expm1(more_s / mean_life_s)
        self.add(holder, size * more_s)

    def count(self, now_s: float) -> None:
        """Brings usage up to date, if that is due."""
        if (passed_s := now_s - self.counted_s) < COUNT_S:
            return
        self.counted_s, kept = now_s, 0.5 ** (passed_s / self.half_life_s)
        for holder, use in list(self.uses.items()):
            new_s = use.held * passed_s + use.correction_s
            use.decayed_s, use.correction_s = max(0.0, use.decayed_s * kept + new_s), 0.0
            if not use.held and use.decayed_s < FORGOTTEN_S:
                del self.uses[holder]

    def fact(self) -> UsageCounted:
        usage_s = {holder: use.decayed_s for holder, use in self.uses.items()}
        return UsageCounted(self.on, self.half_life_s, self.max_wait_s, dict(self.shares), usage_s)
