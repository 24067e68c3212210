"""A job's real profile, learned from what its hosts report.

Compute is measured directly. A burst is not: collisions lengthen it, so the fastest one seen
stands for it. Medians of the last few stretches of loops keep a checkpoint from passing for a new
loop, and a profile changes only when the difference is more than chance would explain.
"""

import math
from collections import deque
from statistics import median

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Report

LOOPS_PER_STRETCH = 12
STRETCHES = 5
LEAST_JITTER = 0.003
_LOOP_TOLERANCE = 0.004
_BURST_TOLERANCE = 0.03
_RATE_TOLERANCE = 0.05
_JITTER_TOLERANCE = 1.4  # a ratio
_UNHINDERED = 1.06  # a mean burst this close to the fastest met no collisions


def usual_profile(cluster: Cluster) -> Profile:
    """What is assumed of a job that has declared nothing, until its hosts report."""
    return Profile(iteration_ms=600.0, comm_fraction=0.45, gbps=0.7 * cluster.server_gbps)


class Learner:
    def __init__(self) -> None:
        self._pending: list[Report] = []
        self._stretches: deque[Report] = deque(maxlen=STRETCHES)

    def learn(self, report: Report, known: Profile | None, guess_gbps: float) -> Profile | None:
        """A new profile, if the reports so far show that the known one is wrong."""
        self._pending.append(report)
        if sum(pending.loops for pending in self._pending) < LOOPS_PER_STRETCH:
            return None
        self._stretches.append(_joined(self._pending))
        self._pending.clear()
        return self._judge(known, guess_gbps)

    def _judge(self, known: Profile | None, guess_gbps: float) -> Profile | None:
        stretches = self._stretches
        loops = sum(stretch.loops for stretch in stretches)
        compute_ms = median(stretch.compute_ms for stretch in stretches)
        deviation_ms = median(stretch.compute_sd_ms for stretch in stretches)
        sent_bytes = median(stretch.sent_bytes for stretch in stretches)
        burst_ms = min(map(_unhindered_ms, stretches))
        if burst_ms <= 0:
            return None
        if known and burst_ms > known.burst_ms and _sends(known, sent_bytes):
            burst_ms = known.burst_ms  # the same bytes, slowed by the network
        loop_ms = compute_ms + burst_ms
        chance_ms = 1.25 * deviation_ms / math.sqrt(loops)
        gbps = sent_bytes * 8e-6 / burst_ms if sent_bytes else known.gbps if known else guess_gbps
        seen = Profile(loop_ms, burst_ms / loop_ms, gbps, max(LEAST_JITTER, deviation_ms / loop_ms))
        return None if known and _agree(known, seen, chance_ms, loops) else seen


def _agree(known: Profile, seen: Profile, chance_ms: float, loops: int) -> bool:
    loop_ms = known.iteration_ms
    jitter_ratio = _JITTER_TOLERANCE + 2 / math.sqrt(loops)
    return (
        abs(seen.iteration_ms - loop_ms) <= max(_LOOP_TOLERANCE * loop_ms, 3 * chance_ms)
        and abs(seen.burst_ms - known.burst_ms) <= _BURST_TOLERANCE * loop_ms
        and abs(seen.gbps - known.gbps) <= _RATE_TOLERANCE * known.gbps
        and known.jitter / jitter_ratio <= seen.jitter <= known.jitter * jitter_ratio
    )


def _sends(profile: Profile, sent_bytes: float) -> bool:
    return abs(profile.gbps * profile.burst_ms / 8e-6 - sent_bytes) <= _RATE_TOLERANCE * sent_bytes


def _unhindered_ms(report: Report) -> float:
    unhindered = report.burst_ms <= _UNHINDERED * report.fastest_burst_ms
    return report.burst_ms if unhindered else report.fastest_burst_ms


def _joined(reports: list[Report]) -> Report:
    loops = sum(report.loops for report in reports)
    compute_ms = sum(report.loops * report.compute_ms for report in reports) / loops
    squares = sum(
        report.loops * (report.compute_sd_ms**2 + (report.compute_ms - compute_ms) ** 2)
        for report in reports
    )
    return Report(
        loops=loops,
        compute_ms=compute_ms,
        compute_sd_ms=math.sqrt(squares / loops),
        burst_ms=sum(report.loops * report.burst_ms for report in reports) / loops,
        fastest_burst_ms=min(report.fastest_burst_ms for report in reports),
        sent_bytes=sum(report.loops * report.sent_bytes for report in reports) / loops,
    )
