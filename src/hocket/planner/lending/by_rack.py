"""Some of a site's servers, listed by rack only for the few racks that are asked about."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.slots import Slots


class ByRack(Sequence[list[int]]):
    def __init__(self, slots: Slots, among: Flags, prices: Floats | None = None) -> None:
        """With `prices`, which are by server, each rack's cheapest come first."""
        self._prices, self.servers = prices, slots.by_rack[among[slots.by_rack]]
        self.counts: Ints = np.bincount(slots.rack_of[self.servers], minlength=len(slots.idle))
        self._ends = self.counts.cumsum()

    def __len__(self) -> int:
        return len(self.counts)

    def __getitem__(self, rack: Any) -> Any:
        own = self.servers[self._ends[rack] - self.counts[rack] : self._ends[rack]]
        if self._prices is not None:
            own = own[self._prices[own].argsort(kind="stable")]
        return own.tolist()
