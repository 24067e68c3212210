"""Small BPF programs that the kernel asks whether a cgroup's process may do something.

One is attached to the cgroup and goes away with it.
"""

import ctypes
import errno
import os
import platform
import struct
from pathlib import Path

READ, WRITE, SET, AND = 0x61, 0x63, 0xB7, 0x57
SKIP_UNLESS_EQUAL, SKIP_UNLESS_WORD_EQUALS = 0x55, 0x56  # of 64 bits, and of 32
ANSWER, QUESTION = 0, 1  # registers

_BPF_SYSCALL = {"x86_64": 321, "aarch64": 280, "riscv64": 280, "ppc64le": 361}
_LOAD_PROGRAM, _ATTACH_PROGRAM = 5, 8
_ALLOW_OTHER_PROGRAMS = 2
_RETURN = 0x95

_libc = ctypes.CDLL(None, use_errno=True)


def instruction(
    operation: int, register: int = 0, source: int = 0, *, offset: int = 0, value: int = 0
) -> bytes:
    return struct.pack("<BBhi", operation, source << 4 | register, offset, value)


def answer(value: int) -> bytes:
    """Two instructions that end the program, with 1 to allow and 0 to deny."""
    return instruction(SET, ANSWER, value=value) + instruction(_RETURN)


def attach(cgroup: Path, kind: int, hook: int, instructions: bytes) -> None:
    code, licence = (ctypes.create_string_buffer(text) for text in (instructions, b""))
    addresses = ctypes.addressof(code), ctypes.addressof(licence)
    program = _bpf(_LOAD_PROGRAM, struct.pack("IIQQ44xI", kind, len(code) // 8, *addresses, hook))
    try:
        folder = os.open(cgroup, os.O_RDONLY)
        try:
            _bpf(_ATTACH_PROGRAM, struct.pack("IIII", folder, program, hook, _ALLOW_OTHER_PROGRAMS))
        finally:
            os.close(folder)
    finally:
        os.close(program)


def _bpf(command: int, arguments: bytes) -> int:
    if (number := _BPF_SYSCALL.get(platform.machine())) is None:
        raise OSError(errno.ENOSYS, f"Hocket cannot use BPF on {platform.machine()}")
    result: int = _libc.syscall(number, command, arguments, len(arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"BPF failed: {os.strerror(ctypes.get_errno())}")
    return result
