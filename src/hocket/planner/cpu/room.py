"""The cores, memory and seats that CPU jobs could have on each server of one pool.

Servers are searched in *blocks*, each of which remembers what did not fit until something in it is
freed. So a search looks at about one block, however large the pool is.
"""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from hocket.model.job import Request
from hocket.model.resources import SEATS, ServerSize

BLOCK = 1024
MISSES_KEPT = 4096  # by each block

Numbers = NDArray[np.int64]
Kind = tuple[int, float, bool]


def kind_of(request: Request) -> Kind:
    """Jobs of one kind fit on the same servers."""
    return request.cores, request.memory_gib, request.may_run_again


@dataclass(slots=True)
class _Block:
    most_cores: int  # that any of its usable servers has free
    most_memory_gib: float
    misses: set[Kind] = field(default_factory=set)


class Room:
    """Servers are numbered within the pool. An array has rows for cores, MiB and seats."""

    def __init__(self, declared: ServerSize) -> None:
        self._declared = declared
        self._sizes = {declared: 0}  # numbered
        self._size_of = np.zeros(0, np.int64)
        self._usable = np.zeros(0, np.bool_)
        self._beside_trainings = np.zeros((3, 0), np.int64)
        self._taken = np.zeros((3, 0), np.int64)  # of that, by CPU jobs
        self._margin = np.zeros((3, 0), np.int64)  # less what the jobs that keep to it hold
        self._blocks: dict[int, _Block] = {}
        self._next_block = 0

    def add_servers(self, count: int, usable: bool) -> None:
        whole, margin = (
            np.tile(np.array([*amount, len(SEATS)])[:, None], count)
            for amount in (self._declared.whole, self._declared.margin)
        )
        self._size_of = np.append(self._size_of, np.zeros(count, np.int64))
        self._usable = np.append(self._usable, np.full(count, usable))
        self._beside_trainings = np.hstack([self._beside_trainings, whole])
        self._taken = np.hstack([self._taken, 0 * whole])
        self._margin = np.hstack([self._margin, margin])
        self._blocks.clear()

    def set_usable(self, server: int, usable: bool) -> None:
        self._usable[server] = usable
        self._blocks.pop(server // BLOCK, None)

    def resize(self, servers: Sequence[int], cores: int, memory_gib: float) -> None:
        """They must hold nothing, since what a job holds depends on its server's size."""
        size, at = self._declared.capped(cores, memory_gib), list(servers)
        self._size_of[at] = self._sizes.setdefault(size, len(self._sizes))
        self._beside_trainings[:, at] = np.array([*size.whole, len(SEATS)])[:, None]
        self._margin[:, at] = np.array([*size.margin, len(SEATS)])[:, None]
        self._blocks.clear()

    def hold(self, request: Request, servers: Numbers, slots: int, sign: int) -> None:
        """With -1 it gives back what it held."""
        needs, keeps_to_margin = self._needs(request, slots, servers)
        if slots:
            self._beside_trainings[:, servers] -= sign * needs
        else:
            self._taken[:, servers] += sign * needs
            self._margin[:, servers] -= sign * needs * keeps_to_margin
        for block in np.unique(servers // BLOCK).tolist() if self._blocks else ():
            self._blocks.pop(block, None)

    def find(self, request: Request, barred: Sequence[Collection[int]]) -> list[int] | None:
        """Servers on which it could start now."""
        found: list[int] = []
        blocks, kind = -(-len(self._usable) // BLOCK), kind_of(request)
        for turn in range(blocks):
            block = self._blocks.get(number := (self._next_block + turn) % blocks)
            block = block or self._survey(number)
            is_large = request.memory_gib > block.most_memory_gib
            if is_large or (request.cores or 1) > block.most_cores or kind in block.misses:
                continue
            if not (fitting := self._fitting(request, number)) and len(block.misses) < MISSES_KEPT:
                block.misses.add(kind)
            if _fill(found, fitting, request.servers, barred):
                self._next_block = number + 1
                return sorted(found)
        return None

    def nearest(
        self, request: Request, barred: Sequence[Collection[int]], kept: Collection[int]
    ) -> list[int] | None:
        """Servers that would hold it once the fewest CPU jobs have gone. `kept` come first."""
        needs, keeps_to_margin = self._needs(request, 0, slice(None))
        (able,) = np.nonzero(self._usable & (self._beside_trainings >= needs).all(axis=0))
        free = self._beside_trainings - self._taken
        free = np.where(keeps_to_margin, np.minimum(free, self._margin), free)
        lack = (needs - free) / np.maximum(needs, 1)
        lack[:, list(kept)] = -np.inf
        found: list[int] = []
        in_order = able[np.argsort(lack.max(axis=0)[able], kind="stable")]
        return found if _fill(found, map(int, in_order), request.servers, barred) else None

    def _survey(self, number: int) -> _Block:
        at = slice(number * BLOCK, (number + 1) * BLOCK)
        free = self._beside_trainings[:, at] - self._taken[:, at]
        cores, memory_mib, _ = (free * (self._usable[at] & (free[2] > 0))).max(axis=1).tolist()
        return self._blocks.setdefault(number, _Block(cores, (memory_mib + 1) / 1024))

    def _fitting(self, request: Request, number: int) -> list[int]:
        """Of one block, best first: within the margin, then beside a training, then the fullest.

        The last server comes first among equals, since trainings are placed from the other end.
        """
        at = slice(number * BLOCK, (number + 1) * BLOCK)
        needs, keeps_to_margin = self._needs(request, 0, at)
        left = self._beside_trainings[:, at] - self._taken[:, at] - needs
        fits = (left >= 0) & (self._margin[:, at] >= needs * keeps_to_margin)
        (able,) = np.nonzero(self._usable[at] & fits.all(axis=0))
        size_of = self._size_of[at][able]
        margins = np.array([size.margin for size in self._sizes]).T[:, size_of]
        wholes = np.array([size.whole.cores for size in self._sizes])[size_of]
        overflows = ((self._taken[:2, at] + needs[:2])[:, able] > margins).any(axis=0)
        is_idle = self._beside_trainings[0, at][able] == wholes
        best = able[np.lexsort((-able, left[0, able], is_idle, overflows))] + at.start
        return list(best.tolist())

    def _needs(self, request: Request, slots: int, at: Numbers | slice) -> tuple[Numbers, Numbers]:
        """What it holds on each of these servers, and whether it must keep to the margin."""
        by_size = []
        for size in self._sizes:
            amount = size.held(request.cores, request.memory_gib, slots)
            by_size.append(
                (*amount, not slots, size.keeps_to_margin(amount, request.may_run_again))
            )
        table = np.array(by_size, np.int64).T[:, self._size_of[at]]
        return table[:3], table[3]


def _fill(
    found: list[int], servers: Iterable[int], wanted: int, barred: Sequence[Collection[int]]
) -> bool:
    for server in servers:
        if not any(server in each for each in barred):
            found.append(server)
            if len(found) == wanted:
                return True
    return False
