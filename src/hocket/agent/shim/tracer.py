"""Holds a process at its exit, and follows what a shell's traps start.

To its parent, its pipes and `kill`, a held process is still alive, and its exit code is known. So a
trainer that saves and exits is like one that parks. It also keeps its sockets and locks.

Processes are traced only once their job's end is certain, and only by the shim's main thread. Where
the kernel refuses that, they simply exit.
"""

import ctypes
import os
import signal
import struct
from collections.abc import Callable
from dataclasses import dataclass, field

from hocket.agent.shim.debuggers import ptrace
from hocket.agent.shim.process_tree import Process, read_process, send, status_of

_CONTINUE, _STEP, _GET_MESSAGE, _GET_SIGNAL = 7, 24, 0x4201, 0x4202
_SEIZE, _INTERRUPT, _LISTEN = 0x4206, 0x4207, 0x4208
_EXITS, _FORKS_AND_CALLS = 0x40, 0x7  # options
_AT_FORK, _AT_EXIT, _AT_STOP = (1, 2), 6, 128  # events
_AT_CALL = signal.SIGTRAP | 0x80
_SIGNAL_INFO = struct.Struct("=8xi4xi108x")  # how it was sent, and by whom


@dataclass(eq=False)
class Trace:
    """Of one shell, with all that it starts."""

    shell: int
    may_fork: Callable[[int], bool] = bool  # is asked of each new process, which is else killed
    note_exit: Callable[[Process, int], object] = field(default=lambda *_: None)
    goes_on: Callable[[int], bool] | None = None  # is asked at each of the shell's system calls
    is_paused: bool = False  # since that has said no


class Tracer:
    def __init__(self) -> None:
        self.codes: dict[int, int] = {}  # of those that were to be held, once they have exited
        self._held, self._traced = set[int](), set[int]()
        self._traces: dict[int, Trace] = {}  # by process, also once that is gone

    def watch(self, process: Process, options: int = 0) -> bool:
        """No signal from a trap then reaches it, unless it is that trap's. False if refused."""
        is_new = process.pid not in self._traced and process.is_alive()
        if is_new and ptrace(_SEIZE, process.pid, _EXITS | options):
            self._traced.add(process.pid)
        return process.pid in self._traced or not process.is_alive()

    def hold(self, process: Process) -> bool:
        self._held.add(process.pid)
        return self.watch(process)

    def follow(self, shell: Process, trace: Trace) -> bool:
        """For one that is frozen. It is held too."""
        self._traces[shell.pid] = trace
        if is_traced := self.watch(shell, _FORKS_AND_CALLS) and self.hold(shell):
            ptrace(_INTERRUPT, shell.pid)
        return is_traced

    def unpause(self, trace: Trace) -> None:
        was_paused, trace.goes_on, trace.is_paused = trace.is_paused, None, False
        if was_paused:
            ptrace(_CONTINUE, trace.shell)

    def release(self, pid: int) -> None:
        if pid in self._held and pid in self.codes:
            ptrace(_CONTINUE, pid)
        self._held.discard(pid)

    def release_all(self) -> None:
        for pid in list(self._held):
            self.release(pid)

    def follows_any(self) -> bool:
        """Whether anything that a shell has started is left."""
        return any(self._traces[it].shell != it for it in self._traced & self._traces.keys())

    def has_left(self, process: Process) -> bool:
        return process.pid in self.codes or not process.is_alive()

    def take(self, pid: int, wait_status: int) -> bool:
        """Whether this news from `waitpid` was only that a traced process has stopped."""
        if not os.WIFSTOPPED(wait_status):
            self._traced.discard(pid)
            self._held.discard(pid)
            return False
        event, number = wait_status >> 16, os.WSTOPSIG(wait_status)
        if pid not in self._traced and event == _AT_STOP:  # before its parent has told of the fork
            self._adopt(pid, self._traces.get(int(status_of(pid).get("PPid", 0))))
        if pid not in self._traced:
            return False
        if event in _AT_FORK:
            self._adopt(_message(pid), self._traces.get(pid))
        if event == _AT_EXIT:
            self._see_exit(pid)
        elif event == _AT_STOP and number != signal.SIGTRAP:
            ptrace(_LISTEN, pid)
        else:
            is_dropped = event or number == _AT_CALL or self._is_from_another_trap(pid)
            self._resume(pid, 0 if is_dropped else number)
        return True

    def _adopt(self, pid: int, trace: Trace | None) -> None:
        """It may have come and gone before its parent tells of the fork."""
        if trace and pid not in self._traced and status_of(pid).get("TracerPid", "0") != "0":
            self._traced.add(pid)
            self._traces[pid] = trace
            if not trace.may_fork(pid):
                send(pid, signal.SIGKILL)

    def _see_exit(self, pid: int) -> None:
        code = os.waitstatus_to_exitcode(_message(pid))
        if pid in self._held:
            self.codes[pid] = code
            return
        if (trace := self._traces.get(pid)) and (process := read_process(pid)):
            trace.note_exit(process, code)
        ptrace(_CONTINUE, pid)

    def _resume(self, pid: int, number: int) -> None:
        trace = self._traces.get(pid)
        if not (trace and trace.shell == pid and trace.goes_on):
            ptrace(_CONTINUE, pid, number)
        elif number or trace.goes_on(pid):
            ptrace(_STEP, pid, number)
        else:
            trace.is_paused = True

    def _is_from_another_trap(self, pid: int) -> bool:
        """As by an inner script's `kill 0`."""
        info = ctypes.create_string_buffer(_SIGNAL_INFO.size)
        ptrace(_GET_SIGNAL, pid, ctypes.addressof(info))
        how, sender = _SIGNAL_INFO.unpack(info.raw)
        return not how and self._traces.get(sender) not in (None, self._traces.get(pid))


def _message(pid: int) -> int:
    message = ctypes.c_ulong()
    ptrace(_GET_MESSAGE, pid, ctypes.addressof(message))
    return message.value
