"""The planner's picture of the links, held against the model that the simulator uses."""

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster, Routing
from hocket.model.job import Pattern, Profile, Request
from hocket.model.mesh import mesh_of
from hocket.model.planning import Policy, Running
from hocket.planner.network.collisions import cost_of, meet_in_rack
from hocket.planner.network.fabric import fabric_of, hashed_spine
from hocket.planner.network.senders import Network
from tests.planner.driver import LINK_GBPS, Driver, link_shares, loop, new_estimator, one_spine
from tests.planner.views import (
    adopted,
    link_at,
    queued,
    server_is,
)


def test_the_compiled_hash_is_the_fabrics() -> None:
    cluster = Cluster.regular(480, 25, spines=8)
    fabric = fabric_of(cluster)
    random = np.random.default_rng(0)
    for source, destination in (12_000 ** random.random((500, 2))).astype(int).tolist():
        for flow in range(4):
            ends = source, destination, flow
            assert hashed_spine(fabric, *ends) == cluster.hashed_spine(*ends)


def loads(driver: Driver, pattern: Pattern, stages: int = 1) -> dict[int, float]:
    total: dict[int, float] = {}
    for name, placement in driver.placements.items():
        pins = driver.plans[name].pins
        mesh = mesh_of(pattern, len(placement.servers), stages)
        shares = link_shares(driver.cluster, placement.servers, mesh, pins)
        for link, share in shares.items():
            total[link] = total.get(link, 0.0) + share
    return total


def sending(
    name: str, servers: int, pattern: Pattern, profile: Profile, stages: int = 1
) -> Request:
    return Request(name, 8 * servers, declared=profile, mesh=mesh_of(pattern, servers, stages))


def open_servers(driver: Driver, usable: set[int]) -> None:
    driver.tell(*(server_is(s, s in usable) for s in range(driver.cluster.servers)))


@pytest.mark.parametrize("routing", ["hashed", "pinned"])
def test_rings_through_the_same_racks_find_spines_of_their_own(routing: Routing) -> None:
    driver = Driver(Cluster.regular(2, 24, spines=6, oversubscription=4, routing=routing))
    for job in range(4):
        open_servers(driver, {rack * 24 + job * 6 + n for rack in range(2) for n in range(6)})
        driver.tell(queued(sending(f"ring{job}", 12, "ring", loop(300 * 1.4**job))))
    assert len(driver.placements) == 4
    assert max(loads(driver, "ring").values()) == 1


def test_a_grid_is_cut_between_its_columns() -> None:
    driver = Driver(Cluster.regular(2, 8))
    driver.tell(queued(sending("grid", 16, "grid", loop(500), stages=2)))
    assert max(loads(driver, "grid", stages=2).values()) == 1  # between its rows it would be 4


def test_an_all_to_all_job_is_spread_where_packing_would_overload_its_links() -> None:
    driver = Driver(Cluster.regular(12, 16, spines=4, routing="sprayed"))
    profile = Profile(500, 0.6, 300)
    driver.tell(queued(sending("experts", 32, "all_to_all", profile)))
    packed = link_shares(driver.cluster, range(32), mesh_of("all_to_all", 32))
    assert max(loads(driver, "all_to_all").values()) < 0.7 * max(packed.values())


def test_pinned_flows_leave_a_link_that_goes_down() -> None:
    driver = Driver(Cluster.regular(2, 4, spines=2, oversubscription=2, routing="pinned"))
    driver.tell(queued(sending("ring", 8, "ring", loop(500))))
    link = min(loads(driver, "ring"))
    driver.tell(link_at(link, 0.0))
    assert link not in loads(driver, "ring")


def test_a_new_planner_moves_the_flows_that_the_last_left_on_a_dead_link() -> None:
    old = Driver(Cluster.regular(2, 4, spines=2, oversubscription=2, routing="pinned"))
    old.tell(queued(request := sending("ring", 8, "ring", loop(500))))
    link, new = min(loads(old, "ring")), Driver(old.cluster)
    ring = adopted(request, old.placements["ring"], 0, old.plans["ring"], request.declared)
    new.tell(link_at(link, 0.0), ring)
    assert link not in loads(new, "ring")


