"""An agent that waits at a relay with no home may be cut off, and its job's peers with it."""

import asyncio
from unittest.mock import Mock

from msgspec.structs import replace

from hocket.agent import agent as module
from hocket.agent.agent import Agent
from hocket.agent.core.events import TaskStalled
from hocket.agent.telemetry.loops import Progress
from hocket.agent.telemetry.stalls import Stalls
from hocket.agent.timeouts import TCP_BACKOFF_S
from hocket.gate.channel import CHANNEL_BYTES
from hocket.model.messages import PING_EVERY_S, Homeless, Pong
from tests.agent.launches import launch

HUNG_AFTER_S = 60.0


def test_a_task_that_waits_behind_its_relays_cut_has_its_full_time_again(monkeypatch):
    """Or else its job would be ended as hung once the cut is over, before TCP has tried again."""
    now_s, loops, stalled_at_s = 0.0, 0, []
    monkeypatch.setattr(module, "time", Mock(monotonic=lambda: now_s, time=lambda: now_s))
    tasks = Mock(gate_file=lambda _: bytes(CHANNEL_BYTES), stall_note=lambda _: None)
    tasks.is_saving.return_value = False
    stalls = Stalls(tasks, lambda _: Progress(loops, is_habit=True), now_s)
    agent = Agent([("replica", 1)], Mock(), "here", 9000, Mock(), Mock(), stalls=stalls)
    ordered = launch()
    ordered = replace(ordered, spec=replace(ordered.spec, hung_after_s=HUNG_AFTER_S))
    agent.state = Mock(launches=[ordered])
    agent._handle = lambda it: stalled_at_s.extend([now_s] * isinstance(it, TaskStalled))

    async def ping_until(end_s, is_answered, is_looping=False):
        nonlocal now_s, loops
        while now_s < end_s:
            now_s, loops = now_s + PING_EVERY_S, loops + is_looping
            agent._look_for_stalls()
            answer = Pong(now_s, now_s, 1) if is_answered else Homeless()
            agent._receive(Mock(), answer)

    asyncio.run(ping_until(20, is_answered=True, is_looping=True))
    asyncio.run(ping_until(300, is_answered=False))
    asyncio.run(ping_until(600, is_answered=True))
    (at_s,) = stalled_at_s
    assert 0 <= at_s - (300 + TCP_BACKOFF_S + HUNG_AFTER_S) <= 3 * PING_EVERY_S
