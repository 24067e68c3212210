"""One task's part in a stop: choosing its trainers, signalling them, and judging how they left.

`process_tree` finds the processes that have a handler, so a job that is still starting gets its
signal later. Each process of the task then has one part:

    part         which                                  gets the signal   awaited         judged
    trainer      has a handler, in the foreground       first             to the limit    yes
                 or with `&`, if it runs a trainer's
                 program, or there is no other
    service      any other that has a handler           after trainers    for a while     no
    step client  srun                                   no                by its script   no
    wrapper      above any of those: see `wrappers`     after those       its traps are   no
    launcher     above any of those, such as torchrun   no                for its trainers, and so
    bystander    all the rest                           last              for the grace   no

No process is signalled until the wrappers above it are held. `stop` has the phases.

A script with a trap is itself the trainer if nothing in it has a handler. A shell runs a trap only
after its present command, so that command may get the signal later. What the trap runs never does.

`scheduler.core.attempts.checkpoints` has the table from these facts to the outcome of the stop.
Standard library only, for the shim.
"""

import re
import signal
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from os import killpg
from pathlib import Path
from typing import Literal

from hocket.agent.shim.logs import Log
from hocket.agent.shim.process_tree import Branch, Process, find_handlers, read_process
from hocket.agent.shim.python_source import source_of
from hocket.agent.shim.traps import (
    Trap,
    may_be_watched,
    returns_only_on_failure,
    sourced_by,
    trap_on,
)
from hocket.agent.shim.wrappers import Wrappers

OUTPUT_LINES = 5
OUTPUT_LETTERS = 600
_OUTPUT_READ_BYTES = 1 << 16
_SUBMITIT_CODE = 255
_ERROR = re.compile(r"(\[\w+\]: ?)?[\w.]*(Error|Exception)(:|$)")

# Which scripts may be taken for trainers. A trap that only cleans up is no save, so its script is
# left alone at first, in case a trainer starts in it. So is what may be a starting one's helper.
Scripts = Literal["likely", "any"]


@dataclass
class _Chosen:
    branch: Branch
    reporter: Process  # whose exit code stands for it: the lowest whose code can be seen
    command: tuple[str, str]
    is_client: bool
    is_background: bool
    is_signalled: bool = False


