"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares."""

from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Ints
from hocket.planner.network import Network
from hocket.planner.prices import Prices
from hocket.planner.racks import Holes, cheapest_pieces, fragments_cost, piece_costs
from hocket.planner.ranks import Flows, Route, arrange
from hocket.planner.traffic import ALL_TO_ALL, Applicant

CANDIDATES = 8
TIMED_CANDIDATES = 3  # how many of the best are given to the affinity graph to solve
_NEGLIGIBLE = 1e-3  # of the job's time


class Candidate(NamedTuple):
    cost: float  # in servers: lost to the network, and by the jobs to come
    servers: Ints
    route: Route | None = None  # none within one rack
    collisions: float = 0.0  # the part of the cost that timing might save
    timed_share: float = 1.0


class Placer:
    def __init__(self, network: Network, prices: Prices, random: np.random.Generator) -> None:
        self._network, self._prices, self._random = network, prices, random

    def best(self, job: Applicant, flows: Flows, holes: Holes, idle: list[list[int]]) -> Candidate:
        costs = piece_costs(self._network.fabric, self._network.traffic, self._prices, holes, job)
        candidates: list[Candidate] = []
        tried: set[bytes] = set()
        most = int(holes.idle.max())
        for attempt in range(CANDIDATES):
            pieces = cheapest_pieces(costs, holes.idle, job.servers, most)
            if pieces.sum() == job.servers and pieces.tobytes() not in tried:
                tried.add(pieces.tobytes())
                candidates.append(self._realize(job, flows, holes, idle, pieces))
                fragments = self._fragments(job, holes, pieces)
                if attempt == 0 and candidates[0].cost - fragments < _NEGLIGIBLE * job.servers:
                    break
            if job.pattern == ALL_TO_ALL and attempt % 2 == 0 and pieces.any():
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                most = int(holes.idle.max()) if job.pattern != ALL_TO_ALL else most
                costs += self._random.random(costs.shape) * 0.02 * job.servers
                costs[np.arange(len(pieces)), pieces] += 0.01 * job.servers
        candidates.sort(key=lambda c: c.cost - c.collisions * (1 - c.timed_share))
        timed = (self._timed(job, candidate) for candidate in candidates[:TIMED_CANDIDATES])
        return min(timed, key=lambda candidate: candidate.cost)

    def _realize(
        self, job: Applicant, flows: Flows, holes: Holes, idle: list[list[int]], pieces: Ints
    ) -> Candidate:
        network, fragments = self._network, self._fragments(job, holes, pieces)
        chosen = np.flatnonzero(pieces)
        if len(chosen) == 1:
            return Candidate(fragments, np.array(idle[holes.rack[chosen[0]]][: job.servers]))
        choices = np.full((len(chosen), holes.idle[chosen].max()), -1)
        for row, hole in zip(choices, chosen, strict=True):
            row[: holes.idle[hole]] = idle[holes.rack[hole]]
        seed = int(self._random.integers(2**31))
        servers = arrange(
            network.fabric, network.traffic, job, flows, choices, pieces[chosen], seed
        )
        route = network.route(job, flows, servers)
        cost = network.cost(job, route)
        collisions = cost.suffered + cost.inflicted
        lost = self._prices.own_weight * cost.own + collisions
        return Candidate(fragments + lost, servers, route, collisions, cost.timed_share)

    def _fragments(self, job: Applicant, holes: Holes, pieces: Ints) -> float:
        network = self._network
        return fragments_cost(network.fabric, network.traffic, self._prices, holes, job, pieces)

    def _timed(self, job: Applicant, candidate: Candidate) -> Candidate:
        if candidate.route is None or candidate.timed_share >= 1:
            return candidate
        saved = self._network.timing_saves(job, candidate.route)
        return candidate._replace(cost=candidate.cost - candidate.collisions * saved)
