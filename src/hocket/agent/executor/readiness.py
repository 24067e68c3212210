"""Whether this server could start a job now. While it could not, the scheduler places none here."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from typing import NoReturn

from hocket.agent.core.events import Event, TaskId, Unready
from hocket.agent.executor.orders import Host
from hocket.agent.shim.tags import TASK_FILES
from hocket.agent.timeouts import FAILURE_COUNTS_S, READINESS_CHECK_S

LEAST_SHARED_MEMORY_BYTES = 1 << 20

log = logging.getLogger(__name__)


class Readiness:
    def __init__(self, host: Host, tell: Callable[[Event], None]) -> None:
        self._host = host
        self._tell = tell
        self._told = self._disk_problem = self._failure = ""
        self._failed_s = 0.0
        self._doubts: dict[TaskId, int] = {}

    def start_failed(self, error: OSError) -> None:
        self._failure, self._failed_s = f"it cannot start jobs: {error}", time.monotonic()
        self.update()

    def doubt(self, task: TaskId, pid: int | None) -> None:
        """Names a process for which a task that has lost its shim keeps its slots, if any."""
        self._doubts.pop(task, None)
        if pid:
            self._doubts[task] = pid
        self.update()

    def update(self) -> None:
        """Checks again at once, without waiting for the disk."""
        if time.monotonic() - self._failed_s > FAILURE_COUNTS_S:
            self._failure = ""
        problem = self._shared_memory_problem() or self._disk_problem or self._failure
        problem = (missing := self._host.devices.missing()) or problem
        if self._host.disk_calls.is_hung:
            problem = f"the disk of {self._host.disk.folder} does not answer"
        if self._doubts:
            task, pid = min(self._doubts.items())
            problem = f"process {pid} may be left of job {task.job}, whose shim died; end it"
        if problem != self._told:
            self._told = problem
            log.warning("This server %s.", f"takes no jobs: {problem}" if problem else "is ready")
            self._tell(Unready(problem, bool(missing)))

    async def run(self) -> NoReturn:
        test = None
        while True:
            test = test or self._host.disk_calls.quick(self._test_disk)
            await asyncio.wait([test], timeout=READINESS_CHECK_S)
            if test.done():
                self._disk_problem, test = test.result(), None
            self.update()
            await asyncio.sleep(READINESS_CHECK_S)

    def _test_disk(self) -> str:
        try:
            self._host.disk.try_writing()
        except OSError as error:
            return f"it cannot write to {self._host.disk.folder}: {error.strerror}"
        return ""

    def _shared_memory_problem(self) -> str:
        if self._host.private_shm:
            return ""
        room = os.statvfs(TASK_FILES)
        no_bytes = room.f_blocks and room.f_bavail * room.f_frsize < LEAST_SHARED_MEMORY_BYTES
        no_files = room.f_files and not room.f_favail
        return f"{TASK_FILES} is full" if no_bytes or no_files else ""
