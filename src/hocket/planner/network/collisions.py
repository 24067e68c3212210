"""The score: what one more job would cost itself and everyone that it shares a rack's lanes with.

An *overload* is how far a burst's fullest lane is past its capacity, which is also how much longer
the burst takes. Under an unknown hash it is a matter of chance, so overloads are kept as a chance
and a mean, and `worst` combines those of lanes, and then those of racks. Costs are in servers'
worth of time, and a collision counts only for as long as both jobs are expected to run.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, lean
from hocket.planner.network.fabric import CHOSEN, DOWN, KNOWN_HASH, ONE_LANE, UP, Fabric
from hocket.planner.network.features import ALL_TO_ALL, Features, crossing_flows
from hocket.planner.network.traffic import (
    BURST_MS,
    GROUP_SERVERS,
    LEFT_S,
    MAY_TIME,
    PERIOD_MS,
    SERVERS,
    Traffic,
)

MOST_STEERED_ALL_TO_ALL = 64  # servers; a hash spreads the flows of a larger job about as well
FEAR = 3.0  # what a collision left to chance counts for, against time lost to padding
_TINY = 1e-12


class Overload(NamedTuple):
    """The worst of some overloads that happen independently."""

    spared: float  # the chance that none happens
    chances: float  # the sum of their chances,
    means: float  # the sum of their means,
    largest: float  # and the largest mean


class Meeting(NamedTuple):
    """What a job meets in some racks."""

    own: Overload  # by itself
    shared: Overload  # beyond that, with other jobs
    harm: float  # servers times the overload that its bursts add to others'
    weight: float  # of the rivals in the mean below
    untimed: float  # times the weight: the share of all this that timing would leave


class Cost(NamedTuple):
    own: float  # the job overloading lanes by itself
    suffered: float  # its collisions
    inflicted: float  # what those do to others
    untimed: float  # the share of the last two that timing would leave

    @property
    def free(self) -> float:
        return self.own + self.suffered + self.inflicted

    @property
    def timed(self) -> float:
        return self.own + (self.suffered + self.inflicted) * self.untimed


@lean
def loss_and_fear(cost: Cost) -> tuple[float, float]:
    """The time that is expected to be lost, and a surcharge on what timing cannot remove."""
    left = (cost.suffered + cost.inflicted) * cost.untimed
    return cost.own + left, (FEAR - 1) * left * cost.untimed


@lean
def overload(chance: float, mean: float) -> Overload:
    return Overload(1 - chance, chance, mean, mean)


@lean
def worst(one: Overload, other: Overload) -> Overload:
    return Overload(
        one.spared * other.spared,
        one.chances + other.chances,
        one.means + other.means,
        max(one.largest, other.largest),
    )


@lean
def mean_of(overloads: Overload) -> float:
    if_any = overloads.means / max(_TINY, overloads.chances)
    return max(overloads.largest, (1 - overloads.spared) * if_any)


@lean
def no_meeting() -> Meeting:
    return Meeting(overload(0.0, 0.0), overload(0.0, 0.0), 0.0, 0.0, 0.0)


@lean
def both(one: Meeting, other: Meeting) -> Meeting:
    return Meeting(
        worst(one.own, other.own),
        worst(one.shared, other.shared),
        one.harm + other.harm,
        one.weight + other.weight,
        one.untimed + other.untimed,
    )


@lean
def cost_of(job: Features, met: Meeting) -> Cost:
    burst_ms = job.burst_ms * (1 + mean_of(met.own))
    loop_ms = job.loop_ms - job.burst_ms + burst_ms
    own = job.servers * (1 - job.loop_ms / loop_ms)
    slower = burst_ms / loop_ms * mean_of(met.shared)
    suffered = (job.servers - own) * slower / (1 + slower)
    untimed = met.untimed / met.weight if met.weight > 0 else 1.0
    return Cost(own, suffered, burst_ms / loop_ms * met.harm, untimed)


@lean
def meet_on_route(traffic: Traffic, job: Features, racks: Ints, sent: Floats) -> Meeting:
    """For a job whose loads, by rack and lane, are known."""
    met, fullest = no_meeting(), 0.0
    for piece in range(len(racks)):
        fullest = max(fullest, _largest(sent[piece]))
    own, chances = _sure_overload(fullest), traffic.scratch[2, :2]
    chances[0], chances[1] = 0.0, 1.0
    for piece in range(len(racks)):
        met = both(met, _meet(traffic, job, racks[piece], sent[piece], chances, own))
    return met


@lean
def meet_in_rack(
    fabric: Fabric, traffic: Traffic, job: Features, pattern: int, rack: int, taken: int
) -> Meeting:
    """For `taken` of a job's servers in one rack, before its ranks and spines are chosen."""
    flows, flow_gbps = crossing_flows(job, pattern, taken)
    if flows == 0:
        return no_meeting()
    sent, width = traffic.scratch[0, : 2 * fabric.width], fabric.width
    chances = traffic.scratch[2, :2]
    chances[0], chances[1] = 0.0, 1.0
    for lane in range(2 * width):
        sent[lane] = flow_gbps / fabric.lane_gbps[rack, lane]  # by one flow
    if fabric.steering == ONE_LANE or is_steered(fabric, job, pattern):
        _steer(traffic.peak[rack], sent, flows, traffic.scratch[1])
        own = _sure_overload(_largest(sent))
    elif flows >= 2 * width:  # so many that every lane gets about its share
        mean, deviation = flows / width, math.sqrt(flows * (width - 1)) / width
        fullest = mean + deviation * math.sqrt(1.3 * math.log(2 * width))
        own = _sure_overload(_largest(sent) * fullest)
        for lane in range(2 * width):
            sent[lane] *= mean + deviation / 2
    else:
        own, chances = overload(0.0, 0.0), traffic.scratch[2, : flows + 1]
        _binomial(chances, 1 / width)
        for lane in range(2 * width):
            own = worst(own, _overload_of(chances, sent[lane], 0.0))
    return _meet(traffic, job, rack, sent, chances, own)


