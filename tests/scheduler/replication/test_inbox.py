"""Bulk work delays nobody else's command by more than an entry, and no entry takes long."""

import asyncio
from collections import Counter

import pytest
from msgspec import Raw, msgpack

from hocket.model.messages import Status
from hocket.model.planning import RoomKept
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import (
    Cancel,
    Decided,
    Fence,
    MakeWay,
    Once,
    Proposal,
    Reported,
    Submit,
)
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.inbox import Inbox
from hocket.scheduler.replication.leadership import ENTRY_BYTES
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.replication.waiting import Waiting
from hocket.scheduler.timeouts import ENTRY_WORK_S

SPEC = JobSpec(("train",))
BULK = {
    "reports": lambda n: Reported(n, 0, Status("boot", "boot", "host", 9000)),
    "submissions": lambda n: Submit("mallory", f"key{n}", SPEC),
    "cancellations": lambda n: Once("operator", None, Cancel(str(n), "admin"), "admin"),
    "decisions": lambda n: Decided(0, RoomKept(str(n), (0,))),
}


def add(inbox: Inbox, commands, since_s: float = 0.0) -> None:
    encoded = (msgpack.encode(Proposal(n, it)) for n, it in enumerate(commands))
    inbox.extend(Waiting(Raw(data), since_s) for data in encoded)


def take(inbox: Inbox) -> list:
    batch = inbox.take(ENTRY_BYTES, ENTRY_WORK_S)
    return [msgpack.decode(each.proposal, type=Proposal).command for each in batch]


@pytest.mark.parametrize("count", [2_000, 20_000])
@pytest.mark.parametrize("kind", BULK)
def test_a_bystander_is_in_the_next_entry_and_the_bulk_keeps_its_order(kind, count) -> None:
    inbox, bulk, bystander = Inbox(), list(map(BULK[kind], range(count))), Submit("bob", "k", SPEC)
    add(inbox, [*bulk, bystander])
    taken = take(inbox)
    taken.remove(bystander)
    while inbox:
        taken += take(inbox)
    assert taken == bulk


@pytest.mark.parametrize("kind", BULK)
def test_the_calendar_waits_for_no_bulk_work(kind) -> None:
    inbox, make_way = Inbox(), MakeWay("1", 1)
    add(inbox, [*map(BULK[kind], range(5_000)), make_way])
    assert make_way in take(inbox)


def test_a_fence_passes_no_report() -> None:
    inbox, fence = Inbox(), Once("operator", None, Fence(9, "boot", "off"), "admin")
    add(inbox, [*map(BULK["reports"], range(10)), fence])
    assert take(inbox)[-1] == fence


def test_hundreds_of_users_leave_the_agents_their_third() -> None:
    inbox = Inbox()
    add(inbox, (Submit(f"user{n % 500}", f"key{n}", SPEC) for n in range(5_000)))
    add(inbox, map(BULK["reports"], range(5_000)))
    sizes = Counter()
    for command in take(inbox):
        sizes[type(command)] += len(msgpack.encode(command))
    assert sizes[Reported] > sizes[Submit] / 2


@pytest.mark.parametrize("report_s", [20e-6, 400e-6])
def test_entries_come_to_take_as_long_as_they_should(report_s: float) -> None:
    inbox, costs_s = Inbox(), {Reported: report_s, Submit: 60e-6}
    add(inbox, map(BULK["reports"], range(20_000)))
    add(inbox, map(BULK["submissions"], range(4_000)))
    for _ in range(10):
        inbox.learn(used_s := sum(costs_s[type(command)] for command in take(inbox)))
    assert inbox and used_s == pytest.approx(ENTRY_WORK_S, rel=0.2)


def test_a_proposal_that_fills_an_entry_is_not_passed_over_for_ever() -> None:
    inbox, large = Inbox(), Submit("bob", "k", SPEC, recipe="x" * 2 * ENTRY_BYTES)
    add(inbox, [*map(BULK["reports"], range(9_000)), *map(BULK["decisions"], range(9_000)), large])
    assert [large] in [take(inbox) for _ in range(3)]


@pytest.mark.parametrize("own_bytes", [0, 10_000])
def test_one_users_large_submissions_leave_another_as_many_bytes(own_bytes: int) -> None:
    inbox, sizes = Inbox(), Counter()
    add(inbox, (Submit("alice", f"key{n}", SPEC, recipe="x" * 150_000) for n in range(20)))
    add(
        inbox,
        (
            Submit("bob", f"key{n}", SPEC, recipe="x" * own_bytes)
            for n in range(500 if own_bytes else 20_000)
        ),
    )
    while sizes["alice"] < 1_000_000:
        for command in take(inbox):
            sizes[command.user] += len(msgpack.encode(command))
    assert 0.75 < sizes["bob"] / sizes["alice"] < 1.5


def test_small_proposals_pass_large_ones_of_other_lanes_while_the_log_is_overdrawn() -> None:
    inbox, large = Inbox(), Submit("alice", "large", SPEC, recipe="x" * 9_000)
    add(inbox, [large, Submit("alice", "small", SPEC), *map(BULK["submissions"], range(500))])
    batches = [inbox.take(8_192, ENTRY_WORK_S, is_strict=True) for _ in range(100)]
    assert max(sum(len(each.proposal) for each in batch) for batch in batches) <= 8_192
    assert sum(map(len, batches)) == 500
    assert [command.key for command in take(inbox)] == ["large", "small"]


def test_only_submissions_that_have_waited_too_long_are_turned_away() -> None:
    inbox, kept = Inbox(), [BULK[kind](0) for kind in BULK if kind != "submissions"]
    add(inbox, [BULK["submissions"](0), *kept], since_s=1.0)
    add(inbox, [late := BULK["submissions"](1)], since_s=3.0)
    assert inbox.turn_away(before_s=2.0) == [0]
    taken = take(inbox)
    assert len(taken) == 4 and all(command in taken for command in [*kept, late])


@pytest.mark.parametrize(("epoch", "is_refused"), [(1, True), (2, False)])
def test_a_refusal_counts_only_until_the_next_leader_may_have_the_submission(epoch, is_refused):
    async def propose() -> bool:
        (proposals := Proposals(7, lambda _: None)).changed(1, Changes())
        result = proposals.propose(BULK["submissions"](0), None)
        proposals.changed(epoch, Changes())
        proposals.turned_away(1, [7])
        return result.done() and result.result().code == "retry_later"

    assert asyncio.run(propose()) == is_refused


def test_a_lone_large_script_does_not_wait_for_as_many_bytes_of_every_flood() -> None:
    inbox, lone = Inbox(), Submit("bob", "k", SPEC, recipe="x" * 900_000)
    flood = (Submit(f"user{n % 24}", f"key{n}", SPEC, recipe="x" * 3_000) for n in range(24 * 64))
    add(inbox, [*flood, lone])
    taken = []
    while lone not in taken:
        taken += take(inbox)
    assert taken.index(lone) < 24 * 12
