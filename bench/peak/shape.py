"""The full site's servers, pods, pools and relays."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from bench.scale.rig import ACCELERATORS, SERVERS_PER_RACK
from bench.scale.wide import MOST_SERVERS
from hocket.model.cluster import Cluster
from hocket.model.pool import DEFAULT_POOL, Pool
from hocket.site.cluster_file import format_cluster
from hocket.site.config import Site
from hocket.site.create import create_site, local_relays, local_replicas

FULL_SIZE = 100_000
PEOPLE = [f"user{number:03}" for number in range(2000)]  # the first are those who submit
REPLICAS = 3
SERVERS_A_RELAY = 8000
SERVERS_A_POD = 512
CORES, CORE_OVERSUBSCRIPTION, NIC_GBPS = 32, 7, 400
SERVER_CORES, SERVER_GIB = 96, 1024.0
HALL = 8000  # servers that lose power together
SECOND_POOL, IN_SECOND_POOL = "older", 4000
MOST_IN_A_FLEET = 4200


class Shape(NamedTuple):
    """A site under the full size has everything in proportion."""

    servers: int

    def scaled(self, at_full_size: int) -> int:
        return at_full_size * min(self.servers, FULL_SIZE) // FULL_SIZE

    @property
    def relays(self) -> int:
        return max(3, self.servers // SERVERS_A_RELAY)

    @property
    def wide(self) -> int:
        return self.scaled(MOST_SERVERS)

    @property
    def hall(self) -> range:
        first = self.servers * 2 // 5
        return range(first, first + self.scaled(HALL))

    @property
    def in_a_rack(self) -> int:
        return 32 if self.servers % SERVERS_PER_RACK else SERVERS_PER_RACK

    @property
    def pools(self) -> dict[str, range]:
        """The second has the last racks."""
        racks = math.ceil(self.scaled(IN_SECOND_POOL) / self.in_a_rack)
        first = self.servers - racks * self.in_a_rack
        return {DEFAULT_POOL: range(first), SECOND_POOL: range(first, self.servers)}

    def cluster(self) -> Cluster:
        in_a_rack = self.in_a_rack
        racks, in_a_pod = self.servers // in_a_rack, SERVERS_A_POD // in_a_rack
        cluster = Cluster.regular(racks, in_a_rack, spines=8, hash_known=False, oversubscription=1)
        cluster = cluster.with_pools(
            [Pool(it, ACCELERATORS, NIC_GBPS, "", SERVER_CORES, SERVER_GIB) for it in self.pools],
            [number for number, servers in enumerate(self.pools.values()) for _ in servers],
        )
        if racks <= in_a_pod:
            return cluster
        gbps = in_a_pod * in_a_rack * NIC_GBPS / CORE_OVERSUBSCRIPTION / CORES
        return cluster.with_pods([rack // in_a_pod for rack in range(racks)], CORES, gbps)

    def fleets(self, servers: Iterable[int]) -> list[list[int]]:
        """Where they can, a fleet's agents prefer the same relay, which makes for long batches."""
        count = math.ceil(len(servers := list(servers)) / MOST_IN_A_FLEET)
        count = count if count < self.relays else math.ceil(count / self.relays) * self.relays
        return [[server for server in servers if server % count == n] for n in range(count)]

    def create(self, folder: Path) -> Site:
        """The fleets issue their own servers' credentials, side by side."""
        replicas, relays = local_replicas(REPLICAS), local_relays(self.relays)
        site = create_site(folder, Cluster.regular(1, 1), replicas, users=PEOPLE, relays=relays)
        site.cluster_file.write_text(format_cluster(self.cluster()))
        return site
