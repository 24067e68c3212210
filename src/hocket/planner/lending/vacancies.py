"""What borrowers may start on. The site is read once for a call, and then follows its starts."""

import heapq
from collections.abc import Sequence
from typing import Any

import numpy as np

from hocket.model.plan import Placement
from hocket.model.server_set import ServerSet
from hocket.planner.compiled import Flags, Ints
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.masks import flags_of
from hocket.planner.slots import Slots

KEPT = 16  # sets of closed servers, for which what is left is kept up


class Vacant(Sequence[list[int]]):
    """The vacant servers that are open to some borrowers, by rack, and the part-used ones."""

    def __init__(self, slots: Slots, is_open: Flags, vacant_slots: Ints) -> None:
        self._slots, self.is_open, self._vacant_slots = slots, is_open, vacant_slots
        self.is_offered = is_open & (vacant_slots == slots.width)  # by server
        self.counts = np.bincount(slots.rack_of[self.is_offered], minlength=len(slots.idle))
        self._part_used: dict[int, list[int]] = {}  # heaps by vacant slots, some outdated

    def __len__(self) -> int:
        return len(self.counts)

    def __getitem__(self, rack: Any) -> Any:
        return list(filter(self.is_offered.item, self._slots.idle[rack]))

    def fullest(self, accelerators: int) -> int | None:
        """Of the part-used servers that have room for so many, and of equals the first."""
        for count in range(accelerators, self._slots.width):
            if (servers := self._part_used.get(count)) is None:
                found = np.flatnonzero(self.is_open & (self._vacant_slots == count))
                servers = self._part_used[count] = found.tolist()
            while servers and self._vacant_slots.item(servers[0]) != count:
                heapq.heappop(servers)
            if servers:
                return servers[0]
        return None

    def note(self, server: int, left: int) -> None:
        """A borrower has left it so many vacant slots."""
        if self.is_offered.item(server):
            self.is_offered[server] = False
            self.counts[self._slots.rack_of.item(server)] -= 1
        if left in self._part_used and self.is_open.item(server):
            heapq.heappush(self._part_used[left], server)


class Vacancies:
    def __init__(self, slots: Slots, borrowers: Borrowers, unlent: ServerSet) -> None:
        self._slots, self._unlent = slots, unlent
        self._vacant_slots = borrowers.vacant_slots()
        self._having = np.bincount(self._vacant_slots, minlength=slots.width + 1).tolist()
        self._left: dict[ServerSet, Vacant] = {}
        self.slots = int(self._vacant_slots.sum())  # in all, at first
        self.readings = 1  # of the whole site

    @property
    def most(self) -> int:
        """No borrower could have more accelerators."""
        width, having = self._slots.width, self._having
        if having[width]:
            return int(having[width]) * width
        return max((count for count in range(width) if having[count]), default=0)

    def but(self, closed: ServerSet) -> Vacant:
        if (left := self._left.get(closed)) is None:
            if len(self._left) == KEPT:
                del self._left[next(iter(self._left))]
            is_open = open_but(self._slots, closed, self._unlent)
            left = self._left[closed] = Vacant(self._slots, is_open, self._vacant_slots)
            self.readings += 1
        return left

    def take(self, placement: Placement) -> None:
        for server in placement.servers:
            had = self._vacant_slots.item(server)
            left = self._vacant_slots[server] = had - len(placement.slots)
            self._having[had] -= 1
            self._having[left] += 1
            for each in self._left.values():
                each.note(server, left)


def open_but(slots: Slots, closed: ServerSet, unlent: ServerSet) -> Flags:
    """By server."""
    return ~(flags_of(closed, len(slots.rack_of)) | flags_of(unlent, len(slots.rack_of)))
