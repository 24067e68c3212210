"""What a lent server costs an owner.

A borrower is evicted whole, so no price by the server is right. Two bound it: a server's share of
its borrower's cost, and the share of each rack's servers in all of that cost.
"""

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, compiled
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.by_rack import ByRack
from hocket.planner.slots import Slots


def prices_of(
    slots: Slots, borrowers: Borrowers, is_open: Flags, costs_s: Floats, wanted: int
) -> tuple[Floats, Floats]:
    """By server, the low and the high bound, for a job that wants so many of these servers."""
    order, servers = (
        ByRack(slots, is_open & (borrowers.lent > 0)).servers,
        borrowers.rows["servers"],
    )
    return _bounds(borrowers.holder, order, slots.rack_of, costs_s, servers.copy(), wanted)


@compiled
def _bounds(
    holder: Ints, lent: Ints, rack_of: Ints, costs_s: Floats, servers: Ints, wanted: int
) -> tuple[Floats, Floats]:
    """`lent` is in order of rack. Any borrower costs a second, so that vacant servers go first."""
    low_s, high_s = np.zeros(len(holder)), np.zeros(len(holder))
    in_rack, seen_on, first = np.zeros(len(costs_s)), np.full(len(costs_s), -1), 0
    for last in range(1, len(lent) + 1):
        if last < len(lent) and rack_of[lent[last]] == rack_of[lent[first]]:
            continue
        for server in lent[first:last]:
            in_rack[holder[server, 0]] += 1
        for server in lent[first:last]:
            for slot in range(holder.shape[1]):
                row = holder[server, slot]
                if row and seen_on[row] != server:
                    seen_on[row] = server
                    low_s[server] += 1 + costs_s[row] / min(servers[row], wanted)
                    high_s[server] += 1 + costs_s[row] / min(max(1, in_rack[row]), wanted)
        for server in lent[first:last]:
            in_rack[holder[server, 0]] = 0
        first = last
    return low_s, high_s


@compiled
def cheapest_by_hole(prices_s: Floats, servers: Ints, counts: Ints, most: int) -> Floats:
    """By hole and servers taken, the least that they cost. `servers` are hole by hole."""
    total_s, first = np.zeros((len(counts), most + 1)), 0
    for hole, count in enumerate(counts):
        own_s, kept = total_s[hole], 0
        for server in servers[first : first + count]:
            if kept < most or prices_s[server] < own_s[most]:
                place = kept = min(kept + 1, most)
                while place > 1 and own_s[place - 1] > prices_s[server]:
                    own_s[place], place = own_s[place - 1], place - 1
                own_s[place] = prices_s[server]
        for taken in range(2, kept + 1):
            own_s[taken] += own_s[taken - 1]
        first += count
    return total_s


@compiled
def cheapest_cover(sizes: Ints, costs_s: Floats, missing: int) -> Flags:
    """The cheapest of these whose sizes add up to enough, or none."""
    least_s, is_taken = np.full(missing + 1, np.inf), np.zeros((len(sizes), missing + 1), np.bool_)
    least_s[0] = 0.0
    for at, size in enumerate(sizes):
        for wanted in range(missing, 0, -1):
            cost_s = least_s[max(0, wanted - size)] + costs_s[at]
            if cost_s < least_s[wanted]:
                least_s[wanted], is_taken[at, wanted] = cost_s, True
    chosen = np.zeros(len(sizes), np.bool_)
    for at in range(len(sizes) - 1, -1, -1):
        if is_taken[at, missing]:
            chosen[at], missing = True, max(0, missing - sizes[at])
    return chosen
