"""The cheapest ways to make room for a job by stopping others.

Stopping a job costs its servers for as long as it takes to save and load. That is a price on the
pieces that it stands in, so the placer's knapsack weighs it against collisions like any other.
Jobs within one rack are priced so, rack by rack. Where too few servers are idle, a few sets of
jobs of any shape that would free enough are tried as well, and likewise for one pod. For a job with
segments, only the servers that complete one count.
"""

import heapq
import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.lending.sparing import Spared
from hocket.planner.network.senders import Network
from hocket.planner.packing.selection import Selector
from hocket.planner.placement.drafts import Draft
from hocket.planner.placement.placer import Shape
from hocket.planner.planner import Job
from hocket.planner.slots import whole_segments
from hocket.planner.stops.occupants import Occupant

MOST_IN_A_RACK = 24  # occupants that are considered, cheapest first
POD_COVERS = 2  # sets of them within one pod that are tried
ODD = 0.1  # what a server counts that completes no segment yet


class Eviction(NamedTuple):
    draft: Draft
    servers: tuple[int, ...]  # that the job would have
    occupants: list[Occupant]
    lent_s: float  # what evicting the borrowers on those servers costs

    @property
    def jobs(self) -> list[Job]:
        return [job for occupant in self.occupants for job in occupant.jobs]

    @property
    def stops_s(self) -> float:
        return sum(occupant.cost_s for occupant in self.occupants)

    def total_s(self, shape: Shape) -> float:
        return self.draft.cost * shape.job.run_s + self.stops_s + self.lent_s


