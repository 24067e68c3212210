"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares.

A candidate is made in three steps, each dearer and given fewer to work on: racks, then rank order
and spines, then a trial solve of the part of the affinity graph that the job would join.
"""

import math
from typing import NamedTuple

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.planner import racks
from hocket.planner.applicant import ALL_TO_ALL, GRID, RING, Applicant
from hocket.planner.collisions import Cost
from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.profiles import LEAST_JITTER, usual_profile
from hocket.planner.fabric import UNKNOWN
from hocket.planner.fragments import Holes, fragments_cost
from hocket.planner.lifetimes import Lifetimes
from hocket.planner.network import Network
from hocket.planner.prices import Prices
from hocket.planner.ranks import Route, arrange, flows_of
from hocket.planner.slots import Slots
from hocket.planner.traffic import empty_traffic

CANDIDATES = 8
HURRIED_CANDIDATES = 2
TIMED_CANDIDATES = 3
SURVEY_S = 600.0  # jobs are priced again this often, even if nothing has changed
MEETING = 1.3  # under an unknown hash, two flows of a rack meet with this chance over the spines
_NEGLIGIBLE = 1e-3  # of the job's time
_PATTERNS = {"ring": RING, "grid": GRID, "all_to_all": ALL_TO_ALL}
_NO_COST = Cost(0.0, 0.0, 0.0, 1.0)


class Candidate(NamedTuple):
    cost: float  # at our prices
    lost: float  # servers' worth of time, to the network
    servers: Ints
    route: Route | None  # none within one rack


class _Draft(NamedTuple):
    servers: Ints
    route: Route | None
    fragments: float
    network: Cost


class Placer:
    def __init__(
        self, cluster: Cluster, slots: Slots, network: Network, prices: Prices, seed: int
    ) -> None:
        self.slots = slots
        self.lifetimes = Lifetimes(cluster.servers)
        self.may_time = True
        self.holes: Holes
        self.next_departure_s = 0.0  # from the last survey
        self._cluster, self._network, self._prices = cluster, network, prices
        self._fabric, self._traffic = network.fabric, network.traffic
        self._no_traffic = empty_traffic(network.fabric.lane_gbps, 0, 0)
        self._uplink_gbps = sum(cluster.link_gbps) / 2 / cluster.servers  # a server's share
        self._random = np.random.default_rng(seed)
        self._surveyed = (-1, -1, -1)

    def applicant(self, request: Request, profile: Profile | None) -> Applicant:
        blind, spines = self._fabric.steering == UNKNOWN, self._cluster.spines
        may_time = self.may_time and request.timing and profile is not None and not blind
        profile = profile or usual_profile(self._cluster)
        gbps = max(1e-9, float(profile.gbps))
        spines_used = {"ring": 1, "grid": 2, "all_to_all": spines}[request.pattern or "ring"]
        return Applicant(
            servers=self._cluster.servers_for(request.accelerators),
            pattern=_PATTERNS[request.pattern or "ring"],
            stages=request.stages,
            loop_ms=float(profile.iteration_ms),
            burst_ms=max(1e-3, float(profile.burst_ms)),
            gbps=gbps,
            jitter=max(LEAST_JITTER, profile.jitter),
            may_time=may_time,
            cover=spines_used * math.sqrt(MEETING / spines) if blind else 1.0,
            scarcity=math.pow(max(0.03, 1 - self._uplink_gbps / gbps), self._prices.scarcity),
            lifetime_s=self.lifetimes.expected_s(request),
            confidence=self.lifetimes.confidence(request),
        )

    def survey(self, now_s: float) -> bool:
        """Look at the holes and their neighbours again if they have changed, and say whether."""
        state = (self.slots.changes, self._network.changes, int(now_s // SURVEY_S))
        if state == self._surveyed:
            return False
        self._surveyed = state
        rack_of, held, idle = self._fabric.rack_of, self.slots.held, self.slots.idle_counts
        left_s = self.lifetimes.left_s(now_s)
        self._network.expect(left_s)
        logs = np.bincount(rack_of, np.log(left_s) * held) / np.maximum(
            1, np.bincount(rack_of, held)
        )
        with_room = np.flatnonzero(idle)
        self.holes = Holes(with_room, idle[with_room], np.exp(logs[with_room]))
        self.next_departure_s = float(left_s[held].min(initial=np.inf))
        return True

    def sure_to_fit_s(self, servers: int) -> float:
        """When time limits will have made this many servers idle. No time, if they never will."""
        missing = servers - self.slots.idle_servers
        ends_s = self.lifetimes.limits_end_s()[self.slots.held]
        ends_s = ends_s[np.isfinite(ends_s)]
        if not 0 < missing <= len(ends_s):
            return -math.inf
        return float(np.partition(ends_s, missing - 1)[missing - 1])

    def shared(self, request: Request) -> Candidate | None:
        """Room on a server that other jobs already share."""
        server = self.slots.fullest_shared(request.accelerators)
        return None if server is None else Candidate(0.0, 0.0, np.array([server]), None)

    def estimate(self, job: Applicant) -> float:
        return racks.estimate(self._fabric, self._traffic, self._prices, self.holes, job)

    def unavoidable(self, job: Applicant) -> float:
        """The job's cost among empty racks that could hold it twice over."""
        sizes = self._fabric.rack_size
        largest = np.argsort(-sizes, kind="stable")[: np.count_nonzero(sizes)]
        chosen = largest[: np.searchsorted(np.cumsum(sizes[largest]), 2 * job.servers) + 1]
        holes = Holes(chosen, sizes[chosen], np.ones(len(chosen)))
        return racks.estimate(self._fabric, self._no_traffic, self._prices, holes, job)

    def best(self, request: Request, job: Applicant, hurried: bool) -> Candidate:
        costs = racks.piece_costs(self._fabric, self._traffic, self._prices, self.holes, job)
        costs[self.slots.cut_off[self.holes.rack], 1 : job.servers] = np.inf
        drafts: dict[bytes, _Draft] = {}
        most = int(self.holes.idle.max())
        for attempt in range(HURRIED_CANDIDATES if hurried else CANDIDATES):
            pieces = racks.cheapest_pieces(costs, self.holes.idle, job.servers, most)
            if pieces.any() and pieces.tobytes() not in drafts:
                draft = drafts[pieces.tobytes()] = self._draft(request, job, pieces)
                if attempt == 0 and draft.network.free < _NEGLIGIBLE * job.servers:
                    break
            if job.pattern == ALL_TO_ALL and attempt % 2 == 0:
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                self._shake(costs, pieces, job)
        likeliest = sorted(drafts.values(), key=self._cost)[:TIMED_CANDIDATES]
        solved = likeliest if hurried else [self._timed(job, draft) for draft in likeliest]
        best = min(solved, key=self._cost)
        return Candidate(self._cost(best), best.network.timed, best.servers, best.route)

    def _shake(self, costs: Floats, pieces: Ints, job: Applicant) -> None:
        """Make the pieces just tried dearer and blur the rest, so that others get their turn."""
        costs += self._random.random(costs.shape) * 0.02 * job.servers
        costs[np.arange(len(pieces)), pieces] += 0.01 * job.servers

    def _draft(self, request: Request, job: Applicant, pieces: Ints) -> _Draft:
        holes, chosen = self.holes, np.flatnonzero(pieces)
        fragments = fragments_cost(self._fabric, self._traffic, self._prices, holes, job, pieces)
        idle = np.full((len(chosen), holes.idle[chosen].max()), -1)
        for row, hole in zip(idle, chosen, strict=True):
            row[: holes.idle[hole]] = self.slots.idle[holes.rack[hole]]
        if len(chosen) == 1:
            return _Draft(idle[0, : job.servers], None, fragments, _NO_COST)
        flows = flows_of(request.pattern, job.servers, request.stages)
        seed = int(self._random.integers(2**31))
        servers = arrange(self._fabric, self._traffic, job, flows, idle, pieces[chosen], seed)
        route = self._network.route(job, flows, servers)
        return _Draft(servers, route, fragments, self._network.cost(job, route))

    def _timed(self, job: Applicant, draft: _Draft) -> _Draft:
        """The draft with its guess at what timing leaves replaced by the solver's answer."""
        if draft.route is None or draft.network.timed_share >= 1:
            return draft
        left = 1 - self._network.timing_saves(job, draft.route)
        return draft._replace(network=draft.network._replace(timed_share=left))

    def _cost(self, draft: _Draft) -> float:
        return draft.fragments + racks.priced(self._prices, draft.network, 1.0)
