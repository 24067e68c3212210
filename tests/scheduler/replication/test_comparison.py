"""A replica whose state has diverged stops answering, writes no snapshot, and reloads."""

from collections.abc import Iterator
from contextlib import closing
from functools import partial

import pytest
from msgspec.structs import force_setattr, replace

from hocket.model.spec import JobSpec
from hocket.scheduler.api.jobs import summary
from hocket.scheduler.core.state.commands import Submit
from hocket.scheduler.core.state.snapshot import Image
from hocket.scheduler.replication import compaction, log_follower
from hocket.store.layout import MANIFEST_KEY, chunk_key, open_chunk, open_manifest
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import contents, loaded
from tests.scheduler.simulation.world import World
from tests.scheduler.test_simulation import propose

PLANTED = "planted"
PLANTS = {
    "job": lambda state: state.put_job(replace(state.jobs["1"], reason=PLANTED)),
    "job in place": lambda state: state.jobs["1"].spec.env.update(A=PLANTED),
    "server": lambda state: state.put_server(5, replace(state.servers[5], avoided_for=PLANTED)),
    "ledger": lambda state: state.ledger.quotas.update({PLANTED: 1}),
    "job that cannot be read back": lambda state: state.put_job(replace(state.jobs["1"], reason=7)),
    "index of keys": lambda state: state.by_key["alice"].update(first="7"),
    "index of servers": lambda state: state.found_slow.add(5),
    "count": lambda state: state.held_by.update(other=8),
}


@pytest.fixture
def world(monkeypatch) -> Iterator[World]:
    """One job runs, a snapshot is always due, and none may hold what was planted."""
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 1)
    with closing(World(0)) as world:

        def written(put) -> None:
            world.checks.written(put)
            if put.key == MANIFEST_KEY:
                assert PLANTED not in repr(contents(published(world)))

        monkeypatch.setattr(world.store, "_written", written)
        for host in world.hosts:
            host.boot()
        submit(world, "first")
        yield world


def published(world):
    manifest = open_manifest((values := world.store.pasts[-1])[MANIFEST_KEY])
    keys = [chunk_key(manifest.position, number) for number in range(manifest.chunks)]
    return loaded(open_chunk(key, values[key]) for key in keys)


def submit(world, key):
    command = Submit("alice", key, JobSpec(("sleep", "900")))
    next(node for node in world.network.nodes if node.alive).deliver(3.0, partial(propose, command))
    world.timeline.run_until(world.timeline.now_s + 7.0)
    assert key in world.checks.truth.by_key["alice"]


def watch(world, for_s=40.0):
    """The replicas that say that they have diverged. None of them is ready or leads meanwhile."""
    said = set()
    for _ in range(int(for_s * 20)):
        world.timeline.run_until(world.timeline.now_s + 0.05)
        for number, node in enumerate(world.network.nodes):
            if "has diverged" in (replica := node.replica).failure:
                assert not (replica.ready or replica.leadership.leading or len(replica.sessions))
                said.add(number)
    return said


def check_healed(world):
    position = world.checks.truth.ledger.position
    submit(world, "later")
    assert not watch(world, 15.0)
    assert published(world).ledger.position > position
    assert world.checks.truth.jobs["1"].state == "running"
    for replica in (node.replica for node in world.network.nodes if node.alive):
        assert contents(replica.state) == contents(world.checks.truth)


@pytest.mark.parametrize("plant", PLANTS)
@pytest.mark.parametrize("after_leader", [0, 1], ids=["leader", "follower"])
def test_the_one_that_differs_from_the_majority_reloads(world, after_leader, plant):
    number = (world.checks.truth.ledger.leader + after_leader) % 3
    PLANTS[plant](world.network.nodes[number].replica.state)
    assert watch(world) == {number}
    assert world.network.nodes[number].replica.comparison.divergences == 1
    check_healed(world)


@pytest.mark.parametrize("after_leader", [0, 1], ids=["leader", "follower"])
def test_of_two_that_differ_both_reload(world, after_leader):
    leader, nodes = world.checks.truth.ledger.leader, world.network.nodes
    nodes[(leader + 2) % 3].crash()
    PLANTS["job"](nodes[(leader + after_leader) % 3].replica.state)
    assert watch(world) == {leader, (leader + 1) % 3}
    check_healed(world)