def test_a_job_is_split_finely_rather_than_across_a_rack_that_is_cut_off() -> None:
    driver, one_a_rack = Driver(Cluster.regular(9, 8, spines=4)), range(8, 72, 8)
    driver.tell(*(server_is(server, server in one_a_rack) for server in range(7, 72)))
    driver.tell(*(link_at(driver.cluster.uplink(0, spine), 0.0) for spine in range(4)))
    driver.tell(queued(Request("wide", 64)))
    assert set(driver.placements["wide"].servers) == set(one_a_rack)


@pytest.mark.parametrize("policy", ["hocket", "best-fit", "first-fit", "switches", "cassini"])
def test_a_rack_behind_a_dead_link_gets_only_jobs_that_stay_inside_it(policy: Policy) -> None:
    driver = Driver(one_spine(3, 2), policy)
    driver.tell(link_at(driver.cluster.uplink(0, 0), 0.0))
    driver.tell(queued(Request("wide", 32, declared=loop(500))))
    assert set(driver.placements["wide"].servers) == {2, 3, 4, 5}
    driver.end("wide")
    driver.adopt("half", (2, 4), None)
    assert driver.tell(queued(Request("three", 24))) == []


def test_two_free_jobs_are_expected_to_lose_f_squared() -> None:
    driver = Driver(one_spine(2, 2))
    driver.adopt("one", (0, 2), loop(500))
    driver.adopt("other", (1, 3), loop(1300))
    why = driver.planner.explain("one")
    assert isinstance(why, Running)
    assert 1 / (1 - why.free_loss) == pytest.approx(1 + 0.45**2)
    assert why.neighbours == dict.fromkeys(range(4), ("other",))


def test_where_the_hash_is_unknown_every_flow_between_racks_is_pinned() -> None:
    driver = Driver(Cluster.regular(2, 4, spines=2, routing="pinned", hash_known=False))
    driver.tell(queued(sending("all", 8, "all_to_all", loop(500))))
    assert len(driver.plans["all"].pins) == 2 * 4 * 4


@pytest.mark.parametrize("hash_known", [True, False])
def test_a_job_too_large_to_pin_is_taken_to_load_its_racks_links_evenly(hash_known: bool) -> None:
    cluster = Cluster.regular(13, 5, spines=4, routing="pinned", hash_known=hash_known)
    network, request = Network(cluster), sending("all", 65, "all_to_all", loop(500))
    belief = new_estimator(cluster).belief(request)
    paths = network.router.chosen(
        LINK_GBPS, belief, np.arange(65), network.fabric.flows_per_pair, rate_known=True
    )
    shares = link_shares(replace(cluster, routing="sprayed"), range(65), request.mesh)
    sent = dict(enumerate(paths.route.sent.ravel() * cluster.link_gbps[0] / LINK_GBPS))
    assert not paths.pins and sent == pytest.approx(shares)


def test_under_an_unknown_hash_a_meeting_costs_its_chance() -> None:
    """Two rings meet if they draw one spine of four on the way up, or one on the way down."""
    cluster = Cluster.regular(2, 4, spines=4, oversubscription=1, hash_known=False)
    network, request = Network(cluster), sending("ring", 2, "ring", loop(500))
    estimator = new_estimator(cluster)
    job, belief = estimator.features(request), estimator.belief(request)
    paths = network.router.expected(
        job.gbps, belief, np.array([0, 4]), network.fabric.flows_per_pair, {}
    )
    network.add("first", job, belief, paths, None)
    job = job._replace(run_s=0.0)
    cost = cost_of(
        job,
        meet_in_rack(
            network.fabric,
            network.loads,
            job,
            belief.curves[0, 1],
            0,
            1,
            network.fabric.flows_per_pair,
        ),
    )
    slower = (1 - 0.75**2) * 0.45**2
    assert cost.suffered == pytest.approx(2 * slower / (1 + slower))
