"""What a timetable will cost once loops jitter, and how late each job may be for its turn.

A timed job's lateness is a random walk. Jitter moves it either way, padding pulls it back, and
the gate stops it at zero. When it outgrows the gap behind the job's arc the job collides, which
makes it later still, and it ends by skipping a turn. So padding costs a little on every loop and
skips cost a whole period on a few, and the mean time that such a walk takes to reach a barrier
says how few. A rival that is not in step is more jitter, and a longer burst on average.

A job with no gate cannot be held. But if a gated rival's period is a little longer than its loop,
it creeps forward until it touches the end of that rival's burst, and stays there. Each loop the
touch delays both by the difference, which the rival's padding must absorb. So only the slower of
the two can be timed around.

A burst that overlaps the backward pass keeps its link busy for only part of its span. Two whose
bytes fit on the link side by side have no clash, and are left alone. Others may be planned to meet.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.gate import rule
from hocket.planner.compiled import Flags, Floats, compiled, inlined
from hocket.planner.timing.circle import in_step, overlap_ms, small_circle_ms

COLLISION_SPREAD = 1.5  # jitter from a free rival per ms of mean delay; it comes in runs of loops
OVERSHOOT = 2.0  # deviations added to the gap, fitted to simulated pairs: steps overshoot it
TAIL_COST = 1.5  # periods, on top of the one that a skip loses: it also shows in the tail
RARE = 0.015  # skips a loop, beyond which the tail is no worse
SLIP_DEVIATIONS = 2.0
LEAST_SLIP, MOST_SLIP = 0.02, 0.4  # of the period
TAIL_STRETCH = 1.5  # fitted to simulated pairs: the last bucket cannot be sent before it is ready
UNFAIR_COST = 100.0  # steers the search away from timetables that `affinity` would refuse

_trusted_loop_ms = inlined(rule.trusted_loop_ms)


class Part(NamedTuple):
    """Some jobs of the affinity graph, as arrays."""

    loop_ms: Floats
    burst_ms: Floats
    jitter_ms: Floats
    servers: Floats
    gated: Flags
    overlaps: Flags
    outside_ms: Floats  # mean delay in a loop from rivals that are not in the part
    clash: Floats  # [j, k]: how much longer both take for what they send at the same time


@compiled
def lost_servers(part: Part, period_ms: Floats, shift_ms: Floats) -> float:
    """What a search minimises: the time lost, and far more if the timetable is unfair."""
    lost, excess = loss_and_excess(part, period_ms, shift_ms)
    return lost + UNFAIR_COST * excess * float(part.servers.sum())


@compiled
def loss_and_excess(part: Part, period_ms: Floats, shift_ms: Floats) -> tuple[float, float]:
    """The servers' worth of time that these jobs lose, and the sum of the shares by which their
    loops are longer than is fair. A period of 0 runs free."""
    lost = excess = 0.0
    for job in range(len(period_ms)):
        mean_ms, skips, _ = outlook(part, period_ms, shift_ms, job)
        lost += part.servers[job] * (1 - part.loop_ms[job] / mean_ms + TAIL_COST * min(skips, RARE))
        if period_ms[job] > 0:
            excess += max(0.0, mean_ms / longest_fair_loop_ms(part, job) - 1)
    return lost, excess


@compiled
def longest_fair_loop_ms(part: Part, job: int) -> float:
    """What a gate will bear. Whatever rivals claim, they are taken to double its burst at most."""
    delay_ms = part.outside_ms[job]
    for rival in range(len(part.loop_ms)):
        duty = part.burst_ms[rival] / part.loop_ms[rival]
        delay_ms += part.clash[job, rival] * part.burst_ms[job] * duty
    free_ms = part.loop_ms[job] + min(delay_ms, part.burst_ms[job])
    return float(max(_trusted_loop_ms(part.loop_ms[job]), free_ms))


@compiled
def outlook(
    part: Part, period_ms: Floats, shift_ms: Floats, job: int
) -> tuple[float, float, float]:
    """A job's mean loop under a timetable, its skips a loop, and the slip that suits it."""
    burst_ms, own_period_ms = part.burst_ms[job], period_ms[job]
    random_ms, steady_ms = part.outside_ms[job], 0.0
    wire_ms = 0.0  # that its bytes and a rival's need in one of its periods
    gap_ms, next_clash = own_period_ms, 1.0
    pushed_ms, jitter_ms, anchored = 0.0, part.jitter_ms[job], part.gated[job]
    for rival in range(len(period_ms)):
        clash = part.clash[job, rival]
        if clash == 0:
            continue
        has_gate = part.gated[job] or part.gated[rival]
        if not (has_gate and in_step(own_period_ms, period_ms[rival])):
            random_ms += clash * burst_ms * part.burst_ms[rival] / part.loop_ms[rival]
            continue
        anchored = True
        if not part.gated[rival]:
            pushed_ms += max(0.0, period_ms[rival] - part.loop_ms[rival] - part.outside_ms[rival])
            jitter_ms = math.hypot(jitter_ms, part.jitter_ms[rival])
        circle_ms = small_circle_ms(own_period_ms, period_ms[rival])
        offset_ms = (shift_ms[rival] - shift_ms[job]) % circle_ms
        both_ms = overlap_ms(circle_ms, offset_ms, burst_ms, part.burst_ms[rival])
        meetings = circle_ms / period_ms[rival]
        if part.overlaps[job]:
            tail_ms = min(both_ms, max(0.0, burst_ms - offset_ms))
            steady_ms += _catching_up_ms(clash, burst_ms, both_ms, tail_ms) * meetings
            spans_ms = burst_ms + part.burst_ms[rival] * own_period_ms / period_ms[rival]
            wire_ms = max(wire_ms, (1 + clash) / 2 * spans_ms)
        else:
            steady_ms += _stretch(clash) * both_ms * meetings
        if offset_ms - burst_ms < gap_ms:
            gap_ms, next_clash = offset_ms - burst_ms, clash
    busy_ms = max(part.loop_ms[job] + steady_ms + pushed_ms, wire_ms) + random_ms
    if own_period_ms == 0 or not anchored:
        return busy_ms, 0.0, 0.0
    pad_ms = own_period_ms - busy_ms
    deviation_ms = math.hypot(jitter_ms, COLLISION_SPREAD * random_ms)
    gap_ms = max(0.0, gap_ms - random_ms)
    absorbed_ms = max(0.0, pad_ms) / next_clash  # the overlap whose delay the padding wins back
    skips = _skip_rate(pad_ms, deviation_ms, gap_ms + absorbed_ms / 2)
    if pushed_ms > 0 > pad_ms:  # the rival would push its way through
        skips = 1.0
    slip_ms = gap_ms + absorbed_ms + SLIP_DEVIATIONS * deviation_ms + LEAST_SLIP * own_period_ms
    return max(busy_ms, own_period_ms * (1 + skips)), skips, min(slip_ms, MOST_SLIP * own_period_ms)


@compiled
def _stretch(clash: float) -> float:
    """Delay per ms of planned overlap: a stretched burst overlaps more, and stretches more."""
    return clash / max(0.1, 1 - clash)


@compiled
def _catching_up_ms(clash: float, burst_ms: float, both_ms: float, tail_ms: float) -> float:
    """The delay of a burst that overlaps compute, when rivals meet it, `tail_ms` of it at its end.

    It is on the wire for only part of its span, so it makes up for a meeting at its start.
    """
    idle_ms = burst_ms * max(0.0, 1 - clash) / 2
    behind_ms = max(0.0, both_ms - tail_ms - idle_ms / clash)
    return TAIL_STRETCH * clash * tail_ms + _stretch(clash) * behind_ms


@compiled
def _skip_rate(pad_ms: float, deviation_ms: float, barrier_ms: float) -> float:
    barrier_ms += OVERSHOOT * deviation_ms
    climb = min(50.0, 2 * pad_ms * barrier_ms / deviation_ms**2)
    steepness = 1.0 if abs(climb) < 1e-3 else 2 * (np.expm1(climb) - climb) / climb**2
    return float(1 / (1 + steepness * (barrier_ms / deviation_ms) ** 2))
