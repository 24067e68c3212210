"""How long a task has run, which is what its job is charged.

A task begins when its shim's process does, and ends when the shim records that all is gone. Both
are read from the boot clock, which no change of the date moves.

A power cut leaves no such record. So the shim also keeps its latest reading on disk, and a task
that is lost is charged until the last reading that got there.
"""

import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.process_tree import read_process
from hocket.agent.timeouts import STOPWATCH_KEPT_S

READING = "reading"  # the key of the last one, beside the outcome in a task's record

_DURABLY = os.O_WRONLY | os.O_DSYNC
_KEPT_BYTES = 256  # always the same, so that a write changes one sector and nothing else


class Reading(NamedTuple):
    """A task had run for `ran_s` at this moment."""

    ran_s: float
    boot: str  # the kernel's id for it
    boot_s: float
    date_s: float

    @classmethod
    def at(cls, began_s: float, at_s: float) -> "Reading":
        return cls(at_s - began_s, _boot(), at_s, time.time() - (boot_s() - at_s))

    @property
    def at_s(self) -> float:
        """By the present boot clock. Only the date can say how long ago an earlier boot was."""
        if self.boot == _boot():
            return self.boot_s
        return min(0.0, boot_s() - (time.time() - self.date_s))


def boot_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def began_s(shim_pid: int) -> float | None:
    """The kernel says only in which tick. The job gets the benefit of that doubt."""
    process = read_process(shim_pid)
    return min((process.started + 1) / os.sysconf("SC_CLK_TCK"), boot_s()) if process else None


class Stopwatch:
    """A shim's own."""

    def __init__(self) -> None:
        self._began_s = began_s(os.getpid()) or boot_s()

    def read(self) -> Reading:
        return Reading.at(self._began_s, boot_s())

    @contextmanager
    def kept_in(self, file: str) -> Iterator[None]:
        """A disk that hangs or fails holds up only the thread that writes."""
        is_over = threading.Event()

        def keep() -> None:
            while not is_over.wait(STOPWATCH_KEPT_S):
                with suppress(OSError), os.fdopen(os.open(file, _DURABLY), "wb") as kept:
                    kept.write(json.dumps(self.read()).encode().ljust(_KEPT_BYTES))

        threading.Thread(target=keep, daemon=True).start()
        yield
        is_over.set()


@cache
def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
