"""The lifetimes of tasks, from what their shims have measured. See `shim.stopwatch`."""

import json
import os
import time
from contextlib import suppress

from hocket.agent.core.events import Lifetime
from hocket.agent.executor.shims import ShimHandle
from hocket.agent.shim.stopwatch import READING, Reading, began_s, boot_s


def until(reading: Reading, ended_unseen: bool = False) -> Lifetime:
    ended_s = reading.at_s
    return Lifetime(ended_s - reading.ran_s, ended_s, ended_unseen)


def recorded_in(record: bytes) -> Lifetime | None:
    """None until the record has the task's end, and if a shim of release 0.4 wrote it."""
    for line in record.split(b"\n")[1:-1]:
        if reading := json.loads(line).get(READING):
            return until(Reading(*reading))
    return None


def ended_at(date_s: float) -> Lifetime:
    """A shim of release 0.4 leaves only the date of its record."""
    ended_s = boot_s() - max(0.0, time.time() - date_s)
    return Lifetime(ended_s, ended_s, is_only_its_end=True)


def so_far(shim: ShimHandle) -> Lifetime | None:
    """None if the shim has died, and its number may be another's."""
    since_s = began_s(shim.pid)
    return Lifetime(since_s) if since_s is not None and shim.is_alive() else None


def at_its_end(shim: ShimHandle | None, running: Lifetime | None) -> Lifetime | None:
    """For a task whose processes are gone. If no shim has recorded that, they have just gone."""
    ended_s = boot_s()
    with suppress(OSError):
        if shim and shim.read_record()[1]:
            file = os.fstat(shim.record)
            if measured := recorded_in(os.pread(shim.record, file.st_size, 0)):
                return measured
            if not running:
                return ended_at(file.st_mtime)
            ended_s = ended_at(file.st_mtime).began_s
    return running and Lifetime(running.began_s, max(running.began_s, ended_s))