@lean
def is_steered(fabric: Fabric, job: Features, pattern: int) -> bool:
    """Whether the planner can put such flows on the lanes that it likes."""
    if pattern == ALL_TO_ALL:
        return fabric.steering == CHOSEN and job.servers <= MOST_STEERED_ALL_TO_ALL
    return fabric.steering in (CHOSEN, KNOWN_HASH)


@lean
def _steer(peak: Floats, sent: Floats, flows: int, counts: Floats) -> None:
    """Turn one flow's load into all of theirs, with each on the lane that is emptiest so far."""
    batches = min(flows, len(sent)) if len(sent) > 2 else 1
    counts[:] = 0
    for direction in (UP, DOWN):
        for _ in range(batches):
            least, emptiest = np.inf, direction
            for lane in range(direction, len(sent), 2):
                load = peak[lane] + sent[lane] * (counts[lane] + flows / batches)
                if load < least:
                    least, emptiest = load, lane
            counts[emptiest] += flows / batches
    for lane in range(len(sent)):
        sent[lane] *= counts[lane]


@lean
def _meet(
    traffic: Traffic, job: Features, rack: int, sent: Floats, chances: Floats, own: Overload
) -> Meeting:
    """A lane gets k times its `sent` with the chance `chances[k]`."""
    speed = 1 / (1 + own.largest)
    chance, mean, harm, state = 0.0, 0.0, 0.0, 1  # in state 0 nobody else is bursting
    while traffic.chance[rack, state] > 0:
        shared, hurt = overload(0.0, 0.0), 0.0
        for lane in range(len(sent)):
            load = traffic.load[rack, state, lane]
            if load > 0 and sent[lane] > 0:
                added = _overload_of(chances, sent[lane] * speed, load)
                shared = worst(shared, added)
                hurt += traffic.exposed[rack, state, lane] * added.largest
        worse = mean_of(shared)
        chance += traffic.chance[rack, state] * (1 - shared.spared)
        mean += traffic.chance[rack, state] * worse
        harm += traffic.chance[rack, state] * min(hurt, worse * traffic.bursting[rack, state])
        state += 1
    if mean == 0:
        return Meeting(own, overload(0.0, 0.0), 0.0, 0.0, 0.0)
    together, untimed = _rivals(traffic, job, rack, sent, speed)
    shared = overload(chance * together, mean * together)
    return Meeting(own, shared, harm * together / (1 + mean / 2), mean, mean * untimed)


