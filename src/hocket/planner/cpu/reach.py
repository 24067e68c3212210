"""Which servers can hold one CPU job together, when links are down."""

import numpy as np

from hocket.model.cluster import Cluster
from hocket.planner.islands import islands_of
from hocket.planner.links import core_link_gbps, rack_link_gbps


def islands_by_server(cluster: Cluster, servers: list[int]) -> list[list[int]]:
    """Empty if no rack is cut off. A rack that is on no island counts as one of its own."""
    racks = np.array(cluster.rack_of)[servers]
    islands = islands_of(
        rack_link_gbps(cluster.topology, cluster.link_gbps) == 0,
        core_link_gbps(cluster.topology, cluster.link_gbps) == 0,
        np.array(cluster.pod_of or [0] * cluster.racks),
        np.bincount(racks, minlength=cluster.racks),
    )
    if islands is None:
        return []
    by_rack = [np.flatnonzero(on).tolist() or [-1 - n] for n, on in enumerate(islands.known.T)]
    return [by_rack[rack] for rack in racks]
