"""`hocket store status` on a machine that gives it little time."""

import asyncio
import signal
import time
from pathlib import Path

from hocket.site.config import Site
from hocket.store.operator import operate
from tests.store.members import running_members


async def states(site: Site, pause_s: float) -> list[str]:
    def hold_up() -> None:
        time.sleep(pause_s)
        asyncio.get_running_loop().call_soon(hold_up)

    async with operate(site) as operator:
        if pause_s:
            hold_up()
        found: list[str] = [member.state for member in await operator.members()]
        pause_s = 0.0
    return found


def test_a_command_that_is_held_up_does_not_blame_the_store(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, 1) as members:
            assert await asyncio.to_thread(asyncio.run, states(members.site, 0.25)) == ["voter"]
            await members.stop_replica(0)
            members.signal(0, signal.SIGSTOP)
            assert await states(members.site, 0.0) == ["silent"]

    asyncio.run(story())
