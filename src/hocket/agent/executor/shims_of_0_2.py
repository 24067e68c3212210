"""A save by a shim that release 0.2 started, which does not ask its peers whether they are held.

It takes SAVE to mean that they are. So it first gets HOLD, and SAVE only on the scheduler's word.
"""

import asyncio
import signal

from hocket.agent.executor.shims import ShimHandle

HOLD = signal.SIGALRM
HELD = b"h"  # what its bell then gets


async def hold_if_old(shim: ShimHandle, all_held: asyncio.Event) -> None:
    if "limit_version" not in dict(shim.read_record()[0]):
        shim.send(HOLD)
        shim.send(signal.SIGCONT)
        await all_held.wait()
