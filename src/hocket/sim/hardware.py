"""The condition of each server and link at any moment, which follows from the faults alone."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter

from hocket.model.cluster import Cluster
from hocket.sim.faults import Fault


class Hardware:
    """Faults of one part may overlap. The worst then counts."""

    def __init__(self, cluster: Cluster, faults: Iterable[Fault]) -> None:
        self._racks = cluster.servers_by_rack()
        self._by_server = defaultdict[int, list[Fault]](list)  # with those of its rack
        self._by_link = defaultdict[tuple[int, int], list[Fault]](list)
        for fault in sorted(faults, key=attrgetter("out_s")):
            if fault.link:
                self._by_link[fault.link].append(fault)
            for server in self.servers_of(fault):
                self._by_server[server].append(fault)

    def servers_of(self, fault: Fault) -> Sequence[int]:
        if fault.server is not None:
            return (fault.server,)
        return () if fault.link or fault.rack is None else self._racks[fault.rack]

    def faults_of(self, servers: Iterable[int]) -> Iterator[Fault]:
        for server in self._by_server.keys() & servers:
            yield from self._by_server[server]

    def compute_speed(self, servers: Iterable[int], at_s: float) -> float:
        """That of the slowest."""
        return min((f.speed for f in self.faults_of(servers) if f.is_sick(at_s)), default=1.0)

    def link_speed(self, link: tuple[int, int], at_s: float) -> float:
        if any(fault.is_out(at_s) for fault in self._by_link[link]):
            return 0.0
        return min((f.speed for f in self._by_link[link] if f.is_sick(at_s)), default=1.0)

    def out_s(self, servers: Iterable[int], from_s: float, to_s: float) -> float:
        """The server-seconds for which these were out between two moments."""
        total_s = 0.0
        for server in self._by_server.keys() & servers:
            counted_until_s = -math.inf
            for fault in self._by_server[server]:
                since_s = max(fault.out_s, from_s, counted_until_s)
                total_s += max(0.0, min(fault.back_s, to_s) - since_s)
                counted_until_s = max(counted_until_s, fault.back_s)
        return total_s
