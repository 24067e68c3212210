"""The matrices that a job may have, each with its chance, in the form that placement needs."""

from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np

from hocket.planner.compiled import Floats, Ints
from hocket.planner.traffic.cuts import Orders, best_orders, cuts_of, in_rank_order, weight
from hocket.planner.traffic.matrix import Graph, Matrix, graph_of
from hocket.planner.traffic.prior import Chances

LIKELY = 0.5  # a matrix with this chance decides the order of the ranks
BANDS = np.array([0.55, 0.3, 0.15])  # many matrices are priced as a light, a middle and a heavy one


@dataclass(frozen=True, eq=False)
class Belief:
    chances: Chances  # likeliest first
    rack_size: int
    lumpiness: float
    segment: int = 1
    resized_from: "Belief | None" = None

    @property
    def likeliest(self) -> Matrix:
        return next(iter(self.chances))

    @property
    def is_sure(self) -> bool:
        return len(self.chances) == 1

    @property
    def has_favourite(self) -> bool:
        return self.chances[self.likeliest] >= LIKELY

    @property
    def orders(self) -> Ints:
        if self.has_favourite:
            return self._best.orders
        return in_rank_order(self.likeliest, self.rack_size).orders

    @cached_property
    def places(self) -> Ints:
        """[order, node rank]: its position."""
        return self.orders.argsort(axis=1)

    @cached_property
    def graph(self) -> Graph:
        if self.resized_from:
            return self.resized_from.graph
        return self.likeliest.graph if self.is_sure else graph_of(self.chances)

    @cached_property
    def bands(self) -> Floats:
        """The chance of each of the `curves`."""
        return BANDS if len(self.chances) > len(BANDS) else np.array([*self.chances.values()])

    @cached_property
    def curves(self) -> Floats:
        """[band, servers in a rack, power]: the cut that such a piece will probably have."""
        curves = [in_rank_order(matrix, self.rack_size).curve for matrix in self.chances]
        if self.has_favourite:
            curves[0] = self._best.curve
        return self._banded(np.array(curves))

    def cuts(self, piece_of: Ints) -> Floats:
        """[band, piece, power]: the cuts once each node rank has its piece."""
        return self._banded(np.array([cuts_of(matrix, piece_of) for matrix in self.chances]))

    @property
    def _best(self) -> Orders:
        return best_orders(self.likeliest, self.rack_size, self.lumpiness, self.segment)

    def _banded(self, cuts: Floats) -> Floats:
        if len(cuts) <= len(BANDS):
            return cuts
        order = weight(cuts, self.lumpiness).argsort(axis=0)
        chances = np.array([*self.chances.values()])[order]
        below, edges = chances.cumsum(axis=0), BANDS.cumsum()[:, None, None]
        inside = np.minimum(below, edges) - np.maximum(
            below - chances, edges - BANDS[:, None, None]
        )
        ordered = np.take_along_axis(cuts, order[..., None], axis=0)
        banded = np.einsum("bmp,mpk->bpk", inside.clip(0) / BANDS[:, None, None], ordered)
        return np.ascontiguousarray(banded)


def belief_of(chances: Chances, rack_size: int, lumpiness: float, segment: int = 1) -> Belief:
    """Chances are rounded to percents, so that jobs that are much alike share one belief."""
    percents = ((matrix, round(100 * chance)) for matrix, chance in chances.items())
    likely = sorted((each for each in percents if each[1]), key=lambda each: -each[1])
    return shared_belief(tuple(likely), rack_size, lumpiness, segment)


@lru_cache(maxsize=1024)
def shared_belief(
    percents: tuple[tuple[Matrix, int], ...], rack_size: int, lumpiness: float, segment: int
) -> Belief:
    total = sum(percent for _, percent in percents)
    chances = {matrix: percent / total for matrix, percent in percents}
    return Belief(chances, rack_size, lumpiness, segment)


@lru_cache(maxsize=1024)
def resized_belief(belief: Belief, rack_size: int, lumpiness: float) -> Belief:
    """For another tier."""
    return Belief(belief.chances, rack_size, lumpiness, belief.segment, belief)
