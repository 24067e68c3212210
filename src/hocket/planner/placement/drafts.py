"""Ways to cut a job into pieces, priced on the links of its racks and of its pods."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.network.features import Features
from hocket.planner.network.loads import Tier
from hocket.planner.placement.knapsack import cheapest_in_pods, cheapest_pieces
from hocket.planner.placement.pieces import Cuts, Holes, Pieces, loss_of, piece_costs
from hocket.planner.traffic.belief import Belief

BAR = 0.8  # each further draft has no piece that is this bad, against the worst of the last
NEGLIGIBLE = 1e-3  # of the job's time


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

    def servers(self, offered: Sequence[list[int]]) -> list[int]:
        """The first of each rack's."""
        pieces = zip(self.racks.tolist(), self.pieces.tolist(), strict=True)
        return [server for rack, taken in pieces for server in offered[rack][:taken]]


class Prices(NamedTuple):
    """Of one job's pieces on one tier, by hole and by servers taken."""

    tier: Tier
    belief: Belief
    holes: Holes
    own: Floats  # what the job would lose alone
    blame: Floats  # a piece's part in that, which does not add up over its racks
    met: Floats  # its collisions
    later: Floats  # what later jobs would lose

    @staticmethod
    def of(tier: Tier, job: Features, belief: Belief, holes: Holes, footprint: Floats) -> "Prices":
        curves = Cuts(belief.bands, belief.curves)
        costs = piece_costs(*tier, job, curves, holes, footprint, belief.segment)
        return Prices(tier, belief, holes, *costs)

    @property
    def costs(self) -> Floats:
        return self.blame + self.met + self.later

    def pieces(self, chosen: Ints, taken: Ints) -> Pieces:
        cuts = Cuts(self.belief.bands, self.belief.curves.take(taken, axis=1))
        return Pieces(self.holes.rack[chosen], taken, cuts)


class Offer(NamedTuple):
    """Holes with their prices for one job."""

    racks: Prices
    pods: Prices | None  # none if the holes are in one pod
    first: Ints  # pod p has the holes from `first[p]` up to `first[p + 1]`

    @property
    def tiers(self) -> list[Prices]:
        return [self.racks, self.pods] if self.pods else [self.racks]

    def by_tier(self, pieces: Ints) -> list[Ints]:
        """What is taken from each hole, given what is taken from each rack."""
        return [pieces, np.add.reduceat(pieces, self.first[:-1])] if self.pods else [pieces]


def cheapest_drafts(job: Features, offer: Offer | None, count: int) -> list[Draft]:
    drafts = (draft for draft, _ in drafts_of(job, offer, count)) if offer else ()
    return sorted(drafts, key=lambda draft: draft.cost)


def drafts_of(job: Features, offer: Offer, count: int) -> Iterator[tuple[Draft, float]]:
    """Each with the sum of its pieces' blame.

    A job is as slow as its worst rack or pod, so later drafts do without the worst pieces.
    """
    tiers, idle, bar, seen = offer.tiers, offer.racks.holes.idle, math.inf, set()
    costs = [tier.costs for tier in tiers]
    for _ in range(count):
        allowed = costs
        if bar < math.inf:
            allowed = [np.where(t.own < bar, c, np.inf) for t, c in zip(tiers, costs, strict=True)]
        if offer.pods:
            pieces = cheapest_in_pods(allowed[0], idle, offer.first, allowed[1], job.servers)
        else:
            pieces = cheapest_pieces(allowed[0], idle, job.servers)
        if not pieces.any():
            if bar == math.inf:
                return
            bar = math.inf
            continue
        cells = [(each.nonzero()[0], each[each > 0]) for each in offer.by_tier(pieces)]
        chosen = list(zip(tiers, cells, strict=True))
        if pieces.tobytes() not in seen:
            seen.add(pieces.tobytes())
            low, high = tiers[0].pieces(*cells[0]), tiers[-1].pieces(*cells[-1])
            high = high if offer.pods else high._replace(racks=high.racks[:0])
            lost, fear, _ = loss_of(job, tiers[0].tier, low, tiers[-1].tier, high)
            later = sum(tier.later[at].sum() for tier, at in chosen)
            blame = sum(tier.blame[at].sum() for tier, at in chosen)
            yield Draft(low.racks, low.taken, lost, later, fear), blame
            if lost < NEGLIGIBLE * job.servers:
                return
        if (
            worst := max(tier.own[at].max() for tier, at in chosen)
        ) > 10 * NEGLIGIBLE * job.servers:
            bar = BAR * worst
        for own_costs, at in zip(costs, cells, strict=True):
            own_costs[at] += 0.01 * job.servers  # to give others their turn
