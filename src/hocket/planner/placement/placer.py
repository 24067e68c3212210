"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares.

A candidate is made in three steps, each dearer and given fewer to work on: racks, then rank order
and spines, then a trial solve of the part of the affinity graph that the job would join.

What fragments cost is not a setting. It follows from what a piece of the usual job would lose
beside the jobs that are running, so on a fabric that hardly matters it is nothing.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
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

LATER = 0.15  # how much a collision that may come later counts, against one that is certain
PIECE, HOLE, MISALIGNMENT = 1.0, 0.4, 1.25

CAP = 5.0
SCARCE = 0.0
IDEAL = 1.0
CANDIDATES = 6
TIMED_CANDIDATES = 3
_NEGLIGIBLE = 1e-3  # of the job's time


class Shape(NamedTuple):
    """A job, with what can be said of its placement before looking at the holes."""

    job: Features  # with its rows chosen
    footprint: Floats  # by servers taken from a rack
    ideal: float  # its cost on an empty cluster
    ideal_per_server: float  # the same, priced piece by piece


class Draft(NamedTuple):
    """Some pieces. Costs are in servers' worth of time."""

    racks: Ints
    pieces: Ints
    lost: float  # now, by the job and its neighbours
    later: float  # by the jobs to come

    @property
    def cost(self) -> float:
        return self.lost + self.later


class Candidate(NamedTuple):
    draft: Draft
    servers: Ints  # by rank
    paths: Paths | None  # none within one rack


