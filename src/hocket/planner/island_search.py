"""Looking for an island with enough servers for one job, where there are too many to list.

That is the clique problem, so a search can take any time, and a round may not. Each search is
therefore a generator, which goes on in later rounds, and the searches take turns. A set of racks is
an integer here, with a bit for each.
"""

from collections.abc import Hashable, Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SEARCHES_A_ROUND = 4
STEPS_A_TURN = 2_000  # each takes a few microseconds

_Flags = NDArray[np.bool_]


class Want(NamedTuple):
    by_rack: NDArray[np.int64]  # the servers that would do
    servers: int  # that must reach each other


class IslandSearch:
    def __init__(self, reaches: _Flags, kind_of: Iterable[int]) -> None:
        """`reaches` is [kind, rack], and `kind_of` is by rack."""
        by_kind = [_as_set(row) for row in reaches]
        self._reaches = [by_kind[kind] for kind in kind_of]
        self._searches: dict[Hashable, Iterator[int]] = {}  # in the order of their turns

    def find(self, wants: Mapping[Hashable, Want]) -> Iterator[_Flags]:
        """One round. New wants go first, and a search that is no longer wanted is dropped."""
        new = {key: self._search(want) for key, want in wants.items() if key not in self._searches}
        self._searches = new | {key: each for key, each in self._searches.items() if key in wants}
        for key in list(islice(self._searches, SEARCHES_A_ROUND)):
            search = self._searches.pop(key)
            afresh = self._search(wants[key])  # since servers have come free since that one began
            steps = list(islice(search, STEPS_A_TURN))
            if racks := next(filter(None, chain(steps, islice(afresh, STEPS_A_TURN))), 0):
                yield np.array([racks >> rack & 1 for rack in range(len(self._reaches))], np.bool_)
            self._searches[key] = search if steps and not racks else self._search(wants[key])

    def _search(self, want: Want) -> Iterator[int]:
        """Yields 0 for each step, and at last the racks, if there are any.

        It takes the fullest rack that is left, and later tries without it.
        """
        bits = range(int(want.by_rack.max()).bit_length())
        with_bit = [_as_set(want.by_rack >> bit & 1 > 0) for bit in bits]

        def servers_in(racks: int) -> int:
            return sum((racks & with_bit[bit]).bit_count() << bit for bit in bits)

        stack = [(0, _as_set(want.by_rack > 0))]
        while stack:
            taken, left = stack.pop()
            if servers_in(taken) >= want.servers:
                yield taken
                return
            if servers_in(taken | left) >= want.servers:
                fullest = left
                for some in reversed(with_bit):
                    fullest = fullest & some or fullest
                rack = fullest.bit_length() - 1
                left ^= 1 << rack
                stack += (taken, left), (taken | 1 << rack, left & self._reaches[rack])
            yield 0


def _as_set(racks: _Flags) -> int:
    return int.from_bytes(np.packbits(racks, bitorder="little").tobytes(), "little")
