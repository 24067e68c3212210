"""Places within a rack for many owners in a row. Servers are priced once, and not for each.

The owners are priced as one job, since the later ones take what the first has had evicted.
"""

import numpy as np

from hocket.planner.compiled import Flags, Ints
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.prices import cheapest_by_hole, prices_of
from hocket.planner.lending.search import WEIGHT, Site
from hocket.planner.network.features import Features
from hocket.planner.placement.placer import Candidate

LEAVING_S = 1.0  # the price of a server whose borrower leaves anyway, so that vacant ones go first


class Cheapest:
    def __init__(self, site: Site, is_open: Flags, most: Ints, wanted: int, now_s: float) -> None:
        """Of these servers, and at `most` so many of each rack. The owners want so many in all."""
        self._site, self._is_open = site, is_open
        slots, borrowers, offered = site.slots, site.borrowers, ByRack(site.slots, is_open)
        self._prices_s = prices_of(slots, borrowers, is_open, borrowers.costs_s(now_s), wanted)[0]
        self._left = np.minimum(offered.counts, most).clip(0)
        by_rack = cheapest_by_hole(self._prices_s, offered.servers, offered.counts, slots.rack_size)
        self._totals_s = by_rack.T.copy()  # by servers taken, and then by rack

    def place(self, job: Features) -> tuple[Candidate, float] | None:
        """With what its evictions cost. None if no rack holds it."""
        if job.servers > self._left.max():
            return None
        placer, totals_s = self._site.placer, self._totals_s[job.servers]
        holes = placer.holes(self._left, self._site.slots.idle_counts)
        holes.crowding[:] += totals_s[holes.rack] * (WEIGHT / job.run_s / job.servers)
        rack = (draft := placer.whole_rack(job, holes)).racks.item()
        servers = self._in_order(rack)[: job.servers]
        if job.sorted_ranks:
            servers = np.array(self._site.network.cluster.by_name(servers.tolist(), 1))
        return Candidate(draft, servers, None), totals_s.item(rack)

    def follow(self, taken: list[int], emptied: list[int]) -> None:
        """An owner has started on idle servers, and all that borrow these others are leaving."""
        rack_of = self._site.slots.rack_of
        for server in filter(self._is_open.item, taken):
            self._is_open[server], rack = False, rack_of.item(server)
            self._left[rack] = max(0, self._left.item(rack) - 1)
        self._prices_s[emptied] = LEAVING_S
        for rack in set(map(rack_of.item, (*taken, *emptied))):
            totals_s = self._prices_s[self._in_order(rack)].cumsum()
            self._totals_s[1 : len(totals_s) + 1, rack] = totals_s

    def _in_order(self, rack: int) -> Ints:
        own = np.array(list(filter(self._is_open.item, self._site.slots.idle[rack])), np.int64)
        return own[self._prices_s[own].argsort(kind="stable")]
