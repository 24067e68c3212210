"""Where an owner goes when some of the servers that it may have are lent.

It has first accepted a place as if there were no borrowers. Of the places that are as good for the
network, it takes the one for which the borrowers lose least. A borrower is evicted whole, so no
price by the server is right. Two bound it: a server's share of its borrower's cost, and the share
of each rack's servers in all of that cost. Each gives a set of borrowers, and so does the cheapest
that would free enough. The job is placed as if each set had left, and the true costs are compared.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, compiled
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.network.senders import Network
from hocket.planner.placement.drafts import Draft
from hocket.planner.placement.placer import CANDIDATES, Candidate, Placer, Shape
from hocket.planner.slots import Slots

SHARED_TRIED = 32  # part-used servers, for a job that is smaller than one
AS_GOOD = 0.05  # of its time: a place that loses no more than this beyond the best
WEIGHT = 2.0  # of what evictions cost, against the placer's guess at what later jobs would lose
TIE = 0.01  # of the prices, in the draft that seeks the best place for the network
ALONE = 2  # borrowers that are tried, of those that would free enough alone


class _Option(NamedTuple):
    drafts: list[Draft]
    offered: ByRack
    evicted: list[str]
    cost_s: float  # of that, in server-seconds


class Sparer:
    def __init__(
        self, slots: Slots, borrowers: Borrowers, network: Network, placer: Placer
    ) -> None:
        self._slots, self._borrowers = slots, borrowers
        self._network, self._placer = network, placer

    def __bool__(self) -> bool:
        return bool(self._borrowers.running)

    def shared(self, servers: Iterator[int], accelerators: int, now_s: float) -> int | None:
        """The cheapest of these part-used servers for a small job, and of equals the foremost."""
        if not self:
            return next(servers, None)
        return self._cheapest_of(servers, accelerators, self._borrowers.costs_s(now_s))

    def _cheapest_of(
        self, servers: Iterator[int], accelerators: int, costs_s: Floats
    ) -> int | None:
        return min(
            islice(servers, SHARED_TRIED),
            key=lambda server: self._borrowers.cheapest_slots(server, accelerators, costs_s)[0],
            default=None,
        )

    def slots_on(self, server: int, accelerators: int, now_s: float) -> tuple[int, ...]:
        costs_s = self._borrowers.costs_s(now_s)
        return tuple(self._borrowers.cheapest_slots(server, accelerators, costs_s)[1])

    def cost_s(self, servers: Sequence[int], now_s: float) -> float:
        """Of evicting all that borrow these."""
        if not self:
            return 0.0
        return float(self._borrowers.costs_s(now_s)[self._borrowers.rows_on(servers)].sum())

    def prices_s(self, wanted: int, now_s: float) -> Floats | None:
        """By server, for a job that wants so many of the idle ones. None if none is lent."""
        if not self:
            return None
        return self._prices_s(self._slots.is_idle, self._borrowers.costs_s(now_s), wanted)[0]

    def place(
        self, shape: Shape, accelerators: int, is_open: Flags, most: Ints, now_s: float
    ) -> Candidate | None:
        """On those servers, and on at `most` so many of each rack."""
        costs_s, job = self._borrowers.costs_s(now_s), shape.job
        if (over := np.flatnonzero((offered := ByRack(self._slots, is_open)).counts > most)).size:
            offered = ByRack(self._slots, is_open, self._prices_s(is_open, costs_s, job.servers)[0])
            is_open[[it for rack in over.tolist() for it in offered[rack][most[rack] :]]] = False
        if accelerators < self._slots.width:
            return self._on_a_new_server(shape, accelerators, is_open, costs_s)
        if not (options := list(self._options(shape, is_open, costs_s))):
            return None
        least = min(each.drafts[0].lost for each in options) + AS_GOOD * job.servers
        best = min(
            (each for each in options if each.drafts[0].lost <= least),
            key=lambda each: each.drafts[0].cost * job.run_s + WEIGHT * each.cost_s,
        )
        with self._network.without(best.evicted):
            candidate = self._placer.best(shape, best.drafts, best.offered)
            return self._placer.sortable(shape, candidate, best.offered.counts, best.offered)

    def _on_a_new_server(
        self, shape: Shape, accelerators: int, is_open: Flags, costs_s: Floats
    ) -> Candidate | None:
        borrowers, prices_s = self._borrowers, self._prices_s(is_open, costs_s, 1)[0]
        if (is_free := is_open & (borrowers.vacant_slots() >= accelerators)).any():
            is_part_used = is_free & (borrowers.lent > 0)
            offered = ByRack(self._slots, is_part_used if is_part_used.any() else is_free)
            return self._placer.within_a_rack(
                shape.job, self._placer.holes(offered.counts), offered
            )
        servers = np.flatnonzero(is_open)
        server = self._cheapest_of(
            iter(servers[prices_s[servers].argsort()].tolist()), accelerators, costs_s
        )
        return None if server is None else Candidate.on_one_server(server)

    def _options(self, shape: Shape, is_open: Flags, costs_s: Floats) -> Iterator[_Option]:
        borrowers, seen = self._borrowers, set[bytes]()
        low_s, high_s = self._prices_s(is_open, costs_s, shape.job.servers)
        for rows in self._sets(shape, is_open, costs_s, (low_s, high_s)):
            if rows.tobytes() in seen:
                continue
            seen.add(rows.tobytes())
            jobs = borrowers.jobs_in(rows.tolist())
            is_freed = borrowers.lent == 0
            for job in jobs:
                is_freed[list(job.placement.servers)] = True
            offered = ByRack(self._slots, is_open & is_freed, low_s)
            if offered.counts.sum() < shape.job.servers:
                continue
            with self._network.without(job.request.name for job in jobs):
                drafts = self._drafts(shape, offered.counts)
            if drafts:
                evicted = self._evicted(drafts[0], offered)
                wait_s = float(borrowers.rows["leave_s"][evicted].max(initial=0.0))
                cost_s = float(costs_s[evicted].sum()) + wait_s * shape.job.servers
                names = [job.request.name for job in borrowers.jobs_in(evicted.tolist())]
                alike = [it for it in drafts if np.isin(self._evicted(it, offered), evicted).all()]
                yield _Option(alike, offered, names, cost_s)

    def _drafts(self, shape: Shape, counts: Ints) -> list[Draft]:
        holes = self._placer.holes(counts)
        if shape.job.servers <= counts.max():
            return [self._placer.whole_rack(shape.job, holes)]
        return self._placer.drafts(shape, holes, CANDIDATES)

    def _evicted(self, draft: Draft, offered: ByRack) -> Ints:
        pieces = zip(draft.racks.tolist(), draft.pieces.tolist(), strict=True)
        return self._borrowers.rows_on(
            [it for rack, taken in pieces for it in offered[rack][:taken]]
        )

    def _sets(
        self, shape: Shape, is_open: Flags, costs_s: Floats, prices_s: tuple[Floats, Floats]
    ) -> Iterator[Ints]:
        """Of borrowers to do without, as rows."""
        slots, borrowers, job = self._slots, self._borrowers, shape.job
        yield np.zeros(0, np.int64)
        lent = np.flatnonzero(is_open & (borrowers.lent > 0))
        if not len(lent):
            return
        offered = ByRack(slots, is_open)
        holes = self._placer.holes(offered.counts)
        most = min(job.servers, int(offered.counts.max()))
        low, high = (_cheapest(each, offered.servers, holes.idle, most) for each in prices_s)
        for by_server, by_hole in (prices_s[0], low), (prices_s[1], high), (prices_s[0], low * TIE):
            for draft in self._placer.drafts(shape, holes, 1, by_hole * (WEIGHT / job.run_s)):
                yield self._evicted(draft, offered.by_price(by_server))
        missing = max(1, job.servers - int(is_open.sum()) + len(lent))
        freed = np.bincount(borrowers.holder[lent, 0], minlength=len(costs_s))
        enough = np.flatnonzero((freed >= missing) & (borrowers.rows["size"] >= 1))
        for row in enough[costs_s[enough].argsort()[:ALONE]]:
            yield np.array([row])

    def _prices_s(self, is_open: Flags, costs_s: Floats, wanted: int) -> tuple[Floats, Floats]:
        """By server, the low and the high bound."""
        borrowers, slots = self._borrowers, self._slots
        order = ByRack(slots, is_open & (borrowers.lent > 0)).servers
        return _bounds(
            borrowers.holder,
            order,
            slots.rack_of,
            costs_s,
            borrowers.rows["servers"].copy(),
            wanted,
        )


@compiled
def _bounds(
    holder: Ints, lent: Ints, rack_of: Ints, costs_s: Floats, servers: Ints, wanted: int
) -> tuple[Floats, Floats]:
    """`lent` is in order of rack. Any borrower costs a second, so that vacant servers go first."""
    low_s, high_s = np.zeros(len(holder)), np.zeros(len(holder))
    in_rack, seen_on, first = np.zeros(len(costs_s)), np.full(len(costs_s), -1), 0
    for last in range(1, len(lent) + 1):
        if last < len(lent) and rack_of[lent[last]] == rack_of[lent[first]]:
            continue
        for server in lent[first:last]:
            in_rack[holder[server, 0]] += 1
        for server in lent[first:last]:
            for row in holder[server]:
                if row and seen_on[row] != server:
                    seen_on[row] = server
                    low_s[server] += 1 + costs_s[row] / min(servers[row], wanted)
                    high_s[server] += 1 + costs_s[row] / min(max(1, in_rack[row]), wanted)
        for server in lent[first:last]:
            in_rack[holder[server, 0]] = 0
        first = last
    return low_s, high_s


@compiled
def _cheapest(prices_s: Floats, servers: Ints, counts: Ints, most: int) -> Floats:
    """By hole and servers taken, the least that they cost. `servers` are hole by hole."""
    total_s, first = np.zeros((len(counts), most + 1)), 0
    for hole, count in enumerate(counts):
        own_s, kept = total_s[hole], 0
        for server in servers[first : first + count]:
            if kept < most or prices_s[server] < own_s[most]:
                place = kept = min(kept + 1, most)
                while place > 1 and own_s[place - 1] > prices_s[server]:
                    own_s[place], place = own_s[place - 1], place - 1
                own_s[place] = prices_s[server]
        for taken in range(2, kept + 1):
            own_s[taken] += own_s[taken - 1]
        first += count
    return total_s
