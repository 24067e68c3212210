"""Puts a cluster that is too large for one entry into the log in pieces.

The store refuses a write of over 1.5 MiB. Until the last piece is applied the state has no servers,
so no replica leads or is ready. The first piece discards any others, since a replica that takes
over may have another cluster file.
"""

import zlib

from msgspec import msgpack

from hocket.model.cluster import Cluster
from hocket.scheduler.core.servers import operations
from hocket.scheduler.core.state.commands import Bootstrap, ClusterPiece
from hocket.scheduler.core.state.state import State

PIECE_BYTES = 250_000


def pieces_of(cluster: Cluster) -> tuple[bytes, ...]:
    """Empty if the cluster fits in one entry."""
    if len(whole := msgpack.encode(cluster)) <= PIECE_BYTES:
        return ()
    data = zlib.compress(whole, zlib.Z_BEST_SPEED)
    return tuple(data[first : first + PIECE_BYTES] for first in range(0, len(data), PIECE_BYTES))


def next_piece(state: State, pieces: tuple[bytes, ...]) -> ClusterPiece:
    logged = state.ledger.cluster_pieces
    number = len(logged) if logged == pieces[: len(logged)] else 0
    return ClusterPiece(number, len(pieces), pieces[number])


def add(state: State, piece: ClusterPiece) -> None:
    ledger = state.ledger
    if state.servers or piece.number not in (0, len(ledger.cluster_pieces)):
        return
    ledger.cluster_pieces = (*ledger.cluster_pieces[: piece.number], piece.data)
    if len(ledger.cluster_pieces) == piece.count:
        whole, ledger.cluster_pieces = zlib.decompress(b"".join(ledger.cluster_pieces)), ()
        operations.bootstrap(state, Bootstrap(msgpack.decode(whole, type=Cluster)))
