"""Keeps a debugger from holding up a job's end. The shim's own tracing is in `tracer`.

A child can make the shim its tracer, and then stops at every signal until it is let go. A tracer
elsewhere can keep a dead child from being reaped, or stop a killed one just before it frees its
memory and files.
"""

import ctypes
import os
import signal
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.process_tree import read_process, status_of

_DETACH = 17

_ptrace = ctypes.CDLL(None).ptrace


def ptrace(request: int, pid: int, data: int = 0) -> bool:
    return bool(_ptrace(request, pid, None, ctypes.c_long(data)) == 0)


def let_go(pid: int, wait_status: int) -> None:
    """Stops tracing a thread, and gives it the signal that stopped it, unless tracing made that."""
    number = os.WSTOPSIG(wait_status)
    ptrace(_DETACH, pid, 0 if number == signal.SIGTRAP else number)


def has_ended(pid: int) -> bool:
    """Whether all its threads are zombies. Raises an `OSError` once it has been reaped."""
    threads = _threads(pid)
    are_dead = all(status_of(thread).get("State") == "Z" for thread in threads)
    return are_dead and threads == _threads(pid)


def code_of_zombie(pid: int) -> int:
    """It counts as killed if its exit code cannot be read."""
    process = read_process(pid)
    code = process.exit_code() if process else None
    return -signal.SIGKILL if code is None else code


def kill_tracers(pids: Iterable[int], spares_root: bool) -> None:
    """Kills whatever keeps a thread of these processes stopped, and whatever keeps that stopped."""
    left, seen = list(pids), {os.getpid()}
    while left:
        with suppress(OSError):
            for status in map(status_of, _threads(left.pop())):
                tracer = status_of(int(status["TracerPid"])) if status.get("State") == "t" else {}
                if not tracer or (spares_root and tracer["Uid"] == "0"):
                    continue
                if (pid := int(tracer["Tgid"])) not in seen and (process := read_process(pid)):
                    process.send(signal.SIGKILL)
                    seen.add(pid)
                    left.append(pid)


def _threads(pid: int) -> set[int]:
    return {int(thread.name) for thread in Path(f"/proc/{pid}/task").iterdir()}
