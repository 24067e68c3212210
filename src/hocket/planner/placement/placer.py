"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares.

A candidate is made in three steps, each dearer and given fewer to work on: racks, then rank order
and spines, then a trial solve of the part of the affinity graph that the job would join.

What fragments cost is not a setting. It follows from what a piece of the usual job would lose
beside the jobs that are running, so on a fabric that hardly matters it is nothing.
"""

import math
from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.network.collisions import loss_and_fear
from hocket.planner.network.fabric import UNKNOWN_HASH
from hocket.planner.network.features import ALL_TO_ALL, RING, Features
from hocket.planner.network.neighbours import Neighbours
from hocket.planner.network.routes import flows_of
from hocket.planner.network.senders import Network, Paths
from hocket.planner.network.traffic import empty_traffic
from hocket.planner.placement.pieces import (
    Holes,
    best_whole_rack,
    cheapest_pieces,
    loss_of,
    losses_beside,
    piece_costs,
)
from hocket.planner.placement.ranks import arrange
from hocket.planner.slots import Slots

LATER = 0.3  # how much a later collision counts against a certain one, if every job spanned racks

# In fragments: what a piece of the usual job costs later jobs.
HOLE = 0.4  # a rack left partly idle
MISALIGNMENT = 1.25  # ending e times sooner or later than a whole rack
MOST_FOOTPRINT = 5.0  # later jobs would go elsewhere rather than pay more

CANDIDATES = 6
TIMED_CANDIDATES = 3
MANY = 64  # servers, whose flows take too long to route more than once
NEGLIGIBLE = 1e-3  # of the job's time
WASTEFUL = 0.1


class Shape(NamedTuple):
    """A job, with what can be said of its placement before looking at the holes."""

    job: Features  # with its rows chosen
    footprint: Floats  # by servers taken from a rack
    fair_cost: float  # its cost on an empty cluster, and one more fragment for each rack's worth
    fair_per_server: float  # the same, priced piece by piece
    is_wasteful: bool = False  # it would lose much even there


class Draft(NamedTuple):
    """Some pieces. Costs are in servers' worth of time."""

    racks: Ints
    pieces: Ints
    lost: float  # now, by the job and its neighbours
    later: float  # by the jobs to come
    fear: float = 0.0  # see `loss_and_fear`

    @property
    def cost(self) -> float:
        return self.lost + self.later + self.fear


class Candidate(NamedTuple):
    draft: Draft
    servers: Ints  # by rank
    paths: Paths | None  # none within one rack

    @staticmethod
    def on_one_server(server: int) -> "Candidate":
        nothing = np.zeros(0, np.int64)
        return Candidate(Draft(nothing, nothing, 0.0, 0.0), np.array([server]), None)


