"""The gate: holds a loop until its turn, and measures it.

The wall clock only says where the grid of turns lies. Holds and measurements use the monotonic
clock, so a clock that steps can cost a job one turn and no more.

Hosts of one job never talk about turns. If one takes a turn that another skips, the first waits
inside the collective, they finish together, and their clocks then give both the same next turn.

Compute leaves the processor's caches cold, so every step here costs microseconds. That is why a
finished loop is kept as a plain tuple, and written out only in the next hold, where time is free.
A job that runs free has no hold, so its way through the gate makes as few calls as it can.
"""

import mmap
import os
import time
import warnings
from pathlib import Path
from typing import Protocol, Self

from hocket.gate.channel import (
    CHANNEL_BYTES,
    CHANNEL_VARIABLE,
    TIMING_BYTES,
    Loop,
    LoopFields,
    Timing,
    ring_of,
    unpack_timing,
    write_loop,
)
from hocket.gate.rule import NO_TURN, next_turn


class Clock(Protocol):
    """The part of the `time` module that a gate uses."""

    def time(self) -> float: ...

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


class Gate:
    """Make one in each process of a job, and pass through it once a loop."""

    def __init__(self, clock: Clock = time) -> None:
        self.timing = Timing()  # in force for the latest burst
        self._clock = clock
        self._channel = _open_channel()
        speaks_for_server = os.environ.get("LOCAL_RANK", "0") == "0"
        self._ring = ring_of(self._channel) if self._channel and speaks_for_server else None
        self._timing_record = b""
        self._turn = NO_TURN
        self._finished: LoopFields | None = None
        self._loops = self._skips = 0
        self._drift_ms = self._began_ms = self._sent_bytes = 0.0
        self._arrived_s = self._released_s = self._ended_s = clock.monotonic()

    @property
    def last_loop(self) -> Loop | None:
        return Loop(*self._finished) if self._finished else None

    def burst(self, sent_bytes: float = 0) -> Self:
        """Wraps a burst in a `with` block. `sent_bytes` is what this whole server sends in it."""
        self._sent_bytes = sent_bytes
        return self

    def begin_burst(self) -> None:
        """Returns when it is this job's turn."""
        self._arrived_s = self._released_s = self._clock.monotonic()
        self._began_ms = self._clock.time() * 1000.0
        if self._ring is not None and self._finished:
            write_loop(self._ring, self._finished)
        if self._channel is not None and self._channel[:TIMING_BYTES] != self._timing_record:
            self._read_timing(self._channel[:TIMING_BYTES])
        if self.timing.period_ms:
            self._hold(self._began_ms)

    __enter__ = begin_burst

    def __exit__(self, *exception: object) -> None:
        self.end_burst(self._sent_bytes)

    def end_burst(self, sent_bytes: float = 0) -> None:
        ended_s = self._clock.monotonic()
        self._finished = (
            self._loops,
            self.timing.version,
            self._began_ms,
            (self._arrived_s - self._ended_s) * 1000.0,
            (self._released_s - self._arrived_s) * 1000.0,
            (ended_s - self._released_s) * 1000.0,
            self._drift_ms,
            self._skips,
            sent_bytes,
        )
        self._loops += 1
        self._ended_s = ended_s

    def _read_timing(self, record: bytes) -> None:
        self._timing_record = record
        timing = unpack_timing(record)
        if timing is not None and timing.version > self.timing.version:
            self.timing, self._turn = timing, NO_TURN
            self._skips, self._drift_ms = 0, 0.0

    def _hold(self, now_ms: float) -> None:
        self._skips, turn_ms = self._take_turn(now_ms)
        if turn_ms > now_ms:
            release_s = self._arrived_s + (turn_ms - now_ms) / 1000
            self._clock.sleep(max(0.0, release_s - self._clock.monotonic()))
            self._released_s = self._clock.monotonic()
        self._began_ms = now_ms + (self._released_s - self._arrived_s) * 1000
        self._drift_ms = self._began_ms - turn_ms if self._began_ms > turn_ms else 0.0

    def _take_turn(self, now_ms: float) -> tuple[int, float]:
        """How many turns were skipped, and the moment of the one taken."""
        _, period_ms, shift_ms, slip_ms = self.timing
        last_turn = self._turn
        clock_stepped_back = now_ms < shift_ms + last_turn * period_ms - 1
        if clock_stepped_back:
            last_turn = NO_TURN
        self._turn, _ = next_turn(now_ms, last_turn, period_ms, shift_ms, slip_ms)
        skips = 0 if last_turn == NO_TURN else self._turn - last_turn - 1
        return skips, shift_ms + self._turn * period_ms


def _open_channel() -> mmap.mmap | None:
    path = os.environ.get(CHANNEL_VARIABLE)
    if not path:
        return None
    try:
        with Path(path).open("r+b") as file:
            return mmap.mmap(file.fileno(), CHANNEL_BYTES, mmap.MAP_SHARED | mmap.MAP_POPULATE)
    except (OSError, ValueError) as error:
        warnings.warn(f"This job runs untimed: its gate cannot open {path}: {error}", stacklevel=3)
        return None
