"""Which racks can hold one job together, when links are down.

Two racks reach each other if each has a working way up to a spine that has a way down to the other.
Between pods that way leads through a core.
That is not transitive: two racks that have lost different spines may both reach a third. An
*island* is a set of racks that all reach each other. Islands may overlap.

Racks of one pod that have lost the same links are of one *kind*. Reach is worked out between kinds,
which are few however many racks there are.

Islands are found by starting from all racks, and splitting each set that holds a rack together with
some that it cannot reach. There can be exponentially many, so only the largest are listed.
Others are then searched for, as waiting jobs need them: see `island_search`.
"""

from collections.abc import Hashable, Iterator, Mapping

import numpy as np

from hocket.planner.compiled import Flags, Ints
from hocket.planner.island_search import IslandSearch, Want

MOST_ISLANDS = 64  # that are listed, and as many that were searched for


class Islands:
    """A rack that is on no island can hold only jobs that fit within it."""

    def __init__(self, reaches: Flags, kind_of: Ints, sizes: Ints) -> None:
        """`reaches` is [kind, kind], and `kind_of` is by rack."""
        islands, self.are_all_listed = np.ones((1, len(sizes)), np.bool_), True
        for racks, reached in _with_the_same_reach(reaches, kind_of):
            islands = _split(islands, racks, reached)
            self.are_all_listed &= len(islands) <= MOST_ISLANDS
            islands = islands[np.argsort(-(islands @ sizes), kind="stable")[:MOST_ISLANDS]]
        self.known = islands  # [island, rack]
        self._listed = len(islands)
        self._search = IslandSearch(reaches[:, kind_of], kind_of.tolist())

    def most_connected(self, by_rack: Ints) -> int:
        return int((self.known @ by_rack).max(initial=by_rack.max()))

    def seek(self, wants: Mapping[Hashable, Want]) -> bool:
        """Searches a little for what no known island gives. Returns whether it found any."""
        listed, found = np.split(self.known, [self._listed])
        self.known = np.concatenate([listed, found[-MOST_ISLANDS:]])
        unmet = {
            key: want
            for key, want in wants.items()
            if want.by_rack.sum() >= want.servers > self.most_connected(want.by_rack)
        }
        new = list(self._search.find(unmet))
        self.known = np.vstack([self.known, *new])
        return bool(new)


def islands_of(link_down: Flags, core_down: Flags, pod_of: Ints, sizes: Ints) -> Islands | None:
    """Given [rack, spine, direction] and [pod, core, direction]. None if no rack is cut off."""
    if not (link_down.any() or core_down.any()):
        return None
    traits = np.column_stack([pod_of, np.packbits(link_down.reshape(len(sizes), -1), axis=1)])
    _, first, kind_of, racks = np.unique(
        traits, axis=0, return_index=True, return_inverse=True, return_counts=True
    )
    link_down, pod_of = link_down[first], pod_of[first]
    reaches = _joined(link_down)
    if len(core_down) > 1:
        to_cores = np.tile(link_down, (1, core_down.shape[1] // link_down.shape[1], 1))
        reaches = np.where(
            pod_of[:, None] == pod_of, reaches, _joined(to_cores | core_down[pod_of])
        )
    np.fill_diagonal(reaches, reaches.diagonal() | (racks == 1))
    return None if reaches.all() else Islands(reaches, kind_of.ravel(), sizes)


def _with_the_same_reach(reaches: Flags, kind_of: Ints) -> Iterator[tuple[Flags, Flags]]:
    """Some racks, and those that they reach. A rack reaches itself, if not others of its kind."""
    for kind, row in enumerate(reaches):
        racks, reached = kind_of == kind, row[kind_of]
        if row[kind]:
            yield racks, reached
        else:
            for rack in np.flatnonzero(racks):
                yield (alone := np.arange(len(racks)) == rack), reached | alone


def _joined(path_down: Flags) -> Flags:
    """[kind, kind], given [kind, path, direction]."""
    up, down = (~path_down).transpose(2, 0, 1)
    reaches = up @ down.T
    return np.asarray(reaches & reaches.T)


def _split(islands: Flags, racks: Flags, reached: Flags) -> Flags:
    """So that none has both these racks and any that they do not reach, or lies within another."""
    is_torn = islands[:, racks].any(axis=1) & islands[:, ~reached].any(axis=1)
    torn = islands[is_torn]
    parts = np.concatenate([islands[~is_torn], torn & reached, torn & ~racks])
    bits = np.packbits(parts[parts.sum(axis=1) > 1], axis=1)
    is_within = ~(bits[:, None] & ~bits).any(axis=2)
    is_covered = (is_within & ~is_within.T) | np.tril(is_within, -1)
    return np.unpackbits(bits[~is_covered.any(axis=1)], axis=1, count=len(racks)).astype(np.bool_)
