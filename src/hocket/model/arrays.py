"""Arrays: many jobs from one submission, which differ only in their index.

An array has a number, as any job does. Its *elements* are named by that and their index: 12_3.
"""

from bisect import bisect_right
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple

from msgspec import Struct

from hocket.model import patterns
from hocket.model.job_ids import split_id as split_id

MOST_ELEMENTS = 10_000
HIGHEST_INDEX = 9_999_999

_SPAN = patterns.lazy(r"([0-9]{1,9})(?:-([0-9]{1,9})(?::([0-9]{1,9}))?)?")
_LIMIT = patterns.lazy(r"[0-9]{1,9}")


class Indices(Struct, frozen=True, array_like=True, gc=False):
    """A set of indices, whose cost depends on its ranges and not on how many they hold."""

    spans: tuple[tuple[int, int, int], ...] = ()  # first, last and step; in order, and apart
    count: int = 0

    def __iter__(self) -> Iterator[int]:
        for first, last, step in self.spans:
            yield from range(first, last + 1, step)

    def __contains__(self, index: int) -> bool:
        if (at := self._span_of(index)) < 0:
            return False
        first, last, step = self.spans[at]
        return index in range(first, last + 1, step)

    @property
    def first(self) -> int:
        return self.spans[0][0]

    @property
    def last(self) -> int:
        return self.spans[-1][1]

    @property
    def step(self) -> int:
        return self.spans[0][2] if len(self.spans) == 1 else 1

    def without(self, index: int) -> "Indices":
        """All but this one, which must be among them."""
        first, last, step = self.spans[at := self._span_of(index)]
        sides = (first, index - step, step), (index + step, last, step)
        rest = tuple(side for side in sides if side[0] <= side[1])
        return Indices(self.spans[:at] + rest + self.spans[at + 1 :], self.count - 1)

    def _span_of(self, index: int) -> int:
        return bisect_right(self.spans, index, key=itemgetter(0)) - 1


class Array(NamedTuple):
    indices: Indices
    limit: int | None  # on how many elements run at once


@lru_cache(256)
def parse_array(text: str) -> Array:
    """Reads Slurm's syntax, such as 0-99:2,200%10. Raises `ValueError`."""
    ranges, has_limit, limit = text.partition("%")
    if has_limit and not (_LIMIT.fullmatch(limit) and int(limit)):
        raise ValueError("an array's limit, after the %, must be a number from 1")
    spans = sorted(map(_span, ranges.split(",")))
    for (_, last, _), (first, _, _) in pairwise(spans):
        if first <= last:
            raise ValueError(f"the array's ranges overlap at {first}")
    if spans[-1][1] > HIGHEST_INDEX:
        raise ValueError(f"an array's highest index may be {HIGHEST_INDEX:,}")
    if (count := sum((last - first) // step + 1 for first, last, step in spans)) > MOST_ELEMENTS:
        raise ValueError(f"an array may have {MOST_ELEMENTS:,} elements, and not {count:,}")
    return Array(Indices(tuple(spans), count), int(limit) if has_limit else None)


def _span(text: str) -> tuple[int, int, int]:
    if found := _SPAN.fullmatch(text):
        first, last, step = int(found[1]), int(found[2] or found[1]), int(found[3] or 1)
        if first <= last and step:
            return first, last - (last - first) % step, step
    raise ValueError(f"{text[:40]!r} is not an array's index or range, as in 0-99:2,200%10")


def element_id(array: str, index: int) -> str:
    return f"{array}_{index}"


def id_order(job: str) -> tuple[int, str, int]:
    """Sorts jobs by submission, and an array's elements after it, by index."""
    number, index = split_id(job)
    return len(number), number, -1 if index is None else index
