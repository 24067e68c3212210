"""Ends a task that its shim has failed to end, whatever the shim is stuck in.

A task is *due* once it has been told to end, or has reached its time limit. It then has its grace
or its save limit. A shim that works may need longer, as for a silent server, and says so when it is
asked. When that time has passed too, the agent kills the task's processes. If they are gone and the
shim still records no end, it kills the shim.

The agent counts its own looks, so a pause of the whole server costs the task nothing.
"""

import asyncio
import logging
import math
import signal
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.core.events import TaskId
from hocket.agent.executor.shims import ShimHandle
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.process_tree import read_process
from hocket.agent.shim.stopwatch import boot_s
from hocket.agent.timeouts import (
    CHECKPOINT_SYNC_S,
    LOG_SYNC_S,
    OVERDUE_LOOK_S,
    OVERDUE_S,
    SHIM_HUNG_S,
)
from hocket.model.messages import Exit
from hocket.site.containment import contained

_HUNG = "its shim hung, and was killed"

log = logging.getLogger(__name__)


@dataclass
class Deadline:
    """How much longer a task may take to end. It has no clock of its own."""

    grace_s: float = 0.0
    save_s: float = 0.0  # its grace, if it is not stoppable
    longest_s: float = 0.0  # that any sound end takes, whatever its shim says
    began_s: float = math.inf  # its time limit runs from then, at the latest
    limit_version: int = 0  # none is known until the scheduler has named it to this agent
    limit_s: float | None = None
    is_at_limit: bool = False
    is_told: bool = False  # to end
    allowed_s: float = math.inf  # these two count down
    asked_for_s: float = 0.0

    def take_orders(self, orders: Orders) -> None:
        self.grace_s = orders["grace_s"]
        self.save_s = max(self.grace_s, orders.get("save_limit_s") or 0.0)
        waits_s = self.grace_s + self.save_s + orders.get("silent_peer_s", 0.0)
        self.longest_s = 2 * (waits_s + LOG_SYNC_S) + CHECKPOINT_SYNC_S

    def begin(self, at_s: float) -> None:
        self.began_s = min(self.began_s, at_s)

    def set_limit(self, version: int, limit_s: float | None) -> None:
        if version >= self.limit_version:
            self.limit_version, self.limit_s = version, limit_s

    def tell_to_end(self, may_save: bool) -> None:
        self.is_told = True
        self.allowed_s = min(self.allowed_s, self.save_s if may_save else self.grace_s)

    def hear_shim(self, needs_s: float | None, limit_version: int = 0) -> None:
        """A shim of release 0.5 does not say what it needs, and has time while it answers.

        After a restore, a shim may have a newer limit than the scheduler has named.
        """
        self.asked_for_s = OVERDUE_S if needs_s is None else needs_s
        if limit_version > self.limit_version:
            self.limit_version, self.limit_s, self.is_at_limit = limit_version, None, False
            self.allowed_s = self.allowed_s if self.is_told else math.inf

    @property
    def is_due(self) -> bool:
        return self.allowed_s < math.inf

    @property
    def is_overdue(self) -> bool:
        left_s = max(self.allowed_s, min(self.asked_for_s, self.allowed_s + self.longest_s))
        return left_s <= -OVERDUE_S

    def look(self, now_s: float) -> None:
        """Call it every `OVERDUE_LOOK_S`."""
        self.allowed_s -= OVERDUE_LOOK_S
        self.asked_for_s -= OVERDUE_LOOK_S
        if not self.is_due and now_s >= self.began_s + (self.limit_s or math.inf):
            self.is_at_limit, self.allowed_s = True, self.save_s

    def exit(self) -> Exit:
        """For a task whose shim had to be killed."""
        if not (self.is_at_limit and self.limit_s):
            return Exit("lost", detail=_HUNG, lost_output=_HUNG)
        detail = f"it reached its time limit of {self.limit_s:g} s"
        return Exit("time_limit", detail=detail, ran_s=self.limit_s, lost_output=_HUNG)


async def enforce_deadline(
    name: TaskId,
    deadline: Deadline,
    shim: ShimHandle,
    cgroup: str | None,
    ask_shim: Callable[[], None],
) -> Exit:
    """Returns only if it has killed the shim. Cancel it once the task has ended."""
    alone_s = 0.0  # for so long the shim has been overdue, with no process left to wait for
    while alone_s < SHIM_HUNG_S:
        await asyncio.sleep(OVERDUE_LOOK_S)
        was_due = deadline.is_due
        deadline.look(boot_s())
        if deadline.is_due and not was_due:  # it may only be paused, with the job's end in hand
            shim.send(signal.SIGCONT)
        if deadline.is_due:
            ask_shim()
        are_gone = False
        if deadline.is_overdue:
            with contained("kill a task that is overdue"):
                are_gone = await asyncio.to_thread(_kill_processes, shim, cgroup)
        alone_s = (alone_s + OVERDUE_LOOK_S) * are_gone
    log.error("The shim of %s hangs, so it is killed.", name)
    shim.send(signal.SIGKILL)
    return deadline.exit()


def _kill_processes(shim: ShimHandle, cgroup: str | None) -> bool:
    """False while the kernel is at work on one, as when it frees a GPU's memory.

    Any other that is left waits for the shim, to collect it or to let go of it as its tracer.
    """
    pids = Cgroup(cgroup).pids() if cgroup else shim.descendants()
    if cgroup:
        Cgroup(cgroup).kill()
    elif shim.is_alive():
        for process in filter(None, map(read_process, pids)):
            process.send(signal.SIGKILL)
    return not any(map(_is_at_work, pids))


def _is_at_work(pid: int) -> bool:
    with suppress(OSError):
        threads = (read_process(int(it.name)) for it in Path(f"/proc/{pid}/task").iterdir())
        return any(it and it.state in "RD" for it in threads)
    return False
