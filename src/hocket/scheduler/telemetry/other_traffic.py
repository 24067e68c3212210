"""What servers send and receive beside their jobs' flows. Every replica keeps a copy.

Nothing says where it goes, so all of it may cross any link above the server.
"""

from collections.abc import Iterable

from hocket.model.detours import OTHER_TRAFFIC_HOLDS_S
from hocket.model.messages import OtherTraffic
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import OtherTrafficSeen, Peers


class OtherLoads:
    def __init__(self, log_follower: LogFollower, peers: Peers) -> None:
        self._log_follower, self._peers = log_follower, peers
        self._latest: dict[int, tuple[float, OtherTraffic]] = {}  # by server, with its uptime
        self._unshared: dict[int, OtherTraffic] = {}

    def from_agent(self, server: int, traffic: OtherTraffic) -> None:
        self._unshared[server] = traffic
        self.from_peer([(server, traffic)])

    def from_peer(self, seen: Iterable[tuple[int, OtherTraffic]]) -> None:
        now_s = self._log_follower.state.ledger.uptime_s
        self._latest |= {server: (now_s, traffic) for server, traffic in seen}

    def share(self) -> None:
        if self._unshared:
            self._peers.broadcast(OtherTrafficSeen(list(self._unshared.items())))
            self._unshared = {}

    def gbps(self, servers: Iterable[int]) -> tuple[float, float]:
        """Up from these servers, and down to them."""
        since_s = self._log_follower.state.ledger.uptime_s - OTHER_TRAFFIC_HOLDS_S
        known = filter(None, map(self._latest.get, servers))
        fresh = [traffic for told_s, traffic in known if told_s > since_s]
        return sum(it.sent_gbps for it in fresh), sum(it.received_gbps for it in fresh)
