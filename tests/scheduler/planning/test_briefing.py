"""A new leader goes on leading while it briefs its planner, and is not crowded out."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from unittest.mock import Mock

import pytest

from hocket.model.planning import Fact, JobView
from hocket.scheduler.planning import driver
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from hocket.scheduler.timeouts import NEW_PLANNER_S
from tests.scheduler.core.driver import Driver

FACTS = 5_000


class Briefed(Exception):
    pass


def test_other_work_has_its_turn_after_every_few_jobs(monkeypatch: pytest.MonkeyPatch) -> None:
    made, told, seen = 0, 0, [0]

    def take(*_: object) -> Iterator[Fact]:
        nonlocal made
        for made in range(1, FACTS + 1):  # noqa: B007
            yield JobView("1")

    async def play(round_: Round) -> PlannerReply:
        nonlocal told
        await asyncio.sleep(0)
        if (told := told + len(round_.facts)) == FACTS:
            raise Briefed
        return PlannerReply([], busy=False)

    async def lead() -> None:
        follower, flows = Mock(state=Driver().state), Mock(take_all=list)
        task = asyncio.create_task(driver.Planning(play, follower, Mock(), Mock(), flows).run())
        while not task.done():
            await asyncio.sleep(0)
            seen.append(made - sum(seen))
        with suppress(Briefed):
            await task

    monkeypatch.setattr(driver.Feed, "take", take)
    asyncio.run(lead())
    assert sum(seen) == FACTS
    assert max(seen) <= 250


@pytest.mark.parametrize(
    ("leading", "decides_for_s", "others_s", "longest"),
    [
        (True, None, 2**-6, 1562),
        (True, None, 9, 15_000),
        (False, None, 9, 250),
        (True, NEW_PLANNER_S / 2, 9, 15_000),
        (True, 2 * NEW_PLANNER_S, 9, 1_000),
    ],
)
def test_only_a_new_leader_takes_long_turns_on_a_busy_thread(
    leading, decides_for_s, others_s, longest
) -> None:
    turns, made = count(1), Counter[int]()

    def nothing() -> Iterator[None]:
        for _ in range(4 * FACTS):
            made[turn] += 1
            yield None

    def thread_s() -> float:
        nonlocal turn
        return (turn := next(turns)) * others_s

    follower, leadership, turn = Mock(state=Driver().state), Mock(leading=leading), 0
    planning = driver.Planning(Mock(), follower, leadership, Mock(), Mock(), thread_s)
    if decides_for_s:
        planning._deciding_in, planning._taken_over_s = 1, time.monotonic() - decides_for_s
    asyncio.run(planning._next_round_of(nothing()))
    assert max(made.values()) == longest
