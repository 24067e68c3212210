"""What ptrace(2) lets a job do to its shim, and the shim's answers.

A child can make the shim its tracer, and then stops at every signal until it is let go. A tracer
elsewhere can keep a dead child from being reaped, or stop a killed one just before it frees its
memory and files. The shim also traces wrappers itself, for `guard`.
Standard library only, for the shim.
"""

import ctypes
import fcntl
import os
import signal
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.process_tree import read_process

_CONTINUE, _DETACH, _SEIZE, _INTERRUPT, _LISTEN = 7, 17, 0x4206, 0x4207, 0x4208
_GET_SIGNAL, _KILL_ON_EXIT = 0x4202, 0x100000
_EXITED, _KILLED, _DUMPED = 1, 2, 3
_PIDFD_GET_INFO, _INFO_EXIT, _INFO = 0xC040FF0B, 8, struct.Struct("Q52xi")

_ptrace = ctypes.CDLL(None).ptrace


def let_go(pid: int, wait_status: int) -> None:
    """Stops tracing a thread, and gives it the signal that stopped it, unless tracing made that."""
    number = os.WSTOPSIG(wait_status)
    _ptrace(_DETACH, pid, None, ctypes.c_long(0 if number == signal.SIGTRAP else number))


def seize(thread: int) -> bool:
    """From now on it stops at every signal, and is killed if the shim dies."""
    return bool(_ptrace(_SEIZE, thread, None, ctypes.c_long(_KILL_ON_EXIT)) == 0)


def interrupt(thread: int) -> None:
    _ptrace(_INTERRUPT, thread, None, None)


def resume(thread: int, wait_status: int) -> None:
    """Has a seized thread do as it would without a tracer, which may be to stay paused."""
    number, is_event = os.WSTOPSIG(wait_status), wait_status >> 16
    request = _LISTEN if is_event and number != signal.SIGTRAP else _CONTINUE
    _ptrace(request, thread, None, ctypes.c_long(0 if is_event else number))


def exit_awaiting(thread: int) -> tuple[int, int] | None:
    """If it is stopped at the signal of a child's exit: its id for that child, and a shell's $?."""
    facts = ctypes.create_string_buffer(128)  # a siginfo_t
    if _ptrace(_GET_SIGNAL, thread, None, facts):
        return None
    number, _, how, child, _, status = struct.unpack_from("3i0P3i", facts)
    if number != signal.SIGCHLD or how not in (_EXITED, _KILLED, _DUMPED):
        return None
    return child, status if how == _EXITED else 128 + status


class Fate:
    """How another's child has ended. Linux keeps that since 6.15, if it is asked beforehand."""

    def __init__(self, pid: int) -> None:
        self._pidfd: int | None = None
        with suppress(OSError, AttributeError):  # Python may have been built without it
            self._pidfd = os.pidfd_open(pid)

    def __del__(self) -> None:
        if self._pidfd is not None:
            os.close(self._pidfd)

    def code(self) -> int:
        """A shell's $?, once the child has been reaped. It is 0 if that is not known."""
        if self._pidfd is not None:
            with suppress(OSError):
                facts = fcntl.ioctl(self._pidfd, _PIDFD_GET_INFO, _INFO.pack(_INFO_EXIT, 0))
                known, wait_status = _INFO.unpack(facts)
                if known & _INFO_EXIT:
                    code = os.waitstatus_to_exitcode(wait_status)
                    return code if code >= 0 else 128 - code
        return 0


def ids_of(pid: int) -> set[int]:
    """In a container it has another."""
    with suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_bytes().split(b"\n"):
            if line.startswith(b"NSpid:"):
                return set(map(int, line.split()[1:]))
    return {pid}


def parent_thread(parent: int, child: int) -> int:
    """The one that gets the signal of the child's exit."""
    with suppress(OSError):
        for thread in _threads(parent):
            with suppress(OSError):
                if str(child) in Path(f"/proc/{parent}/task/{thread}/children").read_text().split():
                    return thread
    return parent


def has_other_threads(pid: int) -> bool:
    return _status(pid).get("Threads") != "1"


def has_ended(pid: int) -> bool:
    """Whether all its threads are zombies. Raises an `OSError` once it has been reaped."""
    threads = _threads(pid)
    are_dead = all(_status(thread).get("State") == "Z" for thread in threads)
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
            for status in map(_status, _threads(left.pop())):
                tracer = _status(int(status["TracerPid"])) if status.get("State") == "t" else {}
                if not tracer or (spares_root and tracer["Uid"] == "0"):
                    continue
                if (pid := int(tracer["Tgid"])) not in seen and (process := read_process(pid)):
                    process.send(signal.SIGKILL)
                    seen.add(pid)
                    left.append(pid)


def _threads(pid: int) -> set[int]:
    return {int(thread.name) for thread in Path(f"/proc/{pid}/task").iterdir()}


def _status(thread: int) -> dict[str, str]:
    """The first word of each line. Empty if the thread is gone."""
    try:
        lines = Path(f"/proc/{thread}/status").read_bytes().split(b"\n")
    except OSError:
        return {}
    fields = (line.decode("latin-1").split() for line in lines)
    return {words[0].rstrip(":"): words[1] for words in fields if len(words) > 1}
