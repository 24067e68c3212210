"""No entry of the log grows with the cluster."""

import asyncio
import random
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers import cluster_pieces
from hocket.scheduler.core.servers.cluster_pieces import add, next_piece, pieces_of
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import SERVERS_A_COMMAND, in_groups
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.leadership import ENTRY_BYTES, Leadership
from hocket.scheduler.replication.log import decode_entry
from hocket.scheduler.replication.peers import Peers
from tests.scheduler.invariants import loaded
from tests.scheduler.simulation.world import World


def named_cluster(racks, seed=0):
    draw = random.Random(seed)
    names = tuple(f"i-{draw.getrandbits(68):017x}.example.com" for _ in range(25 * racks))
    return replace(Cluster.regular(racks, 25, spines=64), server_names=names)


def test_each_piece_of_a_very_large_cluster_fits_in_an_entry():
    state, pieces = State(), pieces_of(cluster := named_cluster(4000))
    for _ in pieces:
        assert not state.servers
        piece = next_piece(state, pieces)
        assert len(msgpack.encode(piece)) < ENTRY_BYTES
        add(state, piece)
    assert (state.ledger.cluster, state.ledger.cluster_pieces) == (cluster, ())
    assert len(state.servers) == 100_000


def test_the_pieces_of_two_cluster_files_are_never_mixed(monkeypatch):
    monkeypatch.setattr(cluster_pieces, "PIECE_BYTES", 100)
    state, first, second = State(), named_cluster(2), named_cluster(2, seed=1)
    for _ in range(3):
        add(state, next_piece(state, pieces_of(first)))
    for cluster in second, first:
        for _ in pieces_of(cluster):
            add(state, next_piece(state, pieces_of(cluster)))
        assert state.ledger.cluster == second


def after_an_election(state, cluster, restored_s):
    """A replica starts from a snapshot of this state, and appends one entry."""
    state = loaded(snapshot.encode(state))

    async def append(after, epoch, entry):
        apply(state, decode_entry(entry))
        return True

    log = Mock(append=append, restored_s=restored_s)
    follower = Mock(state=state, position=state.ledger.position, applied_s=0.0, failure="")

    async def stand():
        await Leadership(cluster, log, follower, Peers(0, 1, Mock()), lambda: 0.0, True)._stand(
            "of a test"
        )

    asyncio.run(stand())
    return state


@pytest.mark.parametrize("pieces_in_backup", [0, 1, -1])
def test_a_restore_between_two_pieces_waits_for_every_server(pieces_in_backup, monkeypatch):
    """Any of them may be running a job that was submitted after the backup."""
    monkeypatch.setattr(cluster_pieces, "PIECE_BYTES", 100)
    state, pieces = State(), pieces_of(cluster := named_cluster(2))
    for _ in pieces[:pieces_in_backup]:
        state = after_an_election(state, cluster, restored_s=0)
    for _ in pieces[pieces_in_backup:]:
        state = after_an_election(state, cluster, restored_s=1_800_000_000)
    assert state.unheard == set(range(cluster.servers))
    assert all(server.unheard and len(server.power_orders) == 1 for server in state.servers)


@pytest.mark.parametrize("seed", range(2))
def test_replicas_that_log_their_cluster_in_pieces_keep_the_promises(seed, monkeypatch):
    monkeypatch.setattr(cluster_pieces, "PIECE_BYTES", 10)
    world = World(seed)
    try:
        world.run()
    finally:
        world.close()
    assert world.checks.counts["epochs"] >= len(pieces_of(world.cluster)) > 10
    assert world.checks.counts["acknowledged"]


def test_servers_are_named_in_groups():
    groups = list(in_groups(set(range(10_000))))
    assert max(map(len, groups)) == SERVERS_A_COMMAND
    assert [server for group in groups for server in group] == list(range(10_000))
    assert not list(in_groups(()))
