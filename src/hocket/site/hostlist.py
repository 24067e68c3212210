"""Slurm's short way to write many names: `gpu[01-03,07],login1`."""

import itertools
import math
import re

MOST_NAMES = 100_000


def expand(hostlist: str) -> list[str]:
    names: list[str] = []
    for pattern in re.split(r",(?![^\[]*\])", hostlist):
        parts = re.split(r"\[([^\]]*)\]", pattern.strip())
        choices = [_numbers(part) if index % 2 else [part] for index, part in enumerate(parts)]
        if len(names) + math.prod(map(len, choices)) > MOST_NAMES:
            raise ValueError(f"more than {MOST_NAMES} names")
        names += map("".join, itertools.product(*choices))
    for name in names:
        if not re.fullmatch(r"\w[\w.-]{0,62}", name, re.ASCII):
            raise ValueError(f"{name!r} is not a host name")
    return names


def _numbers(ranges: str) -> list[str]:
    numbers: list[str] = []
    for span in ranges.split(","):
        found = re.fullmatch(r"(\d+)(?:-(\d+))?", span.strip())
        if not found or int(found[2] or found[1]) < int(found[1]):
            raise ValueError(f"{span!r} is not a range such as 01-16")
        first, last = int(found[1]), int(found[2] or found[1])
        if len(numbers) + last - first >= MOST_NAMES:
            raise ValueError(f"more than {MOST_NAMES} names")
        numbers += (str(number).zfill(len(found[1])) for number in range(first, last + 1))
    return numbers
