"""The agent's end of a gate channel: plans go in, and measured loops come out.

These work on a copy of the file. The job can write anything there, or cut it short.
"""

import struct
import zlib
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import astuple

from hocket.agent.core.events import TaskId
from hocket.agent.timeouts import GATE_STALE_S
from hocket.gate.channel import (
    CHANNEL_BYTES,
    FOLLOWER_RING,
    LOOP_BYTES,
    RING_BYTES,
    RING_OFFSET,
    RINGS,
    Loop,
    Timing,
    followed,
    has_gate,
    unpack_loop,
)
from hocket.model.job import Report
from hocket.model.messages import MAX_LOOPS, Launch, Measurement

LOOPS_TO_A_HABIT = 10

_LARGEST = 1e15
_MOST_BEHIND = 2  # loops; a process further behind has stopped passing through its gate
_EMPTY_RING = bytes(RING_BYTES)


class Progress(NamedTuple):
    token: int  # changes whenever the task makes progress
    is_habit: bool  # it has looped often enough to be expected to go on
    transfers: int = 0  # the part of the token that its taps count, and a new agent sees too


def timing_of(launch: Launch) -> Timing:
    if turns := launch.plan.turns:
        return Timing(launch.version, *astuple(turns))
    return Timing(launch.version)


def gate_progress(channel: bytes) -> Progress | None:
    """The task's progress. None until a gate has recorded a loop, or if the file is damaged."""
    rings = channel[RING_OFFSET : RING_OFFSET + RINGS * RING_BYTES]
    if len(rings) < RINGS * RING_BYTES or rings == bytes(len(rings)):
        return None
    return Progress(zlib.crc32(rings), _is_habit(rings))


def tapped_progress(channel: bytes, by_traffic: Progress | None, now_s: float) -> Progress | None:
    """For a task with no gate. Its loop is only a guess, so any transfer counts as progress.

    A shim that has stopped reading the taps says nothing of the job.
    """
    if (news := followed(channel)) is None:
        return by_traffic
    token, is_habit, _ = by_traffic or Progress(0, is_habit=False)
    if abs(now_s - news.at_s) < GATE_STALE_S:
        is_habit |= _is_habit(channel[CHANNEL_BYTES:][FOLLOWER_RING])
    elif not is_habit:
        return None
    transfers = news.transfers % 2**32
    return Progress(token + transfers, is_habit, transfers)


def longest_loop_s(channel: bytes) -> float:
    """Of the recent loops that the gates have recorded, but for the first, which has start-up."""
    starts = range(RING_OFFSET, RING_OFFSET + RINGS * RING_BYTES, LOOP_BYTES)
    loops = filter(None, (unpack_loop(channel[at : at + LOOP_BYTES]) for at in starts))
    times_ms = (it.compute_ms + it.hold_ms + it.burst_ms for it in loops if it.number)
    return min(max(times_ms, default=0.0), _LARGEST) / 1000


def _is_habit(rings: bytes) -> bool:
    numbers = memoryview(rings).cast("d")[:: LOOP_BYTES // struct.calcsize("d")]
    return max(numbers) >= LOOPS_TO_A_HABIT


class LoopReader:
    """A server's loops, each as its slowest process made it."""

    def __init__(self) -> None:
        self.may_hold = True  # false for a tapped job that is only watched
        self.is_tapped = False
        self._seen: dict[int, bytes] = {}  # by where the ring begins, for those in use
        self._latest: dict[int, int] = {}  # by ring, the number of its latest loop
        self._incomplete: dict[int, Loop] = {}

    def new_loops(self, channel: bytes) -> list[Loop]:
        """The new loops, oldest first.

        A loop waits until every process that keeps up has recorded it.
        """
        news = None if has_gate(channel) else followed(channel)
        self.may_hold = news is None or news.may_hold
        if self.is_tapped != (news is not None):
            self.is_tapped, self._latest, self._incomplete = news is not None, {}, {}
        starts = range(RING_OFFSET, RING_OFFSET + RINGS * RING_BYTES, RING_BYTES)
        for ring in [CHANNEL_BYTES] if news else starts:
            for loop in self._read_ring(ring, channel[ring : ring + RING_BYTES]):
                self._incomplete[loop.number] = _slower(self._incomplete.get(loop.number), loop)
                self._latest[ring] = loop.number
        head = max(self._latest.values(), default=0)
        done = min((n for n in self._latest.values() if n >= head - _MOST_BEHIND), default=0)
        loops = [self._incomplete[n] for n in sorted(self._incomplete) if n <= done]
        self._incomplete = {n: loop for n, loop in self._incomplete.items() if done < n <= head}
        return loops

    def _read_ring(self, ring: int, now: bytes) -> list[Loop]:
        """One process's loops. Its first is left out, since that includes the job's start-up."""
        if now == (seen := self._seen.get(ring, _EMPTY_RING)):
            return []
        self._seen[ring] = now
        self._latest.setdefault(ring, 0)
        places = (slice(at, at + LOOP_BYTES) for at in range(0, RING_BYTES, LOOP_BYTES))
        loops = (unpack_loop(now[at]) for at in places if now[at] != seen[at])
        return sorted(loop for loop in loops if loop and loop.number and _is_sane(loop))


def _slower(known: Loop | None, other: Loop) -> Loop:
    """A loop as its slower process made it, which waited for nobody. The bytes come from either."""
    if known is None:
        return other
    slower = other if other.compute_ms > known.compute_ms else known
    return slower._replace(sent_bytes=max(known.sent_bytes, other.sent_bytes))


def _is_sane(loop: Loop) -> bool:
    return all(0 <= value < _LARGEST for value in loop)


def summarise(
    task: TaskId, loops: Sequence[Loop], may_hold: bool = True, is_tapped: bool = False
) -> Measurement:
    """A measurement of the latest loops that follow each other under one plan."""
    last, loops = loops[-1], loops[-MAX_LOOPS:]
    loops = [
        loop
        for number, loop in enumerate(loops, last.number + 1 - len(loops))
        if (loop.number, loop.version) == (number, last.version)
    ]
    compute_ms = fmean(loop.compute_ms for loop in loops)
    report = Report(
        loops=len(loops),
        compute_ms=compute_ms,
        compute_sd_ms=fmean((loop.compute_ms - compute_ms) ** 2 for loop in loops) ** 0.5,
        burst_ms=fmean(loop.burst_ms for loop in loops),
        fastest_burst_ms=min(loop.burst_ms for loop in loops),
        sent_bytes=fmean(loop.sent_bytes for loop in loops),
        hold_ms=fmean(loop.hold_ms for loop in loops),
        drift_ms=fmean(loop.drift_ms for loop in loops),
        skips=sum(loop.skips for loop in loops),
        free_loops=sum(not loop.took_turn for loop in loops),
        gated=may_hold,
        overlaps=last.overlaps,
    )
    return Measurement(
        job=task.job,
        attempt=task.attempt,
        version=last.version,
        report=report,
        last_burst_s=last.began_ms / 1000,
        first_loop=loops[0].number,
        compute_ms=tuple(loop.compute_ms for loop in loops),
        burst_ms=tuple(loop.burst_ms for loop in loops),
        tapped=is_tapped,
    )
