"""Random jobs for a site with two pools, and for NVLink domains."""

from collections import Counter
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


def in_segments(spec: JobSpec, cluster: Cluster, random: Random) -> JobSpec:
    """Most jobs of several servers get a segment, and are cut down until the racks hold them."""
    pool, segment = cluster.pool(spec.pool), random.choice([1, 2, 2, 3])
    excluded = (spec.exclude or "").split(",")
    by_rack = Counter(
        rack
        for server, rack in enumerate(cluster.rack_of)
        if cluster.pool_of(server) == pool and cluster.server_name(server) not in excluded
    )
    held, servers = sum(n // segment for n in by_rack.values()), pool.servers_for(spec.accelerators)
    if servers == 1 or not (segments := min(held, -(-servers // segment))):
        return spec
    accelerators = segments * segment * pool.accelerators_per_server
    return replace(spec, accelerators=accelerators, segment=segment)


def with_a_range(spec: JobSpec, cluster: Cluster, random: Random) -> JobSpec:
    """Most gangs may then start with as few as half of their segments."""
    step = cluster.pool(spec.pool).accelerators_per_server * spec.segment
    if not 0 < 2 * step <= spec.accelerators or random.random() < 0.25:
        return spec
    least = spec.accelerators - step * random.randint(1, spec.accelerators // step // 2)
    spec = replace(spec, min_accelerators=least, resizable=random.random() < 0.5)
    return replace(spec, size_step=least) if spec.accelerators == 2 * least else spec