@pytest.mark.parametrize("plant", ["job in place", "job that cannot be read back", "index of keys"])
def test_one_that_is_alone_notices_bad_memory_with_no_snapshot_due(world, monkeypatch, plant):
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 2**30)
    leader, nodes = world.checks.truth.ledger.leader, world.network.nodes
    for other in 1, 2:
        nodes[(leader + other) % 3].crash()
    assert not watch(world, 20.0)
    PLANTS[plant](nodes[leader].replica.state)
    assert watch(world) == {leader}
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 1)
    check_healed(world)


@pytest.mark.parametrize("after_s", [0.5, 2.0, 3.5, 5.0])
def test_one_that_has_found_itself_wrong_takes_no_sound_one_with_it(world, after_s):
    """With no third to outvote it."""
    leader, nodes = world.checks.truth.ledger.leader, world.network.nodes
    nodes[(leader + 2) % 3].crash()
    world.timeline.run_until(world.timeline.now_s + 20.0 + after_s)
    replica = nodes[leader].replica
    PLANTS["job"](replica.state)
    nodes[leader].deliver(0.0, lambda it: it.comparison._diverge(Image(it.state), "what it was"))
    assert watch(world) == {leader}
    check_healed(world)


def test_a_replica_that_is_alone_checks_itself_against_the_log(world):
    leader, nodes = world.checks.truth.ledger.leader, world.network.nodes
    for other in 1, 2:
        nodes[(leader + other) % 3].crash()
    PLANTS["job"](nodes[leader].replica.state)
    assert watch(world) == {leader}
    check_healed(world)


@known_bug("no check has run since")
def test_a_record_that_changed_since_the_last_check_is_in_no_answer(world):
    replica = world.network.nodes[world.checks.truth.ledger.leader].replica
    force_setattr(job := replica.state.jobs["1"], "user", PLANTED)
    with the_bug():
        assert summary(replica.state, job).user == "alice" or replica.failure


@pytest.mark.parametrize("plant", ["ledger", "job that cannot be read back"])
def test_one_that_keeps_diverging_stays_out(world, plant):
    replica = world.network.nodes[2].replica
    replica.listeners.append(lambda _: PLANTS[plant](replica.state))
    assert watch(world, 10.0) == {2}
    for _ in range(100):
        assert watch(world, 0.5) == {2} and replica.failure
    submit(world, "meanwhile")


def test_three_that_each_read_an_entry_their_own_way_agree_again(world):
    position = world.checks.truth.ledger.position + 2

    def misread(log, number):
        honest = log.entries

        async def entries(after, limit):
            found = await honest(after, limit)
            return [entry.replace(b"misread-", b"misread%d" % number) for entry in found]

        return entries

    for number, node in enumerate(world.network.nodes):
        node.replica._log.entries = misread(node.replica._log, number)
        node.replica.state.ledger.quotas[PLANTED] = number
    command = Submit("alice", "misread-", JobSpec(("sleep", "900")))
    world.network.nodes[0].deliver(0.0, partial(propose, command))
    assert watch(world, 60.0) == {0, 1, 2}
    assert not watch(world, 15.0) and published(world).ledger.position > position
    assert {node.replica.state.jobs["2"].key for node in world.network.nodes} == {"misread0"}


def test_an_index_that_every_replay_gets_wrong_is_mended_by_a_snapshot(world, monkeypatch):
    def misapply(state, entry):
        if entry.position == position:
            state.held_by.update(other=8)
        return apply(state, entry)

    apply, position = log_follower.apply, world.checks.truth.ledger.position + 1
    monkeypatch.setattr(log_follower, "apply", misapply)
    monkeypatch.setattr(compaction, "LEAST_LOG_BYTES", 2**30)
    command = Submit("alice", "misapplied", JobSpec(("sleep", "900")))
    world.network.nodes[0].deliver(0.0, partial(propose, command))
    assert watch(world, 60.0) == {0, 1, 2}
    assert not watch(world, 30.0)


def test_they_serve_on_if_the_log_itself_gives_a_state_that_cannot_be_read_back(world):
    for replica in (node.replica for node in world.network.nodes):
        plant = PLANTS["job that cannot be read back"]
        replica.listeners.append(lambda _, replica=replica, plant=plant: plant(replica.state))
    command = Submit("alice", "spoilt", JobSpec(("sleep", "900")))
    world.network.nodes[0].deliver(0.0, partial(propose, command))
    assert watch(world) == {0, 1, 2}
    assert not watch(world)
    submit(world, "later")


def test_a_diverged_leader_that_takes_an_array_for_a_job_halts_nobody():
    site = Driver()
    site.place(site.submit(JobSpec(("train",), 8, array="0-3")), 0)
    assert not any(site.busy_slots)
