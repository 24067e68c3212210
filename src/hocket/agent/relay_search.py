"""How an agent finds that a relay is back: it calls it, beside the connection that works."""

import asyncio
import random
from collections.abc import Sequence

from hocket.agent.connection import Connection, Door
from hocket.agent.timeouts import LONGEST_CONNECT_S, TRY_RELAY_S


async def first_to_greet(relays: Sequence[Door]) -> Door:
    """The tries are spread out, so that a relay's agents do not all come at once."""
    while True:
        await asyncio.sleep(random.uniform(TRY_RELAY_S / 2, TRY_RELAY_S))
        for door in relays:
            if await _greets(door):
                return door


async def _greets(door: Door) -> bool:
    """Whether it shows a fresh pass and passes on a replica's orders, which are not obeyed."""
    greeted = asyncio.Event()
    connection = Connection(lambda *_: greeted.set(), door.relay, door.authorities)
    try:
        async with asyncio.timeout(LONGEST_CONNECT_S):
            await connection.open(door.host, door.port, door.tls, LONGEST_CONNECT_S / 2)
            await greeted.wait()
        return True
    except OSError:
        return False
    finally:
        connection.close("it was only a try")
