"""How many servers a job takes from which racks.

Each piece (some servers of one rack) is priced by itself: the collisions on that rack's lanes, and
the change in what the rack's remaining idle servers are worth. The cheapest set of pieces that
adds up to the job is then a small knapsack.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.fabric import (
    DOWN,
    HASHED,
    PINNED,
    SINGLE,
    UP,
    Fabric,
    flows_on_fullest,
    lane_at,
)
from hocket.planner.prices import Prices
from hocket.planner.traffic import ALL_TO_ALL, GRID, Applicant, Traffic, cost_of, lane_cost

MOST_PINNED_ALL_TO_ALL = 64  # servers


class Holes(NamedTuple):
    """The racks that have idle servers."""

    rack: Ints
    idle: Ints
    left_s: Floats  # how much longer the jobs of the rack are expected to run
    typical_servers: float
    unfilled: Floats


@compiled
def piece_costs(
    fabric: Fabric, traffic: Traffic, prices: Prices, holes: Holes, job: Applicant
) -> Floats:
    """[hole, servers taken]: the cost of that piece."""
    costs = np.zeros((len(holes.rack), min(job.servers, holes.idle.max()) + 1))
    lanes, gbps = np.empty(2 * fabric.width, np.int64), np.empty(2 * fabric.width)
    for hole, rack in enumerate(holes.rack):
        priced, own, shared = -1.0, 0.0, 0.0
        for taken in range(1, min(job.servers, holes.idle[hole]) + 1):
            crossing = _crossing_gbps(job, taken)
            if crossing != priced:
                used = _lay_piece(fabric, traffic, job, rack, taken, lanes, gbps)
                cost = cost_of(traffic, job, lanes[:used], gbps[:used])
                share = cost.timed_share * (
                    prices.timed_weight
                    + (prices.free_weight - prices.timed_weight) * cost.timed_share
                )
                own = cost.own + cost.suffered * share
                priced, shared = crossing, cost.inflicted * share
            # An all-to-all job is as slow as its worst rack, however many are bad.
            blame = math.sqrt(taken / job.servers) if job.pattern == ALL_TO_ALL else 1.0
            costs[hole, taken] = own * blame + shared
            costs[hole, taken] += _fragment_cost(fabric, traffic, prices, holes, job, hole, taken)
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
    cost = cost_of(traffic, job, lanes[:used], gbps[:used])
    lost = prices.own_weight * cost.own + (cost.suffered + cost.inflicted) * cost.timed_share * (
        prices.timed_weight + (prices.free_weight - prices.timed_weight) * cost.timed_share
    )
    return lost + fragments_cost(fabric, traffic, prices, holes, job, pieces)


@compiled
def fragments_cost(
    fabric: Fabric, traffic: Traffic, prices: Prices, holes: Holes, job: Applicant, pieces: Ints
) -> float:
    cost = 0.0
    for hole, taken in enumerate(pieces):
        if taken:
            cost += _fragment_cost(fabric, traffic, prices, holes, job, hole, taken)
    return cost


@compiled
def _fragment_cost(
    fabric: Fabric,
    traffic: Traffic,
    prices: Prices,
    holes: Holes,
    job: Applicant,
    hole: int,
    taken: int,
) -> float:
    """What a piece costs the jobs to come."""
    rack, idle = holes.rack[hole], holes.idle[hole]
    size = fabric.rack_size[rack]
    capacity_gbps, used_gbps = 0.0, 0.0
    for spine in range(fabric.width):
        lane = lane_at(fabric, rack, spine, UP)
        capacity_gbps += traffic.lane_gbps[lane]
        used_gbps += traffic.lane_gbps[lane] * traffic.claimed[lane]
    before = min(1.0, used_gbps / capacity_gbps)
    after = min(
        1.0,
        (used_gbps + _crossing_gbps(job, taken) * (job.aloof if used_gbps == 0 else 1))
        / capacity_gbps,
    )
    roomy = size / holes.typical_servers
    scale = prices.hole_scale * size / roomy**prices.hole_power
    cost = _waste(prices, scale, idle - taken, after) - _waste(prices, scale, idle, before)
    cost += prices.unfilled * (
        holes.unfilled[idle - taken] * after**2 - holes.unfilled[idle] * before**2
    )
    cost += (
        (prices.broken + prices.broken_busy * after) * (idle - taken) * (size - idle + taken) / size
    )
    cost -= (prices.broken + prices.broken_busy * before) * idle * (size - idle) / size
    cost -= prices.exact * ((idle == taken) - (idle == size))
    if taken == job.servers:
        cost += prices.local * (1 - before)
    if idle < size:
        late = max(-2.0, min(2.0, math.log(job.lifetime_s / holes.left_s[hole])))
        weight = job.confidence / roomy**prices.align_power
        cost += weight * (
            prices.late * taken * late
            + (size - idle)
            / roomy
            * (
                prices.late_others * (max(0, late) - 0.5)
                + prices.early_others * (max(0, -late) - 0.2)
            )
        )
    if taken < job.servers:
        cost += prices.piece * roomy**prices.piece_power + prices.link * (after - before) * (
            size - taken
        )
        cost += prices.cross * (after - before) * size
    if idle < size:
        apart = abs(math.log(holes.left_s[hole] / job.lifetime_s))
        cost += (
            job.confidence
            * prices.align
            / roomy**prices.align_power
            * taken
            * (min(apart, 2.0) - prices.align_zero)
        )
    return float(cost * job.need)


@compiled
def _waste(prices: Prices, scale: float, idle: int, link_use: float) -> float:
    """The part of a rack's idle servers that is hard to use: too few, or behind full links."""
    small = prices.hole * idle * math.exp(-idle / scale)
    return float(small + prices.stranded * idle * link_use**2)


@compiled
def pins(fabric: Fabric, job: Applicant) -> bool:
    """Whether a job's flows are pinned. A hash spreads very many flows about as well."""
    too_many = job.pattern == ALL_TO_ALL and job.servers > MOST_PINNED_ALL_TO_ALL
    return fabric.steering == PINNED and not too_many


@compiled
def _crossing_flows(job: Applicant, taken: int) -> tuple[int, float]:
    """How many flows leave a piece, and the rate of each."""
    rest = job.servers - taken
    if rest == 0:
        return 0, 0.0
    if job.pattern == ALL_TO_ALL:
        return taken * rest, job.gbps / (job.servers - 1)
    if job.pattern == GRID:
        side = min(job.stages, job.servers // job.stages)
        return min(side, taken, rest) + (taken % side > 0), job.gbps / 2
    return 1, job.gbps


@compiled
def _crossing_gbps(job: Applicant, taken: int) -> float:
    flows, gbps = _crossing_flows(job, taken)
    return flows * gbps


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
    flows, flow_gbps = _crossing_flows(job, taken)
    if flows == 0:
        return 0
    width, total_gbps = fabric.width, flows * flow_gbps
    lanes, gbps = lanes[: 2 * width], gbps[: 2 * width]
    for index in range(2 * width):
        lanes[index], gbps[index] = lane_at(fabric, rack, 0, UP) + index, 0.0
    if pins(fabric, job) or (fabric.steering == HASHED and job.pattern != ALL_TO_ALL):
        chunks = min(flows, 2 * width)
        for direction in (UP, DOWN):
            for _ in range(chunks):
                _add_to_cheapest(traffic, job, lanes, gbps, direction, total_gbps / chunks)
    elif fabric.steering != SINGLE:
        gbps[:] = flow_gbps * flows_on_fullest(fabric, flows)
    else:
        gbps[:] = total_gbps
    return 2 * width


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
