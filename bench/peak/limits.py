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

from bench.peak.site import Shape
from bench.peak.trunks import HANDSHAKE_S
from bench.scale.traffic import Traffic
from hocket.model.messages import PING_EVERY_S, Status, TaskStatus
from hocket.model.spec import JobSpec

BACKOFF_S = 1.0  # before a job that has failed is placed again
MESSAGES_A_RESTART = 7  # for each server: stop, gone, forget, stand by, ready, start, running
TIMES_A_SPEC = 2  # a job's record, with its attempt and rows, is about twice its spec


def _cost_s(work: Callable[[], object], times: int) -> float:
    took_s = []
    for _ in range(5):
        began_s = time.perf_counter()
        for _ in range(times):
            work()
        took_s.append((time.perf_counter() - began_s) / times)
    return min(took_s)


def limits_s(shape: Shape, jobs: int, folder: Path) -> dict[str, float]:
    spec = msgpack.encode(Traffic(0).job()[1])
    status = msgpack.encode(Status("0" * 18, "0" * 18, "10.1.2.3", 1, (TaskStatus("1", 1),) * 2))
    specs, statuses = msgpack.Decoder(JobSpec), msgpack.Decoder(Status)
    job_s = TIMES_A_SPEC * _cost_s(lambda: specs.decode(spec), 500)
    message_s = 2 * _cost_s(lambda: statuses.decode(status), 500)  # to write it, and to read it
    imports = [sys.executable, "-c", "import asyncio, ssl, msgspec, aiohttp"]
    python_s = _cost_s(lambda: subprocess.run(imports, check=True), 1)
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        sync_s = _cost_s(lambda: (file.write(bytes(4096)), os.fdatasync(file.fileno())), 4)
    # The replica decodes each job, and hears once of each server. Its planner decodes them too.
    loading_s = python_s + 2 * jobs * job_s
    storm_s = loading_s + shape.servers * message_s
    # A relay makes its handshakes meanwhile, and agents call at moments of their own.
    calling_s = max(PING_EVERY_S, shape.servers / shape.relays * HANDSHAKE_S)
    hall = len(shape.hall)
    return {
        "ack": sync_s + job_s,
        "storm": storm_s,
        "cold": max(storm_s, python_s + calling_s),
        "power": max(PING_EVERY_S, hall / shape.relays * HANDSHAKE_S) + hall * message_s,
        "wide": BACKOFF_S + MESSAGES_A_RESTART * (shape.wide * message_s + sync_s),
    }
