"""Lets bash run a trap, and kills it if it then goes on with its script.

From outside, a trap's commands look like those that follow it. But bash exports two variables, for
its loadable builtins, which say whether a trap is due and which one is running. A command can do
nothing without a system call. So a tracer stops the shell at each call, and reads the two:

    the EXIT trap is running   the shell is leaving, and is let go
    another is running         the call goes through, and what the shell starts is not traced
    it is due, or yet to be    the call goes through, but what the shell starts is killed before its
                               first instruction. So `publish "$(train)"` fails, and the trap runs
    otherwise                  the trap has returned, so the shell is killed before the call is made

A shell may have a trap on EXIT, which must still run, and must not see what a later `done=1` sets.
So a watchpoint also stops the shell as its trap returns, and it gets `UNTRAPPED` there. Until its
EXIT trap runs it may then only tidy up, and can open or start nothing. Where no watchpoint can be
set, as off x86, such a shell is watched only if it is to get `UNTRAPPED` at once.

The tracer is a fork of the shim, whose own waits would take its stops. The kernel kills the shell
if the tracer ends. Standard library only, for the shim.
"""

import ctypes
import os
import select
import signal
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.process_tree import Process
from hocket.agent.timeouts import TRAP_WATCH_S

UNTRAPPED = signal.SIGVTALRM  # no script traps it, and bash runs its EXIT trap on it

_PEEK, _POKE, _DETACH, _SYSCALL, _SET_OPTIONS, _SEIZE, _INTERRUPT, _LISTEN = (
    3, 6, 17, 24, 0x4200, 0x4206, 0x4207, 0x4208
)  # fmt: skip
_MARK_CALLS, _TRACE_FORKS, _TRACE_EXEC, _KILL_ON_EXIT = 0x1, 0x2 | 0x4, 0x10, 0x100000
_OPTIONS = _MARK_CALLS | _TRACE_EXEC | _KILL_ON_EXIT
_EXEC_EVENT, _STOP_EVENT, _AT_A_CALL = 4, 128, signal.SIGTRAP | 0x80
_ENTRY_POINT, _DYNAMIC_SYMBOLS = 9, 11  # AT_ENTRY and SHT_DYNSYM
_MOST_PROGRAM_BYTES = 1 << 24
_EXIT_TRAP = 1  # bash notes one more than the signal's number
_IS_X86 = os.uname().machine == "x86_64"
_CALL, _WATCHED, _WATCHING = 120, 848, 904  # in its `struct user`: orig_rax, DR0 and DR7
_WRITES_OF_AN_INT = 0xD0001
_READ = 0
_TIDYING_CALLS = {
    *(1, 3, 5, 8, 16, 33, 72, 262),  # write, close, stat, seek, ioctl and dup, for redirections
    *(-1, *range(9, 16)),  # none, and those for memory and handlers
    *(39, 61, 96, 98, 109),  # getpid, wait4, the two for `time`, and setpgid
}

_ptrace = ctypes.CDLL(None).ptrace
_ptrace.argtypes = [ctypes.c_long] * 4
_ptrace.restype = ctypes.c_long


class Delay(NamedTuple):
    """The shell stays still until `wait`, which the tracer calls, has returned."""

    wait: Callable[[], None]
    unless_it_traps: int  # it is not watched at all if it has a trap on this signal


class _Variables:
    """A shell's integers. Its memory is opened first and once, so never a later program's."""

    def __init__(self, pid: int) -> None:
        self._memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        self.addresses = _addresses(pid)

    def read(self, name: bytes, index: int = 0) -> int:
        data = os.pread(self._memory, 4, self.addresses[name] + 4 * index)
        return int(struct.unpack("=i", data)[0])

    def write(self, name: bytes, value: int) -> None:
        os.pwrite(self._memory, struct.pack("=i", value), self.addresses[name])

    def has_trap(self, number: int) -> bool:
        return any(self.read(b"trap_list", 2 * number + half) for half in (0, 1))


def watch_trap(shell: Process, number: int, delay: Delay | None = None) -> bool:
    """Call it before the shell gets that signal. False if this shell cannot be watched."""
    if shell.program != "bash":
        return False
    with suppress(OSError):
        answer, say = os.pipe2(os.O_CLOEXEC)
        with os.fdopen(answer, "rb", buffering=0) as answers:
            with os.fdopen(say, "wb"):
                if (tracer := os.fork()) == 0:
                    try:
                        _trace(shell, number, delay, say)
                    finally:
                        os._exit(0)
            (poll := select.poll()).register(answers, select.POLLIN)
            if poll.poll(1000 * TRAP_WATCH_S) and answers.read(1):
                return True
        os.kill(tracer, signal.SIGKILL)
    return False


