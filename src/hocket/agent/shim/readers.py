"""The shells that read a trainer's output during a stop, as in `train | (cat; publish)`.

Such a shell goes on to its next command when the output ends. It cannot be held as a wrapper is,
since it may be copying each line itself. So the shim keeps the output from ending, by opening that
pipe for writing. Once all has been read, the shell is paused, and only then is the pipe closed.
What the shell had started can then finish, and the shell is ended as a wrapper would be.

Standard library only, for the shim.
"""

import fcntl
import math
import os
import signal
import termios
import time
from collections.abc import Callable
from dataclasses import dataclass

from hocket.agent.shim.process_tree import Branch, Process
from hocket.agent.timeouts import OUTPUT_FLUSH_S

_NO_BYTES = bytes(4)


@dataclass
class _Reader:
    branch: Branch
    pipe: int  # its inode
    kept: int | None  # the shim's descriptor for it
    writers: list[Process]
    overdue_s: float = math.inf  # until its input has stopped

    def has_input(self) -> bool:
        ends = (end for each in self.writers if each.is_alive() for end in each.pipe_ends())
        return self.kept is not None and any(end.pipe == self.pipe for end in ends)


class Readers:
    def __init__(self, last_signal: Callable[[Branch], int]) -> None:
        self._last_signal = last_signal
        self._readers: dict[int, _Reader] = {}

    def __contains__(self, process: Process) -> bool:
        return process.pid in self._readers

    @property
    def are_ending(self) -> bool:
        return not all(each.has_input() for each in self._readers.values())

    def keep_waiting(self, branch: Branch) -> None:
        """Finds those of a trainer. A shell forks the commands of a pipeline from left to right."""
        upstream = {each: each.outputs() for each in branch}
        known = {each.pid for each in branch} | self._readers.keys()
        children = ((at, child) for at, each in enumerate(branch) for child in each.children())
        for at, child in children:
            if not (end := next((it for it in child.pipe_ends() if it.number == 0), None)):
                continue
            if not (writers := [each for each in upstream if end.pipe in upstream[each]]):
                continue
            upstream[child] = child.outputs()
            is_new = child.role == "shell" and child.pid not in known
            if is_new and (kept := end.open(os.O_WRONLY)) is not None:
                path = (*branch[: at + 1], child)
                self._readers[child.pid] = _Reader(path, end.pipe, kept, writers)

    def tend(self) -> None:
        """Ends those whose input has stopped, which two calls must have seen. Call it often."""
        for pid, reader in list(self._readers.items()):
            shell, is_overdue = reader.branch[-1], time.monotonic() > reader.overdue_s
            if reader.has_input():
                reader.overdue_s = math.inf
            elif reader.overdue_s == math.inf:
                reader.overdue_s = time.monotonic() + OUTPUT_FLUSH_S
            elif reader.kept is not None:
                if (is_overdue or _has_read_all(shell, reader.kept)) and _pause(shell):
                    os.close(reader.kept)
                    reader.kept = None
            elif is_overdue or not any(child.is_alive() for child in shell.children()):
                shell.send(self._last_signal(reader.branch))
                shell.send(signal.SIGCONT)
                del self._readers[pid]


def _has_read_all(shell: Process, pipe: int) -> bool:
    is_empty = fcntl.ioctl(pipe, termios.FIONREAD, _NO_BYTES) == _NO_BYTES
    return not (now := shell.now()) or now.is_ending or (is_empty and now.state in "ST")


def _pause(shell: Process) -> bool:
    """True once it has paused, or ended."""
    shell.send(signal.SIGSTOP)
    return not (now := shell.now()) or now.is_paused or now.is_ending
