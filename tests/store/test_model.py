"""No run of the model loses a write, and each goes on when it should. MODEL_SEEDS asks for more."""

import itertools
import os
import random
from collections.abc import Iterator, Sequence

import pytest

from hocket.store.managed import joining, rules
from hocket.store.timeouts import ANSWERING_TURN_S
from tests.store.model import STEPS_A_SECOND, Link, Voucher, World

SEEDS = range(int(os.environ.get("MODEL_SEEDS", 40)))


def shaken(
    seed: int,
    count: int,
    voucher: Voucher = "nobody",
    rolls_back: bool = False,
    rewires: bool = False,
) -> World:
    """Frequent crashes exercise bootstrapping. With rare ones a quorum lasts, and joins overlap."""
    world = World(seed, count, voucher)
    world.rolls_back |= rolls_back
    world.rewires = rewires
    world.strikes = 0.02 if seed % 2 else 0.007
    world.run(3000)
    world.calm = True
    return world


def assert_heals(world: World, seed: int) -> None:
    on = [me for me, member in enumerate(world.members) if not member.off]
    for _ in range(100):
        world.run(200)
        if all(map(world.serves, on)):
            return
    pytest.fail(f"seed {seed} does not heal: {[member.status for member in world.members]}")


@pytest.mark.parametrize("count", [3, 5])
def test_no_run_loses_a_write_and_every_run_heals(count: int) -> None:
    """Within 1,000 steps. A learner that a late request left may keep a minority out for a turn."""
    for seed in range(3 * len(SEEDS)):
        world = shaken(seed, count)
        world.run(1000)
        assert sum(map(world.serves, range(count))) >= rules.majority(count), seed
        if world.has_a_stale_learner():
            world.run(int(ANSWERING_TURN_S * STEPS_A_SECOND))
        assert all(map(world.serves, range(count))), seed


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("voucher", ["operator", "site"])
def test_a_majority_that_is_vouched_for_loses_nothing(count: int, voucher: Voucher) -> None:
    for seed in SEEDS:
        world = shaken(seed, count, voucher)
        empty = [me for me, member in enumerate(world.members) if not member.disk]
        others = world.random.sample([me for me in range(count) if me not in empty], count // 2 + 1)
        for me in set(range(count)) - set(others):
            world.reboot(me, stays_off=True)
        if voucher == "operator":
            world.run(1000)
            world.vouch(others[0])
        assert_heals(world, seed)


def graphs(count: int) -> Iterator[set[Link]]:
    """The links that are broken. Of three members, in every way that they can be.

    Five have too many ways, so each shape of graph is drawn: with the members in a random order,
    and each missing link broken one way or both.
    """
    if count == 3:
        yield from map(set, subsets(list(itertools.permutations(range(count), 2))))
        return
    draws = random.Random(0)
    for shape in shapes(count) * max(1, len(SEEDS) // 40):
        order = draws.sample(range(count), count)
        pairs = [(order[a], order[b]) for a, b in shape]
        yield {
            link for a, b in pairs for link in draws.sample([(a, b), (b, a)], draws.randint(1, 2))
        }


def subsets(links: list[Link]) -> Iterator[tuple[Link, ...]]:
    for size in range(len(links) + 1):
        yield from itertools.combinations(links, size)


def shapes(count: int) -> list[tuple[Link, ...]]:
    """One of each set of undirected graphs that differ only in the order of the members."""
    found, seen = [], set()
    for graph in subsets(list(itertools.combinations(range(count), 2))):
        if frozenset(map(frozenset, graph)) not in seen:
            found.append(graph)
            for order in itertools.permutations(range(count)):
                seen.add(frozenset(frozenset((order[a], order[b])) for a, b in graph))
    return found


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("voucher", ["nobody", "operator", "site"])
def test_members_that_are_connected_go_on_whatever_links_are_broken(
    count: int, voucher: Voucher
) -> None:
    """All of them must be connected, or with somebody's word, a majority that has its disks."""
    for seed, broken in enumerate(graphs(count)):
        world = World(seed, count, voucher)
        world.broken = broken
        world.run(1500)
        world.calm = True
        for me in world.random.sample(range(count), world.random.randint(1, count)):
            world.reboot(me)
        group = max(map(world.connected_to, range(count)), key=len)
        disks = sum(world.members[me].disk is not None for me in group)
        if len(group) == count or (voucher != "nobody" and disks >= rules.majority(count)):
            assert_most_serve(world, group, voucher, f"with {sorted(broken)} broken")
        world.broken = set()
        assert_heals(world, seed)


def test_members_that_all_run_but_can_elect_nobody_go_on() -> None:
    """Only the hub of a star reaches a majority, and Raft will not elect it if it is behind."""
    bootstrapped = 0
    for seed in SEEDS:
        world = World(seed, 5)
        world.calm = True
        world.write(0)
        world.broken = set(itertools.permutations(range(4), 2))
        assert_most_serve(world, set(range(5)), "nobody", "in a star")
        bootstrapped += any(member.promised for member in world.members)
    assert bootstrapped


def assert_most_serve(world: World, group: set[int], voucher: Voucher, when: str) -> None:
    for attempt in range(20):
        world.run(500)
        if sum(map(world.serves, group)) >= rules.majority(len(world.members)):
            return
        if voucher == "operator" and attempt == 2:
            world.vouch(min(group))
    pytest.fail(f"the store stays down {when}: {[member.status for member in world.members]}")


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("voucher", ["nobody", "operator", "site"])
def test_links_that_break_and_heal_lose_no_write(count: int, voucher: Voucher) -> None:
    for seed in SEEDS:
        world = shaken(seed, count, voucher, rewires=True)
        world.broken = set()
        assert_heals(world, seed)


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("voucher", ["nobody", "site"])
def test_damaged_and_failed_disks_lose_no_write(count: int, voucher: Voucher) -> None:
    condemned = 0
    for seed in SEEDS:
        world = World(seed, count, voucher)
        world.spoils = True
        world.run(3000)
        world.calm = True
        for me, member in enumerate(world.members):
            member.failed = False
            world.reboot(me)
        assert_heals(world, seed)
        condemned += world.condemned
    assert condemned


@pytest.mark.parametrize("count", [3, 5])
def test_what_late_requests_leave_is_cleared_up(count: int) -> None:
    for seed in SEEDS:
        world = shaken(seed, count)
        assert_heals(world, seed)
        world.run(int(2 * ANSWERING_TURN_S * STEPS_A_SECOND))
        life = world.members[0].disk
        assert life and len(life.generation.listed) == count, seed


def test_a_join_that_is_left_at_any_step_blocks_nobody() -> None:
    undone = 0
    for seed in SEEDS:
        world = World(seed, 5)
        world.calm = True
        world.reboot(4)
        world.run(25 + seed % 40 * 2)
        world.reboot(4, stays_off=True)
        for rebooted in 3, 2:
            world.reboot(rebooted)
            assert_heals(world, seed)
        world.reboot(4)
        assert_heals(world, seed)
        undone += world.undone
    assert undone > len(SEEDS) / 4


def test_the_model_catches_a_false_word() -> None:
    with pytest.raises(AssertionError, match="serves without writes"):
        for seed in range(200):
            assert_heals(shaken(seed, 3, "site", rolls_back=True), seed)


def test_the_model_catches_rules_that_trust_a_majority_of_disks(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(rules, "missing", lambda view, _: [0] if view.count(None) > 1 else [])
    monkeypatch.setattr(rules.BootstrapProposal, "is_whole", True)
    with pytest.raises(AssertionError, match="serves without writes"):
        for seed in range(200):
            assert_heals(shaken(seed, 3), seed)


def test_the_model_catches_vouching_that_counts_an_empty_disk(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(rules, "most_have_data", lambda view: True)
    monkeypatch.setattr(rules.BootstrapProposal, "is_whole_if_intact", True)
    with pytest.raises(AssertionError, match="serves without writes"):
        for seed in range(200):
            assert_heals(shaken(seed, 3, "site"), seed)


def test_the_model_catches_undoing_without_a_placeholder(monkeypatch: pytest.MonkeyPatch) -> None:
    honest = joining.next_step

    def next_step(
        members: Sequence[joining.Member], me: int, added: int | None, may_undo: bool
    ) -> joining.Step:
        step = honest(members, me, added, may_undo)
        return joining.Remove(step.learner) if isinstance(step, joining.AddPlaceholder) else step

    monkeypatch.setattr(joining, "next_step", next_step)
    with pytest.raises(AssertionError, match="too few disks"):
        for seed in range(200):
            shaken(seed, 5)
