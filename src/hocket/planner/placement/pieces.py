"""How many servers a job takes from which racks.

Each *piece* (some servers of one rack) is priced by itself, in servers' worth of time lost:

- the collisions on that rack's lanes, over the patterns that the job may have;
- its *footprint*: what it will cost the jobs that come to the rack later;
- how far it is from ending when its neighbours do, since only then does the rack fall idle whole.

The cheapest set of pieces that adds up to the job is then a small knapsack.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.network.collisions import Cost, both, cost_of, meet_in_rack, no_meeting
from hocket.planner.network.fabric import Fabric
from hocket.planner.network.features import Features, crossing_flows
from hocket.planner.network.traffic import Traffic

FAR_APART = 2.0  # in the logarithm of the time left; further is no worse
_ALIKE = 1.1  # pieces whose loads are within this ratio are priced once
_TIE = 1e-6  # breaks ties towards fewer pieces and tighter holes


class Holes(NamedTuple):
    """Racks that have idle servers."""

    rack: Ints
    idle: Ints
    left_s: Floats  # how much longer the rack's jobs are expected to run
    misalignment: float  # what it costs to end e times sooner or later than all of a rack
    lasts_s: Floats  # see `Waste`
    link_use: Floats
    weight: float
    partial: float


@compiled
def network_costs(fabric: Fabric, traffic: Traffic, job: Features, holes: Holes) -> Floats:
    """[hole, servers taken]: what that piece would lose and inflict."""
    costs = np.zeros((len(holes.rack), min(job.servers, holes.idle.max()) + 1))
    for hole, rack in enumerate(holes.rack):
        for index, pattern in enumerate(job.patterns):
            priced_flows, cost = -1, Cost(0.0, 0.0, 0.0, 1.0)
            for taken in range(1, min(job.servers, holes.idle[hole]) + 1):
                flows = crossing_flows(job, pattern, taken)[0]
                if not priced_flows / _ALIKE <= flows <= priced_flows * _ALIKE:
                    cost = cost_of(job, meet_in_rack(fabric, traffic, job, pattern, rack, taken))
                    priced_flows = flows
                # A job is as slow as its worst rack, however many are bad.
                own = cost.own * math.sqrt(taken / job.servers)
                shared = (cost.suffered + cost.inflicted) * cost.untimed
                costs[hole, taken] += job.chances[index] * (own + shared)
    return costs


@compiled
def footprints(fabric: Fabric, traffic: Traffic, job: Features, racks: Ints) -> Floats:
    """By servers taken, what a piece costs among the neighbours that these racks have now."""
    most = min(job.servers, fabric.rack_size.max())
    costs = np.zeros(most + 1)
    for index, pattern in enumerate(job.patterns):
        priced_flows, shared = -1, 0.0
        for taken in range(1, most + 1):
            flows = crossing_flows(job, pattern, taken)[0]
            if not priced_flows / _ALIKE <= flows <= priced_flows * _ALIKE:
                priced_flows, shared = flows, 0.0
                for rack in racks:
                    cost = cost_of(job, meet_in_rack(fabric, traffic, job, pattern, rack, taken))
                    shared += (cost.suffered + cost.inflicted) / len(racks)
            costs[taken] += job.chances[index] * shared
    return costs


@compiled
def later_costs(fabric: Fabric, job: Features, holes: Holes, footprint: Floats) -> Floats:
    """[hole, servers taken]: what that piece would cost later jobs."""
    costs = np.zeros((len(holes.rack), min(job.servers, holes.idle.max()) + 1))
    for hole in range(len(holes.rack)):
        for taken in range(1, min(job.servers, holes.idle[hole]) + 1):
            costs[hole, taken] = footprint[taken] + _fragments(fabric, job, holes, hole, taken)
    return costs


@compiled
def best_whole_rack(fabric: Fabric, job: Features, holes: Holes) -> tuple[int, float]:
    """The cheapest hole that holds all of the job, or -1, and its cost."""
    best, least = -1, np.inf
    for hole, idle in enumerate(holes.idle):
        if idle >= job.servers:
            cost = _fragments(fabric, job, holes, hole, job.servers)
            if cost < least:
                best, least = hole, cost
    return best, least


@compiled
def cheapest_pieces(costs: Floats, idle: Ints, servers: int, most: int) -> Ints:
    """The servers to take from each hole, at most `most` from any; all 0 if there is no way."""
    least = np.full(servers + 1, np.inf)
    least[0] = 0
    choice = np.zeros((len(idle), servers + 1), np.int32)
    for hole in range(len(idle)):
        for total in range(servers, 0, -1):
            for taken in range(1, min(total, idle[hole], most) + 1):
                cost = least[total - taken] + costs[hole, taken]
                if cost < least[total]:
                    least[total], choice[hole, total] = cost, taken
    pieces = np.zeros(len(idle), np.int64)
    for hole in range(len(idle) - 1, -1, -1):
        pieces[hole] = choice[hole, servers]
        servers -= pieces[hole]
    return pieces


@compiled
def network_cost(
    fabric: Fabric, traffic: Traffic, job: Features, racks: Ints, pieces: Ints
) -> float:
    """Of all the pieces together, before ranks, spines and timing are worked out."""
    total = 0.0
    for index, pattern in enumerate(job.patterns):
        met = no_meeting()
        for hole, taken in enumerate(pieces):
            if taken:
                met = both(met, meet_in_rack(fabric, traffic, job, pattern, racks[hole], taken))
        cost = cost_of(job, met)
        total += job.chances[index] * (cost.own + (cost.suffered + cost.inflicted) * cost.untimed)
    return total


@compiled
def _waste(job: Features, holes: Holes, idle: int, link_use: float) -> float:
    """The servers that such a hole keeps idle, on average over the job's life."""
    lasts_s = holes.lasts_s[min(idle, len(holes.lasts_s) - 1), int(link_use > 0.5)]
    return float(idle * lasts_s / (lasts_s + job.run_s))


@compiled
def _fragments(fabric: Fabric, job: Features, holes: Holes, hole: int, taken: int) -> float:
    size, idle = fabric.rack_size[holes.rack[hole]], holes.idle[hole]
    cost = _TIE * (1 + (idle - taken) / size)
    cost += holes.partial * (int(taken < idle) - int(idle < size))
    use = holes.link_use[hole]
    flows, gbps = crossing_flows(job, job.patterns[0], taken)
    after = use + 2 * flows * gbps / fabric.lane_gbps[holes.rack[hole]].sum()
    cost += holes.weight * (_waste(job, holes, idle - taken, after) - _waste(job, holes, idle, use))
    if idle < size:
        later = math.log(job.run_s / holes.left_s[hole])
        apart = taken * (min(abs(later), FAR_APART) - 0.2)
        apart += 1.4 * (size - idle) * (min(max(0.0, later), FAR_APART) - 0.5)
        cost += holes.misalignment * job.confidence * apart / size
    return cost
