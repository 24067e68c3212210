"""Who sends on each lane, and what one more job would cost them all.

A burst moves at the speed of its fullest lane, so losses do not add up lane by lane, and jobs that
run free meet in every combination. Each job's arc is therefore marked on the same few moments,
spread evenly round its circle: in a shuffled order of its own if it runs free, and in its group's
order if it keeps step. A lane's load and a job's slowness are then short vectors. Two jobs that
fill a lane for shares f and g of their loops come out slower by f * g, which is the exact answer.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, Singles, compiled, vectorized

MOMENTS = 64
RING, GRID, ALL_TO_ALL = range(3)
TIMED_FRAILTY = 1.5  # a collision by chance costs a timed job this much more than a free one


class Applicant(NamedTuple):
    """A job that is looking for servers or spines."""

    servers: int
    pattern: int
    stages: int
    loop_ms: float
    burst_ms: float
    gbps: float
    jitter: float
    may_time: bool
    lifetime_s: float
    cover: float  # two jobs on a lane are on the same link with the product of their covers
    aloof: float
    need: float  # how much scattering it would matter to the network, from 0 to 1
    confidence: float  # in that lifetime, from 0 to 1


class Traffic(NamedTuple):
    """Arrays by lane, and by the row that each job is given while it sends between racks."""

    lane_gbps: Floats
    senders: Ints  # [lane]: how many rows
    rows: Ints  # [lane, sender]
    sent: Floats  # [lane, sender]: as a share of the lane
    load: Singles  # [lane, moment]: as a share of the lane
    exposed: Singles  # [lane, moment]: the servers of the jobs that are sending
    peak: Floats  # [lane]: the load if all sent at once
    bursting: Singles  # [row, moment]: 1 or 0
    slowness: Singles  # [row, moment]: the load of its fullest lane, at least 1
    servers: Floats
    group_servers: Floats
    period_ms: Floats  # its loop, if it runs free
    burst_ms: Floats
    may_time: Flags
    cover: Floats
    aloof: Floats
    claimed: Floats
    left_s: Floats  # how much longer it is expected to run


class Cost(NamedTuple):
    """In servers' worth of time, averaged over the applicant's life."""

    own: float  # the applicant overloading lanes by itself
    suffered: float  # the applicant's collisions
    inflicted: float  # what those do to others
    timed_share: float  # how much of the two would be left after timing, at a guess

    @property
    def free(self) -> float:
        return self.own + self.suffered + self.inflicted

    @property
    def timed(self) -> float:
        return self.own + (self.suffered + self.inflicted) * self.timed_share


def empty_traffic(lane_gbps: Floats, most_senders: int, rows: int) -> Traffic:
    lanes = len(lane_gbps)
    return Traffic(
        lane_gbps=lane_gbps,
        senders=np.zeros(lanes, np.int64),
        rows=np.zeros((lanes, most_senders), np.int64),
        sent=np.zeros((lanes, most_senders)),
        load=np.zeros((lanes, MOMENTS), np.float32),
        exposed=np.zeros((lanes, MOMENTS), np.float32),
        peak=np.zeros(lanes),
        bursting=np.zeros((rows, MOMENTS), np.float32),
        slowness=np.ones((rows, MOMENTS), np.float32),
        servers=np.zeros(rows),
        group_servers=np.zeros(rows),
        period_ms=np.zeros(rows),
        burst_ms=np.zeros(rows),
        may_time=np.zeros(rows, np.bool_),
        cover=np.ones(rows),
        aloof=np.ones(rows),
        claimed=np.zeros(lanes),
        left_s=np.ones(rows),
    )


@compiled
def enter(traffic: Traffic, row: int, lanes: Ints, sent: Floats) -> None:
    for index, lane in enumerate(lanes):
        traffic.rows[lane, traffic.senders[lane]] = row
        traffic.sent[lane, traffic.senders[lane]] = sent[index]
        traffic.senders[lane] += 1


@compiled
def leave(traffic: Traffic, row: int, lanes: Ints) -> None:
    for lane in lanes:
        traffic.senders[lane] -= 1
        last = traffic.senders[lane]
        for sender in range(last):
            if traffic.rows[lane, sender] == row:
                traffic.rows[lane, sender] = traffic.rows[lane, last]
                traffic.sent[lane, sender] = traffic.sent[lane, last]


@vectorized
def sum_loads(traffic: Traffic, lanes: Ints) -> None:
    for lane in lanes:
        traffic.load[lane] = 0
        traffic.exposed[lane] = 0
        traffic.peak[lane] = traffic.claimed[lane] = 0
        for sender in range(traffic.senders[lane]):
            row, sent = traffic.rows[lane, sender], traffic.sent[lane, sender]
            traffic.peak[lane] += sent
            traffic.claimed[lane] += sent * (
                traffic.aloof[row] if traffic.senders[lane] == 1 else 1
            )
            for moment in range(MOMENTS):
                traffic.load[lane, moment] += sent * traffic.bursting[row, moment]
                traffic.exposed[lane, moment] += (
                    traffic.servers[row] * traffic.bursting[row, moment]
                )


@vectorized
def find_slowness(traffic: Traffic, row: int, lanes: Ints) -> None:
    slowness = traffic.slowness[row]
    slowness[:] = 1
    for lane in lanes:
        for moment in range(MOMENTS):
            slowness[moment] = max(slowness[moment], traffic.load[lane, moment])


@compiled
def clashes(traffic: Traffic, lanes: Ints, sent: Floats) -> dict[int, float]:
    """By row, the most that it and a job that sends this would overload a lane; 0 if never."""
    clash: dict[int, float] = {}
    for index, lane in enumerate(lanes):
        for sender in range(traffic.senders[lane]):
            row = traffic.rows[lane, sender]
            excess = max(0.0, sent[index] + traffic.sent[lane, sender] - 1)
            clash[row] = max(excess, clash[row]) if row in clash else excess
    return clash


@vectorized
def lane_cost(traffic: Traffic, job: Applicant, lane: int, gbps: float) -> float:
    """The servers lost by sending this on a lane, were it the only lane that anyone used."""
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
def cost_of(traffic: Traffic, job: Applicant, lanes: Ints, gbps: Floats) -> Cost:  # noqa: C901
    overload = 1.0
    for index, lane in enumerate(lanes):
        overload = max(overload, gbps[index] / traffic.lane_gbps[lane])
    burst_ms = job.burst_ms * overload
    loop_ms = job.loop_ms - job.burst_ms + burst_ms
    own = job.servers * (1 - job.loop_ms / loop_ms)

    met = 0
    for index, lane in enumerate(lanes):
        if traffic.peak[lane] + gbps[index] / overload / traffic.lane_gbps[lane] > 1 + 1e-6:
            met += traffic.senders[lane]
    if met == 0:
        return Cost(own, 0.0, 0.0, 1.0)

    rivals, rival_slowness = np.empty(met, np.int64), np.empty((met + 1, MOMENTS), np.float32)
    clash, others_ms = np.zeros(met), np.zeros(met)
    own_slowness = rival_slowness[met]
    own_slowness[:] = 1
    count = 0
    for index, lane in enumerate(lanes):
        sent = np.float32(gbps[index] / overload / traffic.lane_gbps[lane])
        if traffic.peak[lane] + sent <= 1 + 1e-6:
            continue
        _raise_to(own_slowness, traffic.load[lane], sent)
        bursts_ms = 0.0
        for sender in range(traffic.senders[lane]):
            bursts_ms += traffic.burst_ms[traffic.rows[lane, sender]]
        for sender in range(traffic.senders[lane]):
            row, rival = traffic.rows[lane, sender], 0
            while rival < count and rivals[rival] != row:
                rival += 1
            if rival == count:
                rivals[rival], count = row, count + 1
                for moment in range(MOMENTS):
                    rival_slowness[rival, moment] = traffic.slowness[row, moment]
            _raise_to(rival_slowness[rival], traffic.load[lane], sent)
            clash[rival] = max(clash[rival], sent + traffic.sent[lane, sender] - 1)
            others_ms[rival] = max(others_ms[rival], bursts_ms)

    duty = burst_ms / loop_ms
    harm, inflicted, lasting, left = 1e-12, 0.0, 0.0, 0.0
    for rival in range(count):
        row, added = rivals[rival], np.float32(0)
        for moment in range(MOMENTS):
            worse = rival_slowness[rival, moment] - traffic.slowness[row, moment]
            added += traffic.bursting[row, moment] * worse
        slower = duty * float(added) / MOMENTS
        together = traffic.left_s[row] / math.hypot(traffic.left_s[row], job.lifetime_s)
        together *= min(1.0, job.cover * traffic.cover[row])
        timed = traffic.group_servers[row] > traffic.servers[row]
        frailty = TIMED_FRAILTY if timed else 1.0
        harm += slower
        lasting += slower * together
        inflicted += together * frailty * traffic.servers[row] * slower / (1 + slower)
        left += slower * _timed_share(traffic, job, row, clash[rival], burst_ms, others_ms[rival])
    slower = duty * (own_slowness.sum() / MOMENTS - 1)
    suffered = (job.servers - own) * slower / (1 + slower) * (lasting + 1e-12) / harm
    return Cost(own, suffered, inflicted, (left + 1e-12) / harm)


@vectorized
def _raise_to(slowness: Singles, load: Singles, sent: np.float32) -> None:
    for moment in range(MOMENTS):
        slowness[moment] = max(slowness[moment], load[moment] + sent)


@compiled
def _timed_share(
    traffic: Traffic, job: Applicant, row: int, clash: float, burst_ms: float, others_ms: float
) -> float:
    """What padding two loops to one period costs, over what their collisions would."""
    if clash <= 0 or not (job.may_time and traffic.may_time[row]):
        return 1.0
    loop_ms, their_ms = job.loop_ms - job.burst_ms + burst_ms, traffic.period_ms[row]
    period_ms = max(loop_ms, their_ms, burst_ms + others_ms) * (1 + job.jitter / 2)
    padding = job.servers * (1 - loop_ms / period_ms)
    padding += traffic.group_servers[row] * (1 - their_ms / period_ms)
    slower = clash * burst_ms / loop_ms * traffic.burst_ms[row] / their_ms
    return float(min(1.0, padding * (1 + slower) / slower / (job.servers + traffic.servers[row])))
