"""The other replicas' clocks, by which a leader whose own is wrong dates its entries.

A greeting that was delayed makes its sender's clock look slow, and never fast. So each clock is
taken at the most that it has lately shown. The last greeting before that time counts too, since a
replica that was paused reads only old ones at first.

While a bare majority is in reach, none of them could be outvoted. Then the leader's agents have one
vote, which can only move its date towards the others'. For a few pings after its clock has stepped
they seem to agree with it, so they have no vote on whether a job must leave.
"""

from collections import defaultdict, deque
from collections.abc import Iterable

from hocket.scheduler.timeouts import CLOCKS_AGREE_S, CLOCKS_KEPT_S


class Clocks:
    def __init__(self, replicas: int) -> None:
        self._majority = replicas // 2 + 1
        # By replica: when each greeting came, and how far its date was ahead of that.
        self._heard = defaultdict[int, deque[tuple[float, float]]](deque)

    def note(self, peer: int, date_s: float, at_s: float) -> None:
        heard = self._heard[peer]
        heard.append((at_s, date_s - at_s))
        while len(heard) > 1 and heard[1][0] < at_s - CLOCKS_KEPT_S:
            heard.popleft()

    def corrected_s(
        self, own_s: float, peers: Iterable[int], at_s: float, *votes_s: float
    ) -> float:
        """This replica's date, unless most replicas say that it is later, or most earlier."""
        told_s = (at_s + max(ahead_s for _, ahead_s in self._heard[peer]) for peer in peers)
        if len(dates_s := sorted((own_s, *told_s, *votes_s))) <= self._majority:
            return own_s
        nearest_s = min(max(own_s, dates_s[-self._majority]), dates_s[self._majority - 1])
        return own_s if abs(nearest_s - own_s) <= CLOCKS_AGREE_S else nearest_s
