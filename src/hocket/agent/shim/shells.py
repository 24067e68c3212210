"""Wakes the frozen shells that have traps, and keeps alive for them what those need.

A trap that has begun goes on with its commands. A shell's other background jobs are *bystanders*.
They may watch the trainer, so they stay frozen. But a trap often begins by killing them, and must
not fail at that, so each lives until the trap signals it or waits for it. One that has locked a
file would never let go of it, and is ended first. One that has *shielded* itself, by
`trap '' TERM`, is thawed if the trap waits for it.
"""

import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import islice
from pathlib import Path

from hocket.agent.shim.bash_state import ON_EXIT, state_of
from hocket.agent.shim.batch_folder import asks_for_requeue
from hocket.agent.shim.errands import ask
from hocket.agent.shim.family import Member, family_of, processes
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.process_tree import status_of
from hocket.agent.shim.survey import Survey
from hocket.agent.shim.trap_notes import leave_note
from hocket.agent.shim.traps import FINISH_TRAP, arm_traps, remind
from hocket.agent.shim.waiting import Waiting
from hocket.agent.timeouts import BEGINNING_TRAPS_S

_OF_FREEZING = sum(1 << it - 1 for it in (signal.SIGCHLD, signal.SIGSTOP, signal.SIGCONT))
_MOST_DESCRIPTORS = 1024
_SLEEPS_OF_A_POLL = 3
_UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


