"""Keeps what is worked out from something large, such as a wide job's peers, for all its servers.

Servers are visited in any order, so a cache that had no room for every wide job would do each job's
work anew for each of its servers. The room is therefore counted in items, and not in jobs.
"""

from collections import OrderedDict
from collections.abc import Callable, Sized
from typing import Generic, TypeVar

ITEMS_KEPT = 2 * 131_072
LEAST_KEPT = 16  # however large they are

Source = TypeVar("Source", bound=Sized)
Made = TypeVar("Made")


class Kept(Generic[Source, Made]):
    """Goes by id(), since hashing reads every item. The source is kept, so its id is not reused."""

    def __init__(self, make: Callable[[Source], Made], most_items: int = ITEMS_KEPT) -> None:
        self._make, self._room = make, most_items
        self._made = OrderedDict[int, tuple[Source, Made]]()

    def __call__(self, source: Source) -> Made:
        if known := self._made.get(id(source)):
            self._made.move_to_end(id(source))
            return known[1]
        self._made[id(source)] = source, (made := self._make(source))
        self._room -= len(source)
        while self._room < 0 and len(self._made) > LEAST_KEPT:
            self._room += len(self._made.popitem(last=False)[1][0])
        return made
