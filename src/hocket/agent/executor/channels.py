"""A task's gate file, read by a thread of its own.

The job owns that file. It can keep the kernel's lock on it for as long as it likes, or make it so
large that closing it takes seconds. So the event loop never touches it: it leaves the plan here,
and takes the latest copy of the contents. A job that blocks this thread delays only its own plans.
The thread passes those to the shim, which does the writing: see `shim.plans`.
"""

import asyncio
import os
import threading
import time
from contextlib import suppress

from hocket.agent.timeouts import FIRST_READ_S, GATE_READ_S, GATE_STALE_S
from hocket.gate.channel import (
    CHANNEL_BYTES,
    FOLLOWER_BYTES,
    TIMING_BYTES,
    Timing,
    pack_timing,
    unpack_timing,
)


class Channel:
    def __init__(self, descriptor: int, plans: int) -> None:
        """Starts the thread, which uses duplicates of the descriptors."""
        self._wanted: Timing | None = None
        self._copy: tuple[bytes, float] | None = None  # with the time at which it was read
        self._closed = False
        self._wake = threading.Event()
        self._plans = os.dup(plans)
        threading.Thread(target=self._serve, args=[os.dup(descriptor)], daemon=True).start()

    def contents(self) -> bytes | None:
        """The latest copy of the file. None if it could not be read lately."""
        copy = self._copy
        return copy[0] if copy and time.monotonic() < copy[1] + GATE_STALE_S else None

    async def version(self) -> int:
        """The version of the plan in the file. 0 if it is damaged, or cannot be read in time."""
        deadline_s = time.monotonic() + FIRST_READ_S
        while not self._copy and time.monotonic() < deadline_s:  # noqa: ASYNC110 (once, briefly)
            await asyncio.sleep(0.005)
        timing = unpack_timing((self.contents() or b"")[:TIMING_BYTES])
        return timing.version if timing else 0

    def give(self, timing: Timing) -> None:
        """Has a plan written to the file.

        The newest version wins, in whatever order they are given.
        """
        self._wanted = max(timing, self._wanted or timing)
        self._wake.set()

    def close(self) -> None:
        self._closed = True
        self._wake.set()

    def _serve(self, descriptor: int) -> None:
        written = None
        while not self._closed:
            with suppress(OSError):  # the shim has ended, or is stuck and its pipe is full
                began_s = time.monotonic()
                contents = os.pread(descriptor, CHANNEL_BYTES + FOLLOWER_BYTES, 0)
                self._copy = contents, began_s
                if (wanted := self._wanted) and wanted != written:
                    if not contents.startswith(record := pack_timing(wanted)):
                        os.write(self._plans, record)
                    written = wanted
            self._wake.wait(GATE_READ_S)
            self._wake.clear()
        os.close(descriptor)
        os.close(self._plans)
