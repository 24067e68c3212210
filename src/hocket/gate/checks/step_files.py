"""The files that the recorded step reads, on which its replay depends."""

import os
import stat
import uuid
from collections.abc import Collection
from pathlib import Path


class StepFiles:
    def __init__(self) -> None:
        self.read: dict[str, str] = {}  # each one's stamp, from before the step could change it
        self._written: set[str] = set()

    def note(self, name: str, flags: int) -> None:
        """Call it before the file is opened."""
        only_writes = flags & (os.O_TRUNC | os.O_WRONLY | os.O_APPEND)
        if not (only_writes or name in self.read or name in self._written):
            self.read[name] = _stamp(name)
        if flags & (os.O_ACCMODE | os.O_TRUNC):
            self._written.add(name)

    def updated(self, harmless: Collection[str]) -> list[str]:
        """Those that it has read and then changed, so that its replay would find them otherwise."""
        both = (Path(it) for it in sorted(self._written) if self.read.get(it))
        changed = (it for it in both if it.is_file() and _stamp(str(it)) != self.read[str(it)])
        return [it.name for it in changed if it.name not in harmless]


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
