"""A job's loops as its slowest server makes them, put together from all its servers' reports.

A burst cannot begin until the last server is ready, and the others wait for it inside theirs. To
one server that looks like a collision, or a long burst. So each loop is taken to have the longest
compute and the shortest burst that any server measured in it. Means would not do: when servers
take turns at being slow, the job is slower than any one of them.
"""

from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace

from hocket.model.messages import MAX_LOOPS, PINGS_A_FULL_REPORT, Measurement
from hocket.scheduler.stragglers import Stragglers
from hocket.scheduler.witness import Witness

# Reports of the first server, for which the others have yet to speak. They may report less often.
MOST_WAITING = PINGS_A_FULL_REPORT + 1
MOST_LOOPS_KEPT = 4 * MAX_LOOPS

_Loop = tuple[float, float, int, int, float]  # compute, burst, servers, slowest rank, all computes


@dataclass(slots=True)
class Merger:
    """For one attempt of a job that spans servers."""

    servers: int
    stragglers: Stragglers = field(default_factory=Stragglers)
    _waiting: list[Measurement] = field(default_factory=list)
    _loops: dict[int, _Loop] = field(default_factory=dict)
    _sent_bytes: dict[int, float] = field(default_factory=dict)  # by rank, in its latest loops
    _gated: bool = False
    _witness: Witness = field(default_factory=Witness)

    def add(self, measurement: Measurement) -> list[Measurement]:
        """Returns those reports of the first server that are now complete, or can wait no more."""
        if measurement.report.sent_bytes:
            self._sent_bytes[measurement.rank] = measurement.report.sent_bytes
        return [self._with_mean_bytes(ready) for ready in self._ready(measurement)]

    def _with_mean_bytes(self, measurement: Measurement) -> Measurement:
        """The first server's own would mislead: the end of a pipeline sends half as much."""
        mean = sum(self._sent_bytes.values()) / (len(self._sent_bytes) or 1)
        return replace(measurement, report=replace(measurement.report, sent_bytes=mean))

    def _ready(self, measurement: Measurement) -> list[Measurement]:
        if not measurement.report.gated:
            return [measurement] if not self._gated and self._witness.speaks(measurement) else []
        self._gated |= measurement.rank == 0
        if not measurement.burst_ms:
            return [] if measurement.rank else [measurement]
        loops = self._loops
        for number, compute_ms, burst_ms in zip(
            count(measurement.first_loop), measurement.compute_ms, measurement.burst_ms
        ):
            self._add_loop(number, measurement.rank, compute_ms, burst_ms)
        if measurement.rank == 0:
            self._waiting.append(measurement)
        ready = []
        while self._waiting and (len(self._waiting) > MOST_WAITING or self._is_complete()):
            ready.append(self._merged(self._waiting.pop(0)))
        if len(loops) > MOST_LOOPS_KEPT:  # the first server is silent, or counts differently
            loops.clear()
        return ready

    def _add_loop(self, number: int, rank: int, compute_ms: float, burst_ms: float) -> None:
        known = self._loops.get(number) or (compute_ms, burst_ms, 0, rank, 0.0)
        longest_ms, shortest_ms, servers, slowest, total_ms = known
        if compute_ms > longest_ms:
            longest_ms, slowest = compute_ms, rank
        servers, total_ms = servers + 1, total_ms + compute_ms
        self._loops[number] = longest_ms, min(shortest_ms, burst_ms), servers, slowest, total_ms
        if servers == self.servers:
            self.stragglers.add(slowest, longest_ms, (total_ms - longest_ms) / (servers - 1))

    def _is_complete(self) -> bool:
        return self._loops.get(self._waiting[0].last_loop, (0, 0, 0))[2] >= self.servers

    def _merged(self, first: Measurement) -> Measurement:
        own = zip(count(first.first_loop), first.compute_ms, first.burst_ms)
        loops = [self._loops.pop(number, (compute, burst))[:2] for number, compute, burst in own]
        self._loops = {n: loop for n, loop in self._loops.items() if n > first.last_loop}
        computes_ms, bursts_ms = zip(*loops, strict=True)
        compute_ms, burst_ms = sum(computes_ms) / len(loops), sum(bursts_ms) / len(loops)
        report = replace(
            first.report,
            compute_ms=compute_ms,
            compute_sd_ms=(sum((ms - compute_ms) ** 2 for ms in computes_ms) / len(loops)) ** 0.5,
            burst_ms=burst_ms,
            fastest_burst_ms=min(bursts_ms),
            hold_ms=max(0.0, first.report.loop_ms - compute_ms - burst_ms),
        )
        return replace(first, report=report, compute_ms=(), burst_ms=())
