"""Some of a site's servers, listed by rack only for the few racks that are asked about."""

from collections.abc import Sequence
from copy import copy
from typing import Any

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, compiled
from hocket.planner.slots import Slots


class ByRack(Sequence[list[int]]):
    def __init__(self, slots: Slots, among: Flags, prices: Floats | None = None) -> None:
        """With `prices`, which are by server, each rack's cheapest come first."""
        self._prices = prices
        self.servers, self.counts = _listed(slots.by_rack, slots.rack_of, among, len(slots.idle))
        self._ends = self.counts.cumsum()

    def __len__(self) -> int:
        return len(self.counts)

    def __getitem__(self, rack: Any) -> Any:
        own = self.servers[self._ends[rack] - self.counts[rack] : self._ends[rack]]
        if self._prices is not None:
            own = own[self._prices[own].argsort(kind="stable")]
        return own.tolist()

    def first(self, racks: Ints, taken: Ints) -> Ints:
        """So many of each of these racks."""
        prices = np.zeros(0) if self._prices is None else self._prices
        return _first(self.servers, self._ends[racks], self.counts[racks], taken, prices)

    def by_price(self, prices: Floats) -> "ByRack":
        same = copy(self)
        same._prices = prices
        return same


@compiled
def _listed(by_rack: Ints, rack_of: Ints, among: Flags, racks: int) -> tuple[Ints, Ints]:
    servers, counts, found = np.empty(len(by_rack) + 1, np.int64), np.zeros(racks, np.int64), 0
    for server in by_rack:
        servers[found] = server
        found += among[server]
    for server in servers[:found]:
        counts[rack_of[server]] += 1
    return servers[:found], counts


@compiled
def _first(servers: Ints, ends: Ints, counts: Ints, taken: Ints, prices: Floats) -> Ints:
    chosen, found = np.empty(taken.sum(), np.int64), 0
    for piece, end in enumerate(ends):
        own = servers[end - counts[piece] : end]
        if len(prices):
            own = own[np.argsort(prices[own], kind="mergesort")]
        for server in own[: taken[piece]]:
            chosen[found], found = server, found + 1
    return chosen[:found]
