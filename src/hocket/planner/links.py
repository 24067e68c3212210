"""The links' capacities as an array."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from hocket.model.topology import Topology


def rack_link_gbps(topology: Topology, link_gbps: Sequence[float]) -> NDArray[np.float64]:
    """[rack, spine, direction]"""
    return np.array(link_gbps[: topology.rack_links], np.float64).reshape(topology.rack_links_shape)


def core_link_gbps(topology: Topology, link_gbps: Sequence[float]) -> NDArray[np.float64]:
    """[pod, core, direction]. A two-tier site is one pod, and nothing leaves by its links."""
    if not topology.cores:
        return np.ones((1, topology.spines, 2))
    return np.array(link_gbps[topology.rack_links :], np.float64).reshape(topology.core_links_shape)
