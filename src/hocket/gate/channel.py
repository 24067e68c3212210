"""The shared memory between a server's agent and the gates of one job.

The agent writes the timing in force at the front. One gate writes each finished loop into a ring
behind it. Nobody takes a lock, so a paused or killed process can hold up nobody else. Each record
ends in a checksum instead, and a reader that catches one half written ignores it.
"""

import struct
import zlib
from typing import NamedTuple

CHANNEL_VARIABLE = "HOCKET_GATE"


class Timing(NamedTuple):
    """The part of a plan that a gate obeys. A period of 0 runs free."""

    version: int = 0
    period_ms: float = 0.0
    shift_ms: float = 0.0
    slip_ms: float = 0.0


class Loop(NamedTuple):
    """One pass through the gate: compute, then a hold, then a burst."""

    number: int  # from 0; the first has no burst before it, so its compute includes start-up
    version: int  # of the plan that it ran under
    began_ms: float  # when the burst began, since the Unix epoch
    compute_ms: float
    hold_ms: float
    burst_ms: float
    drift_ms: float  # how long after its turn the burst began
    skips: int  # turns that passed unused since the loop before
    sent_bytes: float


LoopFields = tuple[int, int, float, float, float, float, float, int, float]

_TIMING = struct.Struct("<q3d")
_LOOP = struct.Struct("<2q5dqd")
_CHECKSUM_BYTES = 4

RING_LOOPS = 256
TIMING_BYTES = _TIMING.size + _CHECKSUM_BYTES
LOOP_BYTES = _LOOP.size + _CHECKSUM_BYTES
CHANNEL_BYTES = TIMING_BYTES + RING_LOOPS * LOOP_BYTES


def loop_offset(number: int) -> int:
    return TIMING_BYTES + number % RING_LOOPS * LOOP_BYTES


def pack_timing(timing: Timing) -> bytes:
    return _sealed(_TIMING.pack(*timing))


def pack_loop(loop: LoopFields) -> bytes:
    return _sealed(_LOOP.pack(*loop))


def unpack_timing(record: bytes) -> Timing | None:
    return Timing(*_TIMING.unpack_from(record)) if _intact(record, TIMING_BYTES) else None


def unpack_loop(record: bytes) -> Loop | None:
    return Loop(*_LOOP.unpack_from(record)) if _intact(record, LOOP_BYTES) else None


def _sealed(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(_CHECKSUM_BYTES, "little")


def _intact(record: bytes, size: int) -> bool:
    return len(record) == size and record == _sealed(record[:-_CHECKSUM_BYTES])
