"""The search for the borrowers that an owner should evict.

Each of the `prices` gives a set of borrowers, and so does the cheapest that would free enough. The
owner is placed as if each set had left, and the true costs are compared. If the best is still dear,
the sets that are cheapest on the whole site are tried. Then the dearest borrower of the best is
spared, the others are taken to have gone, and the search begins again.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.prices import cheapest_by_hole, cheapest_cover, prices_of
from hocket.planner.network.senders import Network
from hocket.planner.placement.drafts import Draft
from hocket.planner.placement.pieces import Holes
from hocket.planner.placement.placer import CANDIDATES, Placer, Shape
from hocket.planner.slots import Slots

AS_GOOD = 0.05  # of its time: a place that loses no more than this beyond the best
WEIGHT = 2.0  # of what evictions cost, against the placer's guess at what later jobs would lose
TIE = 0.01  # of the prices, in the draft that seeks the best place for the network
MILD = 0.1  # likewise, once a borrower is spared
ALONE = 2  # borrowers that are tried, of those that would free enough alone
DEAR_S = 400.0  # for each of the owner's servers; about what any borrower takes to leave and load
WORTH_S = 3.0  # and for each of the pool's, since a search takes longer in a large one
SPARED = 3  # borrowers, at most
SURPLUSES = 0.0, 0.5, 1.5  # times the owner's size, that are freed beyond what it lacks
COVERED = 256  # borrowers, of which the cheapest set that frees enough is found exactly


class Option(NamedTuple):
    drafts: list[Draft]
    offered: ByRack
    evicted: Ints  # rows
    cost_s: float  # of that, in server-seconds


class Site(NamedTuple):
    slots: Slots
    borrowers: Borrowers
    network: Network
    placer: Placer

    def holes(self, offered: ByRack) -> Holes:
        """What an owner leaves of a rack is idle to later ones, whether or not it is lent."""
        return self.placer.holes(offered.counts, np.maximum(offered.counts, self.slots.idle_counts))

    def names(self, rows: Ints) -> list[str]:
        """Of those that could send between racks."""
        rows = rows[self.borrowers.rows["servers"][rows] > 1]
        return [job.request.name for job in self.borrowers.jobs_in(rows.tolist())]


class Search:
    def __init__(
        self, site: Site, shape: Shape, is_open: Flags, costs_s: Floats, order: Floats | float = 0.0
    ) -> None:
        """`order` is by server, and below 1. It settles ties within a rack."""
        self._site, self._shape, self._is_open, self._costs_s = site, shape, is_open, costs_s
        self._borrowers, self._servers = site.borrowers, shape.job.servers
        self._low_s, self._high_s = self._prices_s(is_open, costs_s)
        self._low_s += order
        self._lent = np.flatnonzero(is_open & (site.borrowers.lent > 0))
        self._missing = max(1, self._servers - int(is_open.sum()) + len(self._lent))
        self._seen: set[bytes] = set()
        self._options: list[Option] = []

    def best(self) -> Option | None:
        if (best := self._best_with(self._first_sets())) is None:
            return None
        dear_s = max(DEAR_S * self._servers, WORTH_S * self._site.slots.usable_servers)
        if self._costs_s[best.evicted].sum() < dear_s:
            return best
        best, spared = (
            self._best_with(self._cheapest_sets()),
            np.zeros(len(self._costs_s), np.bool_),
        )
        for _ in range(SPARED):
            assert best
            costs_s = self._costs_s[best.evicted] * ~spared[best.evicted]
            if costs_s.max(initial=0.0) < dear_s:
                break
            spared[best.evicted[costs_s.argmax()]], last = True, best
            if (best := self._best_with(self._sets_without(spared, last.evicted))) is last:
                break
        return best

    def _best_with(self, sets: Iterable[Ints]) -> Option | None:
        """Of all the options so far, and those that these sets of rows give."""
        for rows in sets:
            if rows.tobytes() not in self._seen:
                self._seen.add(rows.tobytes())
                self._options += filter(None, [self._option(rows)])
        options, run_s = self._options, self._shape.job.run_s
        most = min((it.drafts[0].lost for it in options), default=0.0) + AS_GOOD * self._servers
        return min(
            (each for each in options if each.drafts[0].lost <= most),
            key=lambda each: each.drafts[0].cost * run_s + WEIGHT * each.cost_s,
            default=None,
        )

    def _first_sets(self) -> Iterator[Ints]:
        costs_s, low_s = self._costs_s, self._low_s
        yield np.zeros(0, np.int64)
        if not len(self._lent):
            return
        yield from self._drafted(self._is_open, (low_s, 1.0), (self._high_s, 1.0), (low_s, TIE))
        enough = np.flatnonzero(self._freed() >= self._missing)
        for row in enough[costs_s[enough].argsort()[:ALONE]]:
            yield np.array([row])

    def _cheapest_sets(self) -> Iterator[Ints]:
        """Those that lose least for their size, wherever they are."""
        borrowers, sizes = self._borrowers, self._borrowers.rows["size"]
        each_s = np.divide(self._costs_s, sizes, np.zeros(len(sizes)), where=sizes > 0)
        lent = self._lent[each_s[borrowers.holder[self._lent]].max(axis=1).argsort(kind="stable")]
        for surplus in SURPLUSES if self._servers > 1 else ():
            yield borrowers.rows_on(lent[: self._missing + int(surplus * self._servers)])
        freed = self._freed()
        rows = np.flatnonzero(freed)
        rows = np.sort(rows[each_s[rows].argsort(kind="stable")[:COVERED]])
        yield rows[cheapest_cover(freed[rows], self._costs_s[rows], self._missing)]

    def _freed(self) -> Ints:
        """By row, the open servers that it has to itself."""
        borrowers = self._borrowers
        freed = np.bincount(borrowers.holder[self._lent, 0], minlength=len(self._costs_s))
        return np.asarray(freed * (borrowers.rows["size"] >= 1))

    def _sets_without(self, spared: Flags, evicted: Ints) -> Iterator[Ints]:
        yield evicted[~spared[evicted]]
        is_open, costs_s = self._is_open.copy(), self._costs_s.copy()
        is_open[self._borrowers.servers_of(np.flatnonzero(spared))] = False
        if is_open.sum() >= self._servers:
            costs_s[evicted] = 0.0
            low_s, high_s = self._prices_s(is_open, costs_s)
            yield from self._drafted(is_open, (low_s, 1.0), (high_s, 1.0), (low_s, MILD))

    def _drafted(self, is_open: Flags, *prices_s: tuple[Floats, float]) -> Iterator[Ints]:
        """The borrowers under the best place at each of these prices, which have weights."""
        offered, shape = ByRack(self._site.slots, is_open), self._shape
        holes, most = self._site.holes(offered), min(self._servers, int(offered.counts.max()))
        for by_server, weight in prices_s:
            by_hole = cheapest_by_hole(by_server, offered.servers, holes.idle, most)
            surcharge = by_hole * (weight * WEIGHT / shape.job.run_s)
            for draft in self._site.placer.drafts(shape, holes, 1, surcharge):
                yield self._evicted(draft, offered.by_price(by_server))

    def _option(self, rows: Ints) -> Option | None:
        site, borrowers, is_freed = self._site, self._borrowers, self._borrowers.lent == 0
        is_freed[borrowers.servers_of(rows)] = True
        offered = ByRack(site.slots, self._is_open & is_freed, self._low_s)
        if offered.counts.sum() < self._servers:
            return None
        with site.network.without(site.names(rows)):
            if not (drafts := self._drafts(site.holes(offered))):
                return None
        evicted = self._evicted(drafts[0], offered)
        wait_s = float(borrowers.rows["leave_s"][evicted].max(initial=0.0))
        cost_s = float(self._costs_s[evicted].sum()) + wait_s * self._servers
        alike = [it for it in drafts[1:] if np.isin(self._evicted(it, offered), evicted).all()]
        return Option([drafts[0], *alike], offered, evicted, cost_s)

    def _drafts(self, holes: Holes) -> list[Draft]:
        if self._servers <= holes.idle.max():
            return [self._site.placer.whole_rack(self._shape.job, holes)]
        return self._site.placer.drafts(self._shape, holes, CANDIDATES)

    def _evicted(self, draft: Draft, offered: ByRack) -> Ints:
        return self._borrowers.rows_on(offered.first(draft.racks, draft.pieces))

    def _prices_s(self, is_open: Flags, costs_s: Floats) -> tuple[Floats, Floats]:
        return prices_of(self._site.slots, self._borrowers, is_open, costs_s, self._servers)
