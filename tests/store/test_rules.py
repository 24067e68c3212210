from collections.abc import Sequence
from typing import Literal

import pytest

from hocket.store.managed import joining, rules
from hocket.store.managed.rules import (
    BootstrapProposal,
    Follow,
    Halt,
    Join,
    Order,
    Position,
    Promise,
    Running,
    Seed,
    Stop,
    Stopped,
    Wait,
    decide,
)
from hocket.store.timeouts import LEADERLESS_S


def stopped(index: int | None, order: Order | None = None) -> Stopped:
    return Stopped(Stop(f"at {index}", 0, Position(1, 1, index) if index else None, order))


def promised(view: Sequence[Stopped | None]) -> list[Stopped | None]:
    proposal = BootstrapProposal(tuple(status.stop if status else None for status in view))
    return [status and Stopped(status.stop, proposal.name) for status in view]


def why(instruction: rules.Instruction) -> str:
    assert isinstance(instruction, Wait)
    return instruction.why


def test_a_stopped_member_joins_the_newest_generation_with_a_leader() -> None:
    view: rules.View = [stopped(9), Running(1, led=True), Running(2, led=True)]
    assert decide(0, view, 0) == Join(through=2, generation=2)
    assert isinstance(decide(1, view, 0), Halt)


def test_a_lone_survivor_keeps_running_until_everyone_is_back() -> None:
    assert "replica 2" in why(decide(0, [Running(1), stopped(5), None], 99))
    assert isinstance(decide(0, [Running(1), stopped(5), stopped(4)], 0), Halt)


def test_two_survivors_are_given_time_to_elect() -> None:
    view: rules.View = [Running(1), Running(1), stopped(4)]
    assert isinstance(decide(0, view, 1), Wait)
    assert isinstance(decide(0, view, 2 * LEADERLESS_S), Halt)


def test_the_furthest_disk_is_the_seed_once_all_have_promised() -> None:
    view = [stopped(5), stopped(9), stopped(None)]
    assert isinstance(decide(1, view, 0), Promise)
    agreed = promised(view)
    assert isinstance(decide(1, [view[0], *agreed[1:]], 0), Wait)
    assert isinstance(decide(0, agreed, 0), Wait)
    assert decide(1, [stopped(6), *agreed[1:]], 0) == rules.Retract()
    assert decide(1, agreed, 0) == Seed("disk", may_have_lost=False)
    assert agreed[0]
    bootstrapping = [agreed[0], Running(2, agreed[0].promise), agreed[2]]
    assert decide(0, bootstrapping, 0) == Follow(1)
    assert isinstance(decide(1, bootstrapping, 99), Wait)


@pytest.mark.parametrize(
    ("indexes", "command", "source"),
    [((None, None, None), "create", "nothing"), ((7, None, None), "recover", "disk")],
)
def test_empty_disks_wait_for_the_operator(
    indexes: tuple[int | None, ...],
    command: Literal["create", "recover"],
    source: Literal["nothing", "disk"],
) -> None:
    view = [stopped(index) for index in indexes]
    assert f"hocket store {command}" in why(decide(0, promised(view), 0))
    view[0] = stopped(indexes[0], Order(command))
    assert decide(0, promised(view), 0) == Seed(source, may_have_lost=command == "recover")


def test_no_order_to_create_wipes_a_disk_with_data() -> None:
    view = [stopped(None, Order("create")), stopped(None), stopped(7)]
    assert all(isinstance(decide(me, promised(view), 0), Wait) for me in range(3))


def test_no_order_lets_a_minority_go_on() -> None:
    view = [stopped(7, Order("recover", without=frozenset({1, 2}))), None, None]
    assert isinstance(decide(0, promised(view), 0), Wait)


def test_a_majority_that_waits_names_the_command_that_fits() -> None:
    assert "hocket store vouch" in why(decide(0, [Running(1), stopped(5), None], 99))
    for view in [Running(1), stopped(None), None], [stopped(5), None, None]:
        assert "vouch" not in why(decide(0, view, 99))
        assert "hocket store recover" in why(decide(0, view, 99))


def test_a_majority_that_is_vouched_for_goes_on_with_nothing_held() -> None:
    view = [stopped(5, Order("vouch")), stopped(9), None]
    assert decide(1, promised(view), 0) == Seed("disk", may_have_lost=False)
    assert isinstance(decide(1, [view[0], Running(1), None], 99), Halt)


def test_vouching_counts_no_empty_disk_and_stops_no_member_in_vain() -> None:
    vouching = stopped(None, Order("vouch"))
    assert isinstance(decide(1, promised([vouching, stopped(9), None]), 99), Wait)
    assert isinstance(decide(1, promised([vouching, stopped(9), stopped(None)]), 99), Wait)
    assert isinstance(decide(1, [vouching, Running(1), None], 99), Wait)


def test_a_site_that_trusts_its_disks_still_gives_the_last_replica_a_moment() -> None:
    view = [stopped(5), stopped(9), None]
    assert isinstance(decide(1, view, 1, trust_disks=True), Wait)
    assert isinstance(decide(1, view, 2 * LEADERLESS_S, trust_disks=True), Promise)


def test_a_member_that_comes_late_spoils_no_seed() -> None:
    view: rules.View = [*promised([stopped(5, Order("vouch")), stopped(9), None])[:2], stopped(7)]
    assert decide(1, view, 0) == Seed("disk", may_have_lost=False)
    assert all(isinstance(decide(me, view, 0), Wait) for me in (0, 2))


def test_a_seeder_waits_for_those_that_fetch_its_seed_but_not_for_those_that_cannot() -> None:
    fetching = Stopped(stopped(5).stop, "agreed")
    for third in None, stopped(4):
        view: rules.View = [Running(2, "agreed"), fetching, third]
        assert isinstance(decide(0, view, 999, trust_disks=True), Wait)
        assert not rules.is_leaderless(0, view, True, ())
        assert isinstance(decide(0, view, 999, trust_disks=True, relayed={1}), Halt)


def test_no_order_to_create_wipes_a_damaged_disk() -> None:
    damaged = Stopped(Stop("damaged", 0, None, damage="its log is missing"))
    view = promised([stopped(None, Order("create")), stopped(None), damaged])
    assert "on replica 2, its log is missing" in why(decide(0, view, 0))


def test_a_late_learner_costs_no_voter_while_another_replica_rejoins() -> None:
    """Replica 0 has stopped, so without the voter of replica 2 no majority runs."""
    voters = [joining.Member(replica, replica) for replica in range(3)]
    late = joining.Member(3, 2, learner=True, replaces=99)
    for may_undo in False, True:
        assert joining.next_step([*voters, late], 0, None, may_undo) == joining.Remove(late)
