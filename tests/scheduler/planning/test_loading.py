"""A start should not wait for what can be recomputed, such as the planner's compiled code."""

import asyncio
from contextlib import suppress
from unittest.mock import Mock

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.planning.driver import Planning
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from tests.scheduler.core.driver import Driver

WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing stands in for it")


@pytest.mark.parametrize("is_loading", [False, pytest.param(True, marks=WAITS)])
def test_a_job_is_placed_even_while_the_planner_loads(is_loading: bool) -> None:
    site, host = Driver(), PlannerHost("best-fit")
    site.submit(JobSpec(("train",)))

    async def is_placed() -> bool:
        placed, never = asyncio.Event(), asyncio.Event()

        async def play(round_: Round) -> PlannerReply:
            if is_loading:
                await never.wait()
            return host.play(round_)

        def propose(*unused: object) -> asyncio.Future[None]:
            placed.set()
            return asyncio.Future()

        no_flows = Mock(take_all=list, take_news=list)
        follower, leadership = Mock(state=site.state), Mock(uptime_s=0.0)
        planning = Planning(play, follower, leadership, Mock(propose=propose), no_flows)
        running = asyncio.create_task(planning.run())
        with suppress(TimeoutError):
            async with asyncio.timeout(15):
                await placed.wait()
        running.cancel()
        return placed.is_set()

    assert asyncio.run(is_placed())