def _trace(shell: Process, number: int, delay: Delay | None, say: int) -> None:
    """Until the options are set, to return leaves the shell as it was."""
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    os.closerange(0, say)
    os.closerange(say + 1, os.sysconf("SC_OPEN_MAX"))
    pid, variables = shell.pid, _Variables(shell.pid)
    if delay and variables.has_trap(delay.unless_it_traps):
        return
    if b"pending_traps" not in variables.addresses or not shell.now() or _ptrace(_SEIZE, pid, 0, 0):
        return
    _ptrace(_INTERRUPT, pid, 0, 0)
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    if variables.read(b"running_trap"):
        return
    has_watchpoint = _watch_writes(pid, variables.addresses[b"running_trap"])
    if not has_watchpoint and shell.catches(UNTRAPPED) and number != UNTRAPPED:
        return
    _ptrace(_SET_OPTIONS, pid, 0, _OPTIONS)
    os.write(say, b"!")
    if delay:
        delay.wait()
    if _follow(pid, number, variables):
        _watch_writes(pid, 0)
        _ptrace(_DETACH, pid, 0, 0)


def _follow(shell: int, number: int, variables: _Variables) -> bool:
    """True once the shell may be let go, and False once it is to be killed."""
    trap, was_due, has_returned = 0, False, False
    while True:
        status = _next_status(shell)
        event, cause = status >> 16, os.WSTOPSIG(status)
        is_at_a_write = not event and cause == signal.SIGTRAP
        is_ours = is_at_a_write or cause == _AT_A_CALL
        if not os.WIFSTOPPED(status) or event == _EXEC_EVENT:
            return bool(trap)
        running = variables.read(b"running_trap")
        if is_ours and running == _EXIT_TRAP:
            if has_returned:  # or at its script's end it would act on `UNTRAPPED` within this trap
                variables.write(b"terminating_signal", 0)
            return True
        if event == _STOP_EVENT and cause != signal.SIGTRAP:
            _ptrace(_LISTEN, shell, 0, 0)  # which leaves it paused
            continue
        if not has_returned:
            trap, is_due = running, bool(variables.read(b"pending_traps", number))
            was_due |= is_due
            if has_returned := was_due and not (trap or is_due):
                if cause == _AT_A_CALL or not _IS_X86:  # so there is no watchpoint
                    return False
                os.kill(shell, UNTRAPPED)
            _ptrace(_SET_OPTIONS, shell, 0, _OPTIONS | (0 if trap else _TRACE_FORKS))
        elif cause == _AT_A_CALL and not _may_call_on_its_way_out(shell):
            return False
        _ptrace(_SYSCALL, shell, 0, 0 if event or is_ours else cause)


def _next_status(shell: int) -> int:
    """Any other process that is traced was started outside a trap, and is killed."""
    while True:
        pid, status = os.waitpid(-1, 0)
        if pid == shell:
            return status
        if os.WIFSTOPPED(status):
            os.kill(pid, signal.SIGKILL)


def _may_call_on_its_way_out(shell: int) -> bool:
    if (call := _ptrace(_PEEK, shell, _CALL, 0)) == _READ:
        os.kill(shell, UNTRAPPED)  # since a read that the trap had interrupted might never end
    return call == _READ or call in _TIDYING_CALLS


def _watch_writes(shell: int, address: int) -> bool:
    """Has it stop with SIGTRAP after each write there, or with 0 no longer. False if refused."""
    return _IS_X86 and not (
        _ptrace(_POKE, shell, _WATCHED, address)
        or _ptrace(_POKE, shell, _WATCHING, _WRITES_OF_AN_INT if address else 0)
    )


def _addresses(pid: int) -> dict[bytes, int]:
    """Of what its program exports. It raises unless that is a 64-bit ELF file."""
    with Path(f"/proc/{pid}/exe").open("rb") as file:
        elf = file.read(_MOST_PROGRAM_BYTES)
    if not elf.startswith(b"\x7fELF\x02"):
        raise ValueError
    entry, table, count = struct.unpack_from("=24xQ8xQ12xH", elf)
    loaded = dict(struct.iter_unpack("=QQ", Path(f"/proc/{pid}/auxv").read_bytes()))
    sections = list(struct.iter_unpack("=4xI16xQQI20x", elf[table : table + 64 * count]))
    _, start, size, link = next(each for each in sections if each[0] == _DYNAMIC_SYMBOLS)
    names, shift = sections[link][1], loaded[_ENTRY_POINT] - entry
    return {
        elf[names + name : names + name + 32].partition(b"\0")[0]: value + shift
        for name, value in struct.iter_unpack("=I4xQ8x", elf[start : start + size])
    }
