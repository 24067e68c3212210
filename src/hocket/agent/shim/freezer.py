"""Freezes some of a task's processes, and thaws them unharmed.

With a cgroup they are moved into a child of it that is always frozen. No parent notices that, and
no SIGCONT undoes it. Without one they get SIGSTOP: parents first, so that none sees its child
pause, and they are continued last.
"""

import signal
import time
from collections.abc import Sequence
from contextlib import suppress

from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.process_tree import Process
from hocket.agent.timeouts import FREEZE_POLL_S, FREEZING_S


class Freezer:
    def __init__(self, cgroup: Cgroup | None) -> None:
        self._cgroup = cgroup
        self._frozen: dict[tuple[int, int], Process] = {}  # by id and start, parents first

    def freeze(self, processes: Sequence[Process]) -> list[Process]:
        """Returns those that cannot be frozen. Give parents before their children.

        It waits only briefly: one that is still in the kernel by then freezes as it comes out.
        """
        refused = [each for each in processes if not self._freeze(each)]
        until_s = time.monotonic() + FREEZING_S
        while not (refused or self._are_frozen(processes)) and time.monotonic() < until_s:
            time.sleep(FREEZE_POLL_S)
        return refused

    def keep_frozen(self) -> None:
        """Undoes any SIGCONT. Call it often."""
        for process in () if self._cgroup else self._frozen.values():
            process.send(signal.SIGSTOP)

    def thaw(self, processes: Sequence[Process]) -> None:
        for process in reversed(processes):
            if not self._frozen.pop((process.pid, process.started), None):
                continue
            if not self._cgroup:
                process.send(signal.SIGCONT)
            elif process.is_alive():
                with suppress(ProcessLookupError):
                    self._cgroup.write("cgroup.procs", str(process.pid))

    def thaw_all(self) -> None:
        """Also whatever was born as its parent froze."""
        self.thaw(list(self._frozen.values()))
        if cgroup := self._cgroup:
            for pid in cgroup.held.pids():
                with suppress(ProcessLookupError):
                    cgroup.write("cgroup.procs", str(pid))

    def _freeze(self, process: Process) -> bool:
        if not (now := process.now()) or (now.is_paused and not self._cgroup):
            return True  # whoever paused it is the one to continue it
        self._frozen[process.pid, process.started] = process
        if not self._cgroup:
            return process.send(signal.SIGSTOP)
        try:
            (held := self._cgroup.held).create()
            held.write("cgroup.freeze", "1")
            held.write("cgroup.procs", str(process.pid))
        except OSError as error:
            return isinstance(error, ProcessLookupError)
        return True

    def _are_frozen(self, processes: Sequence[Process]) -> bool:
        if self._cgroup:
            return "frozen 0" not in self._cgroup.held.read("cgroup.events")
        return all(now.state in "TtZD" for now in map(Process.now, processes) if now)
