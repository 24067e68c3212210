"""Tells a task that is loading from one that hangs before its first loop.

Processor time shows nothing, since a collective may spin. But only a task that loads keeps reading,
or growing in memory.
"""

import math
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from threading import Thread

STEP_BYTES = 32 << 20  # far more than a monitor reads in a minute


class Loading:
    """Of one task. A process can keep a reader of /proc waiting, so that has its own thread."""

    def __init__(self, pids: Callable[[], Iterable[int]]) -> None:
        self._pids = pids
        self._reader: Thread | None = None
        self._bytes = self._counted_bytes = math.inf

    def has_advanced(self) -> bool:
        """Whether it has taken in another step since it last did."""
        if not (self._reader and self._reader.is_alive()):
            self._reader = Thread(target=self._read, daemon=True)
            self._reader.start()
        now_bytes = self._bytes
        has_advanced = now_bytes - self._counted_bytes >= STEP_BYTES
        self._counted_bytes = now_bytes if has_advanced else min(now_bytes, self._counted_bytes)
        return has_advanced

    def _read(self) -> None:
        with suppress(OSError):
            self._bytes = sum(map(_taken_in, self._pids()))


def _taken_in(pid: int) -> int:
    total = 0
    with suppress(OSError):
        total += int(Path(f"/proc/{pid}/statm").read_bytes().split()[1]) * os.sysconf("SC_PAGESIZE")
        total += int(Path(f"/proc/{pid}/io").read_bytes().split()[1])  # rchar
    return total
