"""Which racks can hold one job together, when links are down.

Two racks reach each other if each has a working way up to a spine that has a way down to the other.
That is not transitive: two racks that have lost different spines may both reach a third. An
*island* is a set of racks that all reach each other. Islands may overlap.

They are found by starting from all racks, and splitting each set that holds a rack together with
some that it cannot reach. There can be exponentially many, so only the largest are kept.
"""

import numpy as np

from hocket.planner.compiled import Flags, Ints

MOST_ISLANDS = 64


def islands_of(link_down: Flags, sizes: Ints) -> Flags | None:
    """[island, rack], given [rack, spine, direction]. None if all racks reach each other.

    A rack that is on no island can hold only jobs that fit within it.
    """
    if not link_down.any():
        return None
    up, down = (~link_down).transpose(2, 0, 1)
    reaches = (up @ down.T) & (down @ up.T)
    np.fill_diagonal(reaches, True)
    if reaches.all():
        return None
    islands = np.ones((1, len(sizes)), np.bool_)
    for reached in np.unique(reaches, axis=0):
        islands = _split(islands, (reaches == reached).all(axis=1), reached)
        islands = islands[np.argsort(-(islands @ sizes), kind="stable")[:MOST_ISLANDS]]
    return islands


def _split(islands: Flags, racks: Flags, reached: Flags) -> Flags:
    """So that none has both these racks and any that they do not reach, or lies within another."""
    is_torn = islands[:, racks].any(axis=1) & islands[:, ~reached].any(axis=1)
    torn = islands[is_torn]
    parts = np.concatenate([islands[~is_torn], torn & reached, torn & ~racks])
    bits = np.packbits(parts[parts.sum(axis=1) > 1], axis=1)
    is_within = ~(bits[:, None] & ~bits).any(axis=2)
    is_covered = (is_within & ~is_within.T) | np.tril(is_within, -1)
    return np.unpackbits(bits[~is_covered.any(axis=1)], axis=1, count=len(racks)).astype(np.bool_)
