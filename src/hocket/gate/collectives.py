"""To whom one member of a group sends in each collective, and how much.

A framework says which collective it wants, and the library chooses how. These are the algorithms
that NCCL and gloo use for large tensors: mostly rings. Gloo's follow the group's ranks, and
NCCL's go server by server. Each function gives members by their places in the ring, with what they
are sent as a multiple of the input's size.
"""

from typing import NamedTuple

Sends = list[tuple[int, float]]


class Member(NamedTuple):
    rank: int  # its place in the ring
    size: int
    is_gloo: bool

    def neighbour(self, steps: int) -> int:
        return (self.rank + steps) % self.size


def all_reduce(me: Member) -> Sends:
    """Gloo runs this ring backwards."""
    return [(me.neighbour(-1 if me.is_gloo else 1), 2 * (me.size - 1) / me.size)]


def all_gather(me: Member) -> Sends:
    return [(me.neighbour(1), me.size - 1)]


def reduce_scatter(me: Member) -> Sends:
    """Gloo reduces everything everywhere, and then keeps its own part."""
    return all_reduce(me) if me.is_gloo else [(me.neighbour(1), (me.size - 1) / me.size)]


def all_to_all(me: Member) -> Sends:
    """In equal parts."""
    return [(other, 1 / me.size) for other in range(me.size)]


def send(me: Member, destination: int) -> Sends:
    return [(destination, 1.0)]


def scatter(me: Member, root: int) -> Sends:
    return all_to_all(me) if me.rank == root else []


def broadcast(me: Member, root: int) -> Sends:
    """Along the ring from the root, or in gloo down a binomial tree."""
    place = (me.rank - root) % me.size
    powers = range(place.bit_length(), me.size.bit_length())
    steps = [2**power for power in powers] if me.is_gloo else [1]
    return [(me.neighbour(step), 1.0) for step in steps if place + step < me.size]


def reduce(me: Member, root: int) -> Sends:
    """Along the ring to the root. Gloo reduces a part on each member, and the root gathers them."""
    if me.is_gloo:
        return [(me.neighbour(-1), (me.size - 1) / me.size), (root, 1 / me.size)]
    return [] if me.rank == root else [(me.neighbour(1), 1.0)]
