"""A set of servers or node ranks, as it goes into the log or over the network.

Its size follows how many it has, and not how far apart they lie: a few servers of a large site must
not cost a bit for each of the others.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec import Struct

WORD_BITS = 64


class Bitmap(Struct, frozen=True, array_like=True, gc=False):
    words: tuple[tuple[int, int], ...] = ()  # those with any bit set, each after its place

    @classmethod
    def of(cls, numbers: Iterable[int]) -> "Bitmap":
        words = defaultdict[int, int](int)
        for number in numbers:
            words[number // WORD_BITS] |= 1 << number % WORD_BITS
        return cls(tuple(sorted(words.items())))

    def __iter__(self) -> Iterator[int]:
        """In rising order."""
        for place, word in self.words:
            while word > 0:
                yield place * WORD_BITS + (word & -word).bit_length() - 1
                word &= word - 1
