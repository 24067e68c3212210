"""How many servers a job takes from which racks.

Each *piece* (some servers of one rack) is priced by itself, in servers' worth of time lost:

- the collisions on that rack's lanes, over the patterns that the job may have;
- its *footprint*: what it will cost jobs that come to the rack later, and the hole that it will
  leave when it ends;
- what it does to the hole that it is taken from, which is best filled exactly;
- how far it is from ending when its neighbours do, since only then does a rack fall idle whole.

The cheapest set of pieces that adds up to the job is then a small knapsack.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled, lean
from hocket.planner.network.collisions import (
    Cost,
    both,
    cost_of,
    loss_and_fear,
    meet_in_rack,
    no_meeting,
)
from hocket.planner.network.fabric import Fabric
from hocket.planner.network.features import Features, crossing_flows
from hocket.planner.network.traffic import Traffic

FAR_APART = 2.0  # in the logarithm of the time left; further is no worse
USUALLY_APART = 0.4  # so a job that lines up better than this earns by it
_ALIKE = 1.1  # pieces whose loads are within this ratio are priced once
_ROUGHLY_ALIKE = 1.3  # the same, for footprints
_TIE = 1e-6  # breaks ties towards fewer pieces and tighter holes


class Holes(NamedTuple):
    """The racks that have servers on offer."""

    rack: Ints
    idle: Ints
    size: Ints
    left_s: Floats  # how much longer the rack's jobs are expected to run
    hole_price: float  # of one more partly idle rack
    misalignment: float  # the price of ending e times sooner or later than a whole rack


@compiled
def piece_costs(
    fabric: Fabric, traffic: Traffic, job: Features, holes: Holes, footprint: Floats
) -> tuple[Floats, Floats]:
    """[hole, servers taken]: each piece's cost, and the part of that which later jobs bear."""
    later = np.zeros((len(holes.rack), min(job.servers, holes.idle.max()) + 1))
    for hole in range(len(holes.rack)):
        for taken in range(1, min(job.servers, holes.idle[hole]) + 1):
            later[hole, taken] = footprint[taken] + _fragments(job, holes, hole, taken)
    costs = later.copy()
    for hole, rack in enumerate(holes.rack):
        _add_losses(fabric, traffic, job, rack, True, costs[hole, : holes.idle[hole] + 1])
    return costs, later


@compiled
def losses_beside(fabric: Fabric, traffic: Traffic, job: Features) -> Floats:
    """By servers taken, the cost of a piece's collisions, on average over the racks."""
    costs = np.zeros(min(job.servers, fabric.rack_size.max()) + 1)
    for rack in range(len(traffic.senders)):
        _add_losses(fabric, traffic, job, rack, False, costs)
    return costs / len(traffic.senders)


@lean
def best_whole_rack(job: Features, holes: Holes) -> tuple[int, float]:
    """The cheapest hole that holds all of the job, and its cost."""
    best, least = -1, np.inf
    for hole in range(len(holes.idle)):
        if holes.idle[hole] >= job.servers:
            cost = _fragments(job, holes, hole, job.servers)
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
        before = least.copy()
        for taken in range(1, min(servers, idle[hole], most) + 1):
            for total in range(taken, servers + 1):
                cost = before[total - taken] + costs[hole, taken]
                if cost < least[total]:
                    least[total], choice[hole, total] = cost, taken
    pieces = np.zeros(len(idle), np.int64)
    for hole in range(len(idle) - 1, -1, -1):
        pieces[hole] = choice[hole, servers]
        servers -= pieces[hole]
    return pieces


@lean
def loss_of(
    fabric: Fabric, traffic: Traffic, job: Features, racks: Ints, pieces: Ints
) -> tuple[float, float]:
    """The loss and fear of all the pieces, before ranks, spines and timing are worked out."""
    lost = fear = 0.0
    for index in range(len(job.patterns)):
        met, pattern = no_meeting(), job.patterns[index]
        for hole in range(len(pieces)):
            if pieces[hole]:
                piece = meet_in_rack(fabric, traffic, job, pattern, racks[hole], pieces[hole])
                met = both(met, piece)
        if_so = loss_and_fear(cost_of(job, met))
        lost, fear = lost + job.chances[index] * if_so[0], fear + job.chances[index] * if_so[1]
    return lost, fear


@lean
def _add_losses(
    fabric: Fabric, traffic: Traffic, job: Features, rack: int, own: bool, costs: Floats
) -> None:
    """By servers taken from a rack: the job's collisions, and if `own` what it loses alone."""
    alike = _ALIKE if own else _ROUGHLY_ALIKE
    for index in range(len(job.patterns)):
        priced_flows, cost, pattern = -1, Cost(0.0, 0.0, 0.0, 1.0), job.patterns[index]
        for taken in range(1, len(costs)):
            flows = crossing_flows(job, pattern, taken)[0]
            if not priced_flows / alike <= flows <= priced_flows * alike:
                cost = cost_of(job, meet_in_rack(fabric, traffic, job, pattern, rack, taken))
                priced_flows = flows
            loss, fear = loss_and_fear(cost)
            # A job is as slow as its worst rack, however many are bad.
            blamed = cost.own * math.sqrt(taken / job.servers)
            loss += own * (blamed + fear) - cost.own
            costs[taken] += job.chances[index] * loss


@lean
def _fragments(job: Features, holes: Holes, hole: int, taken: int) -> float:
    size, idle = holes.size[hole], holes.idle[hole]
    cost = _TIE * (1 + (idle - taken) / size)
    cost += holes.hole_price * (int(taken < idle) - int(idle < size))
    if idle < size:
        later = math.log(job.run_s / holes.left_s[hole])
        apart = taken * (min(abs(later), FAR_APART) - USUALLY_APART)
        outlasts = (size - idle) * (min(max(0.0, later), FAR_APART) - USUALLY_APART)
        cost += holes.misalignment * job.confidence * (apart + outlasts) / size
    return float(cost)
