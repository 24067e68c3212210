"""The shared memory between a server's agent and the gates of one job.

The agent writes the timing in force at the front. Each process's gate writes its finished loops
into a ring of its own behind it. Nobody takes a lock, so a paused or killed process can hold up
nobody else. Each record ends in a checksum instead, and a reader ignores one that is half written.
"""

import math
import mmap
import struct
import zlib
from functools import reduce
from operator import add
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
CHANNEL_BYTES = RING_OFFSET + RINGS * RING_BYTES


def pack_timing(timing: Timing) -> bytes:
    return _sealed(_TIMING.pack(*timing))


def unpack_timing(record: bytes) -> Timing | None:
    intact = len(record) == TIMING_BYTES and record == _sealed(record[:-_CHECKSUM_BYTES])
    return Timing(*_TIMING.unpack_from(record)) if intact else None


def ring_of(channel: mmap.mmap | bytearray, local_rank: int = 0) -> "memoryview[float]":
    return memoryview(channel)[RING_OFFSET + local_rank * RING_BYTES :][:RING_BYTES].cast("d")


def write_loop(ring: "memoryview[float]", loop: LoopFields) -> None:
    """Word by word, and then their sum. With cold caches that is far cheaper than packing."""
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


def _sealed(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(_CHECKSUM_BYTES, "little")
