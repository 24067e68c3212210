"""A job's loop and burst, from nothing but a count of the bytes that it has sent.

Samples in which bytes moved join into *runs*. A burst may be several runs, as when gradients leave
bucket by bucket, so not every gap is a loop's compute. `gate.finder` tells which are, as for a tap
that knows only one kind of transfer. Traffic in which it finds no loop is not reported.
"""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from statistics import fmean, median, pstdev
from typing import NamedTuple

from hocket.gate import finder
from hocket.model.job import Report

RUNS_KEPT = 256

_QUIET = 0.02  # of the highest rate; below it is control traffic


class Run(NamedTuple):
    began_s: float
    ended_s: float
    sent_bytes: float


class Rhythm:
    def __init__(self, now_s: float) -> None:
        self.loop_s: float | None = None
        self._runs: deque[Run] = deque(maxlen=RUNS_KEPT)
        self._marker: finder.Marker | None = None
        self._sampled_s = now_s
        self._reported_s = now_s  # the end of the last burst that was reported
        self._open: tuple[Run, Run, float] | None = None  # first sample, last sample, all bytes
        self._highest_rate = 0.0
        self._sample_s = 0.0  # the usual length of one

    def sample(self, now_s: float, sent_bytes: float) -> None:
        """Adds a sample: the bytes sent since the last one."""
        sample, self._sampled_s = Run(self._sampled_s, now_s, sent_bytes), now_s
        rate = sent_bytes / max(1e-6, now_s - sample.began_s)
        self._sample_s += 0.05 * (now_s - sample.began_s - self._sample_s)
        self._highest_rate = max(rate, 0.999 * self._highest_rate)
        if rate > _QUIET * self._highest_rate:
            first, _, so_far = self._open or (sample, sample, 0.0)
            self._open = first, sample, so_far + sent_bytes
        elif self._open:
            self._runs.append(_run(*self._open))
            self._open = None

    def report(self, scale: float = 1.0) -> tuple[Report, float] | None:
        """The loops since the last report, and when the last one's burst began.

        `scale` is the ratio of all that the server sends to what is sampled.
        """
        if not (loops := self._loops()):
            return None
        self.loop_s = median(gap_s + run.ended_s - run.began_s for gap_s, run in loops)
        if not (new := [loop for loop in loops if loop[1].began_s > self._reported_s]):
            return None
        computes_ms = [1000 * gap_s for gap_s, _ in new]
        bursts_ms = [1000 * (burst.ended_s - burst.began_s) for _, burst in new]
        last = new[-1][1]
        blur_ms = 1000 * self._sample_s / 2  # without this, the fastest is the worst measured
        self._reported_s = last.ended_s
        report = Report(
            loops=len(new),
            compute_ms=fmean(computes_ms),
            compute_sd_ms=pstdev(computes_ms),
            burst_ms=fmean(bursts_ms),
            fastest_burst_ms=min(min(bursts_ms) + blur_ms, fmean(bursts_ms)),
            sent_bytes=scale * fmean(burst.sent_bytes for _, burst in new),
            gated=False,
        )
        return report, last.began_s

    def _loops(self) -> list[tuple[float, Run]]:
        """Each whole burst of the usual size, with the gap before it."""
        runs = [
            finder.Run(1, int(1e6 * it.began_s), int(1e6 * it.ended_s), int(it.sent_bytes))
            for it in self._runs
        ]
        if (marker := finder.find_marker(runs, self._marker)) is None:
            return []
        self._marker, usual = marker, marker.loop_bytes
        return [
            (burst.began_s - before.ended_s, burst)
            for before, burst in pairwise(_joined(list(self._runs), marker.quiet_us / 1e6)[:-1])
            if abs(burst.sent_bytes - usual) <= finder.SAME_BYTES * usual
        ]


def _run(first: Run, last: Run, sent_bytes: float) -> Run:
    """A run of samples. It filled only part of the first and last, and their bytes say how much."""
    inner_s = last.began_s - first.ended_s
    if inner_s <= 0:
        quarter_s = (last.ended_s - first.began_s) / 4
        return Run(first.began_s + quarter_s, last.ended_s - quarter_s, sent_bytes)
    rate = (sent_bytes - first.sent_bytes - last.sent_bytes) / inner_s
    began_s = max(first.began_s, first.ended_s - first.sent_bytes / rate)
    return Run(began_s, min(last.ended_s, last.began_s + last.sent_bytes / rate), sent_bytes)


def _joined(runs: Sequence[Run], least_gap_s: float) -> list[Run]:
    bursts = [runs[0]]
    for run in runs[1:]:
        if run.began_s - bursts[-1].ended_s >= least_gap_s:
            bursts.append(run)
        else:
            began_s, _, sent_bytes = bursts[-1]
            bursts[-1] = Run(began_s, run.ended_s, sent_bytes + run.sent_bytes)
    return bursts
