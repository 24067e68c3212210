"""The shared memory between a server's agent and the gates of one job.

The agent writes the timing in force at the front. Each process's gate writes its finished loops
into a ring of its own behind it. Last comes a record for each process of what it has sent to the
job's other servers. Nobody takes a lock, so a paused or killed process can hold up nobody else.
Each record ends in a checksum instead, and a reader ignores one that is half written.

For a tapped job the shim adds a part of its own, behind all that a gate maps: one ring, one record
of what was sent, and its news. What the job says of itself overrules that part.
"""

import math
import mmap
import os
import struct
import zlib
from functools import reduce
from operator import add
from pathlib import Path
from typing import NamedTuple

CHANNEL_VARIABLE = "HOCKET_GATE"


class Timing(NamedTuple):
    """The part of a plan that a gate obeys. A period of 0 runs free."""

    version: int = 0
    period_ms: float = 0.0
    shift_ms: float = 0.0
    slip_ms: float = 0.0
    loop_ms: float = 0.0
    burst_ms: float = 0.0


class Loop(NamedTuple):
    """One pass through the gate: compute, then a hold, then a burst."""

    number: int  # from 0; the first has no burst before it, so its compute includes start-up
    version: int  # of the plan that it ran under
    began_ms: float  # when the burst began, since the Unix epoch
    compute_ms: float
    hold_ms: float  # before the burst, and after it if the next turn was given up
    burst_ms: float
    drift_ms: float  # how long after its turn the burst began
    skips: int  # turns that passed unused since the loop before
    sent_bytes: float
    took_turn: bool = True  # false if it ran free, with or without a plan
    overlaps: bool = False  # the burst includes compute


class Sent(NamedTuple):
    """What one process has sent to the job's other servers since it started."""

    all_bytes: float
    loop_bytes: float  # in one of its recent loops; 0 if it has no gate
    by_node_rank: dict[int, float]  # the destinations that got most, up to `SENT_DESTINATIONS`


class Followed(NamedTuple):
    """The news from the shim of a tapped job."""

    at_s: float  # on the monotonic clock
    transfers: int  # so far
    may_hold: bool


LoopFields = tuple[int, int, float, float, float, float, float, int, float, bool, bool]

_TIMING = struct.Struct("<q5d")
_CHECKSUM_BYTES = 4
_LOOP_WORDS = len(Loop._fields) + 1
_WORD_BYTES = 8
_FIRST_SUM = 1.0  # so that a record of zeros is not intact

RINGS = 8  # by local rank; further processes do not report
RING_LOOPS = 128
TIMING_BYTES = _TIMING.size + _CHECKSUM_BYTES
RING_OFFSET = math.ceil(TIMING_BYTES / _WORD_BYTES) * _WORD_BYTES
LOOP_BYTES = _LOOP_WORDS * _WORD_BYTES
RING_BYTES = RING_LOOPS * LOOP_BYTES

SENT_RECORDS = 16  # likewise
SENT_DESTINATIONS = 128
_SENT = struct.Struct(f"<2d{SENT_DESTINATIONS}I{SENT_DESTINATIONS}d")
SENT_BYTES = _SENT.size + _CHECKSUM_BYTES
SENT_OFFSET = RING_OFFSET + RINGS * RING_BYTES
CHANNEL_BYTES = SENT_OFFSET + SENT_RECORDS * SENT_BYTES

_FOLLOWED = struct.Struct("<dq?")
FOLLOWER_RING = slice(0, RING_BYTES)  # within the shim's part
FOLLOWER_SENT = slice(RING_BYTES, RING_BYTES + SENT_BYTES)
FOLLOWER_BYTES = FOLLOWER_SENT.stop + _FOLLOWED.size + _CHECKSUM_BYTES
FOLLOWER_NEWS = slice(FOLLOWER_SENT.stop, FOLLOWER_BYTES)


def open_channel() -> mmap.mmap | None:
    """Maps the file. None outside Hocket. Raises `OSError` or `ValueError` if it cannot be used."""
    if not (path := os.environ.get(CHANNEL_VARIABLE)):
        return None
    with Path(path).open("r+b") as file:
        return mmap.mmap(file.fileno(), CHANNEL_BYTES, mmap.MAP_SHARED | mmap.MAP_POPULATE)


def pack_timing(timing: Timing) -> bytes:
    return _sealed(_TIMING.pack(*timing))


def unpack_timing(record: bytes) -> Timing | None:
    return Timing(*_TIMING.unpack_from(record)) if _is_intact(record, TIMING_BYTES) else None


def sent_place(local_rank: int) -> slice:
    start = SENT_OFFSET + local_rank * SENT_BYTES
    return slice(start, start + SENT_BYTES)


def pack_sent(sent: Sent) -> bytes:
    listed, unused = sent.by_node_rank, [0] * (SENT_DESTINATIONS - len(sent.by_node_rank))
    return _sealed(_SENT.pack(*sent[:2], *listed, *unused, *listed.values(), *unused))


def unpack_sent(record: bytes) -> Sent | None:
    if not _is_intact(record, SENT_BYTES):
        return None
    all_bytes, loop_bytes, *lists = _SENT.unpack_from(record)
    entries = zip(lists[:SENT_DESTINATIONS], lists[SENT_DESTINATIONS:], strict=True)
    return Sent(all_bytes, loop_bytes, {rank: size for rank, size in entries if size})


def pack_followed(news: Followed) -> bytes:
    return _sealed(_FOLLOWED.pack(*news))


def followed(contents: bytes) -> Followed | None:
    """From a copy of the whole file."""
    record = contents[CHANNEL_BYTES:][FOLLOWER_NEWS]
    is_intact = _is_intact(record, _FOLLOWED.size + _CHECKSUM_BYTES)
    return Followed(*_FOLLOWED.unpack_from(record)) if is_intact else None


def has_gate(contents: bytes) -> bool:
    """Whether any of the job's own gates has recorded a loop."""
    rings = contents[RING_OFFSET:SENT_OFFSET]
    return rings != bytes(len(rings))


def ring_of(channel: mmap.mmap | bytearray, local_rank: int = 0) -> "memoryview[float]":
    return memoryview(channel)[RING_OFFSET + local_rank * RING_BYTES :][:RING_BYTES].cast("d")


def write_loop(ring: "memoryview[float]", loop: LoopFields) -> None:
    """Writes a loop word by word, and then the sum.

    With cold caches that is cheaper than packing.
    """
    word, total = loop[0] % RING_LOOPS * _LOOP_WORDS, _FIRST_SUM
    for value in loop:
        ring[word] = value
        total += value
        word += 1
    ring[word] = total


def unpack_loop(record: bytes) -> Loop | None:
    if len(record) != LOOP_BYTES:
        return None
    *words, total = memoryview(record).cast("d")
    expected = reduce(add, words, _FIRST_SUM)  # from Python 3.12, `sum` rounds differently
    if total != expected or not math.isfinite(total):
        return None
    number, version, began, compute, hold, burst, drift, skips, sent, *flags = words
    times_ms = began, compute, hold, burst, drift
    return Loop(int(number), int(version), *times_ms, int(skips), sent, *map(bool, flags))


def _is_intact(record: bytes, size_bytes: int) -> bool:
    return len(record) == size_bytes and record == _sealed(record[:-_CHECKSUM_BYTES])


def _sealed(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(_CHECKSUM_BYTES, "little")
