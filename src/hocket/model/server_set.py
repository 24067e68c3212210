"""Servers that are barred to a job, which may be most of a site.

Thousands of jobs are barred from the same servers, and each from a few more of its own. So a set is
a shared *mask* and a short list, and the two are never joined.
"""

from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache, reduce
from itertools import chain, filterfalse
from operator import or_

from msgspec import Struct

MASKS_KEPT = 512


class ServerSet(Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """Two are equal only if they are divided alike. Those that are only a mask always are."""

    mask: bytes = b""  # a bit for each server, the lowest first; the last byte is not 0
    few: frozenset[int] = frozenset()  # some may be in the mask too

    def __bool__(self) -> bool:
        return bool(self.mask or self.few)

    def __len__(self) -> int:
        return count_of(self.mask) + sum(1 for _ in filterfalse(self._is_masked, self.few))

    def __contains__(self, server: object) -> bool:
        return server in self.few or self._is_masked(server)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[int]:
        masked = filter(self._is_masked, range(8 * len(self.mask)))
        return chain(masked, filterfalse(self._is_masked, self.few))

    def __or__(self, other: Iterable[int]) -> "ServerSet":
        if not isinstance(other, ServerSet):
            return ServerSet(self.mask, self.few.union(other))
        if not (self and other):
            return self or other
        few = self.few | other.few if self.few and other.few else self.few or other.few
        return ServerSet(joined(self.mask, other.mask), few)

    def __rsub__(self, servers: Iterable[int]) -> set[int]:
        return set(filterfalse(self.__contains__, servers) if self else servers)

    def union(self, *others: Iterable[int]) -> "ServerSet":
        return reduce(or_, others, self)

    def intersection(self, servers: Iterable[int]) -> frozenset[int]:
        return frozenset(filter(self.__contains__, servers) if self else ())

    def isdisjoint(self, servers: Collection[int]) -> bool:
        if self.mask and any(map(self._is_masked, servers)):
            return False
        return not self.few or self.few.isdisjoint(servers)

    def issuperset(self, servers: Iterable[int]) -> bool:
        return all(map(self.__contains__, servers))

    def _is_masked(self, server: int) -> bool:
        return server >> 3 < len(self.mask) and self.mask[server >> 3] & 1 << (server & 7) != 0


NONE = ServerSet()


@lru_cache(MASKS_KEPT)
def joined(*masks: bytes) -> bytes:
    if len(distinct := {mask for mask in masks if mask}) == 1:
        return distinct.pop()
    bits = reduce(or_, (int.from_bytes(mask, "little") for mask in distinct), 0)
    return shared(bits.to_bytes(-(-bits.bit_length() // 8), "little"))


@lru_cache(MASKS_KEPT)
def shared(mask: bytes) -> bytes:
    """The first that was equal to it, so that they are compared by identity."""
    return mask


@lru_cache(MASKS_KEPT)
def count_of(mask: bytes) -> int:
    return int.from_bytes(mask, "little").bit_count()
