"""The files that the recorded step reads, on which its replay depends."""

import os
import stat
import sys
import uuid
import zlib
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

_COMPARED_BYTES = 1 << 24


class StepFiles:
    def __init__(self) -> None:
        self.read: dict[str, str] = {}  # each one's stamp, from before the step could change it
        self._written: dict[str, int | None] = {}  # its checksum before that, if it was read

    def note(self, name: str, flags: int) -> None:
        """Call it before the file is opened."""
        only_writes = flags & (os.O_TRUNC | os.O_WRONLY | os.O_APPEND)
        if not (only_writes or name in self.read or name in self._written):
            self.read[name] = _stamp(name)
        if flags & (os.O_ACCMODE | os.O_TRUNC) and name not in self._written:
            self._written[name] = _checksum(name) if self.read.get(name) else None

    def updated(self, harmless: Collection[str]) -> dict[str, int | None]:
        """Those that it has read and then changed, so that its replay would find them otherwise."""
        both = (Path(it) for it in sorted(self._written) if self.read.get(it))
        changed = (it for it in both if it.is_file() and _stamp(str(it)) != self.read[str(it)])
        return {str(it): self._written[str(it)] for it in changed if it.name not in harmless}


def as_left(first_sums: dict[str, int | None]) -> dict[str, tuple[str, int | None, int | None]]:
    return {name: (_stamp(name), _checksum(name), first) for name, first in first_sums.items()}


def compare_left(left: dict[str, tuple[str, int, int]], harmless: Collection[str]) -> None:
    """Raises if one is again as the first step found it. Another change may be a log's new line."""
    for name, (stamp, last_sum, first_sum) in left.items():
        if (file := Path(name)).name in harmless or _stamp(name) == stamp:
            continue
        if _checksum(name) == first_sum != last_sum:
            raise RuntimeError(
                f"{name} has lost what was written to it before the stop. Do not make it anew when "
                f"resuming, or go on all the same by passing harmless={[file.name]}"
            )
        print(f"hocket: {name} has changed since the stop, and steps read it", file=sys.stderr)


def _checksum(name: str) -> int | None:
    with suppress(OSError, ValueError):
        if Path(name).is_file():
            with Path(name).open("rb") as file:
                return zlib.crc32(file.read(_COMPARED_BYTES))
    return None


def _stamp(name: str) -> str:
    """Empty if it is missing. A device or a pipe never reads alike twice."""
    if name.startswith(("/proc/", "/sys/")):  # which a step reads for its log
        return "kernel"
    try:
        found = Path(name).stat()
    except (OSError, ValueError):
        return ""
    if not stat.S_ISREG(found.st_mode):
        return "folder" if stat.S_ISDIR(found.st_mode) else uuid.uuid4().hex
    return f"{found.st_size} {found.st_mtime_ns}"
