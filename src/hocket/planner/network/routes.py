"""A job's flows, the spine that each takes, and the load that this puts on its racks' lanes."""

import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import numpy as np

from hocket.model.flows import flows as pattern_flows
from hocket.model.job import Outflows
from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.network.fabric import DOWN, UP, Fabric, hashed_spine
from hocket.planner.network.features import ALL_TO_ALL, RING
from hocket.planner.network.traffic import Traffic

UNSET = -1  # a spine
MOST_PEERS = 255  # a larger all-to-all job is modelled by a sample of its flows
_PACKING = 1e-3  # breaks ties towards fewer and fuller lanes, to leave whole ones for later jobs


class Flows(NamedTuple):
    source: Ints  # a rank
    destination: Ints
    share: Floats  # of what the source sends


class Route(NamedTuple):
    spines: Ints  # by flow; unset within a rack
    racks: Ints
    sent: Floats  # [rack among these, lane], as a share of the lane, if nothing held it back


@lru_cache(maxsize=128)
def flows_of(pattern: int, ranks: int) -> Flows:
    if pattern == ALL_TO_ALL:
        hops = np.linspace(1, ranks - 1, min(ranks - 1, MOST_PEERS)).round().astype(np.int64)
        sources = np.repeat(np.arange(ranks), len(hops))
        destinations = (sources + np.tile(hops, ranks)) % ranks
        return Flows(sources, destinations, np.full(len(sources), 1 / len(hops)))
    found = pattern_flows("ring" if pattern == RING else "grid", ranks, pattern)
    source, destination, share = zip(*found, strict=True)
    return Flows(np.array(source), np.array(destination), np.array(share))


def measured_flows(servers: Sequence[int], outflows: Iterable[Outflows]) -> tuple[Flows, Ints]:
    """The flows that were seen between these servers, and their spines."""
    seen = list(outflows)
    rank_of = np.full(max(servers) + 2, -1)
    rank_of[list(servers)] = range(len(servers))

    def ranks(of: Ints) -> Ints:
        return rank_of[np.clip(of, -1, len(rank_of) - 1)]

    counts = [len(one.destinations) for one in seen]
    source = ranks(np.repeat(np.array([one.source for one in seen], np.int64), counts))
    destination = ranks(np.fromiter(chain(*(one.destinations for one in seen)), np.int64))
    share = np.fromiter(chain(*(one.shares for one in seen)), np.float64)
    spines = np.fromiter(chain(*(one.spines for one in seen)), np.int64)
    kept = (source >= 0) & (destination >= 0) & (share > 0)
    source, destination, share = source[kept], destination[kept], np.minimum(share[kept], 1)
    share /= np.bincount(source, share)[source]
    return Flows(source, destination, share), spines[kept]


@compiled
def route(
    fabric: Fabric,
    traffic: Traffic,
    gbps: float,
    flows: Flows,
    servers: Ints,
    spines: Ints,
    choose: bool,
) -> Route:
    """Flows keep the spines that are set. The rest get the best if `choose`, else the hash's."""
    piece_of, racks, pieces = np.full(len(fabric.rack_size), -1), np.empty_like(servers), 0
    for server in servers:
        if piece_of[fabric.rack_of[server]] < 0:
            piece_of[fabric.rack_of[server]], racks[pieces] = pieces, fabric.rack_of[server]
            pieces += 1
    sent, taken = np.zeros((pieces, 2 * fabric.width)), np.full(len(spines), UNSET)
    for settled in (True, False):
        for flow, spine in enumerate(spines):
            source, destination = servers[flows.source[flow]], servers[flows.destination[flow]]
            up, down = fabric.rack_of[source], fabric.rack_of[destination]
            if up == down or (0 <= spine < fabric.width) != settled:
                continue
            out, into, rate = sent[piece_of[up]], sent[piece_of[down]], gbps * flows.share[flow]
            if not settled and choose:
                spine = _best_spine(fabric, traffic, up, down, out, into, rate)
            elif not settled:
                spine = hashed_spine(fabric, source, destination)
            taken[flow] = spine
            out[2 * spine + UP] += rate / fabric.lane_gbps[up, 2 * spine + UP]
            into[2 * spine + DOWN] += rate / fabric.lane_gbps[down, 2 * spine + DOWN]
    return Route(taken, racks[:pieces].copy(), sent)


@compiled
def crowding(traffic: Traffic, way: Route) -> float:
    """A quick measure of how far a route overloads lanes: 0 if it cannot."""
    total = 0.0
    for piece, rack in enumerate(way.racks):
        for lane, sent in enumerate(way.sent[piece]):
            total += _crowding(traffic.peak[rack, lane], sent)
    return total


@compiled
def _best_spine(
    fabric: Fabric, traffic: Traffic, up: int, down: int, out: Floats, into: Floats, gbps: float
) -> int:
    least, best = np.inf, 0
    for spine in range(fabric.width):
        cost = 0.0
        for rack, lane, sent in ((up, 2 * spine + UP, out), (down, 2 * spine + DOWN, into)):
            peak, before = traffic.peak[rack, lane], sent[lane]
            after = before + gbps / fabric.lane_gbps[rack, lane]
            cost += _crowding(peak, after) - _crowding(peak, before)
            cost += _PACKING * (math.sqrt(peak + after) - math.sqrt(peak + before))
        if cost < least:
            least, best = cost, spine
    return best


@compiled
def _crowding(peak: float, sent: float) -> float:
    """Bent upward so that overload is spread. Others send about half the time, the job always."""
    alone, together = max(0.0, sent - 1), max(0.0, peak + sent - 1) - max(0.0, peak - 1)
    return (alone + together) * (1 + sent) + min(sent, max(0.0, peak - 1))
