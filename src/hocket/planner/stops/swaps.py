"""Which servers could take the vacant ranks of a job, while every other rank stays where it is."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.planner.compiled import Floats, Ints
from hocket.planner.slots import Slots
from hocket.planner.stops.occupants import Occupant
from hocket.planner.stops.rooms import Rooms

MOST_DAMAGED = 16  # racks or segments; a job that has lost servers of more is placed afresh

# How far a server is from the one that it replaces.
_SAME_RACK, _RACK_OF_THE_JOB, _SAME_POD, _POD_OF_THE_JOB, _ELSEWHERE = range(5)


class Swap(NamedTuple):
    servers: tuple[int, ...]  # by rank
    occupants: list[Occupant]  # that must leave
    is_whole: bool


class Offers:
    """The idle servers, and those that stops would empty."""

    def __init__(
        self,
        cluster: Cluster,
        idle: Sequence[list[int]],
        occupants: Sequence[Occupant] = (),
        lent_s: Floats | None = None,
    ) -> None:
        """`lent_s` has what evicting its borrowers costs, by server."""
        self._rack_of, self._occupants = cluster.rack_of, occupants
        self._pod_of = np.array(cluster.topology.pod_of or [0] * len(idle))
        self._idle_counts = np.array([len(servers) for servers in idle])
        self._servers = list(chain(*idle, *(each.servers for each in occupants)))
        self._racks = np.array([self._rack_of[server] for server in self._servers], np.int64)
        sizes = [self._idle_counts.sum(), *(len(each.servers) for each in occupants)]
        self._owners = np.arange(len(sizes)).repeat(sizes)  # 0 for idle, or an occupant from 1
        self._sizes = np.array(sizes)[self._owners]
        self._costs_s = np.array([0.0, *(each.cost_s for each in occupants)])[self._owners]
        self._lent_s = np.zeros(len(self)) if lent_s is None else lent_s[self._servers]

    def __len__(self) -> int:
        return len(self._servers)

    def swaps(self, servers: Sequence[int], vacant: Collection[int], segment: int) -> list[Swap]:
        """The cheapest anywhere, in the lost servers' pod, and in their rack, if those differ."""
        damaged = defaultdict[int, list[int]](list)
        for rank in sorted(vacant):
            damaged[rank // segment if segment > 1 else self._rack_of[servers[rank]]].append(rank)
        if len(damaged) > MOST_DAMAGED or not self._servers:
            return []
        has_prices = self._occupants or self._lent_s.any()
        reaches = (_ELSEWHERE, _SAME_POD, _SAME_RACK) if has_prices else (_ELSEWHERE,)
        swaps = (self._swap(servers, list(damaged.values()), segment, each) for each in reaches)
        return list({swap.servers: swap for swap in swaps}.values())

    def _swap(
        self, servers: Sequence[int], damaged: list[list[int]], segment: int, reach: int
    ) -> Swap:
        mended, is_whole = list(servers), True
        own_racks = np.unique([self._rack_of[server] for server in servers])
        is_left, costs_s = np.ones(len(self), np.bool_), self._costs_s.copy()
        for ranks in damaged:
            distances = self._distances(self._rack_of[servers[ranks[0]]], own_racks)[self._racks]
            each_s = costs_s / np.minimum(self._sizes, max(segment, len(ranks))) + self._lent_s
            hole = self._idle_counts[self._racks]  # so that the smallest is broken up
            order = np.lexsort((self._owners, hole, distances, each_s, distances > reach))
            order = order[is_left[order]]
            if segment > 1:
                ranks, order = self._within_a_rack(ranks, order, distances, segment)
            taken = order[: len(ranks)]
            is_whole &= len(taken) == len(ranks)
            is_left[taken], costs_s[np.isin(self._owners, self._owners[taken])] = False, 0.0
            for rank, offer in zip(ranks, taken.tolist(), strict=False):
                mended[rank] = self._servers[offer]
        owners = np.unique(self._owners[~is_left]).tolist()
        return Swap(tuple(mended), [self._occupants[n - 1] for n in owners if n], is_whole)

    def _within_a_rack(
        self, ranks: list[int], order: Ints, distances: Ints, segment: int
    ) -> tuple[list[int], Ints]:
        """Servers of the segment's own rack for these ranks, or of one other for all its ranks."""
        racks, is_home = self._racks[order], distances[order] == _SAME_RACK
        is_enough = np.bincount(racks)[racks] >= np.where(is_home, len(ranks), segment)
        if not is_enough.any() or is_home[best := is_enough.argmax()]:
            return ranks, order[is_home]
        first = ranks[0] - ranks[0] % segment
        return list(range(first, first + segment)), order[racks == racks[best]]

    def _distances(self, home: int, own_racks: Ints) -> Ints:
        """By rack."""
        pod_of = self._pod_of
        distances = np.where(np.isin(pod_of, pod_of[own_racks]), _POD_OF_THE_JOB, _ELSEWHERE)
        distances[pod_of == pod_of[home]] = _SAME_POD
        distances[own_racks[pod_of[own_racks] == pod_of[home]]] = _RACK_OF_THE_JOB
        distances[home] = _SAME_RACK
        return distances


def gather(job: Request, rooms: Rooms, slots: Slots, cluster: Cluster) -> None:
    """Fills what it can of a job's vacancies with the nearest idle servers."""
    if slots.idle_servers and (vacant := rooms.vacancies(job)):
        offers = Offers(cluster, slots.idle_but(rooms.avoided(job)))
        for swap in offers.swaps(rooms.servers_of(job.name), vacant, job.segment):
            rooms.mend(job.name, swap.servers)
