"""Slurm's short way to write many names: `gpu[01-03,07],login1`."""

import itertools
import re
from collections.abc import Iterable
from functools import lru_cache

MOST_NAMES = 100_000
MOST_LETTERS = 128 * 1024 - len("SLURM_STEP_NODELIST=\0")  # that a variable can hold
MOST_EXCLUDED = 1024  # by one job

_PATTERN = re.compile(r"(?:\[[^\[\]]*\]|[^,\s])+")  # up to a comma or space outside brackets
_BRACKETS = re.compile(r"\[([^\[\]]*)\]")
_HOST = re.compile(r"\w[\w.@:+=-]{0,127}", re.ASCII)  # any name that a server may have


def expand(hostlist: str, most: int = MOST_NAMES) -> list[str]:
    """Raises `ValueError`. Its work is bounded by `most` and the length of the text."""
    names: list[str] = []
    for pattern in _PATTERN.finditer(hostlist):
        names += _names(pattern[0], most - len(names))
        if len(names) > most:
            raise ValueError(f"more than {most:,} names")
    if not names:
        raise ValueError(f"{hostlist[:80]!r} is not a host name")
    return names


def compress(names: Iterable[str]) -> str:
    """Writes what `expand` reads, in the same order: `n[3,1-2]`.

    Fewer programs can read `n[1-2].example.com`, so only a list too long for a variable has that.
    """
    names = list(names)
    if len(text := ",".join(_parts(names))) <= MOST_LETTERS:
        return text
    by_domain = itertools.groupby((name.partition(".") for name in names), lambda it: it[1] + it[2])
    parts = (part + domain for domain, some in by_domain for part in _parts(it[0] for it in some))
    return min(text, ",".join(parts), key=len)


def _parts(names: Iterable[str]) -> list[str]:
    parts = []
    for stem, group in itertools.groupby(
        map(_stem_and_number, names), lambda it: (it[0], not it[1])
    ):
        numbers = [number for _, number in group]
        if len(numbers) > 1 and numbers[0]:
            parts.append(f"{stem[0]}[{_ranges(numbers)}]")
        else:
            parts += [stem[0] + number for number in numbers]
    return parts


def in_order(names: Iterable[str]) -> list[str]:
    """With n9 before n10."""
    parts = sorted(map(_stem_and_number, names), key=lambda it: (it[0], len(it[1]), it[1]))
    return list(map("".join, parts))


def _stem_and_number(name: str) -> tuple[str, str]:
    """Only a number at the end counts, since JAX's reader of these lists expects no more."""
    cut = max(len(name.rstrip("0123456789")), len(name) - 18)
    return name[:cut], name[cut:]


def _ranges(numbers: list[str]) -> str:
    spans: list[list[str]] = []
    for number in numbers:
        if spans and number == str(int(spans[-1][-1]) + 1).zfill(len(spans[-1][0])):
            spans[-1][1:] = [number]
        else:
            spans.append([number])
    return ",".join(map("-".join, spans))


@lru_cache(256)
def excluded(hostlist: str) -> frozenset[str]:
    """The names in a job's `exclude`."""
    return frozenset(expand(hostlist, MOST_EXCLUDED))


def _names(pattern: str, room: int) -> list[str]:
    """Stops as soon as there are more than there is room for."""
    choices, count = [], 1
    for index, part in enumerate(_BRACKETS.split(pattern)):
        choices.append(_numbers(part, room // count) if index % 2 else [part])
        if (count := count * len(choices[-1])) > room:
            break
    names = []
    for name in map("".join, itertools.islice(itertools.product(*choices), room + 1)):
        if not _HOST.fullmatch(name):
            raise ValueError(f"{name[:80]!r} is not a host name")
        names.append(name)
    return names


def _numbers(ranges: str, room: int) -> list[str]:
    numbers: list[str] = []
    for span in ranges.split(","):
        found = re.fullmatch(r"([0-9]{1,18})(?:-([0-9]{1,18}))?", span.strip())
        if not found or int(found[2] or found[1]) < int(found[1]):
            raise ValueError(f"{span[:80]!r} is not a range such as 01-16")
        wanted = range(int(found[1]), int(found[2] or found[1]) + 1)[: room + 1 - len(numbers)]
        numbers += (str(number).zfill(len(found[1])) for number in wanted)
    return numbers
