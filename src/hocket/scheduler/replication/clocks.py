"""The other replicas' clocks, by which a leader whose own is wrong dates its entries.

A greeting that was delayed makes its sender's clock look slow, and never fast. So each clock is
taken at the most that it has lately shown. The last greeting before that time counts too, since a
replica that was paused reads only old ones at first.

Nothing shows which clocks are right. So each entry also says how far the others are from its date,
and a job keeps out of others' entries by every one of them. `Ledger.calendar_by_every_clock` says
which of them must also let a job into its own.
"""

from collections import defaultdict, deque
from collections.abc import Collection, Iterable
from typing import NamedTuple

from hocket.scheduler.core.state.commands import Agreeing
from hocket.scheduler.timeouts import CLOCKS_AGREE_S, CLOCKS_KEPT_S


class Dating(NamedTuple):
    date_s: float
    other_clocks_s: tuple[float, ...]  # as in `Entry`
    agreeing: Agreeing


class Clocks:
    def __init__(self, replicas: int) -> None:
        self._replicas, self._majority = replicas, replicas // 2 + 1
        # By replica: when each greeting came, and how far its date was ahead of that.
        self._heard = defaultdict[int, deque[tuple[float, float]]](deque)

    def note(self, peer: int, date_s: float, at_s: float) -> None:
        heard = self._heard[peer]
        heard.append((at_s, date_s - at_s))
        while len(heard) > 1 and heard[1][0] < at_s - CLOCKS_KEPT_S:
            heard.popleft()

    def readings_s(self, peers: Iterable[int], at_s: float) -> list[float]:
        return [at_s + max(ahead_s for _, ahead_s in self._heard[peer]) for peer in peers]

    def corrected_s(self, own_s: float, peers: Iterable[int], at_s: float) -> float:
        """This replica's date, unless most replicas say that it is later, or most earlier."""
        if len(dates_s := sorted((own_s, *self.readings_s(peers, at_s)))) <= self._majority:
            return own_s
        nearest_s = min(max(own_s, dates_s[-self._majority]), dates_s[self._majority - 1])
        return own_s if abs(nearest_s - own_s) <= CLOCKS_AGREE_S else nearest_s

    def dating(self, own_s: float, peers: Collection[int], at_s: float) -> Dating:
        date_s = self.corrected_s(own_s, peers, at_s)
        ahead_s = (each - date_s for each in (own_s, *self.readings_s(peers, at_s)))
        others_s = tuple(sorted(it for it in ahead_s if abs(it) > CLOCKS_AGREE_S))
        if (agreeing := 1 + len(peers) - len(others_s)) == self._replicas:
            return Dating(date_s, others_s, "all")
        return Dating(date_s, others_s, "most" if agreeing >= self._majority else "few")
