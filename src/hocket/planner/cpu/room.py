"""The cores, memory and seats that CPU jobs could have on each server of one pool.

Servers are searched in *blocks*, each with a summary that says whether any of them fits a job. A
kind of job that fitted nowhere is next tried only where something was freed. So a search looks at
the servers of about one block, however large the pool is.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from itertools import chain, filterfalse, takewhile

import numpy as np
from numpy.typing import NDArray

from hocket.model.job import Request
from hocket.model.resources import SEATS, Amount, ServerSize
from hocket.model.server_set import NONE, ServerSet, joined
from hocket.planner.masks import flags_of

BLOCK = 1024
KINDS_KEPT = 8192

Numbers = NDArray[np.int64]
Kind = tuple[int, float, bool]
Barred = Sequence[Collection[int]]  # a job may have no server that is in any of these
_Found = defaultdict[int, list[int]]  # servers, by island


def kind_of(request: Request) -> Kind:
    """Jobs of one kind fit on the same servers."""
    return request.cores, request.memory_gib, request.may_run_again


class _Frontier:
    """Of some servers' free cores and memory, those that no other server beats in both."""

    def __init__(self, free: Numbers) -> None:
        cores, memory_mib = free[:2, np.argsort(-free[0])]
        memory_mib, firsts = np.unique(np.maximum.accumulate(memory_mib), return_index=True)
        self._cores: list[int] = cores[firsts].tolist()
        self._memory_mib: list[int] = memory_mib.tolist()

    def holds(self, amount: Amount) -> bool:
        at = bisect_left(self._memory_mib, amount.memory_mib)
        return at < len(self._cores) and amount.cores <= self._cores[at]


_Summary = list[tuple[ServerSize, _Frontier, _Frontier]]  # anywhere, and within the margin


@lru_cache(KINDS_KEPT)
def _need(size: ServerSize, kind: Kind, slots: int) -> tuple[Amount, bool]:
    """What a job holds on such a server, and whether it must keep to the margin."""
    cores, memory_gib, may_run_again = kind
    return size.held(cores, memory_gib, slots), not may_run_again


