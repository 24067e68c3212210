from collections import defaultdict

import pytest

from hocket.model.cluster import Cluster, Routing
from hocket.model.mesh import Dimension, Mesh, mesh_of
from hocket.model.plan import Pin
from hocket.sim.network.routing import Router
from tests.sim import reference

SERVERS = [3, 7, 42, 99, 100, 512, 999, 1000, 1001, 9999, 10_000, 11_999]
PINS = (Pin(999, 1000, (0,)), Pin(99, 100, (6, 2, 3)), Pin(3, 11_999, (1, 4)))
MESHES = [
    mesh_of("ring", 12),
    mesh_of("grid", 12, 1),
    mesh_of("grid", 12, 4),
    mesh_of("all_to_all", 12),
    mesh_of("tree", 12),
    (Dimension(3, "chain", 0.05), Dimension(2, "tree", 0.2), Dimension(2, "all_to_all", 0.75)),
]


@pytest.mark.parametrize("flows_per_pair", [1, 8])
@pytest.mark.parametrize("routing", ["hashed", "probed", "sprayed"])
@pytest.mark.parametrize("mesh", MESHES)
def test_flows_as_arrays_are_the_flows_one_by_one(
    routing: Routing, mesh: Mesh, flows_per_pair: int
) -> None:
    cluster = Cluster.regular(480, 25, spines=7, routing=routing, flows_per_pair=flows_per_pair)
    router = Router(cluster)
    flows = router.flows(SERVERS, mesh, PINS)
    loaded = {link: share for link, share in enumerate(router.link_shares(flows)) if share}
    assert loaded == pytest.approx(reference.link_shares(cluster, SERVERS, mesh, PINS))

    expected: dict[tuple[int, int, int], float] = defaultdict(float)
    for source, destination, spine, share in reference.flows(cluster, SERVERS, mesh, PINS):
        expected[source, destination, spine] += share
    reported = [
        ((one.source, destination, spine), share * one.sent)
        for one in flows.outflows()
        for destination, share, spine in zip(one.destinations, one.shares, one.spines, strict=True)
    ]
    assert len(reported) == len(expected)
    assert dict(reported) == pytest.approx(expected)


@pytest.mark.parametrize(("experts", "listed"), [(100, 100), (200, 128)])
def test_a_server_with_too_many_flows_lists_its_heaviest_peers_without_spines(
    experts: int, listed: int
) -> None:
    cluster = Cluster.regular(16, 25, spines=8, flows_per_pair=8)
    mesh = Dimension(2, "ring", 0.2), Dimension(experts, "all_to_all", 0.8)
    first = Router(cluster).flows(range(2 * experts), mesh, ()).outflows()[0]
    assert (len(first.destinations), set(first.spines)) == (listed, {-1})
    assert (first.destinations[0], first.shares[0]) == pytest.approx((experts, 0.2))
    assert sum(first.shares) == pytest.approx(0.2 + 0.8 * (listed - 1) / (experts - 1))
