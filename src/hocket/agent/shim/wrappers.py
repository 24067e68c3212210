"""The wrappers around a job's trainers during a stop: holding them, and ending them afterwards.

A wrapper is any process above a trainer that is not a launcher, whatever its language. It is held
by SIGSTOP. So it cannot go on to its next command, which would take a half-trained model for a
finished one. Nor can it collect its children, whose own exit codes can then be read from /proc: the
shell's code for `python train.py | tee log` is tee's.

A trainer may need its wrapper, to read its output or to answer it. So a wrapper that is no shell
gets turns to run, in which the children that it waits for are paused and so cannot end. A shell
would take a paused child for an ended one under `set -m`. It gets no turns, and nor does a wrapper
one of whose children has ended, or a terminal, which would continue its paused child. The output
that those would read is dropped instead, from a pipe only once that is full: a trap may need it.

A shell that only reads a trainer's output is left to `readers`.

Afterwards each is ended, from the innermost out, and in a way that it cannot survive:

    bash, if its trap on the signal `has_exit`  gets the signal, and runs that under `trap_watch`
    a shell not watched, whose trap `leaves`    gets the signal, and runs the trap
    a shell that handles no such signal         gets the signal, and dies
    any other shell                             gets a signal that no script traps, on which bash
                                                runs its EXIT trap
    a terminal, which has no next command       may first write out its record and leave
    a wrapper that is no shell                  is killed

Standard library only, for the shim.
"""

import os
import select
import signal
import stat
import termios
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from itertools import pairwise, takewhile

from hocket.agent.shim.process_tree import Branch, Process
from hocket.agent.shim.readers import Readers
from hocket.agent.shim.trap_watch import UNTRAPPED, Delay, watch_trap
from hocket.agent.shim.traps import has_exit, may_be_watched, trap_on
from hocket.agent.timeouts import OUTPUT_FLUSH_S, SHIM_POLL_S, STARTING_TURN_S, WRAPPER_TURN_S

_PIPE_BYTES = 1 << 20
_PSEUDO_TERMINALS = range(136, 144)  # their major numbers
_TRAP_NOT_RUN = (
    b"hocket: a trap is not run, since its script might go on;"
    b" end it with `; exit`, and keep the trainer out of `$(...)`\n"
)