class Save:
    def __init__(
        self,
        number: int,
        started: Iterable[int],
        has_checkpoint_path: bool,
        steps: Iterable[Iterable[int]] = (),
        read_files: Callable[[list[str]], str] = lambda _: "",
    ) -> None:
        """`started` are the job's own running processes, and `steps` those of each of its steps."""
        self._number = number
        self._own, self._steps = set(started), [pids for pids in map(set, steps) if pids]
        roots = map(read_process, self._own.union(*self._steps))
        self._started = {each.pid: each for each in roots if each}
        exits_on_signal = {0, -number, 128 + number, _SUBMITIT_CODE}
        self._good_exits = exits_on_signal if has_checkpoint_path else {0}
        self._read_files = read_files
        self._texts: dict[tuple[int, int], str] = {}
        self._sources: dict[tuple[int, int], str] = {}
        self.wrappers = Wrappers(number, self._script_of)
        self._due: dict[int, Branch] = {}  # to be chosen once their wrappers have paused
        self._chosen: dict[int, _Chosen] = {}
        self._scripts: list[Branch] = []  # that would be chosen, were it time for the signal
        self._before_traps: list[Branch] = []  # what shells were running when they were signalled
        self._watched = dict(self._started)
        self._codes: dict[int, int | None] = {}
        self._was_restarted = False
        self._told_steps: set[tuple[int, int]] = set()

    @property
    def has_begun(self) -> bool:
        """Whether the task can no longer be said to end by itself."""
        return bool(self._chosen)

    @property
    def has_trainers(self) -> bool:
        return bool(self._trainers())

    @property
    def is_found(self) -> bool:
        """Whether nothing that was seen is still to be chosen."""
        return not self._due

    @property
    def is_held(self) -> bool:
        """Whether its trainers have started, and could leave without any wrapper going on."""
        scripts = {each[0].pid for each in self._scripts if self.wrappers.hold(each)}
        ready = self._engaged() | self._codes.keys() | scripts
        has_step = any(step <= ready for step in self._steps) or not self._steps
        return self.is_found and self._own <= ready and has_step

    @property
    def may_be_over(self) -> bool:
        """Whether all has left but what may be a bystander, or else a trainer that is starting."""
        engaged = self._engaged()
        awaited = self._own.union(*(step for step in self._steps if step & engaged))
        have_left = self.has_begun and self.is_found and all(map(self._has_left, self._trainers()))
        return have_left and awaited <= self._done()

    @property
    def is_over(self) -> bool:
        trainers = self._trainers()
        if not (self.may_be_over and self._started.keys() <= self._done()):
            return False
        if not trainers:
            return all(map(self._has_left, self._chosen.values()))
        return not (all(each.is_background for each in trainers) and self._has_foreground())

    def collected(self, pid: int, code: int) -> None:
        if pid in self._watched:
            self._codes.setdefault(pid, code)

    def advance(
        self, children: Iterable[int], may_signal: bool = True, scripts: Scripts = "likely"
    ) -> None:
        """Holds wrappers, and signals trainers. Call it often, with the shim's children."""
        self._note_exits()
        have_left = [each for each in self._scripts if each[1:] and not each[-1].is_alive()]
        self._scripts = []
        for branch in (*have_left, *self._find(children, scripts)):
            if branch[-1].role == "shell" and not may_signal:
                self._scripts.append(branch)  # a trainer may yet start in it
                self.wrappers.hold(branch)
            elif branch[-1].pid not in self._due:
                self._forget_below(branch[-1])
                self._due[branch[-1].pid] = branch
                self._was_restarted |= self._replaces_a_trainer(branch)
        for branch in list(self._due.values()):
            if self.wrappers.hold(branch) and self._has_paused_if_shell(branch[-1]):
                self._choose(self._due.pop(branch[-1].pid))  # or else at the next call
        starting: set[int] = set()
        for each in self._trainers() if may_signal and self.is_found else ():
            starting |= (
                above := self._may_be_starting_above(each) if scripts == "likely" else set()
            )
            if not above:
                self._signal(each)
        self.wrappers.tend([*self._branches(), *self._scripts], starting)

    def wind_up(self, is_patient: bool) -> bool:
        """Once the trainers have left, ends services and then wrappers. True when that is done.

        Without patience, the wrappers no longer wait for services, or for steps with no trainer.
        """
        self._note_exits()
        left = [each for each in self._chosen.values() if not self._has_left(each)]
        for each in left:
            self._signal(each)
        engaged = self._engaged()
        for pid in set().union(*(it for it in self._steps if not it & engaged)) - set(self._codes):
            if (told := (pid, self._number if is_patient else signal.SIGKILL)) in self._told_steps:
                continue
            self._told_steps.add(told)
            with suppress(ProcessLookupError, PermissionError):
                killpg(*told)
        awaited = [each for each in left if is_patient or each.is_client]
        self.wrappers.end(each.branch[: each.branch.index(each.reporter) + 1] for each in awaited)
        return self.wrappers.are_gone and not awaited

    def survivors(self, children: Iterable[int], left_s: float) -> dict[Process, int]:
        """In place of all the rest, for a job that has no time to save."""
        roots = filter(None, map(read_process, children))
        found = (
            find_handlers((root,), self._number, lambda _: False, False, expects=self._expects)
            for root in roots
        )
        return dict(self.wrappers.survivors([it for each in found for it in each], left_s))

    def fault(self) -> str:
        """Once it is over, why this does not look like a save. Empty if it does."""
        if self._was_restarted:
            return "its launcher started it again, as after a failure"
        reporters = {each.reporter.pid for each in self._trainers()} - self._waiting()
        engaged = {each.branch[0].pid for each in self._trainers()}
        peers = self._own.union(*(step for step in self._steps if step & engaged)) - self._engaged()
        for pid in sorted(reporters | peers):
            if (code := self._codes.get(pid)) not in self._good_exits:
                return _describe(code)
        return ""

    def _note_exits(self) -> None:
        for pid in self._watched.keys() - self._codes.keys():
            process = self._watched[pid].now()
            if process is None or process.wait_status is not None:
                self._codes[pid] = process.exit_code() if process else None

    def _find(self, children: Iterable[int], scripts: Scripts) -> list[Branch]:
        roots = [pid for pid in children if pid in self._started or not self.has_begun]
        starts: list[Branch] = [(root,) for root in map(read_process, roots) if root]
        starts += ((*above, now) for *above, last in self._before_traps if (now := last.now()))
        return [branch for start in starts for branch in self._find_below(start, scripts)]

    def _find_below(self, start: Branch, scripts: Scripts) -> list[Branch]:
        """A shell is found only if nothing else in its tree has been chosen.

        Nothing is found while it is unclear whose a handler is. A later call will see.
        """
        is_first = all(it[0].pid != start[0].pid for it in self._branches())
        is_chosen, is_held = (lambda it: it.pid in self._chosen), (lambda it: it in self.wrappers)
        found = find_handlers(start, self._number, is_chosen, is_first, is_held, self._expects)
        if any(self._may_have_inherited(branch[-1]) for branch in found):
            return []
        return [branch for branch in found if scripts == "any" or not self._only_cleans_up(branch)]

    def _may_have_inherited(self, process: Process) -> bool:
        if process.pid in self._started:
            return process.is_fork  # of the shim, whose blocked signals it has
        return process.is_new_fork

    def _only_cleans_up(self, branch: Branch) -> bool:
        """Or may do no more than that, in a shell that cannot be watched."""
        process = branch[-1]
        trap = self._trap_of(branch) if process.role == "shell" else None
        if not process.program:  # it has just ended, so what was read of it may be nothing
            is_known = (process.pid, process.started) in self._texts
            return is_known or process.is_named_as_a_shell
        return trap == "returns" or (trap == "may leave" and not self._is_to_be_watched(branch))

    def _is_to_be_watched(self, branch: Branch) -> bool:
        """Of a script whose trap is the save: whether it is to be ended if that returns."""
        if branch[-1].program != "bash" or self._trap_of(branch) != "may leave":
            return False
        number, script = self._number, self._script_of(branch)
        return may_be_watched(number, script) and returns_only_on_failure(number, script)

    def _trap_of(self, branch: Branch) -> Trap:
        return trap_on(self._number, self._script_of(branch))

    def _script_of(self, branch: Branch) -> str:
        """A subshell's text is that of the shell of which it is a fork."""
        shell = next((each for each in reversed(branch) if not each.is_fork), branch[-1])
        if (key := (shell.pid, shell.started)) not in self._texts:
            text = "\n".join([*shell.arguments(), self._read_files(shell.script_files())])
            sourced = [path for name in sourced_by(text) for path in shell.places_of(name)]
            self._texts[key] = "\n".join([text, self._read_files(sourced)])
        return self._texts[key]

    def _expects(self, program: Process) -> bool:
        """Whether a Python program names `KeyboardInterrupt`, or a module beside it does."""
        if (key := (program.pid, program.started)) not in self._sources:
            self._sources[key] = source_of(program.pid, program.arguments(), self._read_files)
        return "KeyboardInterrupt" in self._sources[key]

    def _forget_below(self, process: Process) -> None:
        """It was no wrapper, but a trainer whose children had their handlers a little sooner."""
        for branch in self._branches():
            if any(above.pid == process.pid for above in branch[:-1]):
                self._due.pop(branch[-1].pid, None)
                self._chosen.pop(branch[-1].pid, None)

    def _replaces_a_trainer(self, branch: Branch) -> bool:
        reporter = self._reporter(branch)
        earlier = [it.branch[-1] for it in self._trainers() if it.reporter.pid == reporter.pid]
        return reporter.role == "launcher" and bool(earlier) and not any(e.now() for e in earlier)

    def _has_paused_if_shell(self, process: Process) -> bool:
        """Or it could start a command between the listing of its children and its signal."""
        if not (now := process.now()) or now.role != "shell":
            return True
        now.send(signal.SIGSTOP)
        return now.is_paused

    def _choose(self, branch: Branch) -> None:
        """One that has just left counts too, if its exit code can still be seen."""
        process, reporter = branch[-1], self._reporter(branch)
        if not reporter.now():
            process.send(signal.SIGCONT)
            return
        if process.role == "shell":
            self._before_traps += ((*branch, child) for child in process.children())
        self.wrappers.readers.keep_waiting(branch)
        self._watched[reporter.pid] = reporter
        self._chosen[process.pid] = _Chosen(
            branch,
            reporter,
            command=(process.program, process.script),
            is_client=process.role == "step client",
            is_background=process.is_background or branch[0].pid not in self._started,
        )

    def _may_be_starting_above(self, chosen: _Chosen) -> set[int]:
        """The held programs that have done more than it has. It may be only their helper."""
        if chosen.is_signalled or not (below := chosen.branch[-1].now()):
            return set()
        held = filter(None, (each.now() for each in chosen.branch[:-1] if each in self.wrappers))
        return {each.pid for each in held if each.role == "program" and each.has_outworked(below)}

    def _signal(self, chosen: _Chosen) -> None:
        """Not while it has no handler: it may have removed that since it was chosen."""
        now = chosen.branch[-1].now()
        if now and now.handles(self._number) and not (chosen.is_signalled or chosen.is_client):
            chosen.is_signalled = True
            if self._is_to_be_watched(chosen.branch):
                self.wrappers.watch(now, self._number)
            chosen.branch[-1].send(self._number)
            if chosen.branch[-1] not in self.wrappers:
                chosen.branch[-1].send(signal.SIGCONT)

    def _trainers(self) -> list[_Chosen]:
        foreground = [each for each in self._chosen.values() if not each.is_background]
        commands, roots = {it.command for it in foreground}, {it.branch[0].pid for it in foreground}

        def is_trainer(each: _Chosen) -> bool:
            root = each.branch[0].pid
            has_no_other = root not in roots if root in self._started else not roots
            return not each.is_client and (each.command in commands or has_no_other)

        return list(filter(is_trainer, self._chosen.values()))

    def _reporter(self, branch: Branch) -> Process:
        held = [at for at, process in enumerate(branch[:-1]) if process in self.wrappers]
        return branch[held[-1] + 1 if held else 0]

    def _branches(self) -> list[Branch]:
        return [*(each.branch for each in self._chosen.values()), *self._due.values()]

    def _engaged(self) -> set[int]:
        """The processes that the shim started, at or below which something has been chosen."""
        return {each.branch[0].pid for each in self._chosen.values()}

    def _waiting(self) -> set[int]:
        """The processes that cannot end before a wrapper does."""
        above = (it.branch[: it.branch.index(it.reporter)] for it in self._chosen.values())
        return {process.pid for processes in above for process in processes}

    def _done(self) -> set[int]:
        """The processes that the shim started, and that are not waited for any longer."""
        others = {each.reporter.pid for each in self._chosen.values() if each.is_client}
        return self._codes.keys() | self._waiting() | others

    def _has_left(self, chosen: _Chosen) -> bool:
        return chosen.reporter.pid in self._codes or chosen.reporter.pid in self._waiting()

    def _has_foreground(self) -> bool:
        """Whether any wrapper is waiting for a command that may be a trainer without a handler."""
        wrappers = {it for each in self._trainers() for it in each.branch if it in self.wrappers}
        return any(
            not (child.is_background or child in self.wrappers or child.wait_status is not None)
            and not child.reads_output_of(wrapper)
            for wrapper in wrappers
            for child in wrapper.children()
        )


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
