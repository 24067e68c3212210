"""How many servers a job takes from which racks.

Each piece (some servers of one rack) is priced by itself: the collisions on that rack's lanes, and
the fragments that it leaves. The cheapest set of pieces that adds up to the job is then a small
knapsack.
"""

import math

import numpy as np

from hocket.planner.applicant import ALL_TO_ALL, Applicant, crossing_flows, crossing_gbps
from hocket.planner.collisions import Cost, cost_of, lane_cost
from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.fabric import DOWN, HASHED, SINGLE, UP, Fabric, flows_on_fullest, lane_at
from hocket.planner.fragments import Holes, fragment_cost, fragments_cost
from hocket.planner.prices import Prices
from hocket.planner.ranks import pins
from hocket.planner.traffic import Traffic


@compiled
def priced(prices: Prices, cost: Cost, blame: float) -> float:
    """`blame` is the share counted of the job's own loss. What timing cannot remove costs more."""
    left = cost.timed_share * (1 + (prices.collision - 1) * cost.timed_share)
    return blame * (cost.own + cost.suffered * left) + cost.inflicted * left


@compiled
def piece_costs(
    fabric: Fabric, traffic: Traffic, prices: Prices, holes: Holes, job: Applicant
) -> Floats:
    """[hole, servers taken]: the cost of that piece."""
    costs = np.zeros((len(holes.rack), min(job.servers, holes.idle.max()) + 1))
    lanes, gbps = np.empty(2 * fabric.width, np.int64), np.empty(2 * fabric.width)
    for hole, rack in enumerate(holes.rack):
        known_gbps, cost = 0.0, Cost(0.0, 0.0, 0.0, 1.0)
        for taken in range(1, min(job.servers, holes.idle[hole]) + 1):
            if crossing_gbps(job, taken) != known_gbps:
                used = _lay_piece(fabric, traffic, job, rack, taken, lanes, gbps)
                cost = cost_of(traffic, job, lanes[:used], gbps[:used])
                known_gbps = crossing_gbps(job, taken)
            # An all-to-all job is as slow as its worst rack, however many are bad.
            blame = math.sqrt(taken / job.servers) if job.pattern == ALL_TO_ALL else 1.0
            costs[hole, taken] = priced(prices, cost, blame)
            costs[hole, taken] += fragment_cost(fabric, traffic, prices, holes, job, hole, taken)
    return costs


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
def estimate(
    fabric: Fabric, traffic: Traffic, prices: Prices, holes: Holes, job: Applicant
) -> float:
    """The cost of the best pieces, before ranks, spines and timing are worked out."""
    costs = piece_costs(fabric, traffic, prices, holes, job)
    pieces = cheapest_pieces(costs, holes.idle, job.servers, job.servers)
    room = 2 * fabric.width * np.count_nonzero(pieces)
    lanes, gbps, used = np.empty(room, np.int64), np.empty(room), 0
    for hole, taken in enumerate(pieces):
        if taken:
            rack = holes.rack[hole]
            used += _lay_piece(fabric, traffic, job, rack, taken, lanes[used:], gbps[used:])
    network = priced(prices, cost_of(traffic, job, lanes[:used], gbps[:used]), 1.0)
    return network + fragments_cost(fabric, traffic, prices, holes, job, pieces)


@compiled
def _lay_piece(
    fabric: Fabric,
    traffic: Traffic,
    job: Applicant,
    rack: int,
    taken: int,
    lanes: Ints,
    gbps: Floats,
) -> int:
    """Guess what a piece will put on its rack's lanes, and return how many lanes that fills in."""
    flows, flow_gbps = crossing_flows(job, taken)
    if flows == 0:
        return 0
    count = 2 * fabric.width
    lanes, gbps = lanes[:count], gbps[:count]
    for index in range(count):
        lanes[index], gbps[index] = lane_at(fabric, rack, 0, UP) + index, 0.0
    if fabric.steering == SINGLE:
        gbps[:] = flows * flow_gbps
    elif pins(fabric, job) or (fabric.steering == HASHED and job.pattern != ALL_TO_ALL):
        chunks = min(flows, count)
        for direction in (UP, DOWN):
            for _ in range(chunks):
                _add_to_cheapest(traffic, job, lanes, gbps, direction, flows * flow_gbps / chunks)
    else:
        gbps[:] = flow_gbps * flows_on_fullest(fabric, flows)
    return count


@compiled
def _add_to_cheapest(
    traffic: Traffic, job: Applicant, lanes: Ints, gbps: Floats, direction: int, more_gbps: float
) -> None:
    least, cheapest = np.inf, direction
    for index in range(direction, len(lanes), 2):
        cost = lane_cost(traffic, job, lanes[index], gbps[index] + more_gbps)
        cost -= lane_cost(traffic, job, lanes[index], gbps[index])
        cost *= 1 + gbps[index] / traffic.lane_gbps[lanes[index]]
        if cost < least:
            least, cheapest = cost, index
        if cost == 0:
            break
    gbps[cheapest] += more_gbps
