"""One task's save: signalling its training processes, and judging whether they saved.

Each process is signalled once it has a handler, so a job that is still starting gets its signal
later. `process_tree` says which processes those are. A shell runs a trap only after its present
command, so that command may get the signal after its shell. What the trap runs never gets it.

The shells above them are paused first. A paused shell cannot go on to its script's next command,
which would take a half-trained model for a finished one. Nor can it collect its children, so their
own exit codes can be read from /proc: the shell's code for `python train.py | tee log` is tee's.

Standard library only, for the shim.
"""

import re
import signal
from collections.abc import Iterable
from pathlib import Path

from hocket.agent.shim.logs import Log
from hocket.agent.shim.process_tree import Branch, Process, find_handlers, read_process

OUTPUT_LINES = 5
OUTPUT_LETTERS = 600
_OUTPUT_READ_BYTES = 1 << 16
_SUBMITIT_CODE = 255
_ERROR = re.compile(r"(\[\w+\]: ?)?[\w.]*(Error|Exception)(:|$)")


class Save:
    def __init__(self, number: int, started: Iterable[int], has_checkpoint_path: bool) -> None:
        """`started` are the processes that the shim started, and that still run."""
        self._number = number
        self._started = {each.pid: each for each in map(read_process, started) if each}
        self._exits_on_signal = {0, -number, 128 + number, _SUBMITIT_CODE}
        self._good_exits = self._exits_on_signal if has_checkpoint_path else {0}
        self._signalled: dict[int, Branch] = {}
        self._paused: dict[int, Process] = {}
        self._due: dict[int, Branch] = {}  # to be signalled once their shells have paused
        self._before_traps: list[Branch] = []  # what shells were running when they were signalled
        self._watched = dict(self._started)  # the save is over when these have ended
        self._codes: dict[int, int | None] = {}
        self._was_restarted = False

    @property
    def has_begun(self) -> bool:
        return bool(self._signalled)

    @property
    def is_over(self) -> bool:
        return self._watched.keys() <= self._codes.keys() | self._waiting()

    @property
    def has_shells(self) -> bool:
        shells = (shell.now() for shell in self._paused.values())
        return any(shell and shell.wait_status is None for shell in shells)

    def collected(self, pid: int, code: int) -> None:
        if pid in self._watched:
            self._codes.setdefault(pid, code)

    def advance(self, children: Iterable[int]) -> None:
        """Signals the processes that are ready for it. Call it often, with the shim's children."""
        for pid in self._watched.keys() - self._codes.keys():
            process = self._watched[pid].now()
            if process is None or process.wait_status is not None:
                self._codes[pid] = process.exit_code() if process else None
        for branch in self._find(children):
            if branch[-1].pid not in self._due:
                self._due[branch[-1].pid] = branch
                self._was_restarted |= self._replaces_a_trainer(branch)
        for branch in list(self._due.values()):
            if self._pause_shells(branch):  # or else at the next call
                del self._due[branch[-1].pid]
                self._signal(branch)
        self._resume_idle_shells()

    def signal_shells(self) -> None:
        """Signals the paused shells, so that each runs its traps and not its next command.

        But bash disregards a SIGINT that came while it waited for a command which exited cleanly.
        """
        for shell in self._paused.values():
            shell.send(signal.SIGTERM if self._number == signal.SIGINT else self._number)
            shell.send(signal.SIGCONT)

    def fault(self) -> str:
        """Once it is over, why this does not look like a save. Empty if it does."""
        if self._was_restarted:
            return "its launcher started it again, as after a failure"
        trainers = {self._reporter(branch).pid for branch in self._signalled.values()}
        foreground = {pid for pid in trainers if not self._watched[pid].is_background}
        essential = (foreground | self._started.keys()) if foreground else self._watched.keys()
        for pid in sorted((essential | trainers) - self._waiting()):
            code = self._codes.get(pid)
            if code not in (self._good_exits if pid in essential else self._exits_on_signal):
                return _describe(code)
        return ""

    def _find(self, children: Iterable[int]) -> list[Branch]:
        """The processes to signal. Background ones come last, since trainers may need them."""
        roots = [pid for pid in children if pid in self._started or not self.has_begun]
        starts: list[Branch] = [(root,) for root in map(read_process, roots) if root]
        starts += ((*above, now) for *above, last in self._before_traps if (now := last.now()))
        found = [branch for start in starts for branch in self._find_below(start)]
        saving = [self._reporter(branch) for branch in self._signalled.values()]
        is_busy = any(each.pid not in self._codes and not each.is_background for each in saving)
        foreground = [b for b in found if b[0].pid in self._started and not b[-1].is_background]
        return foreground if foreground or is_busy else found

    def _find_below(self, start: Branch) -> list[Branch]:
        """A shell is found only if nothing else in its tree has been chosen.

        Nothing is found while it is unclear whose a handler is. A later call will see.
        """
        is_first = all(branch[0].pid != start[0].pid for branch in self._chosen())
        found = find_handlers(start, self._number, lambda it: it.pid in self._signalled, is_first)
        return [] if any(self._may_have_inherited(branch[-1]) for branch in found) else found

    def _may_have_inherited(self, process: Process) -> bool:
        if process.pid in self._started:
            return process.is_fork  # of the shim, whose blocked signals it has
        return process.is_new_fork

    def _chosen(self) -> tuple[Branch, ...]:
        return *self._signalled.values(), *self._due.values()

    def _replaces_a_trainer(self, branch: Branch) -> bool:
        reporter = self._reporter(branch)
        earlier = [b[-1] for b in self._signalled.values() if self._reporter(b).pid == reporter.pid]
        return reporter.role == "launcher" and bool(earlier) and not any(e.now() for e in earlier)

    def _pause_shells(self, branch: Branch) -> bool:
        """True if they have all paused."""
        shells = [now for each in branch[:-1] if (now := each.now()) and now.role == "shell"]
        for shell in shells:
            self._paused[shell.pid] = shell
            shell.send(signal.SIGSTOP)
        return all(shell.is_paused for shell in shells)

    def _resume_idle_shells(self) -> None:
        """Those that had gone on to another command by the time that they paused."""
        above = {each.pid for branch in self._chosen() for each in branch[:-1]}
        for pid in self._paused.keys() - above:
            self._paused.pop(pid).send(signal.SIGCONT)

    def _signal(self, branch: Branch) -> None:
        """One that has just left counts too, if its exit code can still be seen."""
        process, reporter = branch[-1], self._reporter(branch)
        if not reporter.now():
            return
        if process.role == "shell":
            self._before_traps += ((*branch, child) for child in process.children())
        self._signalled[process.pid] = branch
        self._watched[reporter.pid] = reporter
        for shell in (each for each in branch if each.pid in self._paused):
            for beside in shell.children():
                if not (beside.is_background or beside.reads_output_of(shell)):
                    self._watched[beside.pid] = beside
        process.send(self._number)
        process.send(signal.SIGCONT)

    def _reporter(self, branch: Branch) -> Process:
        """The process whose exit code stands for the branch: the lowest whose code we can see."""
        shells = [at for at, process in enumerate(branch[:-1]) if process.pid in self._paused]
        return branch[shells[-1] + 1 if shells else 0]

    def _waiting(self) -> set[int]:
        """The processes that cannot end before a paused shell does."""
        branches = self._signalled.values()
        return {
            p.pid for branch in branches for p in branch[: branch.index(self._reporter(branch))]
        }


def _describe(code: int | None) -> str:
    if code is None:
        return "its exit code could not be seen"
    if code < 0:
        return f"it was ended by signal {-code} ({signal.strsignal(-code)})"
    return f"it exited with code {code}"


def log_end(folder: Path) -> int:
    try:
        return Log(folder).read(-1, 0)[2]
    except OSError:
        return 0


def last_lines(folder: Path, signalled_at: int) -> str:
    """The job's last output, up to the first error after the signal.

    Launchers and peers add their own errors after that one.
    """
    try:
        after = _lines(Log(folder).read(signalled_at, _OUTPUT_READ_BYTES)[1])
        last = _lines(Log(folder).read(-_OUTPUT_READ_BYTES, _OUTPUT_READ_BYTES)[1])
    except OSError:
        return ""
    error = next((at for at, line in enumerate(after) if _ERROR.match(line)), None)
    lines = last if error is None else after[: error + 1]
    return "\n".join(lines[-OUTPUT_LINES:])[-OUTPUT_LETTERS:]


def _lines(output: bytes) -> list[str]:
    lines = filter(str.strip, output.decode(errors="replace").splitlines())
    return ["".join(letter if letter.isprintable() else " " for letter in line) for line in lines]
