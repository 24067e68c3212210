"""Sets: ordinary jobs that start together. Each is a *part*, and they have consecutive numbers.

The first part's number also names the set, and `12+1` is another name of job 13, as in Slurm.
"""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

MOST_PARTS = 128
ONLY_OF_THE_FIRST = "dependency", "hold"  # these fields keep all the parts waiting


class Part(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """A job's place in its set. `Client.submit_set` fills it in."""

    index: Annotated[int, Meta(ge=0, lt=MOST_PARTS)]
    count: Annotated[int, Meta(ge=2, le=MOST_PARTS)]
    fail_apart: bool = False  # once the set has started, each part ends and restarts by itself

    def first(self, job: str) -> str:
        """The number of the set, given that of this part."""
        return str(int(job) - self.index)

    def jobs(self, job: str) -> list[str]:
        """The numbers of all the set's parts, likewise."""
        first = int(job) - self.index
        return list(map(str, range(first, first + self.count)))

    def label(self, job: str) -> str:
        return f"{self.first(job)}+{self.index}"


def split_label(name: str) -> tuple[str, int | None]:
    """The job that `12+1` stands for, and its index. Any other name has itself and none."""
    first, _, index = name.partition("+")
    if not (name.isascii() and first.isdecimal() and index.isdecimal() and len(name) < 24):
        return name, None
    return str(int(first) + int(index)), int(index)


class Packing(NamedTuple):
    """Where the parts of one pool lie within a single request."""

    accelerators: int  # of that request
    # For each part: its node ranks in the request, and which of the slots that it has there.
    places: list[tuple[slice, slice]]


def packed(sizes: Sequence[int], width: int) -> Packing:
    """Parts of whole servers go first, in their order. Smaller ones share as few as they can."""
    places, whole, used = dict[int, tuple[slice, slice]](), 0, list[int]()
    for index in sorted(range(len(sizes)), key=lambda it: -min(sizes[it], width)):
        if (size := sizes[index]) >= width:
            places[index] = slice(whole, whole := whole + size // width), slice(width)
            continue
        shared = next((n for n, taken in enumerate(used) if taken + size <= width), len(used))
        used += [0] * (shared == len(used))
        slots = slice(used[shared], used[shared] + size)
        places[index], used[shared] = (slice(whole + shared, whole + shared + 1), slots), slots.stop
    servers = whole + len(used)
    accelerators = sum(sizes) if servers == 1 else servers * width
    return Packing(accelerators, [places[index] for index in range(len(sizes))])