class Placer:
    def __init__(self, slots: Slots, network: Network, departures: Departures, usual: Features, seed: int) -> None:
        self._slots, self._network, self._departures = slots, network, departures
        self._fabric, self._traffic = network.fabric, network.traffic
        racks, lanes = self._fabric.lane_gbps.shape
        self._no_traffic = empty_traffic(racks, lanes, 0, 0)
        self._random = np.random.default_rng(seed)
        self._neighbours = Neighbours(self._fabric, usual, seed)
        self._fragment = 0.0  # what a piece of the usual job costs later jobs
        self._left_s = np.ones(racks)
        self._surveyed = (-1, -1)

    def review(self, usual: Features) -> None:
        """`usual` is a job that was never seen, and just too large for a rack."""
        self._neighbours.look(self._traffic, self._network.spanning_servers / len(self._fabric.rack_of))
        footprint = self._footprint(usual)
        self._fragment = float(footprint[len(footprint) // 4 + 1])
        self._surveyed = (-1, -1)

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
        """Lay the job's ranks out in the way that is best over the patterns that it may have."""
        grids = [rows for rows in job.patterns.tolist() if rows > RING]
        shapes = [self._shape(job._replace(rows=rows)) for rows in {1, *grids, math.lcm(*grids)}]
        if shapes[0].job.servers > self._fabric.rack_size.max() or len(shapes) == 1:
            return min(shapes, key=lambda shape: shape.ideal)
        # It would fit in a rack, where any layout will do. So judge them by its two halves.
        halves = np.array([job.servers // 2, job.servers - job.servers // 2])
        racks = np.full(2, self._fabric.lane_gbps.min(axis=1).argmax())
        return min(
            shapes,
            key=lambda shape: (
                shape.footprint[halves].sum()
                + loss_of(self._fabric, self._no_traffic, shape.job, racks, halves)
            ),
        )

    def within_a_rack(self, job: Features, holes: Holes) -> Draft | None:
        hole, cost = best_whole_rack(job, holes)
        if hole < 0:
            return None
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
                lost = loss_of(self._fabric, self._traffic, job, racks, taken)
                drafts[pieces.tobytes()] = Draft(racks, taken, lost, later[chosen, taken].sum())
                if lost < _NEGLIGIBLE * job.servers:
                    break
            if attempt % 2 == 0 and ALL_TO_ALL in job.patterns:
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                costs[chosen, pieces[chosen]] += 0.01 * job.servers  # to give others their turn
        return sorted(drafts.values(), key=lambda draft: draft.cost)

    def best(self, job: Features, drafts: list[Draft], idle: Sequence[list[int]]) -> Candidate:
        """Work drafts out in full. `idle` has the servers on offer, by rack."""
        if self._fabric.steering == UNKNOWN_HASH or job.patterns.size > 1:
            drafts = drafts[: 1 if self._fabric.steering == UNKNOWN_HASH else 2]
        candidates = [self._candidate(job, draft, idle) for draft in drafts]
        likeliest = sorted(candidates, key=lambda each: each.draft.cost)[:TIMED_CANDIDATES]
        return min((self._timed(job, each) for each in likeliest), key=lambda c: c.draft.cost)

    def on(self, job: Features, servers: Sequence[int]) -> Candidate | None:
        """The job on these servers, if they can reach each other."""
        idle: list[list[int]] = [[] for _ in self._left_s]
        for server in servers:
            idle[self._fabric.rack_of[server]].append(server)
        shape, counts = self.shape(job), np.array([len(each) for each in idle])
        drafts = self.drafts(shape, self.holes(counts), 1)
        return self.best(shape.job, drafts, idle) if drafts else None

    def cost_where_it_is(self, shape: Shape, servers: Sequence[int]) -> float:
        """The footprint of a job that already runs on these servers."""
        pieces = np.bincount(self._fabric.rack_of[list(servers)])
        return float(shape.footprint[pieces].sum())

    def _shape(self, job: Features) -> Shape:
        sizes, footprint = self._fabric.rack_size, self._footprint(job)
        footprint = np.minimum(footprint, CAP * self._fragment)
        footprint[1 : job.servers] += PIECE * self._fragment
        if job.servers <= sizes.max():
            more = IDEAL * self._fragment * job.servers / sizes.max()
            return Shape(job, footprint, float(more), float(more / job.servers))
        order = np.lexsort((-self._fabric.lane_gbps.min(axis=1), -sizes))[: np.count_nonzero(sizes)]
        racks = order[: np.searchsorted(np.cumsum(sizes[order]), 4 * job.servers) + 1]
        holes = Holes(racks, sizes[racks], sizes[racks], np.ones(len(racks)), 0.0, 0.0)
        costs, later = piece_costs(self._fabric, self._no_traffic, job, holes, footprint)
        best, most = (math.inf, 0.0), job.servers
        for _ in range(3):
            if not (pieces := cheapest_pieces(costs, holes.idle, job.servers, most)).any():
                break
            lost = loss_of(self._fabric, self._no_traffic, job, racks, pieces)
            taken = np.arange(len(racks)), pieces
            best = min(best, (lost + later[taken].sum(), costs[taken].sum() / job.servers))
            if lost < _NEGLIGIBLE * job.servers:
                break
            most = max(1, int(pieces.max() * 0.7))
        more = IDEAL * self._fragment * job.servers / sizes.max()
        return Shape(job, footprint, float(best[0] + more), float(best[1] + more / job.servers))

    def _footprint(self, job: Features) -> Floats:
        """Later neighbours are taken to be like present ones, and to stay for the job's life."""
        later, stranger = self._neighbours, job._replace(run_s=0.0, may_time=False)
        return LATER * (2 * later.spanning) ** SCARCE * losses_beside(later.fabric, later.traffic, stranger)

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
            draft = draft._replace(lost=network.expected_loss(job, paths))
        return Candidate(draft, ranked, paths)

    def _timed(self, job: Features, candidate: Candidate) -> Candidate:
        """With the guess at what timing leaves replaced by the solver's answer."""
        if not (candidate.paths and candidate.paths.known):
            return candidate
        cost = self._network.cost(job, candidate.paths.route)
        if cost.untimed >= 1:
            return candidate
        cost = cost._replace(untimed=1 - self._network.timing_saves(job, candidate.paths))
        return candidate._replace(draft=candidate.draft._replace(lost=cost.timed))
