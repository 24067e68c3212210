"""A new leader goes on leading while it briefs its planner."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from unittest.mock import Mock

import pytest

from hocket.model.planning import Fact, JobView
from hocket.scheduler.planning import driver
from hocket.scheduler.planning.planner_process import PlannerReply, Round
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
