"""Which reports of a job that spans servers are worth telling the replicas.

A *run* begins with a job's first loop, with each new plan or planner, and when its loops change.
The planner learns from a run's first reports, so those are all told. Then they thin out, so that a
steady job costs ever less: one is told whenever the run has grown by a quarter.

Loops jitter, each job's in its own way. So a change is judged against how much that job's reports
usually differ. A single odd report, as from a checkpoint, is no change. Were those picked out, the
planner would take them for the rule. See journal/telemetry-in-the-relays.md.
"""

from hocket.model.job import Report
from hocket.scheduler.telemetry.parcels import LoopsKept, Totals

EARLY_LOOPS = 300  # as many as a planner remembers. A busy one skips some, and needs 96
GROWTH = 0.25

LEAST_SHIFT = 0.003  # of the loop; a profile allows for as much
ODD_SHIFTS = 10  # a report must be off by so many of those, to be odd by itself
DEVIATIONS = 5.0
SMOOTHING = 0.15  # the weight of the latest report in the recent mean
MEMORY = 200  # reports, over which the usual differences are taken
SETTLING = 8  # reports of a run, before its mean is of use


class _Gauge:
    """One figure of the reports, and how it usually varies, singly and over several."""

    __slots__ = ("_mean", "_offset", "_offsets", "_squares")

    def __init__(self) -> None:
        self._mean = self._offset = self._squares = self._offsets = 0.0

    def restart(self, value: float) -> None:
        self._mean, self._offset = value, 0.0

    def add(self, value: float, least: float, in_run: int, weight: float) -> tuple[bool, bool]:
        """Returns whether this value is odd, and whether the recent ones have shifted."""
        off, limit = value - self._mean, max(ODD_SHIFTS * least, DEVIATIONS * self._squares**0.5)
        self._squares += weight * (min(off * off, limit * limit) - self._squares)
        if abs(off) > limit:
            return True, False
        self._mean += off / in_run
        offset = self._offset = self._offset + SMOOTHING * (off - self._offset)
        has_shifted = abs(offset) > max(least, DEVIATIONS * self._offsets**0.5)
        self._offsets += weight * (offset * offset - self._offsets)
        return False, has_shifted


class Steadiness:
    __slots__ = (
        "_before", "_gauges", "_in_run", "_odd", "_reports", "_setting", "_told", "_told_odd",
        "lately",
    )  # fmt: skip

    def __init__(self) -> None:
        self.lately = Totals()  # the loops that the latest news stands for
        self._before = self._told = Totals()  # at the run's start, and at the latest news
        self._gauges = [_Gauge() for _ in range(6)]
        self._setting: object = None
        self._reports = self._in_run = 0
        self._odd = 0  # a bit for each of the last three reports, the latest lowest
        self._told_odd = False

    def is_news(self, kept: LoopsKept, before: Totals, planners: int) -> bool:
        """Takes the latest report. `before` are the totals without it."""
        report = kept.latest.report
        setting = kept.latest.version, report.gated, report.overlaps, planners
        if setting != self._setting or self._has_changed(report):
            self._setting, self._in_run, self._odd = setting, 1, 0
            self._before = self._told = before
            for gauge, (value, _) in zip(self._gauges, _figures(report), strict=True):
                gauge.restart(value)
        late_loops = self._told.loops - self._before.loops - EARLY_LOOPS
        if is_due := kept.totals.loops - self._told.loops >= GROWTH * late_loops:
            self.lately, self._told = kept.totals - self._told, kept.totals
        return is_due or self._told_odd

    def told(self, is_again: bool) -> None:
        """An odd report must not be any replica's last word."""
        self._told_odd = bool(self._odd & 1) or (is_again and self._told_odd)

    def _has_changed(self, report: Report) -> bool:
        self._reports, self._in_run = self._reports + 1, self._in_run + 1
        weight, is_odd, has_shifted = 1 / min(self._reports, MEMORY), False, False
        for gauge, (value, least) in zip(self._gauges, _figures(report), strict=True):
            odd, shifted = gauge.add(value, least, self._in_run, weight)
            is_odd, has_shifted = is_odd or odd, has_shifted or shifted
        self._odd = (self._odd << 1 | is_odd) & 0b111
        return self._odd.bit_count() > 1 or (has_shifted and self._in_run > SETTLING)


def _figures(report: Report) -> tuple[tuple[float, float], ...]:
    """Each with the least shift that matters."""
    least_ms = LEAST_SHIFT * report.loop_ms
    return (
        (report.compute_ms, least_ms),
        (report.burst_ms, least_ms),
        (report.hold_ms, least_ms),
        (report.compute_sd_ms, 3 * least_ms),
        (report.sent_bytes, 3 * LEAST_SHIFT * report.sent_bytes),
        (report.free_loops / report.loops, 0.05),
    )