@lean
def _overload_of(chances: Floats, sent: float, load: float) -> Overload:
    """What a job's flows add to a lane's overload, beyond what they would have made alone."""
    chance, mean = 0.0, 0.0
    for flows in range(1, len(chances)):
        own = flows * sent
        added = own + load - max(1.0, own if load > 0 else 0.0)
        if added > 1e-6:
            chance += chances[flows]
            mean += chances[flows] * added
    return overload(chance, mean)


@lean
def _rivals(
    traffic: Traffic, job: Features, rack: int, sent: Floats, speed: float
) -> tuple[float, float]:
    """For what share of the job's life a rack's senders stay, and what timing would leave."""
    weights, together, untimed = _TINY, _TINY, _TINY
    senders = traffic.senders[rack]
    for sender in range(senders):
        rival, theirs = traffic.jobs[traffic.row[rack, sender]], traffic.sent[rack, sender]
        weight, clash, bursts_ms = 0.0, 0.0, 0.0
        for lane in range(len(sent)):
            weight += sent[lane] * theirs[lane] * rival[BURST_MS] / rival[PERIOD_MS]
            excess = sent[lane] * speed + theirs[lane] - 1
            if excess > clash:
                clash, bursts_ms = excess, _bursts_ms(traffic, rack, lane)
        weights += weight
        together += weight * rival[LEFT_S] / math.hypot(rival[LEFT_S], job.run_s)
        untimed += weight * _left_by_timing(job, job.burst_ms / speed, rival, clash, bursts_ms)
    return together / weights, untimed / weights


@lean
def _bursts_ms(traffic: Traffic, rack: int, lane: int) -> float:
    bursts_ms = 0.0
    for sender in range(traffic.senders[rack]):
        if traffic.sent[rack, sender, lane] > 0:
            bursts_ms += traffic.jobs[traffic.row[rack, sender], BURST_MS]
    return bursts_ms


@lean
def _left_by_timing(
    job: Features, burst_ms: float, rival: Floats, clash: float, bursts_ms: float
) -> float:
    """A guess: what padding two loops to one period costs, over what their collisions would."""
    if clash <= 0 or not (job.may_time and job.gated and rival[MAY_TIME]):
        return 1.0
    loop_ms, their_ms = job.loop_ms - job.burst_ms + burst_ms, rival[PERIOD_MS]
    period_ms = max(loop_ms, their_ms, burst_ms + bursts_ms) * (1 + job.jitter / 2)
    padding = job.servers * (1 - loop_ms / period_ms)
    padding += rival[GROUP_SERVERS] * (1 - their_ms / period_ms)
    slower = clash * burst_ms / loop_ms * rival[BURST_MS] / their_ms
    return float(min(1.0, padding * (1 + slower) / slower / (job.servers + rival[SERVERS])))


@lean
def _binomial(chances: Floats, chance: float) -> None:
    """Fill in the chances that 0, 1, 2... of so many flows take one lane."""
    trials = len(chances) - 1
    chances[0] = (1 - chance) ** trials
    for count in range(trials):
        chances[count + 1] = chances[count] * (trials - count) / (count + 1) * chance / (1 - chance)


@lean
def _largest(values: Floats) -> float:
    largest = 0.0
    for index in range(len(values)):
        largest = max(largest, values[index])
    return largest


@lean
def _sure_overload(load: float) -> Overload:
    return overload(1.0, load - 1) if load > 1 else overload(0.0, 0.0)
