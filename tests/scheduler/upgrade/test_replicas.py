"""Replicas that start on an earlier release's store agree, whenever and however they crash."""

import asyncio
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
import pytest
from msgspec import msgpack

from hocket.model.cluster import Cluster
from hocket.model.formats import STATE
from hocket.model.frames import HEADER_BYTES
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.log_follower import LogFollower, Unreadable
from hocket.scheduler.upgrade import old_release
from hocket.store import layout
from hocket.store.client import Put
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import validate
from tests.scheduler.simulation.loops import Timeline
from tests.scheduler.simulation.nodes import START_S, Network, Node
from tests.scheduler.simulation.store import Store
from tests.scheduler.test_formats import follow
from tests.scheduler.upgrade import recordings
from tests.store.members import running_members
from tests.waiting import DEADLINE_S

UNUSED_CLUSTER = Cluster.regular(1, 1)  # the log has its own


def stored(log, entries=None):
    """The store's keys, as that release left them after so many of these entries."""
    values, starts = {}, [layout.ENTRY_START.decode(it) for it in log.entries[:entries]]
    if log.snapshot:
        position, pieces = starts[0].position - 1, (log.snapshot[:999], log.snapshot[999:])
        values = {layout.chunk_key(position, n): zlib.compress(it) for n, it in enumerate(pieces)}
        values[layout.DRAFT_KEY] = b"%d" % position
        values[layout.MANIFEST_KEY] = msgpack.encode(
            layout.Manifest(position, 2, len(log.snapshot))
        )
    for start, entry in zip(starts, log.entries, strict=False):
        key = layout.entry_key(start.position)
        values[key] = entry if entry[0] == 1 else layout.seal(key, entry)
    return values | {layout.HEAD_KEY: layout.head_value(starts[-1].epoch, starts[-1].position)}


async def put(store, values, present=()):
    """Each batch moves the head to its last entry, or the member may be halted as damaged."""
    new = [each for each in values.items() if each[0] not in (*present, layout.HEAD_KEY)]
    for batch in (new[first : first + 100] for first in range(0, len(new), 100)):
        last = layout.start_of_entry(*batch[-1])
        head = Put(layout.HEAD_KEY, layout.head_value(last.epoch, last.position))
        await store.transact([], [*(Put(*each) for each in batch), head])


@pytest.mark.parametrize("number", [0, 3, 5, 7, 8, 9])
def test_a_real_store_opens_whole_though_the_old_leader_goes_on_writing(tmp_path, number):
    old = recordings.logs()[number]

    async def story():
        async with running_members(tmp_path, count=1) as members:
            await put(members.store, first := stored(old, entries=100))
            early = await follow(log := Log(members.new_client()))
            await put(members.store, stored(old), present=first)
            ledger = (await follow(log, early)).state.ledger
            assert not await asyncio.to_thread(recordings.changes, early.state, old)

            after = ledger.epoch, ledger.position
            entry = Entry(after[0] + 1, after[1] + 1, 0, ledger.at_s, (), ledger.uptime_s)
            assert await log.append(after, entry.epoch, STATE.encode(entry))
            await follow(log, early)
            late = await follow(Log(members.new_client()))
            assert late.position == entry.position and digest(late.state) == digest(early.state)

    asyncio.run(story())


async def replaying_process():
    async with asyncio.timeout(DEADLINE_S):
        while True:
            for child in psutil.Process().children():
                with suppress(psutil.Error):
                    if str(old_release.RELEASE_0_5.archive) in child.cmdline():
                        return child
            await asyncio.sleep(0.001)


def test_a_replay_that_is_killed_or_called_off_leaves_nothing_behind(tmp_path):
    old = recordings.logs()[-1]

    async def story():
        async with running_members(tmp_path, count=1) as members:
            await put(members.store, stored(old))
            follower = LogFollower(log := Log(members.new_client()), lambda _: None)

            reading = asyncio.create_task(follow(log, follower))
            (await replaying_process()).kill()
            with pytest.RaisesGroup(pytest.RaisesExc(Unreadable, match="ended with status -9")):
                await reading

            reading = asyncio.create_task(follow(log, follower))
            (child := await replaying_process()).suspend()
            reading.cancel()
            await asyncio.wait([reading])
            assert not child.is_running() and follower.position == 0

            return (await follow(log, follower)).state

    assert not recordings.changes(asyncio.run(story()), old)


