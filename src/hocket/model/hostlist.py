"""Slurm's short way to write many names: `gpu[01-03,07],login1`."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from operator import itemgetter

MOST_NAMES = 131_072
MOST_LETTERS = 128 * 1024 - len("SLURM_STEP_NODELIST=\0")  # that a variable can hold
MOST_EXCLUDED = 1024  # by one job

_ANY_NUMBER = 10**9
_PATTERN = re.compile(r"(?:\[[^\[\]]*\]|[^,\s])+")  # up to a comma or space outside brackets
_PLAIN_PATTERN = re.compile(r"(?=[^,])([^,\[]*)(?:\[([^\]]*)\]([^,]*))?")  # as `shortest` writes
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
    if len(names := list(names)) == 1:  # as for most jobs
        return names[0]
    text = ",".join(_parts(names))
    return text if len(text) <= MOST_LETTERS else _by_domain(text, names)


def shortest(names: Sequence[str]) -> str:
    """As `compress`, for a reader that knows `n[1-2].example.com`."""
    return _by_domain(",".join(_parts(names)), names)


def _by_domain(text: str, names: Sequence[str]) -> str:
    """The names with a number before their domains in brackets too, if that beats their text."""
    if "." not in text:
        return text
    parts, split = list[str](), [name.partition(".") for name in names]
    for (dot, domain), some in itertools.groupby(split, itemgetter(1, 2)):
        hosts = [it[0] for it in some]
        for part in _parts(hosts) if hosts[1:] else hosts:
            parts.append(part + dot + domain)
    return min(text, ",".join(parts), key=len)


def merged(lists: Iterable[str]) -> str:
    """`compress` of all their names `in_order`, without writing each name out."""
    whole = ",".join(lists)
    numbers = defaultdict[str, defaultdict[int, list[int]]](lambda: defaultdict(list))
    for stem, spans, rest in _PLAIN_PATTERN.findall(whole):
        if rest:
            return compress(in_order(expand(whole, _ANY_NUMBER)))
        if not spans:
            stem, spans = _stem_and_number(stem)
        by_digits = numbers[stem]
        for span in spans.split(","):
            first, _, last = span.partition("-")
            low, high = int(first or 0), int(last or first or 0)
            for digits in range(len(first), len(last or first) + 1):
                end = min(high + 1, 10**digits)
                by_digits[digits] += range(low, end)
                low = end
    parts = []
    for stem, by_digits in sorted(numbers.items()):
        parts += [stem] * len(by_digits.pop(0, ()))
        runs = [run for digits, own in sorted(by_digits.items()) for run in _runs(own, digits)]
        if sum(map(len, by_digits.values())) > 1:
            parts.append(f"{stem}[{_ranges(runs)}]")
        elif runs:
            parts.append(stem + runs[0][0])
    is_long = len(text := ",".join(parts)) > MOST_LETTERS and "." in text
    return _by_domain(text, expand(text, _ANY_NUMBER)) if is_long else text


def _runs(numbers: list[int], digits: int) -> Iterator[tuple[str, str]]:
    numbers.sort()
    cuts = [at for at, (one, then) in enumerate(itertools.pairwise(numbers), 1) if then != one + 1]
    for start, end in itertools.pairwise([0, *cuts, len(numbers)]):
        yield str(numbers[start]).zfill(digits), str(numbers[end - 1]).zfill(digits)


def _parts(names: Iterable[str]) -> list[str]:
    parts = []
    for stem, group in itertools.groupby(
        map(_stem_and_number, names), lambda it: (it[0], not it[1])
    ):
        numbers = [number for _, number in group]
        if len(numbers) > 1 and numbers[0]:
            parts.append(f"{stem[0]}[{_ranges(zip(numbers, numbers, strict=True))}]")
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


def _ranges(runs: Iterable[tuple[str, str]]) -> str:
    """Joins each run of numbers, given by its first and last, to the one that it continues."""
    spans: list[list[str]] = []
    for first, last in runs:
        if spans and first == str(int(spans[-1][-1]) + 1).zfill(len(spans[-1][0])):
            spans[-1][1:] = [last]
        else:
            spans.append([first] if first == last else [first, last])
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
