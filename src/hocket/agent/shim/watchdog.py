"""A shim's thread that kills the job once it is overdue, whatever the main thread is doing.

The main thread ends a job with care, and for that it reads the job's files in /proc and its log. A
job can keep such a reader waiting, and would then outlive its time limit and its cancellation. This
thread touches nothing that a job can hold.
"""

import math
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.process_tree import children_of
from hocket.agent.shim.signals import SAVE, orders_so_far, waiting_orders
from hocket.agent.shim.time_limit import TimeLimit
from hocket.agent.timeouts import OUTPUT_FLUSH_S, WATCHDOG_S
from hocket.site import linux


@contextmanager
def watchdog(orders: Orders, limit: TimeLimit, deadline_s: Callable[[], float]) -> Iterator[None]:
    """Kills once the main thread has left something undone for longer than the job is allowed.

    That counts from when it is first seen here, since the whole shim may have been paused.
    `deadline_s` gives the main thread's, which is infinite until it has begun to end the job.
    """
    to_stop_s = max(orders["grace_s"], OUTPUT_FLUSH_S)
    to_save_s = max(to_stop_s, orders["save_limit_s"] or 0)
    allowed_s = {"stop": to_stop_s, "begin to end": to_save_s, "kill": 0.0}
    is_over = threading.Event()

    def watch() -> None:
        since_s: dict[str, float] = {}
        while not is_over.wait(WATCHDOG_S):
            now_s = time.monotonic()
            must_end = orders_so_far() or limit.is_reached()
            undone = {
                "stop": waiting_orders() - {SAVE},
                "begin to end": deadline_s() == math.inf and must_end,
                "kill": now_s >= deadline_s(),
            }
            since_s = {duty: since_s.get(duty, now_s) for duty in undone if undone[duty]}
            if any(now_s > since_s[duty] + allowed_s[duty] for duty in since_s):
                with suppress(OSError):
                    _kill(orders["cgroup"])

    threading.Thread(target=watch, daemon=True).start()
    yield
    is_over.set()


def _kill(cgroup: str | None) -> None:
    """Without a cgroup, each call kills the shim's children, and theirs become its own."""
    if cgroup:
        Cgroup(cgroup).kill()
        return
    for pid in children_of(os.getpid()):
        with suppress(OSError), os.fdopen(linux.pidfd_open(pid)) as child:
            os.waitid(linux.P_PIDFD, child.fileno(), os.WEXITED | os.WNOHANG | os.WNOWAIT)  # ours?
            linux.pidfd_send_signal(child.fileno(), signal.SIGKILL)
