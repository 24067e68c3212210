"""Between sets of servers and arrays."""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from hocket.model import fit
from hocket.model.fleet import EXCLUSIONS_KEPT, SETS_KEPT
from hocket.model.hostlist import MOST_EXCLUDED
from hocket.model.server_set import NONE, ServerSet, joined, shared

ARRAYS_KEPT = 32  # each may take a megabyte

Numbers = NDArray[np.int64]


def where(flags: NDArray[np.bool_]) -> ServerSet:
    """The servers whose flag is set."""
    return ServerSet(shared(np.packbits(flags, bitorder="little").tobytes().rstrip(b"\0")))


def masked(servers: Numbers) -> ServerSet:
    own = np.zeros(servers.max(initial=0) + 1, np.bool_)
    own[servers] = True
    return where(own)


@lru_cache(SETS_KEPT)
def as_mask(servers: frozenset[int]) -> ServerSet:
    return masked(np.fromiter(servers, np.int64))


def all_of(bars: Iterable[fit.Bar]) -> ServerSet:
    mask = joined(*(as_mask(bar.servers).mask for bar in bars if bar.servers))
    return ServerSet(mask) if mask else NONE


def flags_of(servers: ServerSet, count: int) -> NDArray[np.bool_]:
    """By server, of so many. The array is new."""
    bits = np.frombuffer(servers.mask or b"\0", np.uint8)
    flags = np.unpackbits(bits, count=count, bitorder="little").view(np.bool_)
    if servers.few:
        flags[_listed(servers.few)] = True
    return flags


def are_in(mask: bytes, servers: Numbers) -> NDArray[np.bool_]:
    if not mask:
        return np.zeros(len(servers), np.bool_)
    own = np.frombuffer(mask, np.uint8).take(servers >> 3, mode="clip") >> (servers & 7)
    return np.asarray((own & 1 == 1) & (servers < 8 * len(mask)))


def as_array(servers: ServerSet | frozenset[int]) -> Numbers:
    """For indexing: a server may come twice. It is shared, so nothing may write to it."""
    if not isinstance(servers, ServerSet):
        return _listed(servers)
    if not servers.mask:
        return _listed(servers.few)
    in_mask = _unpacked(servers.mask)
    return np.append(in_mask, _listed(servers.few)) if servers.few else in_mask


def _listed(servers: frozenset[int]) -> Numbers:
    return _short(servers) if len(servers) <= MOST_EXCLUDED else _long(servers)


@lru_cache(EXCLUSIONS_KEPT)
def _short(servers: frozenset[int]) -> Numbers:
    return np.fromiter(servers, np.int64)


_long = lru_cache(ARRAYS_KEPT)(_short.__wrapped__)


@lru_cache(ARRAYS_KEPT)
def _unpacked(mask: bytes) -> Numbers:
    return np.flatnonzero(flags_of(ServerSet(mask), 8 * len(mask)))
