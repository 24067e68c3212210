"""The most that a job's measured flows can be putting on a cable.

`model.flows` gives the likeliest loads, and spreads a flow whose path is not known. Here such a
flow counts in full on every link that it might take, so that traffic is never taken for a fault.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

from hocket.model.cluster import Cluster
from hocket.model.detours import links_of
from hocket.model.job import Outflows
from hocket.model.messages import Peer
from hocket.model.topology import DOWN, UP, Link

MOST_FLOWS = 50_000  # that are gone through one by one

_Side = tuple[int, bool, int]  # a rack or a pod, whether it is a pod, and a direction


class Crossings:
    """In units of what the job's mean server sends."""

    def __init__(self, cluster: Cluster, peers: Sequence[Peer], seen: Sequence[Outflows]) -> None:
        self._topology = cluster.topology
        self._known = defaultdict[int, float](float)  # by link
        self._unknown = defaultdict[_Side, float](float)
        self.mean_sent = sum(one.sent for one in seen if one.destinations) / len(peers)
        is_whole = len(seen) == len(peers) and self.mean_sent > 0
        spread = float(len(peers))
        if is_whole and sum(len(one.destinations) for one in seen) <= MOST_FLOWS:
            spread = sum(self._add(cluster, one) for one in seen)
        sizes = Counter(side for peer in peers for side in ((peer.rack, False), (peer.pod, True)))
        for (lower, is_core), size in sizes.items():
            for way in (UP, DOWN) if size < len(peers) else ():
                self._unknown[lower, is_core, way] += spread * size / len(peers)

    def seen_on(self, cable: Link) -> float:
        return sum(self._known.get(link, 0.0) for link in links_of(self._topology, cable))

    def most_on(self, cable: Link) -> list[float]:
        """On its link up, and on its link down."""
        return [
            self._known.get(link, 0.0) + self._unknown.get((cable.lower, cable.is_core, way), 0.0)
            for way, link in enumerate(links_of(self._topology, cable))
        ]

    def _add(self, cluster: Cluster, one: Outflows) -> float:
        """Returns what it sends to servers that it does not list."""
        topology, weight, here = self._topology, one.sent / self.mean_sent, one.source
        for there, share, path in zip(one.destinations, one.shares, one.spines, strict=True):
            racks = cluster.rack_of[here], cluster.rack_of[there]
            if racks[0] == racks[1]:
                continue
            for link in topology.links_on(*racks, max(path, 0)):
                if path >= 0:
                    self._known[link] += share * weight
                else:
                    lower, _, way, is_core = topology.link(link)
                    self._unknown[lower, is_core, way] += share * weight
        return weight * max(0.0, 1 - sum(one.shares)) if one.destinations else 0.0
