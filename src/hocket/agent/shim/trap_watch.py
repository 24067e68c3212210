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
So on x86 a watchpoint also stops the shell as its trap returns, and it gets `UNTRAPPED` there.
Until its EXIT trap runs it may then only tidy up, and can open or start nothing. Elsewhere such a
shell is not watched.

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


def watch_trap(shell: Process, number: int) -> bool:
    """Call it before the shell gets that signal. False if this shell cannot be watched."""
    if shell.program != "bash" or (shell.catches(UNTRAPPED) and not _IS_X86):
        return False
    with suppress(OSError):
        answer, say = os.pipe2(os.O_CLOEXEC)
        with os.fdopen(answer, "rb", buffering=0) as answers:
            with os.fdopen(say, "wb"):
                if (tracer := os.fork()) == 0:
                    try:
                        _trace(shell, number, say)
                    finally:
                        os._exit(0)
            (poll := select.poll()).register(answers, select.POLLIN)
            if poll.poll(1000 * TRAP_WATCH_S) and answers.read(1):
                return True
        os.kill(tracer, signal.SIGKILL)
    return False


def _trace(shell: Process, number: int, say: int) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    os.closerange(0, say)
    os.closerange(say + 1, os.sysconf("SC_OPEN_MAX"))
    pid, addresses = shell.pid, _addresses(shell.pid)
    memory = os.open(f"/proc/{pid}/mem", os.O_RDONLY)

    def reader(address: int) -> Callable[[], int]:
        return lambda: int(struct.unpack("=i", os.pread(memory, 4, address))[0])

    running = reader(addresses[b"running_trap"])
    due = reader(addresses[b"pending_traps"] + 4 * number)
    if running() or not shell.now() or _ptrace(_SEIZE, pid, 0, _OPTIONS):
        return
    _ptrace(_INTERRUPT, pid, 0, 0)
    os.write(say, b"!")
    _follow(pid, running, due, addresses)


def _follow(
    shell: int, running: Callable[[], int], due: Callable[[], int], addresses: dict[bytes, int]
) -> None:
    """Returns when the shell is to be killed, has left, or has been let go."""
    trap, was_due, has_returned, is_first = 0, False, False, True
    while True:
        pid, status = os.waitpid(-1, 0)
        event, cause = status >> 16, os.WSTOPSIG(status)
        is_at_a_write = not event and cause == signal.SIGTRAP
        is_ours = is_at_a_write or cause == _AT_A_CALL
        if is_first:
            is_first = False
            _watch_writes(shell, addresses[b"running_trap"])
        if pid != shell:
            if os.WIFSTOPPED(status):
                os.kill(pid, signal.SIGKILL)
        elif not os.WIFSTOPPED(status) or (event == _EXEC_EVENT and not trap):
            return
        elif event == _EXEC_EVENT or (is_ours and running() == _EXIT_TRAP):
            _let_go(shell, addresses[b"terminating_signal"] if has_returned else None)
            return
        elif event == _STOP_EVENT and cause != signal.SIGTRAP:
            _ptrace(_LISTEN, pid, 0, 0)  # which leaves it paused
        elif has_returned:
            if cause == _AT_A_CALL and not _may_call_on_its_way_out(shell):
                return
            _ptrace(_SYSCALL, pid, 0, 0 if event or is_ours else cause)
        else:
            trap, is_due = running(), bool(due())
            was_due |= is_due
            if has_returned := was_due and not (trap or is_due):
                if cause == _AT_A_CALL or not _IS_X86:  # so there is no watchpoint
                    return
                os.kill(shell, UNTRAPPED)
            _ptrace(_SET_OPTIONS, pid, 0, _OPTIONS | (0 if trap else _TRACE_FORKS))
            _ptrace(_SYSCALL, pid, 0, 0 if event or is_ours else cause)


def _may_call_on_its_way_out(shell: int) -> bool:
    if (call := _ptrace(_PEEK, shell, _CALL, 0)) == _READ:
        os.kill(shell, UNTRAPPED)  # since a read that the trap had interrupted might never end
    return call == _READ or call in _TIDYING_CALLS


def _let_go(shell: int, note_of_signal: int | None) -> None:
    """A shell at its script's end would act on `UNTRAPPED` only within its EXIT trap."""
    _watch_writes(shell, 0)
    if note_of_signal:
        os.pwrite(os.open(f"/proc/{shell}/mem", os.O_WRONLY), bytes(4), note_of_signal)
    _ptrace(_DETACH, shell, 0, 0)


def _watch_writes(shell: int, address: int) -> None:
    """Has it stop with SIGTRAP after each write there, or with 0 no longer."""
    if _IS_X86:
        _ptrace(_POKE, shell, _WATCHED, address)
        _ptrace(_POKE, shell, _WATCHING, _WRITES_OF_AN_INT if address else 0)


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