class Wrappers:
    def __init__(self, number: int, script_of: Callable[[Branch], str]) -> None:
        self._warning = number
        # Bash disregards a SIGINT that came while it waited for a command which exited cleanly.
        self._number = signal.SIGTERM if number == signal.SIGINT else number
        self._script_of = script_of
        self.readers = Readers(self._last_signal)
        self._held: dict[int, Branch] = {}  # each with what is above it
        self._is_watched: dict[tuple[int, int], bool] = {}
        self._ending: list[Process] = []
        self._free_since_s: dict[int, float] = {}  # when nothing below it was left to wait for

    def __contains__(self, process: Process) -> bool:
        return process.pid in self._held

    @property
    def are_gone(self) -> bool:
        is_held = any(each[-1].is_alive() for each in self._held.values())
        return not (self.are_ending or self.readers.are_ending or is_held)

    @property
    def are_ending(self) -> bool:
        """Whether any still runs its traps."""
        return any(each.is_alive() for each in self._ending)

    def hold(self, branch: Branch) -> bool:
        """Holds those above the end of the branch. True once they have all paused."""
        have_paused = True
        for at, above in enumerate(branch[:-1]):
            if (now := above.now()) and now.wait_status is None and _is_wrapper(branch[at:]):
                self._held[now.pid] = branch[: at + 1]
                now.send(signal.SIGSTOP)
                have_paused &= now.is_paused
        return have_paused

    def tend(self, branches: list[Branch], starting: set[int]) -> None:
        """Keeps those of these branches from holding up their trainers, and lets any others go.

        Those others had gone on to another command by the time that they paused. Those that may
        be trainers that are `starting` get longer turns.
        """
        awaited: dict[int, dict[int, Process]] = {}
        for branch in branches:
            for above, below in pairwise(branch):
                awaited.setdefault(above.pid, {})[below.pid] = below
        for pid in self._held.keys() - awaited.keys():
            self._held.pop(pid)[-1].send(signal.SIGCONT)
        turns: dict[int, dict[Process, list[Process]]] = {}  # by depth
        for pid, (*outer, wrapper) in self._held.items():
            wrapper.send(signal.SIGSTOP)  # again, since anyone may have continued it
            children = list(awaited[pid].values())
            may_run = wrapper.role not in ("shell", "terminal")
            if may_run and all(child.is_alive() for child in children):
                turns.setdefault(len(outer), {})[wrapper] = children
            else:
                _drop_output_for(wrapper, children)
        for together in turns.values():
            is_starting = any(each.pid in starting for each in together)
            self._give_turn(together, STARTING_TURN_S if is_starting else WRAPPER_TURN_S)
        self.readers.tend()

    def end(self, needed: Iterable[Branch]) -> None:
        """Ends those that are not above any of these, or above each other. Call it often."""
        branches = [*needed, *self._held.values()]
        above = {it.pid for each in branches if each[-1].is_alive() for it in each[:-1]}
        ended = {each.pid for each in self._ending}
        for pid in self._held.keys() - above - ended:
            branch, now_s = self._held[pid], time.monotonic()
            is_first = pid not in self._free_since_s
            is_overdue = now_s > self._free_since_s.setdefault(pid, now_s) + OUTPUT_FLUSH_S
            if branch[-1].role == "terminal" and not is_overdue:
                self._let_leave(branch, is_first)
            elif is_overdue or not _has_pipeline(branch[-1]):
                self._ending.append(branch[-1])
                for wrapper in takewhile(self._has_no_trap, reversed(branch)):
                    self._end_onlookers(wrapper)
                branch[-1].send(self._last_signal(branch))
                branch[-1].send(signal.SIGCONT)
        for pid in (self._held.keys() & above) - ended:
            (wrapper := self._held[pid][-1]).send(signal.SIGSTOP)
            _drop_output_for(wrapper, wrapper.children())
        self.readers.tend()

    def survivors(self, branches: list[Branch], left_s: float) -> Iterator[tuple[Process, int]]:
        """Those above the branches' ends that would go on after a warning, and what ends each.

        A bash with an EXIT trap is kept still until its trainers have left, for at most half the
        time. One with a trap on the signal is not: that may be what tells them to save.
        """
        until_s = time.monotonic() + left_s / 2
        above = {it[at].pid: it[: at + 1] for it in branches for at in range(len(it) - 1)}
        for branch in above.values():
            is_wrapper = (wrapper := branch[-1]).role not in ("launcher", "terminal")
            if is_wrapper and (number := self._last_signal(branch)) != self._warning:
                if number == UNTRAPPED:
                    awaited = _down_to_trainers(wrapper, branches)
                    wait = partial(_await_end_of, awaited, wrapper, until_s)
                    watch_trap(wrapper, number, Delay(wait, unless_it_traps=self._warning))
                yield wrapper, number

    def watch(self, shell: Process, number: int) -> bool:
        """Whether this shell can now get the signal, and will not go on after its trap."""
        if (key := (shell.pid, shell.started)) not in self._is_watched:
            self._is_watched[key] = watch_trap(shell, number)
        return self._is_watched[key]

    def _let_leave(self, branch: Branch, is_first: bool) -> None:
        """It may miss the end of a child that was held. One SIGTERM has it close its record."""
        *outer, terminal = branch
        if is_first and any(child in self for child in terminal.children()):
            for wrapper in outer:  # whose onlookers would go on in the two seconds that it takes
                self._end_onlookers(wrapper)
            terminal.send(signal.SIGTERM)
        terminal.send(signal.SIGCONT)

    def _has_no_trap(self, process: Process) -> bool:
        return not (process.role == "shell" and process.catches(self._number))

    def _end_onlookers(self, wrapper: Process) -> None:
        """A subshell may be waiting for the trainer to vanish, as it does with its first wrapper.

        It is spared if the wrapper has a trap, which might wait for it.
        """
        if wrapper in self and (now := wrapper.now()) and not now.catches(self._number):
            for child in now.children():
                is_plain = child.role == "shell" and not child.catches(self._number)
                if is_plain and child not in self.readers and child not in self:
                    child.send(self._number)

    def _last_signal(self, branch: Branch) -> int:
        shell, number = branch[-1].now(), self._number
        if not shell or shell.role != "shell":
            return signal.SIGKILL
        if shell.dies_of(number):
            return number
        if shell.catches(number) and has_exit(number, script := self._script_of(branch)):
            leaves = trap_on(number, script) == "leaves" and not _awaits_a_substitution(shell)
            if (may_be_watched(number, script) and self.watch(shell, number)) or leaves:
                return number
            _tell(shell, _TRAP_NOT_RUN)
        has_exit_trap = shell.program == "bash" and shell.catches(UNTRAPPED)
        return UNTRAPPED if has_exit_trap else signal.SIGKILL

    def _give_turn(self, awaited: dict[Process, list[Process]], turn_s: float) -> None:
        paused = [child for children in awaited.values() for child in children if child not in self]
        for child in paused:
            child.send(signal.SIGSTOP)
        _wait_until_paused(paused)
        running = [wrapper for wrapper, children in awaited.items() if _are_paused(children)]
        for wrapper in running:
            wrapper.send(signal.SIGCONT)
        time.sleep(turn_s)
        for wrapper in running:
            wrapper.send(signal.SIGSTOP)
        _wait_until_paused(running)
        for child in paused:
            child.send(signal.SIGCONT)


