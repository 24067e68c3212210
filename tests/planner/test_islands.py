"""Islands are the largest sets of racks that all reach each other, on sites of any size."""

import tracemalloc
from itertools import combinations, permutations

import numpy as np
import pytest

from hocket.model.topology import Topology
from hocket.planner.islands import islands_of


def islands_on(topology, down):
    return islands_of(
        down[: topology.rack_links].reshape(topology.rack_links_shape),
        down[topology.rack_links :].reshape(topology.core_links_shape),
        np.array(topology.pod_of),
        np.ones(topology.racks, np.int64),
    )


@pytest.mark.parametrize("share_down", [0.1, 0.4])
def test_they_are_those_that_trying_every_set_finds(share_down):
    topology, random = Topology(6, 2, (0, 1, 0, 2, 0, 1), 4), np.random.default_rng(0)
    for _ in range(100):
        down = random.random(topology.links) < share_down
        pairs = {
            pair
            for pair in permutations(range(6), 2)
            for path in range(topology.paths(*pair))
            if not down[list(topology.links_on(*pair, path))].any()
        }
        sets = (set(some) for size in range(2, 7) for some in combinations(range(6), size))
        joined = [some for some in sets if pairs.issuperset(permutations(some, 2))]
        largest = [sorted(some) for some in joined if not any(some < other for other in joined)]
        known = islands.known if (islands := islands_on(topology, down)) else [[True] * 6]
        assert sorted(np.flatnonzero(each).tolist() for each in known) == sorted(largest)


def test_a_rack_that_is_cut_off_costs_no_memory_for_each_pair_of_racks():
    topology = Topology(10_000, 4, tuple(rack // 200 for rack in range(10_000)), 8)
    down = np.zeros(topology.links, np.bool_)
    down[topology.links_of_rack(7)] = True
    tracemalloc.start()
    islands = islands_on(topology, down)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert np.argwhere(~islands.known).tolist() == [[0, 7]]
    assert peak_bytes < topology.racks**2 / 10
