"""Calls that a Python lacks, whatever the kernel, if it was built for an old glibc.

conda-forge's is such a build. So they are made through the C library under every Python.
"""

import ctypes
import os
import stat
import struct

SI_QUEUE = -1  # the code of a signal that is queued, by which it is told from one of `kill`
P_PIDFD = 3  # for `os.waitid`

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434  # on every processor
_MFD_CLOEXEC = 1
_AT_STATX_DONT_SYNC, _STATX_TYPE_AND_INO = 0x4000, 0x101
_STATX = struct.Struct("28xH2xQ216x")  # its mode and inode

_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def disconnect(connection: int) -> None:
    """Resets a TCP socket, which can then connect again."""
    no_address = ctypes.create_string_buffer(16)  # of the family AF_UNSPEC
    _checked(_libc.connect(connection, no_address, len(no_address)))


def inode_of_pipe(path: str) -> int | None:
    """None for any other file. Unlike `stat`, it never waits for a file server."""
    found = ctypes.create_string_buffer(_STATX.size)
    _checked(_libc.statx(-1, os.fsencode(path), _AT_STATX_DONT_SYNC, _STATX_TYPE_AND_INO, found))
    mode, inode = _STATX.unpack(found.raw)
    return int(inode) if stat.S_ISFIFO(mode) else None


def pidfd_open(pid: int) -> int:
    return _call(_PIDFD_OPEN, pid, 0)


def pidfd_send_signal(process: int, number: int, is_queued: bool = False) -> None:
    siginfo = (ctypes.c_int * 32)(number, 0, SI_QUEUE)
    _call(_PIDFD_SEND_SIGNAL, process, number, ctypes.addressof(siginfo) if is_queued else 0, 0)


def _call(*numbers: int) -> int:
    return _checked(_libc.syscall(*map(ctypes.c_long, numbers)))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result
