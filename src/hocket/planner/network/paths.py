"""Which links a job's bytes take: as chosen, as seen, or as well as can be told.

Jobs can only be timed on links that they are known to share. That is so when their spines are
known, and also when they have so many flows that they load all of a rack's links about evenly,
whatever the hash does. Then they take turns by rack.
"""

from dataclasses import dataclass, replace

import numpy as np

from hocket.model.plan import Pin
from hocket.planner.compiled import Flags, Ints
from hocket.planner.network.fabric import CHOSEN
from hocket.planner.network.features import flows_in
from hocket.planner.network.loads import Tier
from hocket.planner.network.routes import (
    BALANCE,
    HASH,
    PACK,
    SPREAD,
    UNSET,
    Flows,
    Route,
    flows_of,
    route,
)
from hocket.planner.traffic.belief import Belief
from hocket.planner.traffic.cuts import cuts_of
from hocket.planner.traffic.matrix import Matrix

MOSTLY = 0.9  # of a job's bytes must be on known spines for its route to be exact
MANY = 2  # flows for each spine, from which a rack's links count as evenly loaded
MOST_DOUBT = 4.0  # times the likeliest matrix's load on a rack's links
MOST_PINS = 1024  # beyond which unlikely matrices get none

Pins = dict[tuple[int, int], tuple[int, ...]]  # the spines, by source and destination server


@dataclass(frozen=True, slots=True)
class Paths:
    servers: Ints  # by node rank
    flows: Flows
    route: Route
    pins: Pins
    exact: bool  # the route is the true one, not a stand-in for it
    timeable: bool  # it is exact, or even
    overrated: float = 1.0  # the factor by which the job's bursts have shown its load to be less

    @property
    def slowdown(self) -> float:
        """The factor by which its fullest link lengthens the job's bursts."""
        return max(1.0, self.route.fullest / self.overrated)

    @property
    def flows_per_pair(self) -> int:
        return self.flows.per_pair

    def is_like(self, other: "Paths") -> bool:
        tiers = zip(self.route.by_tier, other.route.by_tier, strict=True)
        same_load = all(np.allclose(one[1], two[1], rtol=0.1, atol=0.02) for one, two in tiers)
        return (self.exact, self.timeable) == (other.exact, other.timeable) and same_load

    def plan_pins(self) -> tuple[Pin, ...]:
        return tuple(Pin(*pair, spines) for pair, spines in self.pins.items())


