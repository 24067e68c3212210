"""Periods and shifts for a few jobs that are to keep step.

Shifts alone cannot keep unequal loops apart, so every job's period is a small whole number of
one beat, and loops are padded up to it. Beats are tried from the shortest upward, until the
padding alone costs more than the best timetable so far.
"""

import math

import numpy as np

from hocket.model.plan import MOST_LAPS
from hocket.planner.compiled import Floats, compiled
from hocket.planner.timing.circle import whole_ticks
from hocket.planner.timing.drift import Part, lost_servers
from hocket.planner.timing.shifts import solve_shifts

PADDINGS = (0.002, 0.005, *(0.01 * 1.32**step for step in range(15)))  # up to half a loop
TIGHTEST = 0.8  # a beat is tried if it holds this much of any two rivals' bursts
NUDGES = (1 / 8, 1 / 16, 1 / 32, 1 / 64, 1 / 128)  # of a period


@compiled
def best_timetable(part: Part) -> tuple[float, Floats, Floats]:
    """The servers lost, periods and shifts. The periods are 0 if running free is as good."""
    jobs = len(part.loop_ms)
    best_period_ms, best_shift_ms = np.zeros(jobs), np.zeros(jobs)
    least = lost_servers(part, best_period_ms, best_shift_ms)
    for beat_ms in _beats(part):
        laps = np.ceil((part.loop_ms + part.outside_ms) / beat_ms - 1e-9)
        if laps.max() > MOST_LAPS:
            continue
        for padding in PADDINGS:
            period_ms = laps * whole_ticks(beat_ms * (1 + padding))
            if (part.servers * (1 - part.loop_ms / period_ms)).sum() >= least:
                break
            shift_ms = solve_shifts(
                period_ms, _arcs_ms(part, beat_ms * (1 + padding)), _prices(part)
            )
            lost = spread(part, period_ms, shift_ms, 0)
            if lost < least:
                least, best_period_ms, best_shift_ms = lost, period_ms, shift_ms
    return least, best_period_ms, best_shift_ms


@compiled
def join(part: Part, period_ms: Floats, shift_ms: Floats) -> float:
    """Fit the last job into the others' timetable without moving them; return the servers lost."""
    last = len(period_ms) - 1
    least, best_period_ms, best_shift_ms = math.inf, 0.0, 0.0
    for rival in range(last):
        if part.clash[last, rival] > 0 and period_ms[rival] > 0:
            period_ms[last] = period_ms[rival] * math.ceil(part.loop_ms[last] / period_ms[rival])
            shift_ms[last] = shift_ms[rival] + part.burst_ms[rival]
            lost = spread(part, period_ms, shift_ms, last)
            if lost < least:
                least, best_period_ms, best_shift_ms = lost, period_ms[last], shift_ms[last]
    period_ms[last], shift_ms[last] = best_period_ms, best_shift_ms
    return least


@compiled
def spread(part: Part, period_ms: Floats, shift_ms: Floats, first: int) -> float:
    """Nudge jobs from `first` on, so that the gaps go behind those likeliest to be late."""
    least = lost_servers(part, period_ms, shift_ms)
    for nudge in NUDGES:
        for job in range(first, len(period_ms)):
            for step_ms in (nudge * period_ms[job], -nudge * period_ms[job]):
                for _ in range(3):
                    shift_ms[job] += step_ms
                    lost = lost_servers(part, period_ms, shift_ms)
                    if lost >= least:
                        shift_ms[job] -= step_ms
                        break
                    least = lost
    return least


@compiled
def _beats(part: Part) -> list[float]:
    """The longest loop, and any whole fraction of a loop that still has room for the bursts."""
    busy_ms = part.loop_ms + part.outside_ms
    pair_ms = 0.0
    for j in range(len(busy_ms)):
        for k in range(j):
            if part.clash[j, k] > 0:
                pair_ms = max(pair_ms, part.burst_ms[j] + part.burst_ms[k])
    beats = [busy_ms.max()]
    for loop_ms in busy_ms:
        for laps in range(1, MOST_LAPS + 1):
            if TIGHTEST * pair_ms <= loop_ms / laps <= 0.6 * beats[0]:
                beats.append(loop_ms / laps)
    return beats


@compiled
def _arcs_ms(part: Part, beat_ms: float) -> Floats:
    """Bursts that overlap compute bear a meeting at each end better than a long one at either."""
    return np.where(part.overlaps, np.minimum(part.burst_ms, beat_ms / 2), part.burst_ms)


@compiled
def _prices(part: Part) -> Floats:
    price = part.clash.copy()
    for j in range(len(price)):
        for k in range(len(price)):
            price[j, k] *= part.servers[j] + part.servers[k]
    return price
