"""A job's real profile, learned from what its hosts report.

Compute is measured directly, in stretches of loops. A stretch far from the rest is a stall and is
left out, and several in a row mean that the loop has changed. A burst is not measured directly,
because the network lengthens it: the fastest one seen is a bound from above, and the worst that
the network could have done gives a bound from below. The profile changes only when it is further
from the evidence than chance would explain, so a steady job is never planned again. One that was
learned from few loops is replaced once there are many, or its error would be found at any odd time.
For the same reason, a declared one then gets less benefit of the doubt.
"""

import math
from collections import deque
from collections.abc import Sequence
from operator import attrgetter
from statistics import median

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import BYTES_PER_GBIT_MS, DEFAULT_JITTER, Profile, Report

LOOPS_PER_STRETCH = 12
STRETCHES = 24  # remembered
RECENT = 3  # stretches that must agree that the loop has changed
MANY_LOOPS = 96
LEAST_JITTER = 0.003

_LEAST_BURST_MS = 0.001
_DEVIATIONS = 4.5  # beyond which a difference is not chance
_DECLARED_DEVIATIONS = 2.0  # so few that a later look, as by a new planner, finds nothing more
_LOOP_TOLERANCE = 0.003
_BURST_TOLERANCE = 0.015  # of the loop
_RATE_TOLERANCE = 0.05
_JITTER_TOLERANCE = 1.35  # a ratio
_MOST_SKIPS = 0.015  # of the loops
_MOST_CARE = 2.4  # times the measured jitter
_ALONE = 1.25  # a hindrance so small that bursts which differ do so by themselves
_OUT_OF_TURN = 2.0  # the hindrance of one rival that is met
_SLOW_LINK = 1.5  # the same bytes take so much longer in the same place only if a link has slowed
_UNHINDERED = 1.1  # a mean burst this close to the fastest met no collisions


def usual_profile(cluster: Cluster) -> Profile:
    """What is assumed of a job that has declared nothing, until its hosts report."""
    return Profile(iteration_ms=600.0, comm_fraction=0.45, gbps=0.7 * cluster.server_gbps)


class Learner:
    def __init__(self, usual_gbps: float) -> None:
        self._usual_gbps = usual_gbps
        self._pending: list[Report] = []
        self._steady: deque[Report] = deque(maxlen=STRETCHES)
        self._whole: Report  # all of the steady stretches as one
        self._wander_ms = 0.0  # jitter as it adds up over many loops, which may be correlated
        self._since_change: deque[Report] = deque(maxlen=STRETCHES)
        self._provisional = False
        self._best = 0.0, 0.0, math.inf  # the bytes, compute and burst when it sent them fastest
        self._odd: list[Report] = []  # the latest stretches, if they are unlike the steady ones
        self._bursts_ms: deque[tuple[float, ...]] = deque(maxlen=RECENT)  # least, most and spread

    def learn(
        self, report: Report, known: Profile | None, hindrance: float, on_trial: bool = False
    ) -> Profile | None:
        """A new profile, if the known one is now shown to be wrong.

        `hindrance` is the most by which the network can have lengthened these bursts. A profile is
        `on_trial` if it was only declared, and no other learner has judged it.
        """
        self._pending.append(report)
        if sum(pending.loops for pending in self._pending) < LOOPS_PER_STRETCH:
            return None
        stretch, self._pending = _joined(self._pending), []
        may_have_met = stretch.skips or stretch.free_loops or stretch.overlaps  # turns or no turns
        if hindrance > 1 and may_have_met:
            hindrance = max(hindrance, _OUT_OF_TURN)
        unhindered = stretch.burst_ms <= _UNHINDERED * stretch.fastest_burst_ms
        most_ms = stretch.burst_ms if unhindered else stretch.fastest_burst_ms
        least_ms = stretch.burst_ms / hindrance
        spread_ms = stretch.burst_ms - stretch.fastest_burst_ms if hindrance < _ALONE else 0.0
        self._bursts_ms.append((least_ms, max(least_ms, most_ms), spread_ms))
        self._file(stretch)
        if self._odd:
            return None
        self._since_change.append(stretch)
        if profile := self._judge(known, on_trial):
            self._since_change.clear()
        return profile

    def _file(self, stretch: Report) -> None:
        if self._steady and _unlike(stretch, self._whole, self._wander_ms):
            self._odd.append(stretch)
            calmer = 3 * stretch.compute_sd_ms < self._whole.compute_sd_ms
            if len(self._odd) < RECENT and not calmer:
                return
            self._steady.clear()
            stretch = min(self._odd, key=lambda odd: odd.compute_sd_ms)
        self._odd.clear()
        self._steady.append(stretch)
        self._whole = whole = _joined(self._steady)
        squares = sum(s.loops * (s.compute_ms - whole.compute_ms) ** 2 for s in self._steady)
        wander_ms = math.sqrt((squares + 3 * whole.compute_sd_ms**2) / (len(self._steady) + 2))
        self._wander_ms = max(wander_ms, whole.compute_sd_ms)

    def _judge(self, known: Profile | None, on_trial: bool) -> Profile | None:
        whole, wander_ms = self._whole, self._wander_ms
        sent_bytes = median(stretch.sent_bytes for stretch in list(self._steady)[-RECENT:])
        least_ms, burst_ms, spread_ms = map(min, zip(*self._bursts_ms, strict=True))
        if self._is_held_up(sent_bytes, whole.compute_ms, burst_ms):
            return None
        if known and (sent_bytes == 0 or _close(_bytes(known), sent_bytes)):
            burst_ms = min(burst_ms, max(least_ms, known.burst_ms))
        if burst_ms < _LEAST_BURST_MS:
            return None
        loop_ms = whole.compute_ms + burst_ms
        gbps = sent_bytes / BYTES_PER_GBIT_MS / burst_ms or (
            known.gbps if known else self._usual_gbps
        )
        jitter_ms = math.hypot(math.sqrt(whole.compute_sd_ms * wander_ms), spread_ms)
        jitter = max(LEAST_JITTER, jitter_ms / loop_ms)
        seen = Profile(loop_ms, burst_ms / loop_ms, gbps, jitter, whole.gated, whole.overlaps)
        many = whole.loops >= MANY_LOOPS
        due = many and self._provisional
        deviations = _DECLARED_DEVIATIONS if many and on_trial else _DEVIATIONS
        if known is None or due or not _agree(known, seen, wander_ms, whole.loops, deviations):
            self._provisional = not many
            return seen
        return self._more_careful(known, seen)

    def _is_held_up(self, sent_bytes: float, compute_ms: float, burst_ms: float) -> bool:
        """Whether the network has slowed. A burst that includes compute may grow with that."""
        best_bytes, best_compute_ms, best_burst_ms = self._best
        if not (sent_bytes and _close(best_bytes, sent_bytes)) or burst_ms < best_burst_ms:
            self._best = sent_bytes, max(compute_ms, _LEAST_BURST_MS), burst_ms
            return False
        return burst_ms > _SLOW_LINK * best_burst_ms * max(1.0, compute_ms / best_compute_ms)

    def _more_careful(self, known: Profile, seen: Profile) -> Profile | None:
        """A job that keeps missing turns is less steady than it looks, whatever the reason."""
        skips = sum(stretch.skips for stretch in self._since_change)
        loops = sum(stretch.loops for stretch in self._since_change)
        jitter = 1.5 * max(known.jitter, seen.jitter)
        if skips < 4 + _MOST_SKIPS * loops or jitter > _MOST_CARE * seen.jitter:
            return None
        self._provisional = False
        return replace(known, jitter=jitter)


