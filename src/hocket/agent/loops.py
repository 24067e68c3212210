"""The agent's end of a gate channel: plans go in, and measured loops come out.

The job can write anything there, or cut the file short, so it is read with care and not mapped.
"""

import os
from collections.abc import Sequence
from contextlib import suppress
from statistics import fmean

from msgspec.structs import astuple

from hocket.agent.events import RankId
from hocket.gate.channel import (
    CHANNEL_BYTES,
    LOOP_BYTES,
    RING_OFFSET,
    TIMING_BYTES,
    Loop,
    Timing,
    pack_timing,
    unpack_loop,
    unpack_timing,
)
from hocket.model.job import Report
from hocket.model.messages import Launch, Measurement

_LARGEST = 1e15


def timing_of(launch: Launch) -> Timing:
    if turns := launch.plan.turns:
        return Timing(launch.version, *astuple(turns))
    return Timing(launch.version)


def write_timing(channel: int, timing: Timing) -> None:
    with suppress(OSError):  # only a job that has destroyed its channel can cause one
        os.pwrite(channel, pack_timing(timing), 0)


def read_version(channel: int) -> int:
    timing = unpack_timing(os.pread(channel, TIMING_BYTES, 0))
    return timing.version if timing else 0


class LoopReader:
    def __init__(self, channel: int) -> None:
        self._channel = channel
        self._seen = bytes(CHANNEL_BYTES)

    def new_loops(self) -> list[Loop]:
        """Oldest first. A gate's first loop is left out, since it includes the job's start-up."""
        seen, self._seen = self._seen, os.pread(self._channel, CHANNEL_BYTES, 0)
        places = (
            slice(at, at + LOOP_BYTES) for at in range(RING_OFFSET, CHANNEL_BYTES, LOOP_BYTES)
        )
        loops = (unpack_loop(self._seen[at]) for at in places if self._seen[at] != seen[at])
        return sorted(loop for loop in loops if loop and loop.number and _is_sane(loop))


def _is_sane(loop: Loop) -> bool:
    return all(0 <= value < _LARGEST for value in loop)


def summarise(rank: RankId, loops: Sequence[Loop]) -> Measurement:
    """Only the loops that ran under the same plan as the last."""
    last = loops[-1]
    loops = [loop for loop in loops if loop.version == last.version]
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
    )
    return Measurement(rank.job, rank.attempt, last.version, report, last.began_ms / 1000)
