"""A job's loop and burst, from nothing but a count of the bytes that it has sent.

Samples in which bytes moved join into *runs*. A burst may be several runs, as when gradients leave
bucket by bucket, so not every gap is a loop's compute. But a training job sends the same bytes in
every loop. So the loop's gaps are the longest ones that recur and cut the traffic into equal
amounts. Traffic that no such gaps divide has no rhythm, and nothing is reported of it.
"""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from statistics import fmean, median, pstdev
from typing import NamedTuple

from hocket.model.job import Report

RUNS_KEPT = 128
LEAST_LOOPS = 4  # so a pause that is rarer than every 32nd run is a stall, and not the loop
LEAST_WATCHED_S = 2.0

_QUIET = 0.02  # of the highest rate; below it is control traffic
_LONGER = 1.5  # gaps that differ by this ratio, with none between, are of different kinds
_SAME_BYTES = 0.15
_MOST = 0.7  # of the bursts must have the same bytes


class Run(NamedTuple):
    began_s: float
    ended_s: float
    sent_bytes: float


class Rhythm:
    def __init__(self, now_s: float) -> None:
        self.loop_s: float | None = None
        self._runs: deque[Run] = deque(maxlen=RUNS_KEPT)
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
        if not (loops := _loops(list(self._runs))) or self._may_be_pieces(loops):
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

    def _may_be_pieces(self, loops: Sequence[tuple[float, Run]]) -> bool:
        """Whether these may be pieces of the first few bursts, whose own gaps have yet to recur."""
        runs, usual_s = self._runs, median(gap_s for gap_s, _ in loops)
        now = Run(self._open[0].began_s if self._open else self._sampled_s, 0.0, 0.0)
        pauses = sum(b.began_s - a.ended_s > 2 * usual_s for a, b in pairwise([*runs, now]))
        too_many_for_stalls = pauses * RUNS_KEPT > LEAST_LOOPS * len(runs)
        return too_many_for_stalls or now.began_s - runs[0].began_s < LEAST_WATCHED_S


def _run(first: Run, last: Run, sent_bytes: float) -> Run:
    """A run of samples. It filled only part of the first and last, and their bytes say how much."""
    inner_s = last.began_s - first.ended_s
    if inner_s <= 0:
        quarter_s = (last.ended_s - first.began_s) / 4
        return Run(first.began_s + quarter_s, last.ended_s - quarter_s, sent_bytes)
    rate = (sent_bytes - first.sent_bytes - last.sent_bytes) / inner_s
    began_s = max(first.began_s, first.ended_s - first.sent_bytes / rate)
    return Run(began_s, min(last.ended_s, last.began_s + last.sent_bytes / rate), sent_bytes)


def _loops(runs: Sequence[Run]) -> list[tuple[float, Run]]:
    """Each whole burst of the usual size, with the gap before it."""
    gaps_s = sorted((b.began_s - a.ended_s for a, b in pairwise(runs)), reverse=True)
    for least_gap_s, shorter_s in pairwise([*gaps_s[LEAST_LOOPS:], 0.0]):
        if least_gap_s > _LONGER * shorter_s:
            bursts = _joined(runs, least_gap_s)[:-1]
            usual = median(burst.sent_bytes for burst in bursts[1:])
            loops = [
                (burst.began_s - before.ended_s, burst)
                for before, burst in pairwise(bursts)
                if abs(burst.sent_bytes - usual) <= _SAME_BYTES * usual
            ]
            if len(loops) >= _MOST * (len(bursts) - 1):
                return loops
    return []


def _joined(runs: Sequence[Run], least_gap_s: float) -> list[Run]:
    bursts = [runs[0]]
    for run in runs[1:]:
        if run.began_s - bursts[-1].ended_s >= least_gap_s:
            bursts.append(run)
        else:
            began_s, _, sent_bytes = bursts[-1]
            bursts[-1] = Run(began_s, run.ended_s, sent_bytes + run.sent_bytes)
    return bursts