def _agree(known: Profile, seen: Profile, wander_ms: float, loops: int, deviations: float) -> bool:
    """`deviations` is how far chance may have moved the mean compute."""
    loop_ms, chance = known.iteration_ms, _DEVIATIONS / math.sqrt(loops)
    wander_ms = max(wander_ms, min(known.jitter, DEFAULT_JITTER) * loop_ms)
    chance_ms = deviations * wander_ms / math.sqrt(loops)
    allowed_ms = _LOOP_TOLERANCE * loop_ms + chance_ms
    if deviations == _DEVIATIONS:  # the known mean is off by chance too
        allowed_ms = max(allowed_ms, deviations * wander_ms * math.sqrt(1 / loops + 1 / MANY_LOOPS))
    rougher = seen.jitter / max(LEAST_JITTER, known.jitter)
    return (
        abs(seen.compute_ms - known.compute_ms) <= allowed_ms
        and abs(seen.burst_ms - known.burst_ms) <= _BURST_TOLERANCE * loop_ms
        and _close(known.gbps, seen.gbps)
        and (known.gated, known.overlaps) == (seen.gated, seen.overlaps)
        and math.exp(-chance) / _MOST_CARE <= rougher <= math.exp(chance) * _JITTER_TOLERANCE
    )


def _unlike(stretch: Report, steady: Report, wander_ms: float) -> bool:
    chance_ms = _DEVIATIONS * wander_ms * math.sqrt(1 / stretch.loops + 1 / steady.loops)
    apart_ms = abs(stretch.compute_ms - steady.compute_ms)
    calm_ms, rough_ms = sorted((stretch.compute_sd_ms, steady.compute_sd_ms))
    stalled = rough_ms > 4 * calm_ms + 0.02 * steady.loop_ms
    return stalled or apart_ms > chance_ms + _LOOP_TOLERANCE * steady.loop_ms


def _close(known: float, seen: float) -> bool:
    return abs(seen - known) <= _RATE_TOLERANCE * known


def _bytes(profile: Profile) -> float:
    return profile.gbps * profile.burst_ms * BYTES_PER_GBIT_MS


def _joined(reports: Sequence[Report]) -> Report:
    loops = skips = free_loops = 0
    all_compute_ms = all_bursts_ms = all_bytes = squares = 0.0
    for report in reports:
        loops += (count := report.loops)
        all_compute_ms += count * report.compute_ms
        all_bursts_ms += count * report.burst_ms
        all_bytes += count * report.sent_bytes
        skips += report.skips and min(report.skips, 1 + count // 4)
        free_loops += report.free_loops
    compute_ms = all_compute_ms / loops
    for report in reports:
        squares += report.loops * (report.compute_sd_ms**2 + (report.compute_ms - compute_ms) ** 2)
    return Report(
        loops=loops,
        compute_ms=compute_ms,
        compute_sd_ms=math.sqrt(squares / loops),
        burst_ms=all_bursts_ms / loops,
        fastest_burst_ms=min(map(attrgetter("fastest_burst_ms"), reports)),
        skips=skips,
        sent_bytes=all_bytes / loops,
        free_loops=free_loops,
        gated=reports[-1].gated,
        overlaps=reports[-1].overlaps,
    )
