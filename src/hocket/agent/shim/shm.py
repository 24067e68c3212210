"""A private /dev/shm and IPC for a task, so that nothing it leaves outlives it. It needs root.

The agent makes a tmpfs that is mounted nowhere, and puts the gate's file in it. The shim mounts
it over /dev/shm in a mount namespace of its own, which the job inherits.
"""

import ctypes
import errno
import os
from pathlib import Path

from hocket.agent.shim.tags import SHARED_MEMORY

_MOVE_MOUNT, _FSOPEN, _FSCONFIG, _FSMOUNT = range(429, 433)  # glibc wraps them only from 2.36
_CLOEXEC = 1
_SET_STRING, _CREATE = 1, 6
_NOSUID_NODEV = 0x2 | 0x4
_EMPTY_SOURCE_PATH = 0x4
_CURRENT_FOLDER = -100
_NEW_MOUNT_NAMESPACE, _NEW_IPC_NAMESPACE = 0x20000, 0x8000000
_MESSAGE_QUEUES = b"/dev/mqueue"
_READ_ONLY, _RECURSIVE_BIND = 0x1, 0x4000 | 0x1000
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


def own_mounts() -> None:
    """What the machine mounts later, such as an automounted home folder, is still seen."""
    _checked(_libc.unshare(_NEW_MOUNT_NAMESPACE))
    _checked(_libc.mount(None, b"/", None, ctypes.c_ulong(_RECURSIVE_SLAVE), None))


def mount_privately(tmpfs: int) -> None:
    """Mounts it over /dev/shm for this process alone."""
    own_mounts()
    target = _CURRENT_FOLDER, bytes(SHARED_MEMORY.resolve())
    _checked(_libc.syscall(_MOVE_MOUNT, tmpfs, b"", *target, _EMPTY_SOURCE_PATH))


def lend(
    name: Path | str, owner: tuple[int, int] | None, is_private: bool, folder: int | None = None
) -> None:
    """Lets the job use a file that we have made for it, before any of its processes runs.

    In a /dev/shm of its own it gets that right by its group. So it cannot delete the file, as many
    scripts would in clearing up after earlier jobs.
    """
    if owner and is_private:
        rights = os.stat(name, dir_fd=folder).st_mode & 0o700
        os.chown(name, -1, owner[1], dir_fd=folder)
        os.chmod(name, rights | rights >> 3, dir_fd=folder)
    elif owner:
        os.chown(name, *owner, dir_fd=folder, follow_symlinks=False)


def lay_beneath(folder: Path, more: Path) -> None:
    """Makes a folder show the files of another too. Call `own_mounts` first.

    An overlay hides what is mounted inside the folder, so that is mounted again.
    """
    mounts = Path("/proc/thread-self/mounts").read_bytes().splitlines()
    points = {Path(os.fsdecode(line.split(b" ")[1])) for line in mounts}
    covered = os.open(folder, os.O_PATH)
    try:
        layers, flags = os.fsencode(f"lowerdir={folder}:{more}"), ctypes.c_ulong(_READ_ONLY)
        _checked(_libc.mount(b"overlay", bytes(folder), b"overlay", flags, layers))
        for point in (it for it in points if folder in it.parents):
            source = bytes(Path(f"/proc/self/fd/{covered}", point.relative_to(folder)))
            _checked(_libc.mount(source, bytes(point), None, ctypes.c_ulong(_RECURSIVE_BIND), None))
    finally:
        os.close(covered)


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