class Placer:
    def __init__(
        self, slots: Slots, network: Network, departures: Departures, usual: Features, seed: int
    ) -> None:
        self._slots, self._network, self._departures = slots, network, departures
        self._fabric, self._traffic = network.fabric, network.traffic
        racks, lanes = self._fabric.lane_gbps.shape
        self._no_traffic = empty_traffic(racks, lanes, 0, 0)
        self._random = np.random.default_rng(seed)
        self._neighbours = Neighbours(self._fabric, usual, seed)
        self._fragment = 0.0  # what a piece of the usual job costs later jobs
        self._shapes: dict[Hashable, Shape] = {}  # since the last review
        self._left_s = np.ones(racks)
        self._surveyed = (-1, -1)

    def review(self, usual: Features) -> None:
        """`usual` is a job that was never seen, and just too large for a rack."""
        self._neighbours.look(
            self._traffic, self._network.spanning_servers / len(self._fabric.rack_of)
        )
        footprint = self._footprint(usual)
        self._fragment = float(footprint[len(footprint) // 4 + 1])
        self._surveyed, self._shapes = (-1, -1), {}

    def holes(self, idle: Ints) -> Holes:
        """Given the number of servers on offer in each rack."""
        if self._surveyed != (state := (self._slots.changes, self._network.changes)):
            self._surveyed, rack_of, held = state, self._fabric.rack_of, self._slots.held
            left_s, count = np.maximum(1.0, self._departures.left_s), len(self._left_s)
            self._network.expect(left_s)
            logs = np.bincount(rack_of, np.log(left_s) * held, count)
            self._left_s = np.exp(logs / np.maximum(1, np.bincount(rack_of, held, count)))
        racks = np.flatnonzero(idle)
        sizes, left_s = self._fabric.rack_size[racks], self._left_s[racks]
        prices = HOLE * self._fragment, MISALIGNMENT * self._fragment
        return Holes(racks, idle[racks], sizes, left_s, *prices)

    def shape(self, job: Features) -> Shape:
        """Jobs that are much alike share the work."""
        if (key := _kind_of(job)) not in self._shapes:
            self._shapes[key] = self._best_layout(job)
        shape = self._shapes[key]
        return shape._replace(job=job._replace(rows=shape.job.rows))

    def knows_shape(self, job: Features) -> bool:
        return _kind_of(job) in self._shapes

    def within_a_rack(self, job: Features, holes: Holes) -> Draft:
        """One of the holes must hold it."""
        hole, cost = best_whole_rack(job, holes)
        return Draft(holes.rack[hole : hole + 1], np.array([job.servers]), 0.0, cost)

    def least_cost(self, shape: Shape, holes: Holes) -> float:
        """A quick bound from below, for a job that fits in no one hole."""
        pieces = np.searchsorted(np.cumsum(-np.sort(-holes.idle)), shape.job.servers) + 1
        cheapest = shape.footprint[1 : shape.job.servers].min() - holes.hole_price
        return float(pieces * cheapest - holes.misalignment)

    def piece_costs(self, shape: Shape, holes: Holes) -> tuple[Floats, Floats]:
        costs, later = piece_costs(self._fabric, self._traffic, shape.job, holes, shape.footprint)
        costs[self._slots.cut_off[holes.rack], 1 : shape.job.servers] = np.inf
        return costs, later

    def drafts(
        self, shape: Shape, holes: Holes, count: int, surcharge: Floats | None = None
    ) -> list[Draft]:
        """Up to `count` ways to place a job, cheapest first."""
        job, (costs, later) = shape.job, self.piece_costs(shape, holes)
        if surcharge is not None:
            costs += surcharge
            later += surcharge
        drafts: dict[bytes, Draft] = {}
        most = job.servers
        for attempt in range(count):
            pieces = cheapest_pieces(costs, holes.idle, job.servers, most)
            if not pieces.any():
                most = job.servers
                continue
            chosen = np.flatnonzero(pieces)
            if pieces.tobytes() not in drafts:
                racks, taken = holes.rack[chosen], pieces[chosen]
                lost, fear = loss_of(self._fabric, self._traffic, job, racks, taken)
                drafts[pieces.tobytes()] = Draft(
                    racks, taken, lost, later[chosen, taken].sum(), fear
                )
                if lost < NEGLIGIBLE * job.servers:
                    break
            if attempt % 2 == 0 and ALL_TO_ALL in job.patterns:
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                costs[chosen, pieces[chosen]] += 0.01 * job.servers  # to give others their turn
        return sorted(drafts.values(), key=lambda draft: draft.cost)

    def best(self, job: Features, drafts: list[Draft], idle: Sequence[list[int]]) -> Candidate:
        """Work drafts out in full. `idle` has the servers on offer, by rack."""
        if self._fabric.steering == UNKNOWN_HASH:
            drafts = drafts[:1]  # their costs are all that can be known before the job runs
        elif len(job.patterns) > 1 or job.servers > MANY:
            drafts = drafts[: 1 if job.servers > MANY else 2]
        candidates = [self._candidate(job, draft, idle) for draft in drafts]
        likeliest = sorted(candidates, key=lambda each: each.draft.cost)[:TIMED_CANDIDATES]
        return min((self._timed(job, each) for each in likeliest), key=lambda c: c.draft.cost)

    def on(self, job: Features, servers: Sequence[int]) -> Candidate | None:
        """The job on these servers, if they can reach each other."""
        if len(servers) == 1:
            return Candidate.on_one_server(servers[0])
        idle: list[list[int]] = [[] for _ in self._left_s]
        for server in servers:
            idle[self._fabric.rack_of[server]].append(server)
        shape, counts = self.shape(job), np.array([len(each) for each in idle])
        drafts = self.drafts(shape, self.holes(counts), 1)
        return self.best(shape.job, drafts, idle) if drafts else None

    def footprint_of(self, shape: Shape, servers: Sequence[int]) -> float:
        """The footprint of a job that already runs on these servers."""
        pieces = np.bincount(self._fabric.rack_of[list(servers)])
        return float(shape.footprint[pieces].sum())

    def _best_layout(self, job: Features) -> Shape:
        """Lay the job's ranks out in the way that is best over the patterns that it may have."""
        grids = [rows for rows in job.patterns.tolist() if rows > RING]
        shapes = [self._shape(job._replace(rows=rows)) for rows in {1, *grids, math.lcm(*grids)}]
        if job.servers > self._fabric.rack_size.max():
            return min(shapes, key=lambda shape: shape.fair_cost)
        # It would fit in a rack, where any layout will do. So they are judged by its two halves.
        halves = np.array([job.servers // 2, job.servers - job.servers // 2])
        racks = np.full(2, self._fabric.lane_gbps.min(axis=1).argmax())

        def cost_in_halves(shape: Shape) -> float:
            lost, _ = loss_of(self._fabric, self._no_traffic, shape.job, racks, halves)
            return float(lost + shape.footprint[halves].sum())

        return min(shapes, key=cost_in_halves)

    def _shape(self, job: Features) -> Shape:
        sizes, fragment = self._fabric.rack_size, self._fragment
        footprint = np.minimum(self._footprint(job), MOST_FOOTPRINT * fragment)
        footprint[1 : job.servers] += fragment  # the piece will be somebody's hole
        leeway = fragment / float(sizes.max())  # for each server
        if job.servers <= sizes.max():
            return Shape(job, footprint, leeway * job.servers, leeway)
        order = np.lexsort((-self._fabric.lane_gbps.min(axis=1), -sizes))[: np.count_nonzero(sizes)]
        racks = order[: np.searchsorted(np.cumsum(sizes[order]), 4 * job.servers) + 1]
        holes = Holes(racks, sizes[racks], sizes[racks], np.ones(len(racks)), 0.0, 0.0)
        costs, later = piece_costs(self._fabric, self._no_traffic, job, holes, footprint)
        best, most = (math.inf, 0.0, 0.0), job.servers
        for _ in range(3):
            if not (pieces := cheapest_pieces(costs, holes.idle, job.servers, most)).any():
                break
            lost, _ = loss_of(self._fabric, self._no_traffic, job, racks, pieces)
            taken = np.arange(len(racks)), pieces
            best = min(best, (lost + later[taken].sum(), costs[taken].sum() / job.servers, lost))
            if lost < NEGLIGIBLE * job.servers:
                break
            most = max(1, int(pieces.max() * 0.7))
        cost, per_server, lost = map(float, best)
        wasteful = lost > WASTEFUL * job.servers
        return Shape(job, footprint, cost + leeway * job.servers, per_server + leeway, wasteful)

    def _footprint(self, job: Features) -> Floats:
        """Later neighbours are taken to be like present ones, and to stay for the job's life."""
        later, stranger = self._neighbours, job._replace(run_s=0.0, may_time=False)
        return LATER * later.spanning * losses_beside(later.fabric, later.traffic, stranger)

    def _candidate(self, job: Features, draft: Draft, idle: Sequence[list[int]]) -> Candidate:
        if len(draft.racks) == 1:
            return Candidate(draft, np.array(idle[draft.racks[0]][: job.servers]), None)
        order = np.argsort(draft.pieces % job.rows > 0, kind="stable")  # whole columns first
        pieces, offered = draft.pieces[order], [idle[rack] for rack in draft.racks[order]]
        table = np.full((len(offered), max(map(len, offered))), -1)
        for row, servers, taken in zip(table, offered, pieces, strict=True):
            row[: len(servers)] = servers
            if self._fabric.steering == UNKNOWN_HASH:  # a job that is moved must draw new spines
                self._random.shuffle(row[:taken])
        network, flows = self._network, flows_of(int(job.patterns[0]), job.servers)
        seed = int(self._random.integers(2**31))
        ranked = arrange(self._fabric, self._traffic, job, flows, table, pieces, seed)
        paths = network.expected_paths(job, ranked, network.choose_pins(job, ranked))
        if network.is_routed(paths.pins):
            lost, fear = network.expected_loss(job, paths)
            draft = draft._replace(lost=lost, fear=fear)
        return Candidate(draft, ranked, paths)

    def _timed(self, job: Features, candidate: Candidate) -> Candidate:
        """With the guess at what timing leaves replaced by the solver's answer."""
        if not (candidate.paths and candidate.paths.known):
            return candidate
        cost = self._network.cost(job, candidate.paths.route)
        if cost.untimed >= 1:
            return candidate
        cost = cost._replace(untimed=1 - self._network.timing_saves(job, candidate.paths))
        lost, fear = loss_and_fear(cost)
        return candidate._replace(draft=candidate.draft._replace(lost=lost, fear=fear))


def _kind_of(job: Features) -> Hashable:
    load = round(math.log(job.gbps) * 16), round(job.burst_ms / job.loop_ms * 16)
    return job.servers, job.patterns.tobytes(), np.round(job.chances * 10).tobytes(), load
