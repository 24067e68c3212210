"""The thread that writes the agent's own log and audit file."""

import asyncio
import time

from hocket.agent.background import BackgroundHandler


async def _goes_on_though_cancelled(turns: int) -> bool:
    """Cancels a wait after so many turns of the loop, between which the thread can write."""
    waiting = asyncio.create_task(BackgroundHandler([]).written())
    for _ in range(turns):
        await asyncio.sleep(0)
        time.sleep(0.01)  # noqa: ASYNC251 (the loop must stand still)
    was_waiting = waiting.cancel()
    await asyncio.wait([waiting])
    return was_waiting and not waiting.cancelled()


def test_a_wait_for_the_audit_never_swallows_a_cancellation() -> None:
    """A start that outlived the agent's SIGTERM would keep the agent from ever exiting."""
    assert not any(asyncio.run(_goes_on_though_cancelled(turns)) for turns in range(6))
