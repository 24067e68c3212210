"""Which racks can hold one job together, when links are down.

Two racks reach each other if each has a working way up to a spine that has a way down to the other.
That is not transitive: two racks that have lost different spines may both reach a third. An
*island* is a set of racks that all reach each other. Islands may overlap.

Listing them all could take very long, so a few are grown greedily, from the largest racks.
"""

import numpy as np

from hocket.planner.compiled import Flags, Ints

MOST_ISLANDS = 16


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
    order = np.lexsort((-sizes, -(reaches @ sizes))).tolist()
    islands, is_covered = list[Flags](), reaches.sum(axis=1) == 1
    for seed in order:
        if not is_covered[seed] and len(islands) < MOST_ISLANDS:
            island = reaches[seed].copy()
            for rack in order:
                if island[rack]:
                    island &= reaches[rack]
            islands.append(island)
            is_covered |= island
    return np.array(islands, np.bool_).reshape(-1, len(sizes))
