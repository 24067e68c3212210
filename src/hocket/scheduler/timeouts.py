"""How long a replica waits for things. These decide how quickly it recovers, never what is true."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from hocket.model.routes import ANSWER_WITHIN_S

HEARTBEAT_S = 0.25  # an idle leader appends an empty entry, and replicas greet each other
POLL_S = 0.4  # a follower that has been sent no entry reads the store
ELECTION_S = 1.5  # a follower that has seen no entry stands for leader
ELECTION_STAGGER_S = 0.1  # more for each replica further from the leader
PEER_SILENT_S = 2.0
PROBE_S = 0.5  # for an agent that is about to be fenced to show that it lives
REQUEST_S = 4.5
LAST_WORD_S = 0.25  # after that, for the step that ran out of time to say why
OUT_OF_TOUCH_S = 5.0  # a replica sends its agents away and refuses writes
CLAIM_S = 1.0  # a replica checks that no other machine has taken its number
RECONNECTING_S = 6.0  # a server that has been silent for less may be changing replicas
RETRY_S = 0.05

assert HEARTBEAT_S < POLL_S < ELECTION_S / 3, "a live leader must be seen before it is deposed"
assert 2 * ELECTION_S <= REQUEST_S, "a request must outlast a failover"
assert REQUEST_S + LAST_WORD_S < ANSWER_WITHIN_S, "a request must be answered as promised"
assert 2 * ELECTION_S < OUT_OF_TOUCH_S, "a failover must not send agents away"
assert OUT_OF_TOUCH_S < RECONNECTING_S, "a cut-off replica's agents must not be fenced"


def now_s() -> float:
    """Monotonic time, which a simulated event loop can supply."""
    return asyncio.get_running_loop().time()


async def until(holds: Callable[[], object], limit_s: float) -> bool:
    """Whether something that no event announces comes to hold in time."""
    deadline_s = now_s() + limit_s
    while not holds():
        if now_s() >= deadline_s:
            return False
        await asyncio.sleep(RETRY_S)
    return True


async def at_most(limit_s: float, work: Awaitable[object]) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(limit_s):
            await work


async def wait(event: asyncio.Event, limit_s: float) -> None:
    """Wait until the event is set or the time is up, and clear the event."""
    await at_most(limit_s, event.wait())
    event.clear()
