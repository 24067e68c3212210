"""Calls that a Python lacks, whatever the kernel, if it was built for an old glibc.

conda-forge's is such a build. So they are made through the C library under every Python.
"""

import ctypes
import os
import stat
import struct
from collections.abc import Iterator
from contextlib import contextmanager

SI_QUEUE = -1  # the code of a signal that is queued, by which it is told from one of `kill`
P_PIDFD = 3  # for `os.waitid`

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434  # on every processor
_MFD_CLOEXEC = 1
_AT_STATX_DONT_SYNC, _STATX_TYPE_AND_INO = 0x4000, 0x101
_STATX = struct.Struct("28xH2xQ96xQ112x")  # its mode, inode and device
_CAPABILITIES_VERSION = 0x20080522

_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def disconnect(connection: int) -> None:
    """Resets a TCP socket, which can then connect again."""
    no_address = ctypes.create_string_buffer(16)  # of the family AF_UNSPEC
    _checked(_libc.connect(connection, no_address, len(no_address)))


def identity_of_pipe(path: str) -> int | None:
    """Its device and inode, or None for any other file. It never waits for a file server."""
    found = ctypes.create_string_buffer(_STATX.size)
    _checked(_libc.statx(-1, os.fsencode(path), _AT_STATX_DONT_SYNC, _STATX_TYPE_AND_INO, found))
    mode, inode, device = _STATX.unpack(found.raw)
    return int(device << 64 | inode) if stat.S_ISFIFO(mode) else None


@contextmanager
def with_file_rights_of(uid: int, gid: int) -> Iterator[None]:
    """The calling thread, of root's, reaches files as that account, and has no capabilities."""
    header, own = (ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0), (ctypes.c_uint32 * 6)()
    _checked(_libc.capget(header, own))
    none = (ctypes.c_uint32 * 6)(0, own[1], own[2], 0, own[4], own[5])  # of the effective ones
    own_gid, own_uid = _libc.setfsgid(gid), _libc.setfsuid(uid)
    try:
        if _libc.setfsuid(uid) != ctypes.c_int(uid).value:  # it tells only of the one before
            raise PermissionError(f"cannot act as account {uid}")
        _checked(_libc.capset(header, none))
        yield
    finally:
        _libc.setfsuid(own_uid)
        _libc.setfsgid(own_gid)
        _checked(_libc.capset(header, own))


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
