"""Ends a CPU job that keeps much in shared memory, just before trainings fill its server.

The kernel kills CPU jobs first. But that frees none of their shared memory, so it would go on to a
training at once. So such a job's shim watches what all the server's tasks use, and acts while the
system's own part of the memory is still free. CPU jobs that can run again go before the others.
"""

import os
import shutil
import threading
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.orders import Orders, TaskLimits
from hocket.agent.shim.tags import SHARED_MEMORY
from hocket.agent.timeouts import FULL_MEMORY_LOOK_S, MEMORY_LOOK_S

_GIB = 1 << 30
# Of its limit. So much of the whole margin, and of all that can be lent, fits in the system's part.
_HARMLESS_IN_MARGIN, _HARMLESS_IF_LENT = 1 / 4, 1 / 64
_FASTEST_BYTES_A_SECOND = 50 * _GIB  # at which trainings grow
_SYSTEM_PART = 0.05  # of the memory, which no job is given
_FIRST_TO_GO = 1000  # in thousandths of the machine, which the kernel adds to a process's size
_NEXT_TO_GO = 950  # no training is larger


def oom_score(limits: TaskLimits) -> int:
    """For the processes of a task that gives way."""
    return _NEXT_TO_GO if limits.get("in_margin") else _FIRST_TO_GO


class GivingWay:
    def __init__(self, orders: Orders) -> None:
        self.has_killed = False
        self._limits = orders["limits"]
        self._is_over = threading.Event()
        folder = orders["private_shm"] and "server_memory_gib" in self._limits and orders["cgroup"]
        self._own = Cgroup(folder) if folder else None

    def __enter__(self) -> None:
        if self._own:
            threading.Thread(target=self._watch, args=[self._own], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        """Version 1 cannot tell whose lack of memory a kill was for, so what is left decides."""
        self._is_over.set()
        if own := self._own:
            if "memory" in own.twins() and own.has_run_out_of_memory():
                own_bytes = self._limits["memory_gib"] * _GIB - sum(own.memory_bytes())
                self.has_killed |= self._free_bytes(own) < own_bytes
            _free_shared_memory()

    def _watch(self, own: Cgroup) -> None:
        harmless = _HARMLESS_IN_MARGIN if self._limits.get("in_margin") else _HARMLESS_IF_LENT
        # The server may be full already, so its system's part must last from one look to the next.
        usual_s = _SYSTEM_PART * self._limits["server_memory_gib"] * _GIB / _FASTEST_BYTES_A_SECOND
        pause_s = usual_s
        while not self._is_over.wait(min(max(pause_s, FULL_MEMORY_LOOK_S), MEMORY_LOOK_S)):
            pause_s = usual_s
            if own.memory_bytes()[1] > harmless * self._limits["memory_gib"] * _GIB:
                if (free_bytes := self._free_bytes(own)) < 0:
                    self.has_killed = True
                    own.kill()
                    _free_shared_memory()
                    return
                pause_s = free_bytes / _FASTEST_BYTES_A_SECOND

    def _free_bytes(self, own: Cgroup) -> float:
        tasks = [Cgroup(folder) for folder in own.parent.folder.glob("hocket-*")]
        if self._limits.get("in_margin"):
            tasks = [task for task in tasks if not _goes_first(task)]
        return self._limits["server_memory_gib"] * _GIB - sum(
            sum(it.memory_bytes()) for it in tasks
        )


def _goes_first(task: Cgroup) -> bool:
    with suppress(OSError, ValueError):
        return int(Path(f"/proc/{min(task.pids())}/oom_score_adj").read_text()) == _FIRST_TO_GO
    return False


def _free_shared_memory() -> None:
    """Both kinds are in namespaces of the task's own. Hocket's files are still needed."""
    for path in SHARED_MEMORY.iterdir():
        if not path.name.startswith(".hocket-"):
            with suppress(OSError, RecursionError):
                try:
                    path.unlink()
                except IsADirectoryError:
                    shutil.rmtree(path)
    if os.path.lexists("/proc/self/ns/ipc"):
        with suppress(OSError):
            Path("/proc/sys/kernel/shm_rmid_forced").write_text("1")
