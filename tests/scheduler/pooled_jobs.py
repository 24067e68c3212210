"""Random jobs for a site with two pools."""

from random import Random

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec

POOLS = Pool("big", 8, 400.0), Pool("small", 4, 200.0)


def in_any_pool(spec: JobSpec, cluster: Cluster, random: Random) -> JobSpec:
    """Cut down to fit. Half exclude servers, often as many as they can, and some of other pools."""
    name = random.choice([None, "big", "small", "small"])
    pool = cluster.pool(name)
    own = [server for server in range(cluster.servers) if cluster.pool_of(server) == pool]
    servers = min(len(own), cluster.servers_for(spec.accelerators))
    spare = len(own) - servers
    excluded = random.sample(own, random.choice([0, 0, random.randint(0, spare), spare]))
    if random.random() < 0.1:
        excluded += (server for server in range(cluster.servers) if server not in own)
    return replace(
        spec,
        accelerators=min(spec.accelerators, servers * pool.accelerators_per_server),
        pool=name,
        exclude=",".join(map(cluster.server_name, excluded)) or None,
    )
