"""Copies each plan from the agent into the gate file.

The job can keep a writer of that file waiting for the kernel's lock, and such a writer cannot even
be killed. An agent that waited there could not be restarted. This thread holds up nothing but the
job's own plans, and as their only writer it keeps them in order from one agent to the next.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from hocket.agent.shim.orders import CHANNEL, PLANS

_PLANS_AT_ONCE = 256


@contextmanager
def copying_plans(plan_bytes: int) -> Iterator[None]:
    is_over = threading.Event()

    def copy() -> None:
        while not is_over.is_set():
            with suppress(OSError):  # only a job that has destroyed its file can cause one
                waiting = os.read(PLANS, _PLANS_AT_ONCE * plan_bytes)
                if not is_over.is_set():
                    os.pwrite(CHANNEL, waiting[-plan_bytes:], 0)

    os.set_inheritable(PLANS, False)
    threading.Thread(target=copy, daemon=True).start()
    yield
    is_over.set()
    os.set_blocking(PLANS, False)
    with suppress(BlockingIOError):
        os.write(PLANS, b"!")  # to wake the thread
