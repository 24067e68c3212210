"""Replicas that start on an earlier release's store agree, whenever each has read it."""

import zlib
from contextlib import closing

import pytest
from msgspec import msgpack

from hocket.model.formats import STATE
from hocket.scheduler.replication import compaction
from hocket.scheduler.upgrade.entries import decode_entry
from hocket.store import layout
from tests.scheduler.simulation.nodes import START_S, Node
from tests.scheduler.simulation.store import StoreClient
from tests.scheduler.simulation.world import CLUSTER, World
from tests.scheduler.upgrade import replay


def stored(history, position):
    """The store's keys, with a snapshot at that position."""
    old, last = history.snapshots[position], len(history.entries)
    values = {
        layout.HEAD_KEY: layout.head_value(decode_entry(history.entries[-1]).epoch, last),
        layout.MANIFEST_KEY: msgpack.encode(layout.Manifest(position, 1, len(old))),
        layout.DRAFT_KEY: b"%d" % position,
        layout.chunk_key(position, 0): zlib.compress(old),
    }
    for number in range(position, last + 1):
        key, entry = layout.entry_key(number), history.entries[number - 1]
        values[key] = entry if entry[0] == 1 else layout.seal(key, entry)
    return values


@pytest.mark.parametrize("restored_s", [0, int(START_S) + 9000], ids=["upgraded", "restored"])
@pytest.mark.parametrize("number", [0, 2, 4])  # those that were written with the real bounds
@pytest.mark.parametrize("version", STATE.earlier)
def test_none_is_taken_to_have_diverged(version, number, restored_s, monkeypatch):
    history = replay.histories(version)[number]
    monkeypatch.setattr(StoreClient, "restored_s", restored_s)
    with closing(World(number)) as world:
        nodes, store = world.network.nodes, world.store
        monkeypatch.setattr(store, "_written", lambda put: None)
        store.pasts[-1] |= stored(history, min(n for n in history.snapshots if n >= 480))
        for restarted, least_bytes in (0, 10**9), (1, 1), (2, 10**9):
            monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", least_bytes)
            world.timeline.run_until(world.timeline.now_s + 15.0)
            nodes[restarted].crash()
            nodes[restarted] = Node(restarted, CLUSTER, world.network, store)
        world.timeline.run_until(60.0)
        assert layout.open_manifest(store.pasts[-1][layout.MANIFEST_KEY]).position > 1000
        for replica in world.network.replicas:
            assert replica.peers.digests and not replica.comparison.divergences
        jobs = replay.migrated(history.snapshots[1000]).jobs.values()
        assert nodes[0].replica.state.jobs.keys() >= {job.id for job in jobs if not job.is_finished}
