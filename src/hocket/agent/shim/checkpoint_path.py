"""When the checkpoint that a job named was last written. Standard library only, for the shim."""

import os
import select
import signal
from contextlib import ExitStack, suppress

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.spawn import become_job
from hocket.agent.timeouts import CHECKPOINT_SCAN_S, SHIM_POLL_S

MOST_DEPTH = 4

_NEWEST = f"""
{{ echo 0; find -H "$0" -maxdepth {MOST_DEPTH} -type f -printf '%C@\\n'; }} 2>/dev/null |
    sort -n | tail -n 1
"""


def last_written(job: Orders, path: str, limit_s: float) -> float | None:
    """The time of the newest file at or under the path, by its file system's own clock.

    It is 0 if there is no such file, and none if that was not found out in time. Another process
    looks, under the job's account: root may not read a shared file system, and a read may hang.
    The job can pause or take over that process, so it is in the job's cgroup and is not trusted.
    """
    orders: Orders = {
        **job,
        "command": ["/bin/sh", "-c", _NEWEST, path],
        "environment": {"PATH": os.defpath},
        "workdir": "/",
        "makes_workdir": False,
    }
    with suppress(OSError, ValueError), ExitStack() as stack:
        stack.callback(os.close, answer := os.memfd_create("hocket-checkpoint"))
        if (pid := os.fork()) == 0:
            become_job(orders, {}, (None, answer, answer), None)
        if _has_ended(pid, min(limit_s, CHECKPOINT_SCAN_S)):
            return float(os.pread(answer, 64, 0))
        for target in pid, -pid:
            with suppress(ProcessLookupError):
                os.kill(target, signal.SIGKILL)
        _has_ended(pid, SHIM_POLL_S)
    return None


def _has_ended(child: int, within_s: float) -> bool:
    poll = select.poll()
    with os.fdopen(os.pidfd_open(child)) as process:
        poll.register(process, select.POLLIN)
        poll.poll(1000 * max(0.0, within_s))
    return os.waitpid(child, os.WNOHANG)[0] == child
