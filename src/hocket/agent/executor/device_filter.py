"""Keeps a cgroup from opening the device files of other jobs.

Cgroups of version 2 have no file for this. Instead the kernel asks a small BPF program, which is
attached to the cgroup and goes away with it. The program knows a device by its numbers, so a link,
a bind mount or a container changes nothing.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from hocket.agent.executor.bpf import (
    AND,
    QUESTION,
    READ,
    SKIP_UNLESS_EQUAL,
    answer,
    attach,
    instruction,
)

_DEVICE_PROGRAM, _DEVICE_HOOK = 15, 6
_KIND, _MAJOR, _MINOR = range(2, 5)  # registers
_CHARACTER_DEVICE = 2


def deny(cgroup: Path, devices: Iterable[int]) -> None:
    """From now on no process of the cgroup can open these character devices."""
    attach(cgroup, _DEVICE_PROGRAM, _DEVICE_HOOK, _program(devices))


def _program(denied: Iterable[int]) -> bytes:
    """Answers 0 for the denied devices and 1 for any other. It is given a `bpf_cgroup_dev_ctx`."""
    code = [
        instruction(READ, _KIND, QUESTION, offset=0),
        instruction(AND, _KIND, value=0xFFFF),
        instruction(READ, _MAJOR, QUESTION, offset=4),
        instruction(READ, _MINOR, QUESTION, offset=8),
    ]
    for device in denied:
        code += [
            instruction(SKIP_UNLESS_EQUAL, _KIND, offset=4, value=_CHARACTER_DEVICE),
            instruction(SKIP_UNLESS_EQUAL, _MAJOR, offset=3, value=os.major(device)),
            instruction(SKIP_UNLESS_EQUAL, _MINOR, offset=2, value=os.minor(device)),
            answer(0),
        ]
    return b"".join([*code, answer(1)])
