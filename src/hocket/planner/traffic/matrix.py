"""A job's traffic matrix: which of its servers sends how much to which.

This is the planner's only model of a job's traffic, whether it was measured, reported by the
framework, declared as a mesh, or guessed. Servers go by node rank, and shares are scaled so that
the mean server sends 1.
"""

import struct
import zlib
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import ClassVar, NamedTuple

import numpy as np

from hocket.model.mesh import Collective, Mesh, group_edges, servers_in
from hocket.planner.compiled import Floats, Ints

MOST_PEERS = 32  # all-to-all between more servers than this is not kept pair by pair
MOST_PACKED_BYTES = 1024
_STEPS = (16, 4, 1)  # to which a packed share is rounded, in each doubling: finest first
_HEADER = struct.Struct("<IBf")


class Graph(NamedTuple):
    """Pairs by server, both directions averaged. Server s has `peer[first[s] : first[s + 1]]`."""

    first: Ints
    peer: Ints
    share: Floats
    square: Floats  # of the share

    def among(self, ranks: Ints, segment: int) -> "Graph":
        """Between the segments of these ranks, which are in order, numbered from 0."""
        count, node_of = len(ranks) // segment, np.full(len(self.first) - 1, -1)
        if count == len(node_of):
            return self
        node_of[ranks] = np.arange(len(ranks)) // segment
        degrees = self.first[ranks + 1] - self.first[ranks]
        edges = np.arange(degrees.sum()) + (self.first[ranks + 1] - degrees.cumsum()).repeat(
            degrees
        )
        one, other = node_of[ranks].repeat(degrees), node_of[self.peer[edges]]
        kept = (other >= 0) & (one != other)
        edges = edges[kept]
        return _summed(count, (one * count + other)[kept], self.share[edges], self.square[edges])


@dataclass(frozen=True, eq=False)
class Matrix:
    servers: int
    source: Ints
    destination: Ints
    share: Floats
    even: float  # what each server also spreads evenly over all the others

    pairs_in_memory: ClassVar[int] = 0  # over all matrices

    def __post_init__(self) -> None:
        Matrix.pairs_in_memory += len(self.share)

    def __del__(self) -> None:
        type(self).pairs_in_memory -= len(self.share)

    @staticmethod
    def of(servers: int, source: Ints, destination: Ints, share: Floats, even: float) -> "Matrix":
        """Shares may be in any unit, and a pair may come more than once."""
        kept = (source != destination) & (share > 0)
        pairs, index = np.unique(source[kept] * servers + destination[kept], return_inverse=True)
        share = np.bincount(index, share[kept]).astype(np.float64)
        mean = share.sum() / servers + even
        share, even = (share / mean, even / mean) if mean > 0 else (share, 0.0)
        slight = share < 2 / servers
        if servers > MOST_PEERS and slight.sum() >= servers * MOST_PEERS:
            even += share[slight].sum() / servers
            pairs, share = pairs[~slight], share[~slight]
        return Matrix(servers, pairs // servers, pairs % servers, share, float(even))

    @cached_property
    def graph(self) -> Graph:
        return graph_of({self: 1.0})

    def overlap(self, other: "Matrix") -> float:
        """The share of their bytes that two matrices of one size send between the same pairs."""
        ours, theirs = (each.source * self.servers + each.destination for each in (self, other))
        _, one, two = np.intersect1d(ours, theirs, assume_unique=True, return_indices=True)
        common = np.minimum(self.share[one], other.share[two]).sum() / self.servers
        return float(common + min(self.even, other.even))

    def packed(self) -> bytes:
        """For the log. To fit, shares are rounded more, and then the lightest count as even.

        Pairs are sorted by their distance in rank, which makes any mesh compress to very little.
        """
        places = (self.destination - self.source) % self.servers * self.servers + self.source
        kept, even = np.argsort(places), self.even
        while True:
            gaps = np.diff(places[kept], prepend=0).astype("<u8").tobytes()
            for steps in _STEPS:
                levels = np.round(np.log2(self.share[kept]) * steps).astype("<i2")
                body = zlib.compress(gaps + levels.tobytes())
                if _HEADER.size + len(body) <= MOST_PACKED_BYTES:
                    return _HEADER.pack(self.servers, steps, even) + body
            light = self.share[kept] <= np.quantile(self.share[kept], 0.25)
            kept, even = kept[~light], even + self.share[kept[light]].sum() / self.servers


@lru_cache(maxsize=1024)
def unpacked(packed: bytes) -> Matrix:
    servers, steps, even = _HEADER.unpack_from(packed)
    body = zlib.decompress(packed[_HEADER.size :])
    pairs = len(body) // 10
    distance, source = np.divmod(np.frombuffer(body, "<u8", pairs).cumsum().astype(int), servers)
    share = 2 ** (np.frombuffer(body, "<i2", offset=8 * pairs) / steps)
    return Matrix.of(servers, source, (source + distance) % servers, share, even)


def servers_of(packed: bytes) -> int:
    return int(_HEADER.unpack_from(packed)[0])


@lru_cache(maxsize=2048)
def matrix_of(mesh: Mesh) -> Matrix:
    servers = stride = servers_in(mesh)
    nothing, even = np.zeros(0, np.int64), 0.0
    parts = [(nothing, nothing, np.zeros(0))]
    for dimension in (each for each in mesh if each.size > 1):
        stride //= dimension.size
        if dimension.collective == "all_to_all" and dimension.size == servers > MOST_PEERS:
            even = dimension.share
            continue
        firsts = np.flatnonzero(np.arange(servers) // stride % dimension.size == 0)
        one, other, part = _group(dimension.collective, dimension.size)
        source, destination = (np.add.outer(firsts, end * stride).ravel() for end in (one, other))
        parts.append((source, destination, np.tile(part * dimension.share, len(firsts))))
    source, destination, share = map(np.concatenate, zip(*parts, strict=True))
    return Matrix.of(servers, source, destination, share, even)


def graph_of(chances: dict[Matrix, float]) -> Graph:
    """The mean of some matrices of one size."""
    servers, keys, shares, squares = next(iter(chances)).servers, [], [], []
    for matrix, chance in chances.items():
        for one, other in (matrix.source, matrix.destination), (matrix.destination, matrix.source):
            keys.append(one * servers + other)
            shares.append(matrix.share * chance / 2)
            squares.append(matrix.share**2 * chance / 2)
    return _summed(servers, np.concatenate(keys), np.concatenate(shares), np.concatenate(squares))


def _summed(servers: int, keys: Ints, shares: Floats, squares: Floats) -> Graph:
    pairs, index = np.unique(keys, return_inverse=True)
    share, square = (np.bincount(index, each).astype(np.float64) for each in (shares, squares))
    first = np.searchsorted(pairs // servers, np.arange(servers + 1))
    return Graph(first, pairs % servers, share, square)


@lru_cache(maxsize=16)  # the layouts that are guessed for one job share theirs
def _group(collective: Collective, size: int) -> tuple[Ints, Ints, Floats]:
    if collective == "all_to_all":  # a large group is stood for by a sample of its pairs
        hops = np.linspace(1, size - 1, min(size, MOST_PEERS) - 1).round().astype(np.int64)
        one = np.arange(size).repeat(len(hops))
        return one, (one + np.tile(hops, size)) % size, np.full(len(one), 1 / len(hops))
    one, other, part = map(np.array, zip(*group_edges(collective, size), strict=True))
    return one, other, part
