"""Which servers of the chosen racks a job gets, in what rank order, and by which spines.

Ranks are laid rack by rack, so that few flows leave a rack. Under a known hash the servers at the
edges of the pieces decide the spines, so a short random search swaps servers within racks and
reorders the racks until the flows find empty lanes. Where spines can be pinned, each flow simply
takes the cheapest, and flows are packed together to leave whole lanes for later jobs.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from hocket.model.flows import flows as pattern_flows
from hocket.model.job import Pattern
from hocket.planner.applicant import ALL_TO_ALL, RING, Applicant
from hocket.planner.collisions import lane_cost
from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.fabric import (
    DOWN,
    HASHED,
    PINNED,
    UNKNOWN,
    UP,
    Fabric,
    flows_on_fullest,
    hashed_spine,
    lane_at,
)
from hocket.planner.traffic import Traffic

MOST_MOVES = 600
EFFORT = 60_000  # flows routed in one search
MOST_PEERS = 255  # a larger all-to-all job is modelled by a sample of its flows
MOST_PINNED_ALL_TO_ALL = 64  # servers
PACKING = 1e-3  # in servers: breaks ties towards fewer and fuller lanes


class Flows(NamedTuple):
    """A pattern's flows by rank, and the order of ranks that cuts fewest of them."""

    source: Ints
    destination: Ints
    share: Floats
    order: Ints


class Route(NamedTuple):
    spines: Ints  # by flow; -1 within a rack
    lanes: Ints
    gbps: Floats


@lru_cache(maxsize=32)
def flows_of(pattern: Pattern, ranks: int, stages: int) -> Flows:
    if pattern == "all_to_all":
        hops = np.linspace(1, ranks - 1, min(ranks - 1, MOST_PEERS)).round().astype(np.int64)
        sources = np.repeat(np.arange(ranks), len(hops))
        destinations = (sources + np.tile(hops, ranks)) % ranks
        return Flows(sources, destinations, np.full(len(sources), 1 / len(hops)), np.arange(ranks))
    source, destination, share = zip(*pattern_flows(pattern, ranks, stages), strict=True)
    order = np.arange(ranks)
    if pattern == "grid" and stages * stages < ranks:
        order = order.reshape(stages, -1).T.flatten()  # a column at a time
    return Flows(np.array(source), np.array(destination), np.array(share), order)


@compiled
def pins(fabric: Fabric, job: Applicant) -> bool:
    """Whether a job's flows are pinned. A hash spreads very many flows about as well."""
    too_many = job.pattern == ALL_TO_ALL and job.servers > MOST_PINNED_ALL_TO_ALL
    return fabric.steering == PINNED and not too_many


