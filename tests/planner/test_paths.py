"""The spines that a job's flows are given, and when jobs are timed without knowing theirs."""

from statistics import mean

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows
from hocket.model.mesh import Mesh, edges, mesh_of, servers_in
from hocket.model.planning import SiteView
from hocket.planner.network.paths import Paths
from hocket.planner.network.routes import measured_flows
from hocket.planner.network.senders import Network
from hocket.planner.traffic.belief import Belief, belief_of
from hocket.planner.traffic.matrix import matrix_of
from tests.planner.driver import LINK_GBPS, Driver, link_shares, loop
from tests.planner.test_traffic import meshes, repeatably, seeds

PAIR = mesh_of("ring", 2)


def sure_of(mesh: Mesh) -> Belief:
    return belief_of({matrix_of(mesh): 1.0}, 32, 0.0)


def chosen(cluster: Cluster, mesh: Mesh, servers: list[int], rate_known: bool = True) -> Paths:
    return Network(cluster).router.chosen(
        LINK_GBPS, sure_of(mesh), np.array(servers), cluster.flows_per_pair, rate_known
    )


@pytest.mark.parametrize("rate_known", [True, False])
def test_the_flows_of_a_pair_that_fill_a_link_each_get_a_spine_each(rate_known: bool) -> None:
    cluster = Cluster.regular(2, 4, spines=4, routing="pinned", flows_per_pair=4)
    pins = chosen(cluster, PAIR, [0, 4], rate_known).pins
    assert {pair: sorted(spines) for pair, spines in pins.items()} == {
        (0, 4): [0, 1, 2, 3],
        (4, 0): [0, 1, 2, 3],
    }


@repeatably
@given(meshes, seeds, st.sampled_from([1, 2, 4]), st.booleans())
def test_pins_overload_no_link_more_than_a_hash_does_on_average(
    mesh: Mesh, seed: int, flows_per_pair: int, rate_known: bool
) -> None:
    cluster = Cluster.regular(4, 32, spines=4, routing="pinned", flows_per_pair=flows_per_pair)
    cluster = replace(cluster, link_gbps=(LINK_GBPS,) * len(cluster.link_gbps))
    random = np.random.default_rng(seed)
    servers = random.permutation(cluster.servers)[: servers_in(mesh)].tolist()

    def fullest(shares: dict[int, float]) -> float:
        """The drawn shares need not add up to 1, as the planner's do."""
        mean_sent = sum(share for _, _, share in edges(mesh)) / len(servers)
        return max([1.0, *(share / mean_sent for share in shares.values())])

    def renumbered() -> list[int]:
        """Other servers of the same racks, for which the hash draws other spines."""
        places = random.permutation(32)
        return [server // 32 * 32 + int(places[server % 32]) for server in servers]

    pins = chosen(cluster, mesh, servers, rate_known).plan_pins()
    hashed = mean(fullest(link_shares(cluster, renumbered(), mesh)) for _ in range(10))
    assert fullest(link_shares(cluster, servers, mesh, pins)) <= hashed + 1e-9


@repeatably
@given(meshes, seeds, st.sampled_from(["hashed", "pinned", "sprayed"]), st.sampled_from([1, 3]))
def test_a_route_that_is_said_to_be_exact_loads_the_links_that_the_fabric_would(
    mesh: Mesh, seed: int, routing: str, flows_per_pair: int
) -> None:
    cluster = replace(Cluster.regular(4, 32, spines=4), routing=routing)
    cluster = replace(cluster, flows_per_pair=flows_per_pair)
    servers = np.random.default_rng(seed).permutation(128)[: servers_in(mesh)].tolist()
    paths, true = chosen(cluster, mesh, servers), np.zeros(len(cluster.link_gbps))
    for link, share in link_shares(cluster, servers, mesh, paths.plan_pins()).items():
        true[link] = share
    lanes = true.reshape(4, -1)[paths.route.racks, : paths.route.sent.shape[1]]
    assert paths.exact
    assert paths.route.sent * lanes.sum() == pytest.approx(lanes * paths.route.sent.sum())


@pytest.mark.parametrize(("flows_per_pair", "timed"), [(1, False), (16, True)])
def test_jobs_on_unseen_spines_take_turns_by_rack_if_their_flows_are_many(
    flows_per_pair: int, timed: bool
) -> None:
    cluster = Cluster.regular(2, 4, spines=4, hash_known=False, flows_seen=False)
    driver = Driver(replace(cluster, flows_per_pair=flows_per_pair))
    driver.adopt("one", (0, 4), loop(500))
    driver.adopt("other", (1, 5), loop(500))
    driver.tell(SiteView(timing=True))
    assert [bool(plan.turns) for plan in driver.plans.values()] == [timed, timed]


@pytest.mark.parametrize(("spine", "exact"), [(3, True), (-1, False)])
def test_a_route_is_exact_once_its_spines_have_been_seen(spine: int, exact: bool) -> None:
    cluster = Cluster.regular(2, 4, spines=4, hash_known=False)
    old = chosen(cluster, PAIR, [0, 4])
    seen = [Outflows(0, (4,), (1.0,), (1,)), Outflows(4, (0,), (1.0,), (spine,))]
    flows = measured_flows([0, 4], seen)
    paths = Network(cluster).router.measured(LINK_GBPS, sure_of(PAIR), old, flows)
    assert not old.exact and paths.exact == exact
    assert not exact or paths.route.spines.tolist() == [1, 3]
