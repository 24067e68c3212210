"""The gate: holds a loop until its turn, and measures it.

The wall clock only says where the grid of turns lies. Holds and measurements use the monotonic
clock, so a clock that steps can cost a job one turn and no more.

Hosts of one job never talk about turns. If one takes a turn that another does not, the first waits
inside the collective, they finish together, and their clocks then give both the same next turn.

Compute leaves the processor's caches cold, so every step here costs microseconds. That is why a
finished loop is kept as a plain tuple, and written out only in the next hold, where time is free.
A job that runs free has no hold, so its way through the gate makes as few calls as it can.
"""

import mmap
import os
import time
import warnings
from typing import Protocol, Self

from hocket.gate.channel import (
    RINGS,
    TIMING_BYTES,
    Loop,
    LoopFields,
    Timing,
    open_channel,
    ring_of,
    unpack_timing,
    write_loop,
)
from hocket.gate.rule import (
    MOST_HOLD_LOOPS,
    NO_TURN,
    Pacing,
    count_loop,
    follow,
    lateness,
    pause_ms,
    release_ms,
)
from hocket.gate.sent_counter import SentCounter

LOOK_EVERY_S = 0.05  # for a new plan, during a hold
_BURST_FIELD = Loop._fields.index("burst_ms")


class Clock(Protocol):
    """The part of the `time` module that a gate uses."""

    def time(self) -> float: ...

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


class Gate:
    """Make one in each process of a job, and pass through it once a loop."""

    # With `overlaps`, simulated pairs with 35 to 45% of their time on the wire lost 7% of a loop,
    # not 10 to 12%; others gained less or nothing. It is off because it is untrue of a burst that
    # only sends. Turn it on if yours runs during the backward pass, as `take_turns` does. See
    # journal/gate-rule.md.
    def __init__(self, clock: Clock = time, *, overlaps: bool = False) -> None:
        """`overlaps` says that bursts include compute, and send each part as it becomes ready."""
        self._overlaps = overlaps
        self.timing = Timing()  # in force for the latest burst
        self._clock = clock
        self._channel = _open_channel()
        local_rank = os.environ.get("LOCAL_RANK") or os.environ.get("SLURM_LOCALID", "0")
        has_ring = local_rank.isdecimal() and int(local_rank) < RINGS
        self._ring = ring_of(self._channel, int(local_rank)) if self._channel and has_ring else None
        self._timing_record = b""
        self._pacing = Pacing()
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
        while True:
            if timing := self._new_timing():
                self._follow(timing)
            if not self.timing.period_ms or self._hold():
                return

    __enter__ = begin_burst

    def __exit__(self, *exception: object) -> None:
        self.end_burst(self._sent_bytes)

    def end_burst(self, sent_bytes: float = 0) -> None:
        """A job that is too late for its next turn does part of its waiting here."""
        pacing, sent_s = self._pacing, self._clock.monotonic()
        compute_ms = (self._arrived_s - self._ended_s) * 1000.0
        burst_ms = (sent_s - self._released_s) * 1000.0
        took_ms, sent_ms = (sent_s - self._ended_s) * 1000.0, self._began_ms + burst_ms
        took_turn, ended_s = pacing.last_turn != NO_TURN, sent_s
        wait_ms = pause_ms(pacing, sent_ms, took_ms) if took_turn else 0.0
        if self._loops:  # the first includes the job's start-up
            count_loop(pacing, sent_ms + wait_ms, took_ms + wait_ms, compute_ms, burst_ms)
        if wait_ms:
            self._sleep_until(sent_s + wait_ms / 1000)
            ended_s = self._clock.monotonic()
        self._finished = (
            self._loops,
            self.timing.version,
            self._began_ms,
            compute_ms,
            (self._released_s - self._arrived_s + ended_s - sent_s) * 1000.0,
            burst_ms,
            self._drift_ms,
            self._skips,
            sent_bytes,
            took_turn,
            self._overlaps,
        )
        if SentCounter.current:
            SentCounter.current.end_loop()
        self._loops += 1
        self._ended_s = ended_s

    def _new_timing(self) -> Timing | None:
        if self._channel is None or (record := self._channel[:TIMING_BYTES]) == self._timing_record:
            return None
        timing = unpack_timing(record)
        if timing and timing.version > self.timing.version:
            return timing
        self._timing_record = record
        return None

    def _follow(self, timing: Timing) -> None:
        self.timing, self._skips, self._drift_ms = timing, 0, 0.0
        follow(self._pacing, *timing[1:])

    def _hold(self) -> bool:
        """Waits for a turn of the plan in force. Returns false if a new plan cuts that short."""
        pacing, now_ms = self._pacing, self._began_ms
        clock_stepped_back = now_ms < pacing.shift_ms + pacing.last_turn * pacing.period_ms - 1
        if clock_stepped_back:
            pacing.last_turn = NO_TURN
        last_turn, from_s, undisturbed = pacing.last_turn, self._released_s, True
        if (go_ms := release_ms(pacing, now_ms, self._own_loop_ms())) > now_ms:
            undisturbed = self._sleep_until(from_s + (go_ms - now_ms) / 1000)
            self._released_s = self._clock.monotonic()
            self._began_ms += (self._released_s - from_s) * 1000
        self._drift_ms, self._skips = lateness(pacing, self._began_ms, last_turn)
        return undisturbed

    def _own_loop_ms(self) -> float:
        """The job's loop less what has been held already, so that new plans cannot prolong a
        hold.
        """
        burst_ms = self._finished[_BURST_FIELD] if self._finished else 0.0
        held_s = self._released_s - self._arrived_s
        return burst_ms + (self._arrived_s - self._ended_s - held_s / MOST_HOLD_LOOPS) * 1000

    def _sleep_until(self, release_s: float) -> bool:
        """Sleeps until then. Returns false if it woke early, because there is a new plan."""
        while (left_s := release_s - self._clock.monotonic()) > LOOK_EVERY_S:
            self._clock.sleep(LOOK_EVERY_S)
            if self._new_timing():
                return False
        self._clock.sleep(max(0.0, left_s))
        return True


def _open_channel() -> mmap.mmap | None:
    try:
        return open_channel()
    except (OSError, ValueError) as error:
        warnings.warn(f"This job runs untimed: cannot open HOCKET_GATE: {error}", stacklevel=3)
        return None
