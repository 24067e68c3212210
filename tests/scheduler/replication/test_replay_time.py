"""A snapshot falls due by the time that the log's tail took to apply, however short that is."""

import asyncio
from collections.abc import Iterator
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import force_setattr

from hocket.scheduler.core.state import snapshot
from hocket.scheduler.replication import log_follower
from hocket.scheduler.replication.after_an_outage import AfterAnOutage
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.rush import Rush
from hocket.scheduler.timeouts import (
    COMPARE_S,
    ELECTION_S,
    FAR_TOO_LONG_S,
    LOADER_AWAITED_S,
    REPLAY_S,
    RUSH_AWAITED_BRIEFLY_S,
)
from hocket.store.layout import DRAFT_KEY, MANIFEST_KEY, open_manifest
from tests.scheduler.core.driver import Driver
from tests.scheduler.simulation.nodes import Node
from tests.scheduler.simulation.world import CLUSTER, World


class Slowed:
    """A site on which every entry takes `entry_s` of the thread."""

    def __init__(self, world: World) -> None:
        self.world, self.entry_s, self.used_s = world, 0.0, 0.0

    def run(self, for_s: float) -> None:
        for node in self.world.network.nodes:
            if node.replica:
                node.replica.log_follower.thread_s = lambda: self.used_s
                node.replica._compaction._thread_s = lambda: self.used_s
        self.world.timeline.run_until(self.world.timeline.now_s + for_s)

    @property
    def saved(self) -> int:
        found = self.world.store.pasts[-1].get(MANIFEST_KEY)
        return open_manifest(found).position if found else 0

    @property
    def leader(self) -> int:
        return self.world.checks.truth.ledger.leader


@pytest.fixture
def site(monkeypatch) -> Iterator[Slowed]:
    def slowly(state, entry):
        slowed.used_s += slowed.entry_s
        return apply(state, entry)

    apply = log_follower.apply
    monkeypatch.setattr(log_follower, "apply", slowly)
    with closing(World(0)) as world:
        (slowed := Slowed(world)).run(5.0)
        yield slowed


def test_a_quick_log_is_left_alone(site):
    site.run(40.0)
    assert not site.saved


def test_a_slow_one_is_cut_in_time(site):
    site.entry_s = 0.02
    for _ in range(80):
        site.run(1.0)
        assert (site.world.checks.truth.ledger.position - site.saved) * site.entry_s < REPLAY_S


@pytest.mark.parametrize("snapshot_s", [0.5, 5.0])
def test_snapshots_cost_no_more_than_the_replay_that_they_save(site, monkeypatch, snapshot_s):
    def costly(image, checksum):
        site.used_s += snapshot_s
        made.append(image)
        yield from chunks(image, checksum)

    chunks, made, first = snapshot.Image.chunks, [], site.world.checks.truth.ledger.position
    monkeypatch.setattr(snapshot.Image, "chunks", costly)
    site.entry_s = 0.05
    site.run(120.0)
    applied_s = (site.world.checks.truth.ledger.position - first) * site.entry_s
    assert len(made) > 3 and (len(made) - 1) * snapshot_s <= applied_s


def test_in_a_rush_it_may_be_longer(site, monkeypatch):
    site.run(10.0)
    monkeypatch.setattr(Rush, "is_on", True)
    site.entry_s, first, tails_s = 0.02, site.world.checks.truth.ledger.position, []
    for _ in range(120):
        site.run(1.0)
        entries = site.world.checks.truth.ledger.position - max(first, site.saved)
        tails_s.append(entries * site.entry_s)
    assert REPLAY_S < max(tails_s) < FAR_TOO_LONG_S


def test_a_snapshot_that_has_been_begun_makes_way_for_a_rush_but_not_for_ever(site, monkeypatch):
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 16)
    site.entry_s = 0.02
    while DRAFT_KEY not in site.world.store.pasts[-1]:
        site.run(0.05)
    monkeypatch.setattr(Rush, "is_on", True)
    site.entry_s = 0.0
    site.run(RUSH_AWAITED_BRIEFLY_S - 1)
    assert not site.saved
    site.run(10.0)
    assert site.saved


def test_a_first_digest_waits_for_the_roll_call_after_an_outage(site, monkeypatch):
    monkeypatch.setattr(AfterAnOutage, "awaits_relays", lambda *_: True)
    nodes, network = site.world.network.nodes, site.world.network
    for node in nodes:
        node.crash()
    site.run(60.0)
    nodes[:] = [Node(number, CLUSTER, network, site.world.store) for number in range(3)]
    site.run(3 * COMPARE_S)
    assert site.world.checks.truth.ledger.roll_due_after
    assert not any(node.replica.peers.digests for node in nodes)


