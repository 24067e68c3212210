"""The links' loads of a wide all-to-all are worked out by rack, and not pair by pair."""

import random

import pytest

from hocket.model import flows
from hocket.model.cluster import Cluster
from hocket.model.job import Outflows
from hocket.model.mesh import Dimension, mesh_of

CLUSTER = Cluster.regular(1024, 16, spines=2, hash_known=False)


def test_the_sums_by_rack_agree_with_those_by_pair(monkeypatch):
    mesh = Dimension(2, "ring", 0.2), Dimension(10, "all_to_all", 0.5), Dimension(3, "chain", 0.3)
    servers = random.Random(0).sample(range(100), 60)
    seen = [Outflows(servers[7], (servers[9],), (0.6,), (1,))]
    by_pair = flows.seen_link_shares(CLUSTER, servers, mesh, (), seen)
    monkeypatch.setattr(flows, "MOST_DESTINATIONS", 4)
    assert flows.seen_link_shares(CLUSTER, servers, mesh, (), seen) == pytest.approx(by_pair)


def test_the_widest_all_to_all_loads_every_link_alike():
    shares = flows.seen_link_shares(CLUSTER, range(16_384), mesh_of("all_to_all", 16_384), (), ())
    assert shares == pytest.approx(dict.fromkeys(range(4096), 8 * 16_368 / 16_383))
