"""Loops as circles, and bursts as arcs on them.

Two jobs with periods P and Q repeat together only after lcm(P, Q), which can be hours. But over
that time each burst of one meets the bursts of the other at every offset that is a multiple of
gcd(P, Q) apart, once each. So both can be wound onto one small circle of that length, where their
overlap is exact and takes no longer to find for unrelated periods than for equal ones.
"""

import math

from hocket.model.plan import MOST_LAPS
from hocket.planner.compiled import compiled

TICKS_PER_MS = 64  # periods are whole ticks, which floats hold exactly


@compiled
def whole_ticks(period_ms: float) -> float:
    return math.ceil(period_ms * TICKS_PER_MS) / TICKS_PER_MS


@compiled
def small_circle_ms(period_ms: float, other_ms: float) -> float:
    if period_ms == other_ms:
        return period_ms
    return math.gcd(round(period_ms * TICKS_PER_MS), round(other_ms * TICKS_PER_MS)) / TICKS_PER_MS


@compiled
def in_step(period_ms: float, other_ms: float) -> bool:
    """Whether shifts can keep two jobs apart. A period of 0 means that a job runs free."""
    if period_ms == 0 or other_ms == 0:
        return False
    return small_circle_ms(period_ms, other_ms) * MOST_LAPS >= max(period_ms, other_ms)


@compiled
def overlap_ms(circle_ms: float, offset_ms: float, burst_ms: float, other_ms: float) -> float:
    """How long two jobs burst together before their pattern repeats.

    The other job's bursts begin `offset_ms` after this one's, on their small circle.
    """
    return _covered(circle_ms, other_ms, burst_ms - offset_ms) - _covered(
        circle_ms, other_ms, -offset_ms
    )


@compiled
def _covered(circle_ms: float, arc_ms: float, until_ms: float) -> float:
    """How much of an arc, wound round the circle from 0, is passed on the way to `until_ms`."""
    windings, rest_ms = divmod(arc_ms, circle_ms)
    laps, beyond_ms = divmod(until_ms, circle_ms)
    return windings * until_ms + laps * rest_ms + min(beyond_ms, rest_ms)
