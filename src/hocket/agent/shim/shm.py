"""A private /dev/shm and IPC for a task, so that nothing it leaves outlives it. It needs root.

The agent makes a tmpfs that is mounted nowhere, and puts the gate's file in it. The shim mounts
it over /dev/shm in a mount namespace of its own, which the job inherits.
"""

import ctypes
import errno
import os

from hocket.agent.shim.tags import SHARED_MEMORY

_MOVE_MOUNT, _FSOPEN, _FSCONFIG, _FSMOUNT = range(429, 433)  # glibc wraps them only from 2.36
_CLOEXEC = 1
_SET_STRING, _CREATE = 1, 6
_NOSUID_NODEV = 0x2 | 0x4
_EMPTY_SOURCE_PATH = 0x4
_CURRENT_FOLDER = -100
_NEW_MOUNT_NAMESPACE, _NEW_IPC_NAMESPACE = 0x20000, 0x8000000
_MESSAGE_QUEUES = b"/dev/mqueue"
_RECURSIVE_SLAVE = 0x4000 | 0x80000

_libc = ctypes.CDLL(None, use_errno=True)


def new_tmpfs() -> int:
    """Makes an unmounted tmpfs as large as /dev/shm, and returns a descriptor of its top folder."""
    machine = os.statvfs(SHARED_MEMORY)
    size_bytes = machine.f_blocks * machine.f_frsize
    context = _checked(_libc.syscall(_FSOPEN, b"tmpfs", _CLOEXEC))
    try:
        _checked(_libc.syscall(_FSCONFIG, context, _SET_STRING, b"size", b"%d" % size_bytes, 0))
        _checked(_libc.syscall(_FSCONFIG, context, _CREATE, None, None, 0))
        return _checked(_libc.syscall(_FSMOUNT, context, _CLOEXEC, _NOSUID_NODEV))
    finally:
        os.close(context)


def mount_privately(tmpfs: int) -> None:
    """Mounts it over /dev/shm for this process alone.

    What the machine mounts later, such as an automounted home folder, is still seen.
    """
    _checked(_libc.unshare(_NEW_MOUNT_NAMESPACE))
    _checked(_libc.mount(None, b"/", None, ctypes.c_ulong(_RECURSIVE_SLAVE), None))
    target = _CURRENT_FOLDER, bytes(SHARED_MEMORY.resolve())
    _checked(_libc.syscall(_MOVE_MOUNT, tmpfs, b"", *target, _EMPTY_SOURCE_PATH))


def own_ipc() -> None:
    """Gives this process its own System V IPC and message queues. Call `mount_privately` first."""
    result = _libc.unshare(_NEW_IPC_NAMESPACE)
    if result < 0 and ctypes.get_errno() == errno.EINVAL:  # the kernel has no such namespaces
        return
    _checked(result)
    if os.path.ismount(_MESSAGE_QUEUES):
        flags = ctypes.c_ulong(_NOSUID_NODEV)
        _checked(_libc.mount(b"mqueue", _MESSAGE_QUEUES, b"mqueue", flags, None))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
