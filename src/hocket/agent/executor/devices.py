"""Accelerators' device files, and how a cgroup is kept from opening those of other jobs.

Cgroups of version 2 have no file for this. Instead the kernel asks a small BPF program, which is
attached to the cgroup and goes away with it. The program knows a device by its numbers, so a link,
a bind mount or a container changes nothing.
"""

import os
import stat
from collections.abc import Iterable, Sequence
from contextlib import suppress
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
from hocket.model import hostlist
from hocket.model.errors import HocketError

_DEVICE_PROGRAM, _DEVICE_HOOK = 15, 6
_KIND, _MAJOR, _MINOR = range(2, 5)  # registers
_CHARACTER_DEVICE = 2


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
