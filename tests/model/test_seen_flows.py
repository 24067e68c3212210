import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.flows import describe_outflows, seen_link_shares
from hocket.model.job import Outflows
from hocket.model.mesh import Dimension, mesh_of
from hocket.model.plan import Pin

CLUSTER = Cluster.regular(2, 2, spines=4, routing="probed", hash_known=False, flows_per_pair=4)
SERVERS = 0, 1, 2, 3


def uplinks(shares: dict[int, float], rack: int = 0) -> list[float]:
    return [shares.get(CLUSTER.uplink(rack, spine), 0.0) for spine in range(CLUSTER.spines)]


def test_only_the_part_of_a_mesh_that_crosses_racks_loads_links() -> None:
    mesh = Dimension(2, "ring", 0.2), Dimension(2, "all_to_all", 0.8)
    assert uplinks(seen_link_shares(CLUSTER, SERVERS, mesh, (), ())) == pytest.approx([0.1] * 4)
    turned = seen_link_shares(CLUSTER, (0, 2, 1, 3), mesh, (), ())
    assert uplinks(turned) == pytest.approx([0.4] * 4)


def test_a_pairs_flows_take_its_pins_in_turn_or_are_hashed_apart() -> None:
    ring, pins = mesh_of("ring", 2), [Pin(0, 2, (3, 1, 0))]
    assert uplinks(seen_link_shares(CLUSTER, (0, 2), ring, pins, ())) == [0.25, 0.25, 0, 0.5]
    known = replace(CLUSTER, hash_known=True)
    hashed = [known.hashed_spine(0, 2, flow) for flow in range(4)]
    expected = [hashed.count(spine) / 4 for spine in range(4)]
    assert uplinks(seen_link_shares(known, (0, 2), ring, (), ())) == expected


def test_measured_flows_count_by_spine_and_by_how_much_their_server_sends() -> None:
    seen = Outflows(0, (2, 2), (0.75, 0.25), (0, 1), 300), Outflows(2, (0,), (1.0,), (3,), 100)
    shares = seen_link_shares(CLUSTER, (0, 2), (), (), seen)
    assert (uplinks(shares), uplinks(shares, 1)) == ([1.125, 0.375, 0, 0], [0, 0, 0, 0.5])


def test_what_a_list_leaves_out_is_spread_over_all_peers() -> None:
    seen = [Outflows(server, (server ^ 1,), (0.25,), (-1,)) for server in SERVERS]
    assert uplinks(seen_link_shares(CLUSTER, SERVERS, (), (), seen)) == pytest.approx([0.25] * 4)
    assert "1 group of 4, mostly all-to-all" in describe_outflows(CLUSTER, SERVERS, seen)


def test_flows_are_described_once_half_of_the_servers_are_seen() -> None:
    seen = [Outflows(server, (server ^ 1,) * 2, (0.5, 0.5), (0, 1)) for server in SERVERS]
    said = describe_outflows(CLUSTER, (2, 0, 3, 1), seen)
    assert said == "2 groups of 2, between partners; no group is split"
    assert describe_outflows(CLUSTER, SERVERS, seen[:1]) == ""
