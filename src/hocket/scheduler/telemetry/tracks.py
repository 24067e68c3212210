"""What a collector keeps of one attempt, and whether the replicas need to hear of it."""

import math
from array import array

from hocket.model.job import LEAST_LAG
from hocket.scheduler.telemetry import samples
from hocket.scheduler.telemetry.parcels import (
    AttemptId,
    Handed,
    LoopsKept,
    LoopSummary,
    Member,
    Merged,
    Summary,
    Totals,
)
from hocket.scheduler.telemetry.representative import REPORT_AWAITED_S, TIMED_REPORT_AWAITED_S
from hocket.scheduler.telemetry.steadiness import Steadiness
from hocket.scheduler.telemetry.stragglers import SLOWED_BY, Stragglers, are_plausible
from hocket.scheduler.telemetry.task_uses import TaskUses

SAMPLES_KEPT = 90
SAMPLES_KEPT_IN_ONE_SERVER = 18  # such jobs are many, and report less often
REPORTS_MISSED = 3  # after which a job no longer counts as looping


class Track:
    """Its times are by its collector's clock."""

    __slots__ = (
        "_looped_s", "_steadiness", "_told", "attempt", "handed_s", "heard_s", "is_looping",
        "keepers", "loops", "owed", "serial", "uses",
    )  # fmt: skip

    def __init__(self, attempt: AttemptId, keepers: tuple[Member, ...]) -> None:
        self.attempt = attempt
        self.keepers = keepers  # as when it was last looked at
        self.owed: tuple[Member, ...] = ()  # those of them that have yet to say that they have it
        self.handed_s = -math.inf
        self.serial = 0  # of its latest news
        self.heard_s = self._looped_s = 0.0
        self.loops: LoopsKept | None = None
        self.uses = TaskUses()
        self.is_looping = False
        self._steadiness: Steadiness | None = None
        self._told: LoopSummary | None = None

    def add(self, merged: Merged, now_s: float, planners: int | None) -> bool:
        """Returns whether that is news. Only the first keeper has `planners`, and judges that."""
        one, report = merged.measurement, merged.measurement.report
        self._looped_s, was_looping, self.is_looping = now_s, self.is_looping, True
        if (kept := self.loops) is None:
            stragglers = Stragglers(merged.servers) if merged.servers > 1 else None
            kept = self.loops = LoopsKept(one.last_burst_s, one, Totals(), bytearray(), stragglers)
        elif one == kept.latest:  # it came with the track, too
            return not was_looping
        before, count, kept.latest = kept.totals, report.loops, one
        kept.totals = Totals(
            before.loops + count,
            before.loop_ms + count * report.loop_ms,
            before.burst_ms + count * report.burst_ms,
            before.fastest_burst_ms + count * report.fastest_burst_ms,
            before.hold_ms + count * report.hold_ms,
        )
        kept.samples += samples.packed(one)
        most = SAMPLES_KEPT if kept.stragglers else SAMPLES_KEPT_IN_ONE_SERVER
        del kept.samples[: -most * samples.SAMPLE.size]
        if kept.stragglers is None:  # it meets no other job and takes no turns, so it loses nothing
            return not was_looping
        if are_plausible(loops := array("d", merged.loops), merged.servers):
            kept.stragglers.extend(loops)
        if planners is None:
            self._steadiness = None
            return False
        self._steadiness = self._steadiness or Steadiness()
        is_news = self._steadiness.is_news(kept, before, planners)
        return is_news or not was_looping or self._has_new_findings(kept.stragglers)

    def expire(self, now_s: float) -> bool:
        """Returns whether that is news."""
        has_stopped = False
        if self.is_looping and self.loops:
            report = self.loops.latest.report
            awaited_s = TIMED_REPORT_AWAITED_S if report.hold_ms else REPORT_AWAITED_S
            within_s = REPORTS_MISSED * (awaited_s + report.loop_ms / 1000)
            has_stopped = now_s > self._looped_s + within_s
            self.is_looping = not has_stopped
        return (self.uses.expire(now_s) and self.uses.is_news()) or has_stopped

    def handed(self, sender: Member, now_s: float) -> Handed:
        uses = [(rank, use, now_s - at_s) for rank, (use, at_s) in self.uses.by_rank.items()]
        return Handed(sender, *self.attempt, self.loops, now_s - self._looped_s, uses)

    def adopt(self, handed: Handed, now_s: float) -> None:
        """Of two records of the loops, it keeps the one that has seen more."""
        if handed.loops and handed.loops.totals.loops > (
            self.loops.totals.loops if self.loops else 0
        ):
            self.loops, self._looped_s = handed.loops, now_s - handed.loops_age_s
            self.is_looping, self._steadiness = True, None
        for node_rank, use, age_s in handed.uses:
            self.uses.note(node_rank, use, now_s - age_s)
        self.expire(now_s)

    def summary(self, life: int, now_s: float) -> Summary:
        loops = self._loop_summary(self.loops) if self.loops else None
        return Summary(*self.attempt, life, self.keepers, loops, self.uses.summary(now_s))

    def told(self, summary: Summary, is_again: bool) -> None:
        """News is what differs from the first telling. A replica that is late hears more."""
        if not is_again:
            self._told = summary.loops
            self.uses.told(summary.use)
        if self._steadiness:
            self._steadiness.told(is_again)

    def _loop_summary(self, kept: LoopsKept) -> LoopSummary:
        lately = self._steadiness.lately if self._steadiness else kept.totals
        basics = kept.first_burst_s, kept.latest, kept.totals, lately, self.is_looping
        if (stragglers := kept.stragglers) is None:
            return LoopSummary(*basics)
        shortest_ms = samples.shortest_loop_ms(kept.samples)
        findings = stragglers.find(), stragglers.lasting, stragglers.bursts_ms
        return LoopSummary(*basics, shortest_ms, *findings)

    def _has_new_findings(self, stragglers: Stragglers) -> bool:
        """While a job should leave its straggler, each report is a new occasion to try."""
        lasting, told = stragglers.lasting, self._told
        if told is None or (lasting and lasting.slower_by >= LEAST_LAG):
            return True
        return _slowness(told.bursts_ms) != _slowness(stragglers.bursts_ms)


def _slowness(bursts_ms: tuple[float, float] | None) -> bool | None:
    return bursts_ms and bursts_ms[0] > SLOWED_BY * bursts_ms[1]
