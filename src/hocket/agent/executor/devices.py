"""Accelerators' device files, and how a cgroup is kept from opening those of other jobs.

Cgroups of version 2 have no file for this. Instead the kernel asks a small BPF program, which is
attached to the cgroup and goes away with it. The program knows a device by its numbers, so a link,
a bind mount or a container changes nothing.
"""

import ctypes
import errno
import os
import platform
import stat
import struct
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from hocket.model import hostlist
from hocket.model.errors import HocketError

_BPF_SYSCALL = {"x86_64": 321, "aarch64": 280, "riscv64": 280, "ppc64le": 361}
_LOAD_PROGRAM, _ATTACH_PROGRAM = 5, 8
_DEVICE_PROGRAM, _DEVICE_HOOK, _ALLOW_OTHER_PROGRAMS = 15, 6, 2
_READ, _AND, _SET, _SKIP_UNLESS_EQUAL, _RETURN = 0x61, 0x57, 0xB7, 0x55, 0x95
_ANSWER, _QUESTION, _KIND, _MAJOR, _MINOR = range(5)  # registers
_CHARACTER_DEVICE = 2

_libc = ctypes.CDLL(None, use_errno=True)


class Devices:
    """Each pattern, such as /dev/dri/renderD[128-135], names one file for each slot, in order."""

    def __init__(self, patterns: Sequence[str]) -> None:
        self.patterns = patterns
        try:
            self._files = [
                (slot, path.with_name(name))
                for path in map(Path, patterns)
                for slot, name in enumerate(hostlist.expand(path.name))
            ]
        except ValueError as error:
            raise HocketError(f"--devices takes lists such as /dev/nvidia[0-7]: {error}") from None

    def numbers(self) -> dict[int, set[int]]:
        """The device numbers of each slot that has any just now."""
        found: dict[int, set[int]] = {}
        for slot, file in self._files:
            with suppress(FileNotFoundError):
                if stat.S_ISCHR((status := file.stat()).st_mode):
                    found.setdefault(slot, set()).add(status.st_rdev)
        return found


def deny(cgroup: Path, devices: Iterable[int]) -> None:
    """From now on no process of the cgroup can open these character devices."""
    code, licence = (ctypes.create_string_buffer(text) for text in (_program(devices), b""))
    addresses = ctypes.addressof(code), ctypes.addressof(licence)
    program = _bpf(_LOAD_PROGRAM, struct.pack("IIQQ", _DEVICE_PROGRAM, len(code) // 8, *addresses))
    try:
        folder = os.open(cgroup, os.O_RDONLY)
        try:
            where = _DEVICE_HOOK, _ALLOW_OTHER_PROGRAMS
            _bpf(_ATTACH_PROGRAM, struct.pack("IIII", folder, program, *where))
        finally:
            os.close(folder)
    finally:
        os.close(program)


def _program(denied: Iterable[int]) -> bytes:
    """Answers 0 for the denied devices and 1 for any other. It is given a `bpf_cgroup_dev_ctx`."""
    code = [
        _instruction(_READ, _KIND, _QUESTION, offset=0),
        _instruction(_AND, _KIND, value=0xFFFF),
        _instruction(_READ, _MAJOR, _QUESTION, offset=4),
        _instruction(_READ, _MINOR, _QUESTION, offset=8),
    ]
    for device in denied:
        code += [
            _instruction(_SKIP_UNLESS_EQUAL, _KIND, offset=4, value=_CHARACTER_DEVICE),
            _instruction(_SKIP_UNLESS_EQUAL, _MAJOR, offset=3, value=os.major(device)),
            _instruction(_SKIP_UNLESS_EQUAL, _MINOR, offset=2, value=os.minor(device)),
            _instruction(_SET, _ANSWER, value=0),
            _instruction(_RETURN),
        ]
    return b"".join([*code, _instruction(_SET, _ANSWER, value=1), _instruction(_RETURN)])


def _instruction(
    operation: int, register: int = 0, source: int = 0, *, offset: int = 0, value: int = 0
) -> bytes:
    return struct.pack("<BBhi", operation, source << 4 | register, offset, value)


def _bpf(command: int, arguments: bytes) -> int:
    if (number := _BPF_SYSCALL.get(platform.machine())) is None:
        raise OSError(errno.ENOSYS, f"Hocket cannot use BPF on {platform.machine()}")
    result: int = _libc.syscall(number, command, arguments, len(arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"BPF failed: {os.strerror(ctypes.get_errno())}")
    return result
