"""A job's loops as its slowest server makes them, put together from all its servers' reports.

A burst cannot begin until the last server is ready, and the others wait for it inside theirs. To
one server that looks like a collision, or a long burst. So each loop is taken to have the longest
compute and the shortest burst that any server measured in it. Means would not do: when servers
take turns at being slow, the job is slower than any one of them.
"""

import math
import struct
from array import array
from dataclasses import dataclass, field

from msgspec.structs import replace

from hocket.model.messages import MAX_LOOPS, PINGS_A_FULL_REPORT, Measurement
from hocket.scheduler.telemetry.representative import Representative

# Reports of the first server, for which the others have yet to speak. They may report less often.
MOST_WAITING = PINGS_A_FULL_REPORT + 1
MOST_LOOPS_KEPT = (MOST_WAITING + 2) * MAX_LOOPS

# A tap may find a different burst on each server, as in a pipeline. The others have waited for one
# only if its burst ends with theirs, to within this share of its longer compute.
_ENDS_APART = 0.5

# A loop's columns: its longest compute and shortest burst, how many servers have reported it, which
# of them was slowest, the sum of their computes, when the slowest was ready for the burst, and the
# sum of those times for all.
_COMPUTE, _BURST, _HEARD, *_ = range(_WIDTH := 7)
_ROW = struct.Struct(f"{_WIDTH}d")
_UNHEARD = array("d", (-1.0, math.inf, 0, 0, 0.0, 0.0, 0.0))


class _Loops:
    """Consecutive loops, as rows of one lasting array. New objects burden the collector."""

    __slots__ = ("_first", "_rows")

    def __init__(self) -> None:
        self._first = 0
        self._rows = array("d")

    def __len__(self) -> int:
        return len(self._rows) // _WIDTH

    def add(self, measurement: Measurement, servers: int) -> "array[float]":
        """Returns the loops that every server has now reported, for `Stragglers`."""
        whole = array("d")
        first, node_rank, others = measurement.first_loop, measurement.node_rank, servers - 1
        self._cover(first, first + len(measurement.burst_ms))
        rows, at = self._rows, (first - self._first) * (size := _ROW.size)
        read, write = _ROW.unpack_from, _ROW.pack_into
        now_ms, hold_ms = _first_compute_began_ms(measurement), measurement.report.hold_ms
        for compute_ms, burst_ms in zip(measurement.compute_ms, measurement.burst_ms, strict=True):
            longest_ms, least_ms, heard, slowest, total_ms, last_ms, all_ms = read(rows, at)
            ready_ms = now_ms + compute_ms
            now_ms = ready_ms + hold_ms + burst_ms
            if compute_ms > longest_ms:
                longest_ms, slowest, last_ms = compute_ms, node_rank, ready_ms
            if burst_ms < least_ms:
                least_ms = burst_ms
            heard, total_ms, all_ms = heard + 1.0, total_ms + compute_ms, all_ms + ready_ms
            write(rows, at, longest_ms, least_ms, heard, slowest, total_ms, last_ms, all_ms)
            if heard == servers:
                others_ms = (total_ms - longest_ms) / others
                longer_ms, later_ms = longest_ms - others_ms, (servers * last_ms - all_ms) / others
                delay_ms = min(longer_ms, later_ms)
                if measurement.tapped and abs(later_ms - longer_ms) > _ENDS_APART * longer_ms:
                    delay_ms = 0.0
                whole.fromlist([slowest, delay_ms, others_ms, least_ms])
            at += size
        return whole

    def is_past(self, number: int, servers: int) -> bool:
        """Whether all have reported this loop, or a later one. No more of it will come then."""
        row = number - self._first
        return row >= 0 and max(self._rows[row * _WIDTH + _HEARD :: _WIDTH], default=0) >= servers

    def take(self, first: int, count: int) -> "tuple[array[float], array[float]] | None":
        """The computes and bursts of these loops, if all are here.

        Forgets them and earlier ones.
        """
        start, stop = first - self._first, first - self._first + count
        if start < 0 or stop > len(self):
            return None
        taken = self._rows[start * _WIDTH : stop * _WIDTH]
        del self._rows[: stop * _WIDTH]
        self._first += stop
        if not all(taken[_HEARD::_WIDTH]):
            return None
        return taken[_COMPUTE::_WIDTH], taken[_BURST::_WIDTH]

    def _cover(self, first: int, stop: int) -> None:
        rows = self._rows
        end = self._first + len(rows) // _WIDTH
        if self._first <= first and stop <= end:
            return
        span = max(stop, end) - min(first, self._first)
        if span > MOST_LOOPS_KEPT or not rows:  # as when a server counts differently
            self._first = end = first
            del rows[:]
        if first < self._first:
            self._first, rows[:0] = first, _UNHEARD * (self._first - first)
        rows += _UNHEARD * (stop - end)


