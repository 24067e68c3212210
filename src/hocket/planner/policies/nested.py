"""Slurm's ways to keep a job in few pods. On a two-tier site they keep it in few racks.

Each comes in two kinds. One counts only pods. The other, `by_racks`, also counts the racks of a
job that lies in one pod. A job with segments counts only the servers that make whole ones.
"""

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.planner.compiled import Ints
from hocket.planner.placement.choosing import (
    fewest_holding,
    in_order,
    in_whole_segments,
    nested_racks,
)
from hocket.planner.policies.baselines import BestFit


class Nested(BestFit):
    """Best-fit's queue, with the pods chosen first."""

    def __init__(self, cluster: Cluster, by_racks: bool = False) -> None:
        super().__init__(cluster)
        self._by_racks = by_racks or not cluster.pod_of
        self._lay_out(cluster)

    def _grow(self, cluster: Cluster) -> None:
        super()._grow(cluster)
        self._lay_out(cluster)

    def _lay_out(self, cluster: Cluster) -> None:
        self._pod_of = np.array(cluster.pod_of or [0] * cluster.racks)  # by rack
        self._pods = [np.flatnonzero(self._pod_of == pod) for pod in np.unique(self._pod_of)]
        self._fewest_known: dict[tuple[int, int], tuple[int, int | None]] = {}
        self._known_for = self.slots.usable_by_rack.copy()

    def _select(self, idle: list[list[int]], request: Request) -> list[int]:
        if not self.cluster.pod_of:
            return super()._select(idle, request)
        idle = in_whole_segments(idle, request.segment)
        pods = [[idle[rack] for rack in racks.tolist()] for racks in self._pods]
        return in_order(nested_racks(pods, self._size(request), self._by_racks), request.segment)

    def _fewest(self, request: Request) -> tuple[int, int | None]:
        """The pods that a job needs on the empty site, and its racks if those count too."""
        if not np.array_equal(self._known_for, self.slots.usable_by_rack):
            self._fewest_known, self._known_for = {}, self.slots.usable_by_rack.copy()
        if (key := (self._size(request), request.segment)) not in self._fewest_known:
            whole = self._known_for - self._known_for % request.segment
            pods = fewest_holding(np.bincount(self._pod_of, whole), key[0])
            counts_racks = self._by_racks and pods == 1
            self._fewest_known[key] = (
                pods,
                self._racks_in_a_pod(whole, key[0]) if counts_racks else None,
            )
        return self._fewest_known[key]

    def _is_compact(self, request: Request, by_rack: Ints) -> bool:
        """Whether these servers hold a job in as few pods, or racks, as the empty site would."""
        wanted, whole = self._size(request), by_rack - by_rack % request.segment
        pods, racks = self._fewest(request)
        if whole.sum() < wanted or fewest_holding(np.bincount(self._pod_of, whole), wanted) > pods:
            return False
        return racks is None or self._racks_in_a_pod(whole, wanted) <= racks

    def _racks_in_a_pod(self, by_rack: Ints, wanted: int) -> int:
        roomy = (own for racks in self._pods if (own := by_rack[racks]).sum() >= wanted)
        return min(fewest_holding(own, wanted) for own in roomy)


class Block(Nested):
    """As `topology/block`: a job waits for the fewest pods for ever, and reserves them."""

    def _needs_shape(self, request: Request) -> bool:
        return self._size(request) > 1

    def _has_shape(self, request: Request, by_rack: Ints) -> bool:
        return self._is_compact(request, by_rack)
