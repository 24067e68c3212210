"""The score: what one more job would cost itself and everyone that it shares a lane with.

Costs are in servers' worth of time, so a lane counts by the accelerators that it slows, and a
collision counts only for as long as both jobs are expected to run.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.applicant import Applicant
from hocket.planner.compiled import Floats, Ints, Singles, compiled, vectorized
from hocket.planner.traffic import MOMENTS, Traffic

TIMED_FRAILTY = 1.5  # a collision by chance costs a timed job this much more than a free one
_FULL = 1 + 1e-6
_TINY = 1e-12


class Cost(NamedTuple):
    own: float  # the applicant overloading lanes by itself
    suffered: float  # the applicant's collisions
    inflicted: float  # what those do to others
    timed_share: float  # how much of the two would be left after timing

    @property
    def free(self) -> float:
        return self.own + self.suffered + self.inflicted

    @property
    def timed(self) -> float:
        return self.own + (self.suffered + self.inflicted) * self.timed_share


class _Rivals(NamedTuple):
    """The jobs on the lanes that an applicant could overload."""

    rows: Ints
    slowness: Singles  # [rival, moment], if the applicant bursts then; its own comes last
    clash: Floats
    bursts_ms: Floats  # of all the jobs on the lane that they share


@vectorized
def lane_cost(traffic: Traffic, job: Applicant, lane: int, gbps: float) -> float:
    """The cost of sending this on a lane, were it the only lane that anyone used."""
    sent = np.float32(gbps / traffic.lane_gbps[lane])
    if traffic.peak[lane] + sent <= 1:
        return 0.0
    zero, one, servers = np.float32(0), np.float32(1), np.float32(job.servers)
    lost = zero
    for moment in range(MOMENTS):
        load, exposed = traffic.load[lane, moment], traffic.exposed[lane, moment]
        lost += (servers + exposed) * max(zero, load + sent - one) - exposed * max(zero, load - one)
    return float(lost / MOMENTS * job.burst_ms / job.loop_ms)


@vectorized
def cost_of(traffic: Traffic, job: Applicant, lanes: Ints, gbps: Floats) -> Cost:
    overload, met = 1.0, 0
    for index, lane in enumerate(lanes):
        overload = max(overload, gbps[index] / traffic.lane_gbps[lane])
    for index, lane in enumerate(lanes):
        if traffic.peak[lane] + gbps[index] / overload / traffic.lane_gbps[lane] > _FULL:
            met += traffic.senders[lane]
    burst_ms = job.burst_ms * overload
    loop_ms = job.loop_ms - job.burst_ms + burst_ms
    own = job.servers * (1 - job.loop_ms / loop_ms)
    if met == 0:
        return Cost(own, 0.0, 0.0, 1.0)

    rivals = _meet(traffic, lanes, gbps, overload, met)
    harm, lasting, left, inflicted = _TINY, _TINY, _TINY, 0.0
    for rival, row in enumerate(rivals.rows):
        added = np.float32(0)
        for moment in range(MOMENTS):
            worse = rivals.slowness[rival, moment] - traffic.slowness[row, moment]
            added += traffic.bursting[row, moment] * worse
        slower = burst_ms / loop_ms * float(added) / MOMENTS
        together = traffic.left_s[row] / math.hypot(traffic.left_s[row], job.lifetime_s)
        together *= min(1.0, job.cover * traffic.cover[row])
        frailty = TIMED_FRAILTY if traffic.group_servers[row] > traffic.servers[row] else 1.0
        harm += slower
        lasting += slower * together
        inflicted += together * frailty * traffic.servers[row] * slower / (1 + slower)
        left += slower * _timed_share(traffic, job, burst_ms, rivals, rival)
    slower = burst_ms / loop_ms * (rivals.slowness[-1].sum() / MOMENTS - 1)
    suffered = (job.servers - own) * slower / (1 + slower) * lasting / harm
    return Cost(own, suffered, inflicted, left / harm)


@vectorized
def _meet(traffic: Traffic, lanes: Ints, gbps: Floats, overload: float, most: int) -> _Rivals:
    rows, slowness = np.empty(most, np.int64), np.ones((most + 1, MOMENTS), np.float32)
    clash, bursts_ms, count = np.zeros(most), np.zeros(most), 0
    for index, lane in enumerate(lanes):
        sent = np.float32(gbps[index] / overload / traffic.lane_gbps[lane])
        if traffic.peak[lane] + gbps[index] / overload / traffic.lane_gbps[lane] <= _FULL:
            continue
        _raise_to(slowness[most], traffic.load[lane], sent)
        senders, lane_bursts_ms = traffic.rows[lane, : traffic.senders[lane]], 0.0
        for row in senders:
            lane_bursts_ms += traffic.burst_ms[row]
        for sender, row in enumerate(senders):
            rival = 0
            while rival < count and rows[rival] != row:
                rival += 1
            if rival == count:
                rows[rival], count = row, count + 1
                _raise_to(slowness[rival], traffic.slowness[row], np.float32(0))
            _raise_to(slowness[rival], traffic.load[lane], sent)
            clash[rival] = max(clash[rival], sent + traffic.sent[lane, sender] - 1)
            bursts_ms[rival] = max(bursts_ms[rival], lane_bursts_ms)
    return _Rivals(rows[:count], slowness, clash, bursts_ms)


@vectorized
def _raise_to(slowness: Singles, load: Singles, sent: np.float32) -> None:
    for moment in range(MOMENTS):
        slowness[moment] = max(slowness[moment], load[moment] + sent)


@compiled
def _timed_share(
    traffic: Traffic, job: Applicant, burst_ms: float, rivals: _Rivals, rival: int
) -> float:
    """A guess: what padding two loops to one period costs, over what their collisions would."""
    row, clash = rivals.rows[rival], rivals.clash[rival]
    if clash <= 0 or not (job.may_time and traffic.may_time[row]):
        return 1.0
    loop_ms, their_ms = job.loop_ms - job.burst_ms + burst_ms, traffic.period_ms[row]
    period_ms = max(loop_ms, their_ms, burst_ms + rivals.bursts_ms[rival]) * (1 + job.jitter / 2)
    padding = job.servers * (1 - loop_ms / period_ms)
    padding += traffic.group_servers[row] * (1 - their_ms / period_ms)
    slower = clash * burst_ms / loop_ms * traffic.burst_ms[row] / their_ms
    return float(min(1.0, padding * (1 + slower) / slower / (job.servers + traffic.servers[row])))
