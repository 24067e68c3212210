"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares."""

from typing import NamedTuple

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.planner import racks
from hocket.planner.compiled import Floats, Ints
from hocket.planner.fabric import UNKNOWN
from hocket.planner.lifetimes import Lifetimes
from hocket.planner.network import Network
from hocket.planner.prices import Prices
from hocket.planner.profiles import LEAST_JITTER, usual_profile
from hocket.planner.racks import Holes
from hocket.planner.ranks import Route, arrange, flows_of
from hocket.planner.slots import Slots
from hocket.planner.traffic import ALL_TO_ALL, GRID, RING, Applicant, empty_traffic

CANDIDATES = 8
TIMED_CANDIDATES = 3  # how many of the best are given to the affinity graph to solve
SURVEY_S = 600.0  # prices are worked out again this often, even if nothing has changed
_NEGLIGIBLE = 1e-3  # of the job's time
_PATTERNS = {"ring": RING, "grid": GRID, "all_to_all": ALL_TO_ALL}


class Candidate(NamedTuple):
    cost: float  # in servers: lost to the network, and by the jobs to come
    servers: Ints
    route: Route | None = None  # none within one rack
    lost: float = 0.0  # the part of the cost that is lost to the network
    collisions: float = 0.0  # the part of the cost that timing might save
    timed_share: float = 1.0