class Room:
    """Servers are numbered within the pool. An array has rows for cores, MiB and seats."""

    def __init__(self, declared: ServerSize) -> None:
        self._declared = declared
        self.islands: list[list[int]] = []  # by server, those that it is on; empty if all is one
        self._sizes = {declared: 0}  # numbered
        self._size_of = np.zeros(0, np.int64)
        self._usable = np.zeros(0, np.bool_)
        self._beside_trainings = np.zeros((3, 0), np.int64)
        self._taken = np.zeros((3, 0), np.int64)  # of that, by CPU jobs
        self._margin = np.zeros((3, 0), np.int64)  # less what the jobs that keep to it hold
        self._summaries: dict[int, _Summary] = {}  # by block, until it changes
        self._releases = 0  # so far; the next two say how many there had been
        self._released: dict[int, int] = {}  # by block, oldest first
        self._missed: dict[Kind, int] = {}
        self._next_block = 0
        self.effort = 0  # ever, in blocks whose servers were looked through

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
        self._summaries, self._missed = {}, {}

    def set_usable(self, server: int, usable: bool) -> None:
        self._usable[server] = usable
        self._note_release([server // BLOCK])

    def usable_but(self, servers: ServerSet) -> int:
        return int(np.count_nonzero(self._usable & ~flags_of(servers, len(self._usable))))

    def could_hold(self, requests: Iterable[Request]) -> bool:
        """All at once, if the usable servers were empty and as small as the smallest."""
        return self.servers_for(requests) <= self.usable_but(NONE)

    def servers_for(self, requests: Iterable[Request]) -> int:
        """The fewest such servers that hold them all, or else more than there are."""
        in_use, size = set(np.unique(self._size_of[self._usable]).tolist()), self._declared
        for each in (it for it, index in self._sizes.items() if index in in_use):
            size = size.capped(each.cores, each.memory_gib)
        jobs = [(it.servers, it.cores, it.memory_gib) for it in requests]
        counts = range(self.usable_but(NONE) + 1)
        return bisect_left(counts, True, key=lambda count: size.fit_side_by_side(count, jobs))

    def find_all(self, jobs: Sequence[tuple[Request, Barred]]) -> dict[str, list[int]] | None:
        """By job, servers on which all could start now. Those with the least choice go first."""
        in_order = sorted(jobs, key=lambda job: -sum(map(len, job[1])))
        largest_first = sorted(in_order, key=lambda job: (-job[0].cores, -job[0].memory_gib))
        found = self._find_in_turn(in_order)
        return found if found or largest_first == in_order else self._find_in_turn(largest_first)

    def _find_in_turn(self, jobs: Sequence[tuple[Request, Barred]]) -> dict[str, list[int]] | None:
        found: dict[str, list[int]] = {}
        held: list[tuple[Kind, Numbers]] = []
        for request, barred in jobs:
            if not (servers := self.find(request, barred)):
                break
            found[request.name] = servers
            if len(found) < len(jobs):
                held.append((kind_of(request), np.array(servers)))
                self.hold(*held[-1], 0, +1)
        for each in held:
            self.hold(*each, 0, -1)
        return found if len(found) == len(jobs) else None

    def resize(self, servers: Sequence[int], cores: int, memory_gib: float) -> None:
        """It empties them too, since what a job holds depends on its server's size."""
        size, at = self._declared.capped(cores, memory_gib), list(servers)
        self._size_of[at] = self._sizes.setdefault(size, len(self._sizes))
        self._beside_trainings[:, at] = np.array([*size.whole, len(SEATS)])[:, None]
        self._margin[:, at] = np.array([*size.margin, len(SEATS)])[:, None]
        self._taken[:, at] = 0
        self._note_release({server // BLOCK for server in servers})

    def hold(self, kind: Kind, servers: Numbers, slots: int, sign: int) -> None:
        """A server comes once for each such job on it. With -1 they give back what they held."""
        needs, keeps_to_margin = self._needs(kind, slots, servers)
        if slots:
            np.subtract.at(self._beside_trainings.T, servers, sign * needs.T)
        else:
            np.add.at(self._taken.T, servers, sign * needs.T)
            np.subtract.at(self._margin.T, servers, (sign * needs * keeps_to_margin).T)
        blocks = set((servers // BLOCK).tolist())
        self._note_release(blocks if sign < 0 else ())
        for block in blocks:
            self._summaries.pop(block, None)

    def find(self, request: Request, barred: Barred) -> list[int] | None:
        """Servers on which it could start now."""
        found = _Found(list)
        kind, fits_somewhere, is_open = kind_of(request), False, self._unmasked(barred)
        for number in self._blocks_to_try(kind):
            if self._has_room(number, kind):
                fits_somewhere = True
                fitting = self._fitting(request, number, is_open)
                if servers := self._fill(found, fitting, request, barred):
                    self._next_block = number + 1
                    return sorted(servers)
        if len(self._missed) >= KINDS_KEPT:
            self._missed.clear()
        if not fits_somewhere:
            self._missed[kind] = self._releases
        return None

    def nearest(self, request: Request, barred: Barred, kept: Collection[int]) -> list[int] | None:
        """Servers that would hold it once the fewest CPU jobs have gone. `kept` come first."""
        needs, keeps_to_margin = self._needs(kind_of(request), 0, slice(None))
        could = self._unmasked(barred) & (self._beside_trainings >= needs).all(axis=0)
        for size, index in self._sizes.items():
            if not (request.may_run_again or size.fits_margin(_need(size, kind_of(request), 0)[0])):
                could &= self._size_of != index
        (able,) = np.nonzero(could)
        free = self._beside_trainings - self._taken
        free = np.where(keeps_to_margin, self._within_margin(free, slice(None)), free)
        lack = (needs - free) / np.maximum(needs, 1)
        lack[:, list(kept)] = -np.inf
        in_order = able[np.argsort(lack.max(axis=0)[able], kind="stable")]
        return self._fill(_Found(list), map(int, in_order), request, barred)

    def _unmasked(self, barred: Barred) -> NDArray[np.bool_]:
        """The usable servers that are in none of the masks, so that few others are tried."""
        mask = joined(*(each.mask for each in barred if isinstance(each, ServerSet)))
        return self._usable & ~flags_of(ServerSet(mask), len(self._usable))

    def _fill(
        self, found: _Found, servers: Iterable[int], job: Request, barred: Barred
    ) -> list[int] | None:
        """Adds servers, which are `_unmasked`, until one island has enough, and returns those."""
        lists = [it.few if isinstance(it, ServerSet) else it for it in barred]
        for each in filter(None, lists):
            servers = filterfalse(each.__contains__, servers)
        for server in servers:
            for island in self.islands[server] if self.islands else (0,):
                found[island].append(server)
                if len(found[island]) == job.servers:
                    return found[island]
        return None

    def _within_margin(self, free: Numbers, at: slice) -> Numbers:
        """A job that has a margin to itself may borrow further cores."""
        within = np.minimum(free, self._margin[:, at])
        within[0] = np.where(self._margin[2, at] == len(SEATS), free[0], within[0])
        return within

    def _note_release(self, blocks: Iterable[int]) -> None:
        self._releases += 1
        for block in blocks:
            self._summaries.pop(block, None)
            self._released.pop(block, None)
            self._released[block] = self._releases

    def _blocks_to_try(self, kind: Kind) -> Iterable[int]:
        if (missed := self._missed.get(kind)) is not None:
            return takewhile(lambda it: self._released[it] > missed, reversed(self._released))
        blocks = -(-len(self._usable) // BLOCK)
        return chain(range(self._next_block, blocks), range(self._next_block))

    def _has_room(self, number: int, kind: Kind) -> bool:
        if (summary := self._summaries.get(number)) is None:
            summary = self._summaries[number] = self._summarise(number)
        for size, anywhere, in_margin in summary:
            amount, keeps_to_margin = _need(size, kind, 0)
            if (in_margin if keeps_to_margin else anywhere).holds(amount):
                return True
        return False

    def _summarise(self, number: int) -> _Summary:
        at = slice(number * BLOCK, (number + 1) * BLOCK)
        free = self._beside_trainings[:, at] - self._taken[:, at]
        in_margin = self._within_margin(free, at)
        is_open = self._usable[at] & (free[0] > 0) & (free[2] > 0)
        return [
            (size, _Frontier(free[:, own]), _Frontier(in_margin[:, own]))
            for size, index in self._sizes.items()
            if (own := is_open & (self._size_of[at] == index)).any()
        ]

    def _fitting(self, request: Request, number: int, is_open: NDArray[np.bool_]) -> list[int]:
        """Of one block, best first: within the margin, then beside a training, then the fullest.

        The last server comes first among equals, since trainings are placed from the other end.
        """
        at = slice(number * BLOCK, (number + 1) * BLOCK)
        if not is_open[at].any():
            return []
        self.effort += 1
        needs, keeps_to_margin = self._needs(kind_of(request), 0, at)
        free = self._beside_trainings[:, at] - self._taken[:, at]
        fits = np.where(keeps_to_margin, self._within_margin(free, at), free) >= needs
        (able,) = np.nonzero(is_open[at] & fits.all(axis=0))
        size_of = self._size_of[at][able]
        margins = np.array([size.margin for size in self._sizes]).T[:, size_of]
        wholes = np.array([size.whole.cores for size in self._sizes])[size_of]
        overflows = ((self._taken[:2, at] + needs[:2])[:, able] > margins).any(axis=0)
        is_idle = self._beside_trainings[0, at][able] == wholes
        best = able[np.lexsort((-able, free[0, able], is_idle, overflows))] + at.start
        return list(best.tolist())

    def _needs(self, kind: Kind, slots: int, at: Numbers | slice) -> tuple[Numbers, Numbers]:
        """What it holds on each of these servers, and whether it must keep to the margin."""
        needs = (_need(size, kind, slots) for size in self._sizes)
        by_size = [(*amount, not slots, keeps_to_margin) for amount, keeps_to_margin in needs]
        table = np.array(by_size, np.int64).T[:, self._size_of[at]]
        return table[:3], table[3]
