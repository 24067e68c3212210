"""Pauses the shells around a task's trainers while it is cut off; see `reach`.

The trainers go on, but fail if their peers are ended, and `train; publish` must not then go on.
"""

import signal

from hocket.agent.shim.family import Member, processes
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.process_tree import Process, status_of
from hocket.agent.shim.shells import is_signalled
from hocket.agent.shim.survey import Survey

_BY_ITS_OWN_WILL = {0, 124}  # the second is that of `timeout`
_OF_A_CRASH = {1, -signal.SIGABRT, 128 + signal.SIGABRT}


class CutOffScripts:
    def __init__(self, freezer: Freezer) -> None:
        self._freezer = freezer
        self._commands: dict[int, Process] = {}  # with trainers in them, which the shells await
        self._are_paused = self._were_told = False
        self._sleeps: dict[int, str | None] | None = None  # of each shell, as of the last look

    def pause(self, survey: Survey, has_had_notice: bool) -> None:
        """A shell that was signalled may have to save, so it runs until it only waits again."""
        shells = survey.waiting_shells()
        chains = {each for it in survey.likely_trainers() for each in (it, *it.above())}
        are_signalled = any(map(is_signalled, shells))
        self._were_told |= are_signalled or has_had_notice
        if are_signalled or self._has_ended_by_design():
            self._thaw()
        elif self._are_paused or not self._were_told or self._only_wait(shells, chains):
            self._are_paused = bool(shells or self._commands)
            self._freezer.freeze(processes(shells))
            self._commands |= {it.pid: it.process for it in chains if it.parent in shells}

    def let_go(self) -> None:
        self._were_told = False
        self._thaw()

    def _has_ended_by_design(self) -> bool:
        """After a signal, many a trainer says by a code of its own that it has saved."""
        codes = {now.exit_code() for it in self._commands.values() if (now := it.now())} - {None}
        doubtful = codes & _OF_A_CRASH if self._were_told else codes - _BY_ITS_OWN_WILL
        return bool(codes) and not doubtful

    def _only_wait(self, shells: list[Member], chains: set[Member]) -> bool:
        """Whether all have slept since the last look, and run nothing newer than the trainers."""
        newest = max((_birth(it) for it in chains if it.parent in shells), default=(0, 0))
        others = {each for it in shells for each in it.children} - chains - {*shells}
        is_busy = any(it.process.state == "R" for it in shells) or any(
            it.role != "filter" and _birth(it) > newest for it in others
        )
        sleeps = {it.pid: status_of(it.pid).get("voluntary_ctxt_switches") for it in shells}
        before, self._sleeps = self._sleeps, None if is_busy else sleeps
        return before is not None and before == self._sleeps

    def _thaw(self) -> None:
        if self._are_paused:
            self._are_paused, self._commands, self._sleeps = False, {}, None
            self._freezer.thaw_all()


def _birth(member: Member) -> tuple[int, int]:
    return member.process.started, member.pid
