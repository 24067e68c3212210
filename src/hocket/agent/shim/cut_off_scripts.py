"""Pauses the shells around a task's trainers while it is cut off; see `reach`.

The trainers go on, but fail if their peers are ended, and `train; publish` must not then go on.
"""

from hocket.agent.shim.family import processes
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.process_tree import Process
from hocket.agent.shim.shells import is_signalled
from hocket.agent.shim.survey import Survey

_BY_ITS_OWN_WILL = {0, 124}  # the second is that of `timeout`


class CutOffScripts:
    def __init__(self, freezer: Freezer) -> None:
        self._freezer = freezer
        self._commands: dict[int, Process] = {}  # with trainers in them, which the shells await
        self._are_paused = self._are_needed = False

    def pause(self, survey: Survey, notice: int) -> None:
        """A shell that is signalled may have to save, and one whose trainer ends well may go on.

        `notice` is the job's `--signal` once that has been sent, and until then 0.
        """
        shells = survey.waiting_shells()
        self._are_needed |= any(map(is_signalled, shells))
        self._are_needed |= any(notice and not it.process.dies_of(notice) for it in shells)
        codes = {now.exit_code() for it in self._commands.values() if (now := it.now())}
        if self._are_needed or (codes & _BY_ITS_OWN_WILL and codes <= {None, *_BY_ITS_OWN_WILL}):
            self._thaw()
            return
        self._are_paused = True
        self._freezer.freeze(processes(shells))
        chains = (each for it in survey.likely_trainers() for each in (it, *it.above()))
        self._commands |= {it.pid: it.process for it in chains if it.parent in shells}

    def let_go(self) -> None:
        self._are_needed = False
        self._thaw()

    def _thaw(self) -> None:
        if self._are_paused:
            self._are_paused, self._commands = False, {}
            self._freezer.thaw_all()