class Shells:
    def __init__(
        self,
        orders: Orders,
        survey: Survey,
        freezer: Freezer,
        waiting: Waiting,
        kill: Callable[[Iterable[Member]], object],
    ) -> None:
        self.fault = ""
        self._orders, self._survey, self._kill = orders, survey, kill
        self._freezer, self._waiting = freezer, waiting
        self._savers = {*survey.trainers, *survey.services, *survey.clients}
        ended = [] if asks_for_requeue(orders["batch"]) else survey.awaiting_a_save()
        ended = [it for it in ended if not it.process.ignores(orders["warning_signal"])]
        self._begun = {shell: it for shell, it in survey.begun.items() if shell not in ended}
        self._commands = {shell: list(trap.commands) for shell, trap in self._begun.items()}
        self._bystanders: dict[Member, list[Member]] = {}
        for shell in survey.trapped:
            jobs = [it for it in shell.children if it.process.is_background and self._is_idle(it)]
            if shell in self._begun and self._savers.isdisjoint(shell.below()):
                self._commands[shell] += _trees(jobs)
            else:
                self._bystanders[shell] = [
                    it for it in jobs if not any(map(_has_lock, _trees([it])))
                ]
        self.at_work = {it for some in self._commands.values() for it in some}
        self.spared = self.at_work.union(*map(_trees, self._bystanders.values()))
        self._shielded = {it: list(filter(self._is_shielded, it.children)) for it in survey.trapped}
        self.shielded = set[Member]().union(*map(_trees, self._shielded.values()))
        if any(trap.number != ON_EXIT for trap in self._begun.values()):
            leave_note(orders, "finishing")
        if (self._bystanders or self._begun) and survey.has_servers():
            leave_note(orders, "unguarded")
        self._woken_with_s: dict[Member, float] = {}  # left until the deadline
        self._finishing: set[Member] = set()
        self._sleeps = defaultdict[Member, set[int]](set)
        self._slept_at: dict[Member, str | None] = {}

    def wake(self, shell: Member) -> None:
        self._woken_with_s[shell] = self._waiting.left_s
        if not (trap := self._begun.get(shell)):
            self._run_traps(shell)
            return
        if trap.number != ON_EXIT:
            self._finishing.add(shell)
            shell.process.send(FINISH_TRAP)
        self._freezer.thaw(processes([shell, *self._commands[shell]]))

    def tend(self) -> None:
        """Call it often."""
        for shell, had_s in self._woken_with_s.items():
            remind(shell)
            if shell in self._finishing:
                self._see_to_its_end(shell)
            jobs, shielded = self._bystanders.get(shell, []), self._shielded[shell]
            if jobs or any(map(Member.is_alive, shielded)):
                # It may await them in another way, so they get only half of its time.
                is_over = not shell.is_alive() or self._waiting.left_s < had_s / 2
                waits = not is_over and (self._only_waits(shell) or self._polls(shell))
                due = [it for it in jobs if is_over or waits or is_signalled(it)]
                self._kill(it for it in _trees(due) if it not in self._survey.running)
                self._bystanders[shell] = [it for it in jobs if it not in due]
                if is_over:
                    self._kill(shielded)
                elif waits:
                    self._freezer.thaw(processes(_trees(shielded)))

    def _is_shielded(self, job: Member) -> bool:
        """One with a pipe to read, or with a trainer in it, would go on at that one's end."""
        survey, number, tree = self._survey, self._orders["warning_signal"], _trees([job])
        return (
            job.role == "shell"
            and job.process.is_fork
            and job.process.is_background
            and job.process.ignores(number)
            and not any(it.process.ignores(number) for it in job.above())
            and self._savers.union(survey.likely_trainers(), survey.trapped).isdisjoint(tree)
            and not any(end.reads for it in tree for end in it.pipe_ends)
        )

    def _is_idle(self, job: Member) -> bool:
        """Whether nothing in it has a way of its own with the warning."""
        survey, number = self._survey, self._orders["warning_signal"]
        return not any(
            (it in survey.running and it.role != "filter")
            or it in survey.trapped
            or it in survey.unsafe_traps
            or it.process.ignores(number)
            or (it.role == "unknown" and it.process.handles(number))
            for it in _trees([job])
        )

    def _run_traps(self, shell: Member) -> None:
        limit_s = max(self._waiting.left_s, BEGINNING_TRAPS_S * bool(self._orders["grace_s"]))
        if arm_traps(shell, lambda it: ask(self._orders, it, limit_s)):
            self._freezer.thaw([shell.process])
            if shell.process.is_paused:
                shell.process.send(signal.SIGCONT)
        elif shell.is_alive():
            self._kill([shell])
            self.fault = f"prlimit failed, so {shell.name} ran no trap" * bool(limit_s)

    def _see_to_its_end(self, shell: Member) -> None:
        """A subshell that has paused itself goes on if it is the trap's, and not the script's.

        A trap that would sleep beyond the deadline only waits to be ended, so that is done now.
        """
        below = self._started_by(shell)
        paused = [it for it in below if it.role == "shell" and it.process.is_paused]
        running = state_of(shell.pid).trap
        if running in (self._begun[shell].number, ON_EXIT):
            for subshell in paused:
                subshell.process.send(signal.SIGCONT)
        in_front = (it for it in below if it.parent == it.root and not it.process.is_background)
        oversleeps = any(_sleeps_for_s(it) > self._waiting.left_s for it in in_front)
        if (paused and running is None) or (oversleeps and shell.process.catches(signal.SIGRTMAX)):
            self._finishing.remove(shell)
            self._freezer.freeze([shell.process])
            self._kill(self._started_by(shell))
            self._run_traps(shell)

    def _started_by(self, shell: Member) -> list[Member]:
        """What its trap runs now."""
        others = {it.pid for it in self._survey.members if it not in self.at_work}
        return [it for it in family_of([shell.pid]) if it.pid not in others]

    def _polls(self, shell: Member) -> bool:
        in_front = (it for it in self._started_by(shell) if not it.process.is_background)
        self._sleeps[shell].update(it.pid for it in in_front if it.name == "sleep")
        return len(self._sleeps[shell]) >= _SLEEPS_OF_A_POLL

    def _only_waits(self, shell: Member) -> bool:
        """Whether it has slept since the last look, though no command of its trap runs."""
        status, before = status_of(shell.pid), self._slept_at.get(shell)
        is_busy = self._started_by(shell) or any(it.is_ending for it in shell.process.children())
        is_idle = status.get("State") == "S" and not is_busy
        self._slept_at[shell] = status.get("voluntary_ctxt_switches") if is_idle else None
        return before is not None and before == self._slept_at[shell]


def _trees(roots: Iterable[Member]) -> list[Member]:
    return [each for it in roots for each in (it, *it.below())]


def _has_lock(member: Member) -> bool:
    with suppress(OSError), os.scandir(f"/proc/{member.pid}/fdinfo") as files:
        return any(b"\nlock:" in Path(it).read_bytes() for it in islice(files, _MOST_DESCRIPTORS))
    return False


def is_signalled(member: Member) -> bool:
    pending = int(status_of(member.pid).get("ShdPnd", "0"), 16)
    return bool(pending & ~_OF_FREEZING) or not member.is_alive()


def _sleeps_for_s(member: Member) -> float:
    with suppress(ValueError):
        if member.name == "sleep":
            words = member.words[1:]
            asked_s = sum(float(it.rstrip("smhd")) * _UNITS_S.get(it[-1:], 1) for it in words)
            began_s = member.process.started / os.sysconf("SC_CLK_TCK")
            return began_s + asked_s - time.clock_gettime(time.CLOCK_BOOTTIME)
    return 0.0
