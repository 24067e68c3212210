"""Tells a task that is loading from one that hangs before its first loop.

Processor time shows nothing, since a collective may spin. But only a task that loads keeps reading,
receiving, writing, or growing in memory.
"""

import math
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from hocket.agent.telemetry.open_files import Reading, open_files

STEP_BYTES = 32 << 20  # far more than a monitor reads in a minute

Received = Callable[[], dict[str, int]]  # bytes, by the names of sockets among open files


class Loading(Reading[float]):
    """Of one task."""

    def __init__(self, pids: Callable[[], Iterable[int]], received: Received) -> None:
        super().__init__(lambda: _taken_in(pids(), received), math.inf)
        self._counted_bytes = math.inf

    def has_advanced(self) -> bool:
        """Whether it has taken in another step since it last did."""
        now_bytes = self.latest()
        has_advanced = now_bytes - self._counted_bytes >= STEP_BYTES
        self._counted_bytes = now_bytes if has_advanced else min(now_bytes, self._counted_bytes)
        return has_advanced


def _taken_in(pids: Iterable[int], received: Received) -> int:
    total, files = 0, set[str]()
    for pid in pids:
        with suppress(OSError):
            pages = int(Path(f"/proc/{pid}/statm").read_bytes().split()[1])
            total += pages * os.sysconf("SC_PAGESIZE")
            _, read, _, written, *_ = Path(f"/proc/{pid}/io").read_bytes().split()
            total += int(read) + int(written)
            files.update(open_files(pid))
    with suppress(OSError):  # recv(2) does not count as reading
        total += sum(size for name, size in received().items() if name in files)
    return total
