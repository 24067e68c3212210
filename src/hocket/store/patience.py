"""Deadlines for an operator's command, which leave out the time in which it was itself held up.

On a busy machine it would otherwise report a sound store as silent, or as having no leader.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import aiohttp

from hocket.site.config import Site
from hocket.store.managed.peers import SupervisorReport, Supervisors
from hocket.store.timeouts import HELD_UP_S, OWN_TICK_S, SUPERVISOR_S


@contextlib.asynccontextmanager
async def giving_up_after(own_s: float) -> AsyncIterator[None]:
    """Leaves the block quietly after so many ticks, of which a pause of any length is one."""
    loop = asyncio.get_running_loop()
    timer: asyncio.Handle

    def tick(left: int) -> None:
        nonlocal timer
        if left:
            timer = loop.call_later(OWN_TICK_S, tick, left - 1)
        else:
            timeout.reschedule(loop.time())

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            timer = loop.call_soon(tick, round(own_s / OWN_TICK_S))
            try:
                yield
            finally:
                timer.cancel()


class PatientSupervisors(Supervisors):
    def __init__(self, session: aiohttp.ClientSession, site: Site) -> None:
        super().__init__(session, site, HELD_UP_S)

    async def report(self, member: int) -> SupervisorReport | None:
        async with giving_up_after(SUPERVISOR_S):
            return await super().report(member)
        return None
