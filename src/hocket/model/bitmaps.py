"""A set of servers or node ranks, as it goes into the log or over the network."""

import re
from collections.abc import Collection, Iterator

from msgspec import Struct

_SET_BIT = re.compile("1")


class Bitmap(Struct, frozen=True, array_like=True, gc=False):
    first: int = 0
    bits: bytes = b""  # from `first` on, each byte's lowest first

    @classmethod
    def of(cls, numbers: Collection[int]) -> "Bitmap":
        if not numbers:
            return cls()
        bits = bytearray((max(numbers) - (first := min(numbers))) // 8 + 1)
        for number in numbers:
            bits[(number - first) >> 3] |= 1 << ((number - first) & 7)
        return cls(first, bytes(bits))

    def __iter__(self) -> Iterator[int]:
        """In rising order."""
        digits = format(int.from_bytes(self.bits, "little"), "b")[::-1]
        return (self.first + found.start() for found in _SET_BIT.finditer(digits))
