"""How an agent finds that another door is open: it calls there, beside the connection it has."""

import asyncio
import random
from collections.abc import Sequence

from hocket.agent.connection import Connection, Door
from hocket.agent.timeouts import LONGEST_CONNECT_S, TRY_RELAY_S
from hocket.model.messages import Homeless, ToAgent


async def first_to_greet(relays: Sequence[Door]) -> Door:
    """The tries are spread out, so that a relay's agents do not all come at once."""
    while True:
        await asyncio.sleep(random.uniform(TRY_RELAY_S / 2, TRY_RELAY_S))
        for door in relays:
            if await _greets(door):
                return door


async def any_greets(doors: Sequence[Door]) -> bool:
    tries = [asyncio.create_task(_greets(door)) for door in doors]
    try:
        for ended in asyncio.as_completed(tries):
            if await ended:
                return True
        return False
    finally:
        for each in tries:
            each.cancel()


async def _greets(door: Door) -> bool:
    """Whether it shows a fresh pass and passes on a replica's orders, which are not obeyed."""
    greeted = asyncio.Event()

    def hear(_: Connection, message: ToAgent) -> None:
        if not isinstance(message, Homeless):
            greeted.set()

    connection = Connection(hear, door.relay, door.authorities)
    try:
        async with asyncio.timeout(LONGEST_CONNECT_S):
            await connection.open(door.host, door.port, door.tls, LONGEST_CONNECT_S / 2)
            await greeted.wait()
        return True
    except OSError:
        return False
    finally:
        connection.close("it was only a try")
