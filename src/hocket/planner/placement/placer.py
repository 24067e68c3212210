"""Candidate placements for one job, ranked by how its arcs would fit on every link it shares.

A candidate is made in three steps, each dearer and given fewer to work on: racks, then rank order
and spines, then a trial solve of the part of the affinity graph that the job would join.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.estimation.run_times import Departures
from hocket.planner.knobs import K
from hocket.planner.network.fabric import UNKNOWN_HASH
from hocket.planner.network.features import ALL_TO_ALL, RING, Features
from hocket.planner.network.routes import flows_of
from hocket.planner.network.senders import Network, Paths
from hocket.planner.network.traffic import empty_traffic
from hocket.planner.placement import pieces as pieces_
from hocket.planner.placement.pieces import Holes
from hocket.planner.placement.ranks import arrange
from hocket.planner.placement.waste import Waste
from hocket.planner.slots import Slots

CANDIDATES = 6
TIMED_CANDIDATES = 3
SAMPLED_RACKS = 12  # whose senders stand for a job's future neighbours
_NEGLIGIBLE = 1e-3  # of the job's time


class Shape(NamedTuple):
    """A job with what can be said of its placement before looking at the holes."""

    job: Features  # with its rows chosen
    footprint: Floats  # by servers taken from a rack
    ideal: float  # its cost on an empty cluster
    ideal_piece: float  # the same for each server, priced piece by piece


class Draft(NamedTuple):
    """Some pieces. Costs are in servers' worth of time."""

    racks: Ints
    pieces: Ints
    lost: float  # now, by the job and its neighbours
    later: float  # by the jobs to come
    footprint: float = 0.0

    @property
    def cost(self) -> float:
        return self.lost + self.later


class Candidate(NamedTuple):
    draft: Draft
    servers: Ints  # by rank
    paths: Paths | None  # none within one rack


