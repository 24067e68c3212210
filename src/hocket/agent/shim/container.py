"""The process that keeps a task's container: a child of the shim that is no part of the job.

It adopts the runtime's helpers, so that the job's warning signal reaches none of them. The job may
need them to read its files while it saves.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from hocket.site.prctl import adopt_orphans

_TAIL_BYTES = 4096


class Container:
    def __init__(self, folder: str, become_runtime: Callable[[int], NoReturn]) -> None:
        """`become_runtime` is called in the child, with the descriptor for its output."""
        self._path, self._folder = folder, -1
        with suppress(OSError):  # it is kept open so that no later folder gets its number
            self._folder = os.open(folder, os.O_PATH)
        self._output = os.memfd_create("hocket-container")
        self.pid = os.fork()
        if self.pid == 0:
            adopt_orphans()
            become_runtime(self._output)

    def has_lost_its_files(self) -> bool:
        with suppress(OSError):
            return not os.path.samestat(os.fstat(self._folder), os.lstat(self._path))
        return True

    def last_words(self) -> str:
        """The runtime's last line, which says why it has ended."""
        offset = max(0, os.fstat(self._output).st_size - _TAIL_BYTES)
        tail = os.pread(self._output, _TAIL_BYTES, offset).decode(errors="replace")
        return tail.strip().rpartition("\n")[2] or "the runtime gave no reason"
