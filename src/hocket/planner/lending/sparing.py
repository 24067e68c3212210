"""Where an owner goes when some of the servers that it may have are lent.

It has first accepted a place as if there were no borrowers. Of the places that are as good for the
network, it takes the one for which the borrowers lose least: see `search`. That holds too where
other jobs are stopped for it, and where it is moved or replaces a broken server.
"""

from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import NamedTuple

import numpy as np

from hocket.model.server_set import ServerSet
from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.lending.borrowers import NOBODY, Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.lending.prices import prices_of
from hocket.planner.lending.search import Search, Site
from hocket.planner.network.senders import Network
from hocket.planner.placement.drafts import Draft
from hocket.planner.placement.placer import Candidate, Placer, Shape
from hocket.planner.slots import Slots, as_array

SHARED_TRIED = 32  # part-used servers, for a job that is smaller than one


class Spared(NamedTuple):
    draft: Draft
    servers: tuple[int, ...]
    cost_s: float  # of its evictions


class Sparer:
    def __init__(
        self, slots: Slots, borrowers: Borrowers, network: Network, placer: Placer
    ) -> None:
        self._slots, self._borrowers = slots, borrowers
        self._network, self._placer = network, placer
        self.site = Site(slots, borrowers, network, placer)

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

    def evicts(self, server: int, accelerators: int) -> bool:
        """Whether a small job needs lent slots there."""
        if not self._borrowers.lent[server]:
            return False
        holders = self._borrowers.holder[server, list(self._slots.free_slots(server))]
        return int(np.count_nonzero(holders == NOBODY)) < accelerators

    def cost_on_s(self, server: int, accelerators: int, now_s: float) -> float:
        costs_s = self._borrowers.costs_s(now_s)
        return self._borrowers.cheapest_slots(server, accelerators, costs_s)[0]

    def has_vacant_server_but(self, servers: ServerSet) -> bool:
        vacant = self._borrowers.vacant()
        vacant[as_array(servers)] = False
        return bool(vacant.any())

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
        return self._prices_s(self._slots.is_idle, self._borrowers.costs_s(now_s), wanted)

    def place(
        self, shape: Shape, accelerators: int, is_open: Flags, most: Ints, now_s: float
    ) -> Candidate | None:
        """On those servers, and on at `most` so many of each rack."""
        costs_s, job = self._borrowers.costs_s(now_s), shape.job
        if (over := np.flatnonzero((offered := ByRack(self._slots, is_open)).counts > most)).size:
            offered = ByRack(self._slots, is_open, self._prices_s(is_open, costs_s, job.servers))
            is_open[[it for rack in over.tolist() for it in offered[rack][most[rack] :]]] = False
        if accelerators < self._slots.width:
            return self._on_a_new_server(shape, accelerators, is_open, costs_s)
        if (best := Search(self.site, shape, is_open, costs_s).best()) is None:
            return None
        with self._network.without(self.site.names(best.evicted)):
            candidate = self._placer.best(shape, best.drafts, best.offered)
            return self._placer.sortable(shape, candidate, best.offered.counts, best.offered)

    def draft(self, shape: Shape, offered: Sequence[list[int]], now_s: float) -> Spared | None:
        """On these servers, which are by rack. Of a rack's equals, the first are taken."""
        servers = np.fromiter(chain(*offered), np.int64)
        order, costs_s = np.zeros(len(self._slots.rack_of)), self._borrowers.costs_s(now_s)
        is_open = np.zeros(len(order), np.bool_)
        is_open[servers], order[servers] = True, np.arange(len(servers)) / len(servers)
        if (best := Search(self.site, shape, is_open, costs_s, order).best()) is None:
            return None
        taken = best.offered.first((draft := best.drafts[0]).racks, draft.pieces)
        return Spared(draft, tuple(taken.tolist()), best.cost_s)

    def _on_a_new_server(
        self, shape: Shape, accelerators: int, is_open: Flags, costs_s: Floats
    ) -> Candidate | None:
        borrowers, prices_s = self._borrowers, self._prices_s(is_open, costs_s, 1)
        if (is_free := is_open & (borrowers.vacant_slots() >= accelerators)).any():
            is_part_used = is_free & (borrowers.lent > 0)
            offered = ByRack(self._slots, is_part_used if is_part_used.any() else is_free)
            return self._placer.within_a_rack(shape.job, self.site.holes(offered), offered)
        servers = np.flatnonzero(is_open)
        server = self._cheapest_of(
            iter(servers[prices_s[servers].argsort()].tolist()), accelerators, costs_s
        )
        return None if server is None else Candidate.on_one_server(server)

    def _prices_s(self, is_open: Flags, costs_s: Floats, wanted: int) -> Floats:
        return prices_of(self._slots, self._borrowers, is_open, costs_s, wanted)[0]
