"""An agent's word that its server was cut off from the site, or stood still."""

import asyncio
import time

import pytest

from hocket.agent import own_cuts
from hocket.agent.own_cuts import OwnCuts
from hocket.model.messages import Exit, Gap, TaskStatus


@pytest.mark.parametrize(
    ("answering", "is_same_epoch", "is_cut"),
    [((), True, True), ((), False, False), (("relay",), True, False)],
)
def test_it_is_cut_off_only_if_no_kernel_answers_and_the_leader_has_stayed(
    monkeypatch, answering, is_same_epoch, is_cut
):
    cuts, probed = OwnCuts(["replica", "relay"]), []

    async def answers(door):
        probed.append(door)
        return door in answering

    async def story():
        async with asyncio.TaskGroup() as group:
            cuts.note_no_answer(group)
            while len(probed) < (2 if answering else 4):  # noqa: ASYNC110
                await asyncio.sleep(0)
            cuts.note_return(is_same_epoch)

    monkeypatch.setattr(own_cuts, "_answers", answers)
    monkeypatch.setattr(own_cuts, "PROBE_SITE_S", 0.0)
    asyncio.run(story())
    assert bool(cuts.told_in(TaskStatus("1", 1, Exit("exited", 1))).exit.gaps) == is_cut
    assert not cuts.told_in(TaskStatus("1", 1, Exit("exited", 0))).exit.gaps


def test_a_shim_s_pause_counts_only_if_its_agent_stood_still_too():
    pause = Gap(None, time.time() - 9, time.time() - 1)
    cuts, task = OwnCuts([]), TaskStatus("1", 1, Exit("exited", 1, pause=pause))
    assert cuts.told_in(task).exit.pause is None
    cuts.note_pause(for_s=60)
    assert cuts.told_in(task).exit.pause == pause