def _is_wrapper(branch: Branch) -> bool:
    """Of its first process. A terminal need not be held if it hides nothing, and will not pause."""
    first, child, *below = branch
    if (role := first.role) == "terminal" and first.passes_on_exit_code:
        return _is_wrapper((child, *below)) if below else child.role == "shell"
    return role != "launcher"


def _down_to_trainers(wrapper: Process, branches: list[Branch]) -> list[Process]:
    """What lies below it on those branches, leaving out its services, which `saving` defines."""
    own = [
        it[at + 1 :] for it in branches for at in range(len(it) - 1) if it[at].pid == wrapper.pid
    ]
    commands = {(it[-1].program, it[-1].script) for it in own if not it[-1].is_background}
    trainers = (it for it in own if not commands or (it[-1].program, it[-1].script) in commands)
    return [process for each in trainers for process in each]


def _await_end_of(processes: list[Process], shell: Process, until_s: float) -> None:
    while time.monotonic() < until_s and shell.is_alive() and any(e.is_alive() for e in processes):
        _drop_output_for(shell, shell.children())
        time.sleep(SHIM_POLL_S)


def _awaits_a_substitution(shell: Process) -> bool:
    """It would then run the command that has `$(train)` in its words, and only then its trap."""
    ends = list(shell.pipe_ends())
    written = {end.pipe for end in ends if not end.reads}  # as make's, for counting its jobs
    return any(end.number in range(3, 10) and end.pipe not in written for end in ends)


def _tell(process: Process, line: bytes) -> None:
    """Adds a line to its errors, if those go to a pipe that has room."""
    for end in process.pipe_ends():
        if end.number == 2 and (pipe := end.open(os.O_WRONLY)) is not None:
            with suppress(OSError):
                os.write(pipe, line)
            os.close(pipe)


def _are_paused(processes: list[Process]) -> bool:
    return all((now := each.now()) and now.is_paused for each in processes)


def _wait_until_paused(processes: list[Process]) -> None:
    """One that is still in the kernel by then will pause as it comes out."""
    until_s = time.monotonic() + SHIM_POLL_S
    while not _are_paused(processes) and time.monotonic() < until_s:
        time.sleep(WRAPPER_TURN_S / 10)


def _has_pipeline(wrapper: Process) -> bool:
    """Whether a command such as `tee` is still reading, from a pipe that is not the wrapper's."""
    own = {end.pipe for end in wrapper.pipe_ends()}
    return any(
        end.number == 0 and end.pipe not in own
        for child in wrapper.children()
        if not child.is_background
        for end in child.pipe_ends()
    )


def _empty_terminal(descriptor: str) -> None:
    """The job may have put any other file there, which is left alone."""
    with suppress(OSError, termios.error), ExitStack() as stack:
        stack.callback(os.close, path := os.open(descriptor, os.O_PATH))
        seen = os.fstat(path)
        if stat.S_ISCHR(seen.st_mode) and os.major(seen.st_rdev) in _PSEUDO_TERMINALS:
            mode = os.O_WRONLY | os.O_NOCTTY | os.O_NONBLOCK
            stack.callback(os.close, terminal := os.open(f"/proc/self/fd/{path}", mode))
            termios.tcflush(terminal, termios.TCOFLUSH)
            for action in termios.TCOOFF, termios.TCOON:  # which wakes whoever waits to write
                termios.tcflow(terminal, action)


def _drop_output_for(wrapper: Process, children: Iterable[Process]) -> None:
    """Empties the full pipes, or the terminal, by which it would read its children's output."""
    if wrapper.role == "terminal":
        for child in children:
            for number in range(3):
                _empty_terminal(f"/proc/{child.pid}/fd/{number}")
        return
    if not (readers := [end for end in wrapper.pipe_ends() if end.reads]):
        return
    outputs = {pipe for each in children for pipe in each.outputs()}
    for end in readers:
        if end.pipe in outputs and (pipe := end.open(os.O_RDWR)) is not None:
            (room := select.poll()).register(pipe, select.POLLOUT)
            with suppress(OSError):
                if not room.poll(0):
                    os.read(pipe, _PIPE_BYTES)
            os.close(pipe)
