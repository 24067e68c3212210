"""What a task's processes have used. A process can keep a reader of /proc waiting."""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from hocket.agent.shim.cgroups import Cgroup

_TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
_PAGE_BYTES = os.sysconf("SC_PAGESIZE")
# Among the fields of /proc/PID/stat that follow the name.
_ALL_TIMES, _CHILDRENS_TIMES, _RESIDENT = slice(11, 15), slice(13, 15), 21


class Counts(Struct, frozen=True, array_like=True):
    cpu_s: float = 0.0  # so far
    memory_bytes: int = 0  # now
    moved_bytes: int = 0  # changes as they read, write, or touch new pages


def count(pids: Iterable[int], ended_cpu_s: float, cgroup: Cgroup | None) -> Counts:
    """A cgroup's figures are exact. Without them, a page counts for each process that maps it."""
    cpu_s, resident_bytes, io_bytes = ended_cpu_s, 0, 0
    for pid in sorted(pids):  # parents first, so that a child that is reaped does not count twice
        with suppress(OSError, IndexError):
            fields = _stat(pid)
            cpu_s += sum(map(int, fields[_ALL_TIMES])) / _TICKS_A_SECOND
            resident_bytes += int(fields[_RESIDENT]) * _PAGE_BYTES
            io_bytes += _sum("rchar|wchar|read_bytes", Path(f"/proc/{pid}/io"))
    memory_bytes = resident_bytes
    if cgroup:
        cpu_s = _sum("usage_usec", cgroup.folder / "cpu.stat") / 1e6 or cpu_s
        memory_bytes = sum(cgroup.memory_bytes()) or resident_bytes
    return Counts(cpu_s, memory_bytes, resident_bytes + io_bytes)


def cpu_of_children_s(pid: int) -> float:
    """Of all the descendants that this process has reaped."""
    with suppress(OSError):
        return sum(map(int, _stat(pid)[_CHILDRENS_TIMES])) / _TICKS_A_SECOND
    return 0.0


def _stat(pid: int) -> list[bytes]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()


def _sum(names: str, file: Path) -> int:
    with suppress(OSError):
        return sum(map(int, re.findall(rf"^(?:{names}):? (\d+)", file.read_text(), re.MULTILINE)))
    return 0