@compiled
def arrange(
    fabric: Fabric,
    traffic: Traffic,
    job: Applicant,
    flows: Flows,
    idle: Ints,
    pieces: Ints,
    seed: int,
) -> Ints:
    """Servers in rank order. `idle` has a row for each piece: its rack's idle servers, then -1."""
    np.random.seed(seed)
    sequence = np.arange(len(pieces))
    servers, spines = np.empty(job.servers, np.int64), np.empty(len(flows.share), np.int64)
    lane_gbps, touched = np.zeros(len(fabric.lane_gbps)), np.empty(len(fabric.lane_gbps), np.int64)
    may_swap = fabric.steering == HASHED
    may_reorder = len(pieces) > 2 and job.pattern != ALL_TO_ALL
    moves = min(MOST_MOVES if may_swap else 20, EFFORT // len(flows.share))
    least = np.inf
    for _ in range(1 + moves * (may_swap or may_reorder)):
        piece = np.random.randint(len(pieces))
        if may_reorder and (not may_swap or np.random.random() < 0.25):
            row, one, other = sequence, piece, np.random.randint(len(pieces))
        else:
            row, one = idle[piece], np.random.randint(int(pieces[piece]))
            if job.pattern == RING:  # only the two ends of a piece matter
                one = int(pieces[piece] - 1) * np.random.randint(2)
            other = np.random.randint(int(np.count_nonzero(row >= 0)))
        if least == np.inf:
            other = one
        row[one], row[other] = row[other], row[one]
        _rank(flows, idle, pieces, sequence, servers)
        spines[:] = -1
        used = _send(fabric, traffic, job, flows, servers, spines, lane_gbps, touched)
        cost, collides = 0.0, False
        for lane in touched[:used]:
            cost += _price(traffic, job, lane, lane_gbps[lane])
            collides |= traffic.peak[lane] + lane_gbps[lane] / traffic.lane_gbps[lane] > 1
            lane_gbps[lane] = 0
        if not collides:
            return servers
        if cost <= least:
            least = cost
        else:
            row[one], row[other] = row[other], row[one]
    _rank(flows, idle, pieces, sequence, servers)
    return servers


@compiled
def route(
    fabric: Fabric, traffic: Traffic, job: Applicant, flows: Flows, servers: Ints, spines: Ints
) -> Route:
    """What a job puts on each lane. Pinned flows keep `spines` where it is not negative."""
    lane_gbps, touched = np.zeros(len(fabric.lane_gbps)), np.empty(len(fabric.lane_gbps), np.int64)
    used = _send(fabric, traffic, job, flows, servers, spines, lane_gbps, touched)
    lanes = touched[:used].copy()
    gbps = lane_gbps[lanes]
    if fabric.steering == UNKNOWN:
        flow_gbps = job.gbps * flows.share[0]
        for index in range(used):
            gbps[index] = flow_gbps * flows_on_fullest(fabric, gbps[index] / flow_gbps)
    return Route(spines, lanes, gbps)


@compiled
def _rank(flows: Flows, idle: Ints, pieces: Ints, sequence: Ints, servers: Ints) -> None:
    position = 0
    for piece in sequence:
        for index in range(pieces[piece]):
            servers[flows.order[position]] = idle[piece, index]
            position += 1


@compiled
def _send(
    fabric: Fabric,
    traffic: Traffic,
    job: Applicant,
    flows: Flows,
    servers: Ints,
    spines: Ints,
    lane_gbps: Floats,
    touched: Ints,
) -> int:
    """Add every flow to `lane_gbps`, list the lanes in `touched`, and return how many."""
    used = 0
    for flow in range(len(flows.share)):
        source, destination = servers[flows.source[flow]], servers[flows.destination[flow]]
        if fabric.rack_of[source] == fabric.rack_of[destination]:
            spines[flow] = -1
            continue
        up = lane_at(fabric, fabric.rack_of[source], 0, UP)
        down = lane_at(fabric, fabric.rack_of[destination], 0, DOWN)
        gbps = job.gbps * flows.share[flow]
        spine, spread = 0, 1
        if pins(fabric, job):
            if spines[flow] >= 0:
                spine = spines[flow]
            else:
                spine = _cheapest_spine(traffic, job, lane_gbps, up, down, fabric.width, gbps)
        elif fabric.width > 1 and fabric.hash_known:
            spine = hashed_spine(fabric, source, destination)
        else:
            spread = fabric.width  # each lane gets what it can expect of the flow
        spines[flow] = spine
        for each in range(spine, spine + spread):
            for lane in (up + 2 * each, down + 2 * each):
                if lane_gbps[lane] == 0:
                    touched[used], used = lane, used + 1
                lane_gbps[lane] += gbps / spread
    return used


@compiled
def _cheapest_spine(
    traffic: Traffic,
    job: Applicant,
    lane_gbps: Floats,
    up: int,
    down: int,
    spines: int,
    gbps: float,
) -> int:
    least, cheapest = np.inf, 0
    for spine in range(spines):
        cost = 0.0
        for lane in (up + 2 * spine, down + 2 * spine):
            cost += _price(traffic, job, lane, lane_gbps[lane] + gbps)
            cost -= _price(traffic, job, lane, lane_gbps[lane])
        if cost < least:
            least, cheapest = cost, spine
    return cheapest


@compiled
def _price(traffic: Traffic, job: Applicant, lane: int, gbps: float) -> float:
    """A lane's cost, bent upward so that overload is spread, since the fullest lane decides."""
    peak, sent = traffic.peak[lane], gbps / traffic.lane_gbps[lane]
    packing = PACKING * (math.sqrt(peak + sent) - math.sqrt(peak))
    return float(lane_cost(traffic, job, lane, gbps) * (1 + sent) + packing)