class Placer:
    def __init__(
        self, cluster: Cluster, slots: Slots, network: Network, prices: Prices, seed: int
    ) -> None:
        self.slots = slots
        self.lifetimes = Lifetimes(cluster.servers)
        self.may_time = True
        self.holes: Holes
        self.next_departure_s = 0.0
        self.typical_servers = 8.0
        self._cluster, self._network, self._prices = cluster, network, prices
        self._random = np.random.default_rng(seed)
        self._share_gbps = sum(cluster.link_gbps) / 2 / cluster.servers
        self._quiet = empty_traffic(network.fabric.lane_gbps, 0, 0)
        self._seen = np.ones((200, 2)) * 1e9
        self._count = 0
        self._surveyed = (-1, -1, -1)

    def applicant(self, request: Request, profile: Profile | None) -> Applicant:
        blind = self._network.fabric.steering == UNKNOWN
        may_time = self.may_time and request.timing and profile is not None and not blind
        spines = self._cluster.spines
        spines_used = {"ring": 1, "grid": 2, "all_to_all": spines}[request.pattern]
        profile = profile or usual_profile(self._cluster)
        return Applicant(
            servers=self._cluster.servers_for(request.accelerators),
            pattern=_PATTERNS[request.pattern],
            stages=request.stages,
            loop_ms=float(profile.iteration_ms),
            burst_ms=max(1e-3, float(profile.burst_ms)),
            gbps=max(1e-9, float(profile.gbps)),
            jitter=max(LEAST_JITTER, profile.jitter),
            may_time=may_time,
            lifetime_s=self.lifetimes.expected_s(request),
            need=self._prices.frag
            * max(0.03, 1 - self._share_gbps / max(1e-9, profile.gbps)) ** self._prices.need_power,
            cover=spines_used * (2 * self._prices.blind / spines) ** 0.5 if blind else 1.0,
            aloof=self._aloof(profile) if may_time else 1.0,
            confidence=self.lifetimes.confidence(request),
        )

    def note(self, job: Applicant) -> None:
        if job.servers > 1:
            self._seen[self._count % 200] = job.loop_ms, job.burst_ms
            self._count += 1

    def _aloof(self, profile: Profile) -> float:
        loop_ms, burst_ms = self._seen[: max(1, self._count)].T
        period_ms = np.maximum(
            np.maximum(loop_ms, profile.iteration_ms), burst_ms + profile.burst_ms
        )
        padding = 1 - (loop_ms + profile.iteration_ms) / 2 / period_ms
        return max(
            0.1,
            1 - self._prices.social * float(np.exp(-padding / self._prices.social_scale).mean()),
        )

    def survey(self, now_s: float, sizes: list[int]) -> bool:
        """Look at the holes and their neighbours again if they have changed, and say whether."""
        state = (self.slots.changes, self._network.changes, int(now_s // SURVEY_S))
        if state == self._surveyed:
            return False
        self._surveyed = state
        fabric, slots = self._network.fabric, self.slots
        self._left_s = left_s = self.lifetimes.left_s(now_s)
        self._network.expect(left_s)
        held = np.maximum(1, np.bincount(fabric.rack_of, slots.held))
        rack_left_s = np.exp(np.bincount(fabric.rack_of, np.log(left_s) * slots.held) / held)
        with_room = np.flatnonzero(slots.idle_counts)
        self.holes = Holes(
            with_room,
            slots.idle_counts[with_room],
            rack_left_s[with_room],
            self.typical_servers,
            self._unfilled(sizes),
        )
        self.next_departure_s = float(left_s[slots.held].min(initial=np.inf))
        return True

    def _unfilled(self, sizes: list[int]) -> Floats:
        most = int(self._network.fabric.rack_size.max())
        sums = 1
        for size in sizes:
            sums = (sums | sums << size) & ((2 << most) - 1)
        return np.array([h - (sums & ((2 << h) - 1)).bit_length() + 1.0 for h in range(most + 1)])

    def sure_to_fit_s(self, servers: int) -> float:
        """When time limits will have freed this many servers; never mind, if they are free now."""
        missing = servers - self.slots.idle_servers
        ends_s = self.lifetimes.limits_end_s()[self.slots.held]
        if not 0 < missing <= len(ends_s):
            return -np.inf
        sure_s = float(np.partition(ends_s, missing - 1)[missing - 1])
        return sure_s if np.isfinite(sure_s) else -np.inf

    def shared(self, request: Request) -> Candidate | None:
        """Room on a server that other jobs already share."""
        server = self.slots.fullest_shared(request.accelerators)
        return None if server is None else Candidate(0.0, np.array([server]))

    def estimate(self, job: Applicant) -> float:
        network = self._network
        return racks.estimate(network.fabric, network.traffic, self._prices, self.holes, job)

    def unavoidable(self, job: Applicant) -> float:
        """The job's cost if it had the cluster to itself."""
        fabric = self._network.fabric
        largest = np.argsort(-fabric.rack_size, kind="stable")
        enough = np.searchsorted(np.cumsum(fabric.rack_size[largest]), 2 * job.servers) + 1
        chosen = largest[:enough]
        holes = Holes(
            chosen,
            fabric.rack_size[chosen],
            np.ones(len(chosen)),
            self.typical_servers,
            np.zeros(len(self.holes.unfilled)),
        )
        return racks.estimate(fabric, self._quiet, self._prices, holes, job)

    def best(self, request: Request, job: Applicant) -> Candidate:
        network, idle = self._network, self.holes.idle
        costs = racks.piece_costs(network.fabric, network.traffic, self._prices, self.holes, job)
        candidates: dict[bytes, Candidate] = {}
        most = int(idle.max())
        for attempt in range(CANDIDATES):
            pieces = racks.cheapest_pieces(costs, idle, job.servers, most)
            if pieces.any() and pieces.tobytes() not in candidates:
                candidate = candidates[pieces.tobytes()] = self._realize(request, job, pieces)
                if attempt == 0 and candidate.lost < _NEGLIGIBLE * job.servers:
                    return candidate
            if job.pattern == ALL_TO_ALL and attempt % 2 == 0:
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                self._shake(costs, pieces, job)
        ranked = sorted(
            candidates.values(), key=lambda c: c.cost - c.collisions * (1 - c.timed_share)
        )
        timed = (self._timed(job, candidate) for candidate in ranked[:TIMED_CANDIDATES])
        return min(timed, key=lambda candidate: candidate.cost)

    def _shake(self, costs: Floats, pieces: Ints, job: Applicant) -> None:
        """Make the pieces just tried dearer and blur the rest, so that others get their turn."""
        costs += self._random.random(costs.shape) * 0.02 * job.servers
        costs[np.arange(len(pieces)), pieces] += 0.01 * job.servers

    def _realize(self, request: Request, job: Applicant, pieces: Ints) -> Candidate:
        network, holes, fragments = self._network, self.holes, self._fragments(job, pieces)
        chosen = np.flatnonzero(pieces)
        idle = np.full((len(chosen), holes.idle[chosen].max()), -1)
        for row, hole in zip(idle, chosen, strict=True):
            row[: holes.idle[hole]] = self.slots.idle[holes.rack[hole]]
        if len(chosen) == 1:
            return Candidate(fragments, idle[0, : job.servers])
        flows = flows_of(request.pattern, job.servers, request.stages)
        seed = int(self._random.integers(2**31))
        servers = arrange(network.fabric, network.traffic, job, flows, idle, pieces[chosen], seed)
        route = network.route(job, flows, servers)
        cost = network.cost(job, route)
        collisions = cost.suffered + cost.inflicted
        lost = self._prices.own_weight * cost.own + collisions
        return Candidate(fragments + lost, servers, route, lost, collisions, cost.timed_share)

    def _fragments(self, job: Applicant, pieces: Ints) -> float:
        fabric, traffic = self._network.fabric, self._network.traffic
        return racks.fragments_cost(fabric, traffic, self._prices, self.holes, job, pieces)

    def _timed(self, job: Applicant, candidate: Candidate) -> Candidate:
        if candidate.route is None:
            return candidate
        left = (
            1.0
            if candidate.timed_share >= 1
            else 1 - self._network.timing_saves(job, candidate.route)
        )
        saved = candidate.collisions * (
            1
            - left
            * (
                self._prices.timed_weight
                + (self._prices.free_weight - self._prices.timed_weight) * left
            )
        )
        return candidate._replace(cost=candidate.cost - saved, lost=candidate.lost - saved)