class Placer:
    def __init__(self, slots: Slots, network: Network, departures: Departures, seed: int) -> None:
        self._slots, self._network, self._departures = slots, network, departures
        self._fabric, self._traffic = fabric, _ = network.fabric, network.traffic
        self._no_traffic = empty_traffic(*fabric.lane_gbps.shape, 0, 0)
        self._random = np.random.default_rng(seed)
        self._piece_price = 0.0
        self._waste = Waste(len(fabric.rack_size))
        self.observe(0.0, False)
        self._left_s = np.ones(len(fabric.rack_size))  # by rack
        self._surveyed = (-1, -1)

    def review(self, usual: Features) -> None:
        """Note what a piece of the usual job costs, which is how much fragments matter here."""
        size = int(self._fabric.rack_size.max())
        self._piece_price = float(self._footprint(usual)[size // 4 + 1]) / K.future * 0.2
        self._surveyed = (-1, -1)

    def holes(self, idle: Ints) -> Holes:
        """Given the servers that may be taken from each rack."""
        if self._surveyed != (state := (self._slots.changes, self._network.changes)):
            self._surveyed, rack_of, held = state, self._fabric.rack_of, self._slots.held
            left_s, racks = np.maximum(1.0, self._departures.left_s), len(self._left_s)
            self._network.expect(left_s)
            logs = np.bincount(rack_of, np.log(left_s) * held, racks)
            self._left_s = np.exp(logs / np.maximum(1, np.bincount(rack_of, held, racks)))
        racks_, price = np.flatnonzero(idle), self._piece_price
        return Holes(racks_, idle[racks_], self._left_s[racks_], K.align * price, self._lasts_s, self._link_use[racks_], float(K.waste), K.partial * price)

    def observe(self, now_s: float, wanted: bool) -> None:
        """`wanted` is whether jobs have been waiting for room since the last call."""
        self._waste.pass_time(now_s, wanted)
        self._link_use = self._traffic.peak.mean(axis=1)
        self._waste.see(self._slots.idle_counts, self._link_use > 0.5, wanted)
        self._lasts_s = self._waste.lasts_s()

    def shape(self, job: Features) -> Shape:
        """Lay the job's ranks out in the way that is best over the patterns that it may have."""
        grids = [rows for rows in job.patterns.tolist() if rows > RING]
        layouts = {1, *grids, math.lcm(*grids)}
        shapes = (self._shape(job._replace(rows=rows)) for rows in sorted(layouts))
        return min(shapes, key=lambda shape: shape.ideal)

    def within_a_rack(self, job: Features, holes: Holes) -> Draft | None:
        hole, cost = pieces_.best_whole_rack(self._fabric, job, holes)
        if hole < 0:
            return None
        return Draft(holes.rack[hole : hole + 1], np.array([job.servers]), 0.0, cost)

    def piece_costs(self, shape: Shape, holes: Holes) -> tuple[Floats, Floats]:
        """[hole, servers taken]: each piece's cost, and the part of it that later jobs bear."""
        later = pieces_.later_costs(self._fabric, shape.job, holes, shape.footprint)
        costs = later + pieces_.network_costs(self._fabric, self._traffic, shape.job, holes)
        costs[self._slots.cut_off[holes.rack], 1 : shape.job.servers] = np.inf
        return costs, later

    def drafts(
        self, shape: Shape, holes: Holes, count: int, extra: Floats | None = None
    ) -> list[Draft]:
        """Up to `count` ways to spread a job over racks, cheapest first."""
        job, (costs, later) = shape.job, self.piece_costs(shape, holes)
        if extra is not None:
            costs, later = costs + extra, later + extra
        drafts: dict[bytes, Draft] = {}
        most = int(holes.idle.max())
        for attempt in range(count):
            pieces = pieces_.cheapest_pieces(costs, holes.idle, job.servers, most)
            if not pieces.any():
                most = int(holes.idle.max())
                continue
            if pieces.tobytes() not in drafts:
                draft = drafts[pieces.tobytes()] = self._draft(job, holes, pieces, later)._replace(footprint=shape.footprint[pieces].sum())
                if draft.lost < _NEGLIGIBLE * job.servers:
                    break
            if attempt % 2 == 0 and ALL_TO_ALL in job.patterns:
                most = max(1, int(pieces.max() * 0.75))  # thinner pieces load their racks less
            else:
                costs[np.arange(len(pieces)), pieces] += 0.01 * job.servers
        return sorted(drafts.values(), key=lambda draft: draft.cost)

    def best(self, job: Features, drafts: list[Draft], idle: Sequence[list[int]]) -> Candidate:
        """Work drafts out in full. `idle` has the servers that may be taken, by rack."""
        if self._fabric.steering == UNKNOWN_HASH:
            drafts = drafts[:1]  # their costs are all that can be known before the job runs
        candidates = [self._candidate(job, draft, idle) for draft in drafts]
        likeliest = sorted(candidates, key=lambda each: each.draft.cost)[:TIMED_CANDIDATES]
        return min((self._timed(job, each) for each in likeliest), key=lambda c: c.draft.cost)

    def _shape(self, job: Features) -> Shape:
        sizes, footprint = self._fabric.rack_size, self._footprint(job)
        footprint[1 : job.servers] += K.piece * self._piece_price
        working = self._fabric.lane_gbps.min(axis=1)
        largest = np.lexsort((-working, -sizes))[: np.count_nonzero(sizes)]
        racks = largest[: np.searchsorted(np.cumsum(sizes[largest]), 4 * job.servers) + 1]
        holes = Holes(racks, sizes[racks], np.ones(len(racks)), 0.0, self._lasts_s, np.zeros(len(racks)), 0.0, 0.0)
        later = pieces_.later_costs(self._fabric, job, holes, footprint)
        costs = later + pieces_.network_costs(self._fabric, self._no_traffic, job, holes)
        best, most = (math.inf, 0.0), int(sizes.max())
        for _ in range(3):
            pieces = pieces_.cheapest_pieces(costs, holes.idle, job.servers, most)
            if not pieces.any():
                break
            lost = pieces_.network_cost(self._fabric, self._no_traffic, job, racks, pieces)
            taken = np.arange(len(racks)), pieces
            best = min(best, (lost + later[taken].sum(), costs[taken].sum() / job.servers))
            if lost < _NEGLIGIBLE * job.servers:
                break
            most = max(1, int(pieces.max() * 0.7))
        return Shape(job, footprint, float(best[0]), float(best[1]))

    def _footprint(self, job: Features) -> Floats:
        busy = np.flatnonzero((self._traffic.senders > 0) & ~self._slots.cut_off)
        sample = busy[:: max(1, -(-len(busy) // SAMPLED_RACKS))]
        lasting = job._replace(run_s=0.0)
        return K.future * pieces_.footprints(self._fabric, self._traffic, lasting, sample)

    def _draft(self, job: Features, holes: Holes, pieces: Ints, later: Floats) -> Draft:
        chosen = np.flatnonzero(pieces)
        racks, pieces = holes.rack[chosen], pieces[chosen]
        lost = pieces_.network_cost(self._fabric, self._traffic, job, racks, pieces)
        return Draft(racks, pieces, lost, float(later[chosen, pieces].sum()))

    def _candidate(self, job: Features, draft: Draft, idle: Sequence[list[int]]) -> Candidate:
        if len(draft.racks) == 1:
            return Candidate(draft, np.array(idle[draft.racks[0]][: job.servers]), None)
        order = np.argsort(draft.pieces % job.rows > 0, kind="stable")  # whole columns first
        offered = [idle[rack] for rack in draft.racks[order]]
        table = np.full((len(offered), max(map(len, offered))), -1)
        for row, servers, taken in zip(table, offered, draft.pieces[order], strict=True):
            row[: len(servers)] = servers
            self._random.shuffle(row[:taken])  # so that a job that is moved draws new spines
        flows, seed = flows_of(int(job.patterns[0]), job.servers), self._random.integers(2**31)
        ranked = arrange(
            self._fabric, self._traffic, job, flows, table, draft.pieces[order], int(seed)
        )
        paths = self._network.expected_paths(job, ranked, self._network.choose_pins(job, ranked))
        if self._network.is_routed(paths.pins) and (paths.known or self._fabric.width > 1):
            draft = draft._replace(lost=self._network.expected_loss(job, paths))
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
