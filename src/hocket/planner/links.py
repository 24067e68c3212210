"""The links' capacities as an array."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from hocket.model.topology import Topology


def rack_link_gbps(topology: Topology, link_gbps: Sequence[float]) -> NDArray[np.float64]:
    """[rack, spine, direction]"""
    return np.array(link_gbps[: topology.rack_links], np.float64).reshape(topology.rack_links_shape)
