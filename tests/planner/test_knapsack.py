"""The search for pieces, against trying every way, and the short cuts that keep it small."""

from itertools import product

import numpy as np
import pytest

from hocket.planner.placement.knapsack import cheapest_in_pods, cheapest_pieces
from hocket.planner.placement.shortlist import shortlist


def random_costs(draw, holes, most):
    costs = draw.uniform(0, 1, (holes, most + 1))
    costs[:, 0] = 0
    return costs


@pytest.mark.parametrize("seed", range(20))
def test_the_pieces_in_pods_are_the_cheapest(seed):
    draw, first = np.random.default_rng(seed), np.array([0, 2, 3, 5])
    idle = draw.integers(1, 4, 5)
    servers = int(draw.integers(1, idle.sum() + 1))
    costs, pod_costs = random_costs(draw, 5, 3), random_costs(draw, 3, 6)

    def cost(pieces):
        in_pods = np.add.reduceat(pieces, first[:-1])
        return costs[range(5), pieces].sum() + pod_costs[range(3), in_pods].sum()

    ways = (np.array(way) for way in product(*map(range, idle + 1)) if sum(way) == servers)
    found = cheapest_in_pods(costs, idle, first, pod_costs, servers)
    assert found.sum() == servers
    assert cost(found) == pytest.approx(min(map(cost, ways)))


@pytest.mark.parametrize("segment", [1, 4])
@pytest.mark.parametrize("spare", [0, 4, 3000])
def test_a_wide_job_gets_its_servers_however_few_are_to_spare(segment, spare):
    draw = np.random.default_rng(spare)
    idle, costs = draw.integers(1, 33, 1000), random_costs(draw, 1000, 32)
    costs[:, np.arange(33) % segment > 0] = np.inf
    servers = int((idle - idle % segment).sum()) - spare
    pieces = cheapest_pieces(costs, idle, servers)
    assert pieces.sum() == servers
    assert (pieces <= idle).all()
    assert not (pieces % segment).any()


@pytest.mark.parametrize("pods", [1, 200])
@pytest.mark.parametrize("servers", [8, 300, 5000])
def test_the_shortlist_follows_the_job_and_has_room_for_it(pods, servers):
    draw = np.random.default_rng(0)
    idle, pod = draw.integers(0, 8, 4000), draw.integers(pods, size=4000)
    kept = shortlist(pod, idle, draw.uniform(size=4000), servers)
    assert servers <= idle[kept].sum() < 1000 + 3 * servers
    assert (np.diff(pod[kept]) >= 0).all()
