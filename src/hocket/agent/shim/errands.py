"""Short scripts by which a shim looks at a job's files.

Another process looks, under the job's account: root may not read a shared file system, and a read
may hang. The job can pause or take over that process, so it is in the job's cgroup and is not
trusted.
"""

import os
import select
import signal
from contextlib import ExitStack, suppress

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.process_tree import may_open_files, send
from hocket.agent.shim.spawn import become_job
from hocket.agent.timeouts import SHIM_POLL_S
from hocket.site import linux

MOST_ANSWER_BYTES = 1 << 18


def ask(job: Orders, command: list[str], limit_s: float) -> str | None:
    """What the command printed, or none if it did not end in time."""
    orders: Orders = {
        **job,
        "command": command,
        # Under a launcher, the variables that a submitter chose have other names.
        "environment": job["environment"] if job["launcher"] else {"PATH": os.defpath},
        "workdir": "/",
        "makes_workdir": False,
    }
    with suppress(OSError), ExitStack() as stack:
        stack.callback(os.close, answer := linux.memfd_create("hocket-errand"))
        if (pid := os.fork()) == 0:
            become_job(orders, {}, (None, answer, answer), None)
        if _has_ended(pid, limit_s):
            return os.pread(answer, MOST_ANSWER_BYTES, 0).decode(errors="replace")
        for target in pid, -pid:
            send(target, signal.SIGKILL)
        _has_ended(pid, SHIM_POLL_S)
    return None


def forbid_opening(job: Orders, pid: int, limits: str, limit_s: float) -> bool:
    """`limits` are the soft and the hard one on its files. Root would need CAP_SYS_RESOURCE."""
    ask(job, ["prlimit", f"--pid={pid}", f"--nofile={limits}"], limit_s)
    return not may_open_files(pid)


def _has_ended(child: int, within_s: float) -> bool:
    poll = select.poll()
    with os.fdopen(linux.pidfd_open(child)) as process:
        poll.register(process, select.POLLIN)
        poll.poll(1000 * max(0.0, within_s))
    return os.waitpid(child, os.WNOHANG)[0] == child