class Router:
    def __init__(self, edge: Tier, core: Tier) -> None:
        self._edge, self._core, self._fabric = edge, core, edge.fabric

    def expected(self, gbps: float, belief: Belief, servers: Ints, each: int, pins: Pins) -> Paths:
        """If the job has its likeliest matrix, and `each` flows a pair."""
        fabric, flows = self._fabric, self._pinned(belief.likeliest, servers, each, pins)
        routed = self._has_one_path(servers) or fabric.hash_known or _mostly_set(flows)
        even = not routed and self._is_even(belief.likeliest, servers, each)
        if even:
            flows = flows._replace(spine=np.where(flows.spine == UNSET, SPREAD, flows.spine))
        if not belief.is_sure:
            flows = self._with_doubt(flows, belief, servers)
        way, exact = self._route(gbps, flows, servers), routed and belief.is_sure
        return Paths(servers, flows, way, pins, exact, timeable=routed or even)

    def measured(self, gbps: float, belief: Belief, old: Paths, seen: Flows) -> Paths:
        """On the spines that were seen, if they were."""
        servers, racks = old.servers, self._fabric.rack_of[old.servers]
        flows = seen.at(racks[seen.source] != racks[seen.destination])
        flows = flows._replace(per_pair=old.flows_per_pair)
        if self._has_one_path(servers) or not _mostly_set(flows):
            return self.expected(gbps, belief, servers, old.flows_per_pair, old.pins)
        return Paths(servers, flows, self._route(gbps, flows, servers), old.pins, True, True)

    def redrawn(self, gbps: float, old: Paths) -> Paths:
        """At another rate, or on links of another size."""
        return replace(old, route=self._route(gbps, old.flows, old.servers))

    def chosen(
        self, gbps: float, belief: Belief, servers: Ints, each: int, rate_known: bool
    ) -> Paths:
        """With spines named, where the fabric allows, for every matrix that the job may well have.

        Each flow goes where it loads the links least, so the result is no worse than a hash's.
        """
        pins: Pins = {}
        how = PACK if rate_known and belief.is_sure else BALANCE
        is_steered = self._core.fabric.steering == CHOSEN and not self._has_one_path(servers)
        for matrix in _in_order_of_need(belief) if is_steered else ():
            flows = self._pinned(matrix, servers, each, pins)
            new = flows.spine == UNSET
            if pins and len(pins) + new.sum() // each > MOST_PINS:
                continue
            spines = self._route(gbps, flows, servers, how).spines[new]
            by_pair = map(tuple, spines.reshape(-1, each).tolist())
            pins.update(zip(self._pairs(flows, servers, new), by_pair, strict=True))
        return self.expected(gbps, belief, servers, each, pins)

    def foresees(self, servers: Ints) -> bool:
        """Whether the spines of flows between these servers are known before they run."""
        is_steered = self._core.fabric.steering == CHOSEN
        return is_steered or self._fabric.hash_known or self._has_one_path(servers)

    def _has_one_path(self, servers: Ints) -> bool:
        core = self._core.fabric
        return self._fabric.width == 1 and (core.width == 1 or not np.ptp(core.rack_of[servers]))

    def _with_doubt(self, flows: Flows, belief: Belief, servers: Ints) -> Flows:
        """Ranks suit the likeliest matrix, so any other sends more. Count the mean of them all."""
        piece_of = np.unique(self._fabric.rack_of[servers], return_inverse=True)[1]
        mean = belief.bands @ belief.cuts(piece_of)[..., 0]
        more = (mean / cuts_of(belief.likeliest, piece_of)[:, 0].clip(1e-3)).clip(1.0, MOST_DOUBT)
        return flows._replace(share=flows.share * more[piece_of[flows.source]])

    def _route(self, gbps: float, flows: Flows, servers: Ints, how: int = HASH) -> Route:
        return route(self._edge, self._core, gbps, flows, servers, how)

    def _pinned(self, matrix: Matrix, servers: Ints, each: int, pins: Pins) -> Flows:
        flows = flows_of(self._fabric, matrix, servers, each)
        if pins:
            named = flows.spine == UNSET
            lists = (pins.get(pair) or (UNSET,) for pair in self._pairs(flows, servers, named))
            flows.spine[named] = [spine for spines in lists for spine in (spines * each)[:each]]
        return flows

    def _pairs(self, flows: Flows, servers: Ints, among: Flags) -> list[tuple[int, int]]:
        each = flows.per_pair
        ends = (servers[end[among][::each]].tolist() for end in (flows.source, flows.destination))
        return list(zip(*ends, strict=True))

    def _is_even(self, matrix: Matrix, servers: Ints, each: int) -> bool:
        """Judged by the rack that sends most, and by the pod that does."""
        for fabric in self._fabric, self._core.fabric:
            cuts = cuts_of(matrix, np.unique(fabric.rack_of[servers], return_inverse=True)[1])
            flows, _, _ = flows_in(cuts[cuts[:, 0].argmax()], each)
            if len(cuts) > 1 and fabric.width > 1 and flows < MANY * fabric.width:
                return False
        return True


def _in_order_of_need(belief: Belief) -> list[Matrix]:
    """After the likeliest, those of few pairs: one of many is hardly hurt by the others' pins."""
    likeliest, *others = belief.chances
    return [likeliest, *sorted(others, key=lambda each: len(each.share) / belief.chances[each])]


def _mostly_set(flows: Flows) -> bool:
    unknown = flows.share[flows.spine < 0].sum()
    return bool(flows.even < 1 - MOSTLY and unknown <= (1 - MOSTLY) * flows.share.sum())