def _first_compute_began_ms(measurement: Measurement) -> float:
    """Worked back from the last burst, as if every hold had been the mean one."""
    holds_ms = measurement.report.loops * measurement.report.hold_ms
    before_ms = sum(measurement.compute_ms) + holds_ms + sum(measurement.burst_ms[:-1])
    return 1000 * measurement.last_burst_s - before_ms


@dataclass(slots=True)
class Merger:
    """Merges the servers' reports, for one attempt of a job that spans servers."""

    servers: int
    _whole: "array[float]" = field(default_factory=lambda: array("d"))
    _waiting: list[Measurement] = field(default_factory=list)  # without their single loops
    _loops: _Loops = field(default_factory=_Loops)
    _sent_bytes: dict[int, float] = field(default_factory=dict)  # by node rank, in its latest loops
    _gated: bool = False
    _representative: Representative | None = None

    def take_loops(self) -> "array[float]":
        """Those that every server has reported since the last call, for `Stragglers`."""
        whole, self._whole = self._whole, array("d")
        return whole

    def add(self, measurement: Measurement) -> list[Measurement]:
        """Returns those reports of the first server that are now complete, or can wait no more."""
        report, is_first = measurement.report, measurement.node_rank == 0
        if report.sent_bytes:
            self._sent_bytes[measurement.node_rank] = report.sent_bytes
        if not (report.gated or measurement.burst_ms):  # a tap shows single loops too
            self._representative = self._representative or Representative()
            speaks = not self._gated and self._representative.speaks(measurement)
            return [self._unmerged(measurement)] if speaks else []
        self._gated |= is_first
        if len(measurement.burst_ms) != report.loops:
            return [self._unmerged(measurement)] if is_first else []
        self._whole += (whole := self._loops.add(measurement, self.servers))
        if is_first:
            self._waiting.append(measurement.without_single_loops())
        ready = []
        may_be_complete = bool(whole) or is_first
        while self._waiting and (
            len(self._waiting) > MOST_WAITING or (may_be_complete and self._is_complete())
        ):
            ready.append(self._merged(self._waiting.pop(0)))
        return ready

    def _is_complete(self) -> bool:
        first = self._waiting[0]
        return self._loops.is_past(first.first_loop + first.report.loops - 1, self.servers)

    def _mean_sent_bytes(self) -> float:
        """The mean over all servers, which differ: the end of a pipeline sends half as much."""
        return sum(self._sent_bytes.values()) / (len(self._sent_bytes) or 1)

    def _unmerged(self, one: Measurement) -> Measurement:
        return replace(one, report=replace(one.report, sent_bytes=self._mean_sent_bytes()))

    def _merged(self, first: Measurement) -> Measurement:
        loops = first.report.loops
        if (taken := self._loops.take(first.first_loop, loops)) is None:
            return self._unmerged(first)
        computes_ms, bursts_ms = taken
        compute_ms, burst_ms = sum(computes_ms) / loops, sum(bursts_ms) / loops
        report = replace(
            first.report,
            compute_ms=compute_ms,
            compute_sd_ms=math.dist(computes_ms, (compute_ms,) * loops) / math.sqrt(loops),
            burst_ms=burst_ms,
            fastest_burst_ms=min(bursts_ms),
            sent_bytes=self._mean_sent_bytes(),
            hold_ms=max(0.0, first.report.loop_ms - compute_ms - burst_ms),
        )
        return replace(first, report=report)
