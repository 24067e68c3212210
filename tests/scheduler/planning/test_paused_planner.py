"""A planner is killed as hung only for time in which it could have answered."""

import asyncio
from contextlib import suppress

import pytest

from hocket.scheduler.planning import planner_process
from hocket.scheduler.planning.planner_process import PlannerFailed, PlannerProcess, Round
from hocket.scheduler.timeouts import PLANNER_HUNG_S, PLANNER_STARVED_S


@pytest.mark.parametrize(
    ("step_s", "starved", "killed_after_s"),
    [
        (0.25, 0.0, PLANNER_HUNG_S),
        (0.25, 0.5, 2 * PLANNER_HUNG_S),
        (0.25, 1.0, PLANNER_HUNG_S + PLANNER_STARVED_S),
        (60.0, 0.0, 4_800.0),
    ],
    ids=["stopped or looping", "with half a core", "with none", "its replica keeps being paused"],
)
def test_when_a_planner_that_does_not_answer_is_killed(
    step_s: float, starved: float, killed_after_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    now_s = 0.0

    async def never(*_) -> None:
        await asyncio.Future()

    async def play() -> None:
        nonlocal now_s
        asyncio.get_running_loop().time = lambda: now_s
        planner = PlannerProcess("best-fit")
        planner._has_answered = True
        playing = asyncio.create_task(planner.play(Round()))
        while not playing.done():
            await asyncio.sleep(0)
            now_s += step_s
            for _ in range(3):
                await asyncio.sleep(0)
        with suppress(PlannerFailed):
            raise AssertionError(playing.result())

    monkeypatch.setattr(planner_process._Host, "play", never)
    monkeypatch.setattr(planner_process._Host, "starved_s", lambda _: starved * now_s)
    asyncio.run(play())
    assert killed_after_s - step_s <= now_s <= killed_after_s + 3 * step_s