def test_a_rush_that_follows_a_start_puts_off_the_first_snapshot_only_briefly(site, monkeypatch):
    monkeypatch.setattr(Rush, "is_on", True)
    site.entry_s, nodes = 0.2, site.world.network.nodes
    for number in range(3):
        nodes[number].crash()
        nodes[number] = Node(number, CLUSTER, site.world.network, site.world.store)
    site.run(0.01)
    site.run(RUSH_AWAITED_BRIEFLY_S - 1)
    assert not any(node.replica.peers.digests for node in nodes)
    site.run(3 * COMPARE_S)
    assert site.saved


@pytest.mark.parametrize("entries", [2, 20])
def test_entries_that_came_early_are_applied_a_few_in_a_turn(entries):
    async def story():
        driver, applied, by_turn = Driver(), [], []
        for _ in range(entries):
            driver.do()
        follower = log_follower.LogFollower(Mock(), applied.append, lambda: len(applied) * 0.1)
        for entry in driver.entries[1:]:
            follower.absorb(entry)
        follower.absorb(driver.entries[0])
        taking = asyncio.create_task(follower._take_early())
        while not taking.done():
            by_turn.append(len(applied) - sum(by_turn))
            await asyncio.sleep(0)
        assert len(applied) == len(driver.entries) and max(by_turn) == 1

    asyncio.run(story())


def test_an_entry_that_holds_up_every_replica_deposes_nobody(site):
    truth, site.entry_s = site.world.checks.truth, 2 * ELECTION_S
    epoch, position, nodes = truth.ledger.epoch, truth.ledger.position, site.world.network.nodes
    while any(node.replica.state.ledger.position == position for node in nodes):
        site.run(0.001)
    site.entry_s = 0.0
    for node in nodes:
        node.loop.pause()
    site.run(1.2 * ELECTION_S)
    for node in sorted(nodes, key=lambda it: it is nodes[site.leader]):
        node.loop.resume()
        site.run(0.3)
    site.run(5.0)
    assert truth.ledger.epoch == epoch


@pytest.mark.parametrize("load_s", [LOADER_AWAITED_S, 4 * LOADER_AWAITED_S])
def test_a_replica_that_is_loading_holds_up_the_next_but_not_for_ever(site, monkeypatch, load_s):
    async def load_slowly(log, manifest):
        loads.append(manifest)
        state = await load(log, manifest)
        await asyncio.sleep(load_s)
        return state

    site.entry_s, load, loads = 0.05, Log.load_snapshot, []
    site.run(30.0)
    monkeypatch.setattr(Log, "load_snapshot", load_slowly)
    nodes, number = site.world.network.nodes, (site.leader + 1) % 3
    nodes[number].crash()
    nodes[number] = Node(number, CLUSTER, site.world.network, site.world.store)
    site.run(2 * LOADER_AWAITED_S)
    assert len(loads) == 1 and site.saved > loads[0].position
    assert nodes[number].replica.has_caught_up == (load_s == LOADER_AWAITED_S)


def test_a_record_that_changes_while_it_is_written_spoils_the_snapshot(site, monkeypatch):
    def chunks(image, checksum):
        force_setattr(image.servers[0], "avoided_for", "planted")
        return honest(image, checksum)

    honest, leader = snapshot.Image.chunks, site.world.network.nodes[site.leader].replica
    monkeypatch.setattr(snapshot.Image, "chunks", chunks)
    site.entry_s = 0.05
    while not leader.comparison.divergences and site.world.timeline.now_s < 30:
        site.run(0.1)
    assert leader.comparison.divergences and not site.saved


def test_the_first_to_have_started_does_not_wait_for_a_leader_that_is_starting(site, monkeypatch):
    async def load_slowly(log, manifest):
        state = await load(log, manifest)
        await asyncio.sleep(20.0 if log is nodes[leader].replica._log else 5.0)
        return state

    site.entry_s, load, nodes = 0.05, Log.load_snapshot, site.world.network.nodes
    site.run(30.0)
    site.entry_s, leader = 0.0, site.leader
    monkeypatch.setattr(Log, "load_snapshot", load_slowly)
    for number in range(3):
        nodes[number].crash()
        nodes[number] = Node(number, CLUSTER, site.world.network, site.world.store)
    site.run(5.0 + ELECTION_S / 2)
    assert site.leader != leader


def test_nor_does_one_that_starts_slowly_depose_a_leader_that_lives(site, monkeypatch):
    async def load_slowly(log, manifest):
        state = await load(log, manifest)
        await asyncio.sleep(5.0)
        return state

    site.entry_s, load, nodes = 0.05, Log.load_snapshot, site.world.network.nodes
    site.run(30.0)
    site.entry_s, epoch = 0.0, site.world.checks.truth.ledger.epoch
    monkeypatch.setattr(Log, "load_snapshot", load_slowly)
    nodes[number := (site.leader + 1) % 3].crash()
    nodes[number] = Node(number, CLUSTER, site.world.network, site.world.store)
    site.run(10.0)
    assert nodes[number].replica.has_caught_up and site.world.checks.truth.ledger.epoch == epoch