class Evictor:
    def __init__(self, network: Network, selector: Selector) -> None:
        self._network, self._placer, self._selector = network, selector.placer, selector

    @property
    def _rack_of(self) -> tuple[int, ...]:
        return self._network.cluster.rack_of

    def options(
        self, shape: Shape, idle: Sequence[list[int]], occupants: list[Occupant]
    ) -> Iterator[Eviction]:
        """`idle` has the servers that the job could have without stopping anyone, by rack."""
        servers, segment, counts = shape.job.servers, shape.belief.segment, list(map(len, idle))
        covers = list(_covers(occupants, servers - sum(counts))) if segment == 1 else []
        if segment > 1 or len({each.priority for each in occupants}) > 1:
            covers += filter(None, [self._one_by_one(servers, segment, counts, occupants)])
        in_pods = self._pod_by_pod(shape.job.servers, idle, occupants)
        by_rack = self._rack_by_rack(shape, idle, occupants)
        for chosen in (*by_rack, *covers, *in_pods):
            yield from self._evict(shape, idle, chosen)

    def _one_by_one(
        self, servers: int, segment: int, counts: list[int], occupants: list[Occupant]
    ) -> list[Occupant]:
        """Each time the one that adds most room for its cost. `counts` is of idle ones, by rack."""
        freed = [Counter(self._rack_of[server] for server in each.servers) for each in occupants]
        in_rack = defaultdict[int, list[int]](list)
        for at, racks in enumerate(freed):
            for rack in racks:
                in_rack[rack].append(at)
        missing = servers - int(whole_segments(np.array(counts), segment).sum())

        def added(at: int) -> int:
            more = ((counts[rack] % segment + n) // segment for rack, n in freed[at].items())
            return segment * sum(more)

        def price(at: int) -> float:
            worth = (1 - ODD) * added(at) + ODD * len(occupants[at].servers)
            return occupants[at].cost_s / min(worth, missing)

        heap = sorted((price(at), at) for at in range(len(occupants)) if missing > 0)
        chosen = dict[int, Occupant]()
        while heap and missing > 0:
            old, at = heapq.heappop(heap)
            if at in chosen:
                continue
            if (new := price(at)) > old:
                heapq.heappush(heap, (new, at))
                continue
            chosen[at], missing = occupants[at], missing - added(at)
            for rack, count in freed[at].items():
                counts[rack] += count
            if segment > 1 and missing > 0:  # its neighbours may now complete one
                for other in {other for rack in freed[at] for other in in_rack[rack]}:
                    heapq.heappush(heap, (price(other), other))
        return list(chosen.values()) if missing <= 0 else []

    def _evict(
        self, shape: Shape, idle: Sequence[list[int]], occupants: list[Occupant]
    ) -> Iterator[Eviction]:
        """Place the job as if these had left, and spare those that are not in its way after all."""
        offered = [list(servers) for servers in idle]
        for occupant in sorted(occupants, key=lambda each: -len(each.servers)):
            for server in occupant.servers:
                offered[self._rack_of[server]].append(server)
        if sum(map(len, offered)) < shape.job.servers:
            return
        with self._network.without(job.request.name for each in occupants for job in each.jobs):
            if (place := self._place(shape, offered)) is None:
                return
        taken = set(place.servers)
        needed = [each for each in occupants if not taken.isdisjoint(each.servers)]
        if len(needed) == len(occupants):
            yield Eviction(place.draft, place.servers, occupants, place.cost_s)
        else:
            yield from self._evict(shape, idle, needed)

    def _place(self, shape: Shape, offered: list[list[int]]) -> Spared | None:
        if sparer := self._selector.sparer:
            return sparer.draft(shape, offered, self._selector.window.now_s)
        holes = self._placer.holes(np.array([len(servers) for servers in offered]))
        if not (drafts := self._placer.drafts(shape, holes, 2)):
            return None
        return Spared(drafts[0], tuple(drafts[0].servers(offered)), 0.0)

    def _pod_by_pod(
        self, servers: int, idle: Sequence[list[int]], occupants: list[Occupant]
    ) -> list[list[Occupant]]:
        """The cheapest sets that would free enough of one pod."""
        if not (pod_of := self._network.cluster.pod_of):
            return []
        by_pod, missing = defaultdict[int, list[Occupant]](list), [servers] * (max(pod_of) + 1)
        for pod, own in zip(pod_of, idle, strict=True):
            missing[pod] -= len(own)
        pod_of_server = self._network.core.fabric.rack_of
        for occupant in occupants:
            pods = pod_of_server[list(occupant.servers)]
            if len(pods) == 1 or (pods == pods[0]).all():
                by_pod[pods[0]].append(occupant)
        covers = (each for pod, own in by_pod.items() for each in _covers(own, missing[pod]))
        return sorted(covers, key=lambda chosen: sum(each.cost_s for each in chosen))[:POD_COVERS]

    def _rack_by_rack(
        self, shape: Shape, idle: Sequence[list[int]], occupants: list[Occupant]
    ) -> Iterator[list[Occupant]]:
        by_rack: dict[int, list[Occupant]] = defaultdict(list)
        for occupant in sorted(occupants, key=lambda each: each.cost_s / len(each.servers)):
            own = {self._rack_of[server] for server in occupant.servers}
            if len(own) == 1 and len(local := by_rack[own.pop()]) < MOST_IN_A_RACK:
                local.append(occupant)
        listed = [(rack, each) for rack, local in by_rack.items() for each in local]
        racks = np.array([rack for rack, _ in listed], np.int64)
        sizes = np.array([len(each.servers) for _, each in listed], np.int64)
        costs = np.array([each.cost_s for _, each in listed], np.float64) / shape.job.run_s
        counts = np.array([len(servers) for servers in idle])
        offered = counts + np.bincount(racks, sizes, len(counts)).astype(np.int64)
        if offered.sum() < shape.job.servers:
            return
        holes = self._placer.holes(offered)._replace(hole_price=0.0, misalignment=0.0)
        most = min(shape.job.servers, int(offered.max()))
        price, stopped = _cheapest_stops(counts, racks, sizes, costs, most)
        for draft in self._placer.drafts(shape, holes, 1, price[holes.rack]):
            yield [
                occupant
                for rack, taken in zip(draft.racks.tolist(), draft.pieces.tolist(), strict=True)
                for index, occupant in enumerate(by_rack[rack])
                if stopped[rack, taken] >> index & 1
            ]


@compiled
def _cheapest_stops(
    idle: Ints, racks: Ints, sizes: Ints, costs: Floats, most: int
) -> tuple[Floats, Ints]:
    """[rack, servers]: the least that it costs to have so many, and a bit for each one stopped."""
    price, stopped = np.zeros((len(idle), most + 1)), np.zeros((len(idle), most + 1), np.int64)
    for rack in range(len(idle)):
        price[rack, idle[rack] + 1 :] = math.inf
    seen = np.zeros(len(idle), np.int64)
    for occupant, rack in enumerate(racks):
        for servers in range(most, 0, -1):
            rest = max(0, servers - sizes[occupant])
            if price[rack, rest] + costs[occupant] < price[rack, servers]:
                price[rack, servers] = price[rack, rest] + costs[occupant]
                stopped[rack, servers] = stopped[rack, rest] | 1 << seen[rack]
        seen[rack] += 1
    return price, stopped


def _covers(occupants: list[Occupant], missing: int) -> Iterator[list[Occupant]]:
    """Sets that free enough servers: the cheapest that does so alone, and the closest fit."""
    if missing <= 0:
        return
    if enough := [each for each in occupants if len(each.servers) >= missing]:
        yield [min(enough, key=lambda each: each.cost_s)]
    chosen, left = [], sorted(occupants, key=lambda each: (len(each.servers), -each.cost_s))
    while missing > 0 and left:
        fitting = bisect_right(left, missing, key=lambda each: len(each.servers))
        chosen.append(left.pop(max(0, fitting - 1)))
        missing -= len(chosen[-1].servers)
    if missing <= 0 and len(chosen) > 1:
        yield chosen
