"""A job's parallel layout between servers, and who sends how much to whom because of it.

A mesh lists its dimensions, outermost first, and its sizes multiply to the job's servers. Servers
are numbered as in a C array, so the groups of the last dimension are adjacent. Parallelism inside
a server sends nothing over the network, and is left out.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import Annotated, Literal

from msgspec import Meta, Struct

Collective = Literal["ring", "all_to_all", "chain", "tree"]
Edge = tuple[int, int, float]  # from, to, and a share of what one server sends


class Dimension(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    size: Annotated[int, Meta(ge=1, le=1_000_000)]  # servers in each of its groups
    collective: Collective
    share: Annotated[float, Meta(ge=0, le=1)]  # of the job's rate


Mesh = tuple[Dimension, ...]


@lru_cache(1024)  # so that queued jobs share theirs
def mesh_of(pattern: Collective | Literal["grid"], servers: int, stages: int = 1) -> Mesh:
    """The mesh for which a pattern is short. A grid is two rings."""
    if pattern == "grid":
        return Dimension(stages, "ring", 0.5), Dimension(servers // stages, "ring", 0.5)
    return (Dimension(servers, pattern, 1.0),)


def servers_in(mesh: Mesh) -> int:
    return math.prod(dimension.size for dimension in mesh)


def replicas_at(mesh: Mesh) -> int | None:
    """The dimension of the replicas: the lightest ring or tree, and of equals the innermost."""
    reduced = [
        at for at, each in enumerate(mesh) if each.size > 1 and each.collective in ("ring", "tree")
    ]
    return min(reversed(reduced), key=lambda at: mesh[at].share, default=None)


def with_fewer_replicas(mesh: Mesh, scale: float) -> Mesh:
    if (at := replicas_at(mesh)) is None:
        return mesh
    fewer = Dimension(round(mesh[at].size * scale), mesh[at].collective, mesh[at].share)
    return (*mesh[:at], fewer, *mesh[at + 1 :])


def edges(mesh: Mesh) -> Iterator[Edge]:
    """The mesh's edges between node ranks. The shares of a pair that comes twice add up."""
    servers = stride = servers_in(mesh)
    for dimension in mesh:
        stride //= dimension.size
        firsts = [
            node_rank for node_rank in range(servers) if node_rank // stride % dimension.size == 0
        ]
        for one, other, part in group_edges(dimension.collective, dimension.size):
            share = part * dimension.share
            yield from ((first + one * stride, first + other * stride, share) for first in firsts)


def group_edges(collective: Collective, size: int) -> Iterator[Edge]:
    """The edges between the members of one group."""
    members = range(size if size > 1 else 0)
    match collective:
        case "ring":
            yield from ((one, (one + 1) % size, 1.0) for one in members)
        case "all_to_all":
            yield from ((a, b, 1 / (size - 1)) for a in members for b in members if a != b)
        case "chain":
            for one in members[1:]:
                yield from ((one, one - 1, 0.5), (one - 1, one, 0.5))
        case "tree":  # NCCL's two binary trees, one the mirror image of the other
            for child in members[1:]:
                parent = _parent(child, size)
                for a, b in ((child, parent), (size - 1 - child, size - 1 - parent)):
                    yield from ((a, b, 0.25), (b, a, 0.25))


def _parent(child: int, size: int) -> int:
    bit = child & -child
    parent = (child - bit) | 2 * bit
    return parent if parent < size else child - bit
