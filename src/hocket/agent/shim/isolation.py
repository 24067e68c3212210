"""What a shim sheds before it forks, so that its job inherits nothing from the agent or a job."""

import ctypes
import errno
import os
import resource
from contextlib import suppress

from hocket.agent.shim.as_the_job import serve_account
from hocket.agent.shim.orders import TMPFS, Orders
from hocket.agent.shim.shm import mount_privately, own_ipc
from hocket.agent.shim.tags import seal

_KEYCTL = {"x86_64": 250, "aarch64": 219, "riscv64": 219, "ppc64le": 271, "s390x": 280}
_JOIN_SESSION_KEYRING = 1

_libc = ctypes.CDLL(None, use_errno=True)


def isolate(orders: Orders, tag: int) -> None:
    """Call it before any thread is made, since each has its own keyring, namespaces and cores."""
    os.chdir("/")
    with suppress(OSError):  # those cores have gone, and the job's start will say so
        if priority := orders["limits"].get("shim_priority"):
            _outrank_the_job(priority)
        if priority or orders["limits"].get("holds_shim"):
            os.sched_setaffinity(0, orders["limits"]["cores"])
    if not orders["cgroup"]:
        seal(tag, runs_as_root=not (orders["account"] or os.geteuid()))
    if account := orders["account"]:
        serve_account(account["uid"], account["gid"], account["groups"])
        _join_new_keyring()
    if orders["private_shm"]:
        mount_privately(TMPFS)
        own_ipc()


def _outrank_the_job(priority: int) -> None:
    os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(priority))
    soft, hard = (
        priority - 1 if it == resource.RLIM_INFINITY else min(it, priority - 1)
        for it in resource.getrlimit(resource.RLIMIT_RTPRIO)
    )
    resource.setrlimit(resource.RLIMIT_RTPRIO, (soft, hard))


def _join_new_keyring() -> None:
    """A session keyring outlasts a change of account, and whoever has it can read all its keys."""
    number = _KEYCTL.get(os.uname().machine)
    if number is None or _libc.syscall(number, _JOIN_SESSION_KEYRING, None) >= 0:
        return
    if (code := ctypes.get_errno()) not in (errno.ENOSYS, errno.EPERM):  # nor can the job use keys
        raise OSError(code, f"cannot make a keyring: {os.strerror(code)}")
