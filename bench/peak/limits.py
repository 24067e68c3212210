"""The least time that each phase could take here, from the bare cost of what it cannot skip.

Every sum is for this design: Python processes, one thread that applies the log, and a planner
that works beside it.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from msgspec import msgpack

from bench.peak.shape import Shape
from bench.peak.trunks import HANDSHAKE_S
from bench.scale.traffic import Traffic
from hocket.model.messages import PING_EVERY_S, Status, TaskStatus
from hocket.model.spec import JobSpec

BACKOFF_S = 1.0  # before a job that has failed is placed again
MESSAGES_A_STOP = 3  # for each task: stop, gone, forget
MESSAGES_A_START = 4  # for each task: stand by, ready, start, running
TIMES_A_SPEC = 2  # a job's record, with its attempt and rows, is about twice its spec


def _cost_s(work: Callable[[], object], times: int) -> float:
    took_s = []
    for _ in range(5):
        began_s = time.perf_counter()
        for _ in range(times):
            work()
        took_s.append((time.perf_counter() - began_s) / times)
    return min(took_s)


class Limits:
    def __init__(self, shape: Shape, jobs: int, grace_s: float, folder: Path) -> None:
        """`jobs` counts an array as one."""
        spec = msgpack.encode(Traffic(0).job()[1])
        tasks = (TaskStatus("1", 1),) * 2
        status = msgpack.encode(Status("0" * 18, "0" * 18, "10.1.2.3", 1, tasks))
        specs, statuses = msgpack.Decoder(JobSpec), msgpack.Decoder(Status)
        job_s = TIMES_A_SPEC * _cost_s(lambda: specs.decode(spec), 500)
        message_s = 2 * _cost_s(lambda: statuses.decode(status), 500)  # to write it, and to read it
        imports = [sys.executable, "-c", "import asyncio, ssl, msgspec, aiohttp"]
        python_s = _cost_s(lambda: subprocess.run(imports, check=True), 1)
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            sync_s = _cost_s(lambda: (file.write(bytes(4096)), os.fdatasync(file.fileno())), 4)
        self._message_s, self._sync_s, self._python_s = message_s, sync_s, python_s
        self._grace_s = grace_s
        # The replica decodes each job, and hears once of each server. Its planner decodes them too.
        self._storm_s = python_s + 2 * jobs * job_s + shape.servers * message_s
        # A relay makes its handshakes meanwhile, and agents call at moments of their own.
        self._calling_s = max(PING_EVERY_S, shape.servers / shape.relays * HANDSHAKE_S)
        hall = len(shape.hall)
        self.ack_s = sync_s + job_s
        self.listings_s = 2 * python_s + jobs * message_s  # two commands, and a row for each job
        self.power_s = max(PING_EVERY_S, hall / shape.relays * HANDSHAKE_S) + hall * message_s
        self.restart_s = BACKOFF_S + self._steps_s(MESSAGES_A_STOP + MESSAGES_A_START, shape.wide)

    def start_s(self, is_cold: bool) -> float:
        return max(self._storm_s, (self._python_s + self._calling_s) * is_cold)

    def eviction_s(self, tasks: int) -> float:
        return self._grace_s + self._steps_s(MESSAGES_A_STOP, tasks)

    def owner_s(self, evicted_tasks: int, servers: int) -> float:
        return self.eviction_s(evicted_tasks) + self._steps_s(MESSAGES_A_START, servers)

    def refill_s(self, jobs: int, servers: int) -> float:
        """The owner's servers stop, and each borrower starts."""
        return self._steps_s(MESSAGES_A_STOP, servers) + self._steps_s(MESSAGES_A_START, jobs)

    def cancel_s(self, jobs: int) -> float:
        return self._python_s + self._steps_s(1, jobs)

    def _steps_s(self, steps: int, messages_each: int) -> float:
        return steps * (messages_each * self._message_s + self._sync_s)
