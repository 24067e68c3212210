"""What leaves a rack that holds some of a job's servers.

A *cut* is the traffic between a piece of a job and the rest, as three sums over the pairs that
cross: of their shares, squares and cubes. The first is the load. The other two say whether it
comes as a few large flows, which a hash may put on one link, or as many small ones.

A *cut curve* gives the cut for each size of piece, so that racks can be priced before ranks are
assigned. It is the best over a few *orders* of the ranks, in which pieces are runs.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.traffic.matrix import Graph, Matrix

MOST_ORDERS = 4  # that are kept
MOST_TILINGS = 24  # that are tried
WINDOWS = 4  # pieces of each size whose cuts are averaged
_ON_THE_GRID = 0.97  # of the bytes, since a measured matrix has some strays


class Orders(NamedTuple):
    orders: Ints  # [order, position]: a node rank
    curve: Floats  # [servers in the piece, power]


def weight(cuts: Floats, lumpiness: float) -> Floats:
    """The even load that would fill a rack's links as far as each cut fills the fullest."""
    return np.asarray(cuts[..., 0] + lumpiness * np.sqrt(cuts[..., 1]))


@lru_cache(maxsize=4096)
def in_rank_order(matrix: Matrix, most: int) -> Orders:
    """For pieces of up to `most` servers."""
    order = np.arange(matrix.servers)
    return Orders(order[None], _curve_of(matrix, order, most))


@lru_cache(maxsize=1024)
def best_orders(matrix: Matrix, most: int, lumpiness: float, segment: int = 1) -> Orders:
    """Each keeps the ranks of a segment together."""
    orders = [_in_segments(order, segment) for order in orders_of(matrix)]
    curves = np.array([_curve_of(matrix, order, most) for order in orders])
    best = np.round(weight(curves, lumpiness), 6).argmin(axis=0)
    sizes = np.arange(len(best))
    merit = np.bincount(best, sizes, len(orders))
    kept = [index for index in np.argsort(-merit, kind="stable")[:MOST_ORDERS] if merit[index]]
    return Orders(np.array([orders[index] for index in kept]), curves[best, sizes])


def cuts_of(matrix: Matrix, piece_of: Ints) -> Floats:
    """[piece, power], given each node rank's piece."""
    sizes = np.bincount(piece_of)
    cuts = _even_cuts(matrix, sizes)
    _add_cuts(matrix.source, matrix.destination, matrix.share, piece_of, cuts)
    return cuts


def _even_cuts(matrix: Matrix, sizes: Ints) -> Floats:
    each = matrix.even / max(1, matrix.servers - 1)
    return np.outer(sizes * (matrix.servers - sizes), each ** np.arange(1.0, 4.0))


def _curve_of(matrix: Matrix, order: Ints, most: int) -> Floats:
    curve = _even_cuts(matrix, np.arange(min(most, matrix.servers) + 1))
    first = np.searchsorted(matrix.source, np.arange(matrix.servers + 1))
    _add_curve(first, matrix.destination, matrix.share, order, curve)
    return curve


@lru_cache(maxsize=4)  # for the job in hand, whose racks and pods both ask
def orders_of(matrix: Matrix) -> list[Ints]:
    return [np.arange(matrix.servers), _grown(matrix.graph), *_tilings(matrix)]


def _in_segments(order: Ints, segment: int) -> Ints:
    """Each segment comes where its first rank did."""
    if segment == 1:
        return order
    segments = order[order % segment == 0]
    return np.ravel(segments[:, None] + np.arange(segment))


def _tilings(matrix: Matrix) -> list[Ints]:
    """Where the matrix is a grid, the orders that go through it in tiles and not row by row."""
    servers, source, destination = matrix.servers, matrix.source, matrix.destination
    divisors = np.flatnonzero(servers % np.arange(1, servers + 1) == 0) + 1

    def on_grid(stride: int) -> float:
        """Not as a dot product, whose threads take half a second to meet on a busy machine."""
        in_row = source // stride == destination // stride
        return float(matrix.share[in_row | (source % stride == destination % stride)].sum())

    least = _ON_THE_GRID * matrix.share.sum()
    strides = [stride for stride in divisors[:-1].tolist() if on_grid(stride) > least]
    tiles = [
        (height, row // width, width)
        for height in divisors[1:].tolist()
        for row in strides
        for width in strides
        if row > width and row % width == 0 and servers % (row * height) == 0
    ]
    ranks = np.arange(servers)
    return [ranks.reshape(-1, *tile).transpose(0, 2, 1, 3).ravel() for tile in tiles[:MOST_TILINGS]]


@compiled
def _grown(graph: Graph) -> Ints:
    """The order that always goes on to the server that talks most to those so far."""
    servers = len(graph.first) - 1
    pull, order = np.zeros(servers), np.zeros(servers, np.int64)
    block = int(np.sqrt(servers)) + 1
    most = np.zeros((servers + block - 1) // block)  # the strongest pull in each block of ranks
    for position in range(servers):
        begin = np.argmax(most) * block
        order[position] = rank = begin + np.argmax(pull[begin : begin + block])
        pull[rank] = -np.inf
        most[rank // block] = pull[begin : begin + block].max()
        for edge in range(graph.first[rank], graph.first[rank + 1]):
            peer = graph.peer[edge]
            pull[peer] += graph.share[edge]
            most[peer // block] = max(most[peer // block], pull[peer])
    return order


@compiled
def _add_curve(first: Ints, destination: Ints, share: Floats, order: Ints, curve: Floats) -> None:
    """Pieces begin where the job divides evenly, since that is where its groups begin."""
    servers, position = len(order), np.empty_like(order)
    for index in range(servers):
        position[order[index]] = index
    least = 1
    for step in range(1, servers + 1):
        if servers % step or least >= len(curve):
            continue
        windows, most = min(WINDOWS, servers // step), min(step, len(curve) - 1)
        changes = np.zeros((most + 2, 4))  # by size of piece: in the three sums, and in the pairs
        for window in range(windows):
            begin = window * (servers // step) // windows * step
            for place, rank in enumerate(order[begin : begin + most]):
                for edge in range(first[rank], first[rank + 1]):
                    peer = position[destination[edge]] - begin
                    if not 0 <= peer <= place:  # it crosses until the piece has reached the peer
                        part, until = 1.0, peer + 1 if 0 <= peer < most else most + 1
                        for power in range(4):
                            part = part * share[edge] if power < 3 else 1.0
                            changes[place + 1, power] += part
                            changes[until, power] -= part
        for taken in range(1, most + 1):
            for power in range(4):
                changes[taken, power] += changes[taken - 1, power]
            for power in range(3 if taken >= least and changes[taken, 3] else 0):
                curve[taken, power] += max(1e-30, changes[taken, power]) / windows
        least = step + 1


@compiled
def _add_cuts(source: Ints, destination: Ints, share: Floats, piece_of: Ints, cuts: Floats) -> None:
    for edge in range(len(share)):
        if piece_of[source[edge]] != piece_of[destination[edge]]:
            for power in range(3):
                cuts[piece_of[source[edge]], power] += share[edge] ** (power + 1)
