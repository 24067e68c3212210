"""What a placement costs the jobs to come, by the holes that it leaves now and when it ends.

A job's pieces are the holes of the future, so a scattered job scatters its successors too. And a
rack falls idle as a whole only if its jobs end together, so a piece is cheaper beside jobs that
are expected to end when it does.
"""

import math
from typing import NamedTuple

from hocket.planner.applicant import Applicant, crossing_gbps
from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.fabric import UP, Fabric, lane_at
from hocket.planner.prices import Prices
from hocket.planner.traffic import Traffic

SMALL_RACK = 6  # servers; the prices for lining up are for a rack of this size
FAR_APART = 2.0  # in the logarithm of the time left; further is no worse
USUALLY_OUTLASTS = 0.5


class Holes(NamedTuple):
    """The racks that have idle servers."""

    rack: Ints
    idle: Ints
    left_s: Floats  # how much longer the rack's jobs are expected to run


@compiled
def fragments_cost(
    fabric: Fabric, traffic: Traffic, prices: Prices, holes: Holes, job: Applicant, pieces: Ints
) -> float:
    cost = 0.0
    for hole, taken in enumerate(pieces):
        if taken:
            cost += fragment_cost(fabric, traffic, prices, holes, job, hole, taken)
    return cost


@compiled
def fragment_cost(
    fabric: Fabric,
    traffic: Traffic,
    prices: Prices,
    holes: Holes,
    job: Applicant,
    hole: int,
    taken: int,
) -> float:
    rack, idle = holes.rack[hole], holes.idle[hole]
    size = fabric.rack_size[rack]
    capacity_gbps, used_gbps = 0.0, 0.0
    for spine in range(fabric.width):
        lane = lane_at(fabric, rack, spine, UP)
        capacity_gbps += traffic.lane_gbps[lane]
        used_gbps += traffic.lane_gbps[lane] * traffic.peak[lane]
    cost = _waste(
        prices, size, idle - taken, (used_gbps + crossing_gbps(job, taken)) / capacity_gbps
    )
    cost -= _waste(prices, size, idle, used_gbps / capacity_gbps)
    if taken < job.servers:
        cost += prices.piece
    if idle < size:
        later = math.log(job.lifetime_s / holes.left_s[hole])
        cost += job.confidence * _misalignment(prices, size, taken, size - idle, later)
    return cost * job.scarcity


@compiled
def _waste(prices: Prices, size: int, idle: int, link_use: float) -> float:
    return prices.hole * (0 < idle < size) + prices.stranded * idle * min(1.0, link_use) ** 2


@compiled
def _misalignment(prices: Prices, size: int, taken: int, held: int, later: float) -> float:
    apart = prices.apart * taken * (min(abs(later), FAR_APART) - prices.usually_apart)
    outlast = prices.outlast * held * (min(max(0.0, later), FAR_APART) - USUALLY_OUTLASTS)
    return (apart + outlast) / size * math.pow(SMALL_RACK / size, prices.roomy)
