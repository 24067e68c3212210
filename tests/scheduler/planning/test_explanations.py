"""`why` is answered in the planner's spare time."""

import asyncio
import math
from unittest.mock import Mock

import pytest

from hocket.model.planning import Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.planning import explanations
from hocket.scheduler.planning.driver import Planning
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from tests.scheduler.core.driver import Driver

SPEC = JobSpec(("train",))


def test_a_new_job_waits_for_one_explanation_at_most_and_users_take_turns(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(explanations, "EXPLAIN_S", 1e6)
    site, order = Driver(), list[str]()
    floods = [site.submit(SPEC, user="mallory") for _ in range(20)]
    own = site.submit(SPEC)

    async def play(round_: Round) -> PlannerReply:
        if round_.decide_at_s is not None:
            order.append("news" if round_.facts else "tick")
        if round_.explain:
            order.append(round_.explain)
            if round_.explain == floods[0]:
                site.submit(SPEC)
                planning.changed(site.state.changes)
        await asyncio.sleep(0)
        return PlannerReply([], False, Waiting("slots"))

    async def ask() -> None:
        running = asyncio.create_task(planning.run())
        while not order:  # noqa: ASYNC110 (nothing announces the briefing's end)
            await asyncio.sleep(0)
        answers = await asyncio.gather(*map(planning.explain, [*floods, *floods, own]))
        assert answers == [Waiting("slots")] * 41
        running.cancel()

    no_flows = Mock(take_all=list, take_news=list)
    planning = Planning(play, Mock(state=site.state), Mock(), Mock(), no_flows)
    asyncio.run(ask())
    assert [it for it in order if it != "tick"] == [floods[0], "news", own, *floods[1:]]


def test_a_question_that_has_timed_out_is_dropped(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(explanations, "EXPLAIN_S", 0.0)
    waiting = explanations.Explanations()
    assert asyncio.run(waiting.ask("mallory", "1")) is None
    assert waiting.due_s == math.inf