class Site:
    """Three replicas on simulated time. Each old log is really replayed, but only once."""

    def __init__(self, seed, keys, monkeypatch, restored_s=0):
        self.timeline = Timeline(seed)
        self.network, self.store = Network(self.timeline), Store(self.timeline, lambda put: None)
        self.replays, self._results, self._replayed = 0, {}, old_release.replayed
        monkeypatch.setattr(old_release, "replayed", self._replay)
        self.store.pasts[-1] |= keys
        self.store.restored_s = restored_s
        self.network.nodes += map(self._node, range(3))

    async def _replay(self, chunks, entries):
        self.replays += 1
        if (key := (*chunks, *entries)) not in self._results:
            with ThreadPoolExecutor() as thread:
                self._results[key] = thread.submit(asyncio.run, self._replayed(chunks, entries))
        await asyncio.sleep(self.timeline.random.uniform(0.5, 3.0))
        return self._results[key].result()

    def _node(self, number):
        return Node(number, UNUSED_CLUSTER, self.network, self.store)

    def restart(self, number):
        self.network.nodes[number].crash()
        self.network.nodes[number] = self._node(number)

    def wait(self, seconds):
        self.timeline.run_until(self.timeline.now_s + seconds)

    def close(self):
        for node in self.network.nodes:
            node.crash()
        self.wait(10.0)

    @property
    def snapshot_format(self):
        keys = self.store.pasts[-1]
        position = layout.open_manifest(keys[layout.MANIFEST_KEY]).position
        return zlib.decompress(keys[layout.chunk_key(position, 0)])[HEADER_BYTES]


@pytest.mark.parametrize("restored_s", [0, int(START_S) + 10**7], ids=["upgraded", "restored"])
@pytest.mark.parametrize("number", range(10))
def test_they_agree_in_spite_of_crashes_and_soon_need_the_old_release_no_more(
    number, restored_s, monkeypatch
):
    old = recordings.logs()[number]
    expected = asyncio.run(old_release.upgraded([old.snapshot] * bool(old.snapshot), old.entries))
    seed, restored_s = number + restored_s, restored_s or expected.ledger.restored_s
    with closing(Site(seed, stored(old), monkeypatch, restored_s)) as site:
        site.store.unreliability = site.network.unreliability = 0.02
        for replica in site.timeline.random.choices(range(3), k=12):
            site.wait(site.timeline.random.uniform(0.0, 4.0))
            site.restart(replica)
        site.store.unreliability = site.network.unreliability = 0.0
        site.wait(45.0)
        assert site.snapshot_format == STATE.version

        replays = site.replays
        site.restart(0)
        site.wait(30.0)
        assert site.replays == replays
        assert not any(replica.comparison.divergences for replica in site.network.replicas)
        for node in site.network.nodes:
            assert node.replica.peers.digests and not node.replica.failure
            validate(state := node.replica.state)
            assert state.ledger.restored_s == restored_s
            assert state.jobs.keys() >= expected.jobs.keys() - expected.finished.keys()


def test_no_snapshot_is_written_that_an_old_entry_could_follow(monkeypatch):
    """Today's release could not apply that entry, and 0.5 could not load that snapshot."""
    old = recordings.logs()[-1]
    monkeypatch.setattr(Log, "append", lambda *_: asyncio.sleep(1.0, False))  # it always loses
    monkeypatch.setattr(Leadership, "leading", True)
    with closing(Site(0, stored(old, entries=100), monkeypatch)) as site:
        site.wait(60.0)
        assert all(node.replica.peers.digests for node in site.network.nodes)
        assert site.snapshot_format == 8
