import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.model.mesh import Dimension
from hocket.model.plan import Plan
from hocket.model.planning import JobView, Replan, SiteView
from hocket.planner.policies.cassini import AffinityGraph, Arc, Cassini, best_rotations, link_shares
from tests.planner.views import (
    gone,
    queued,
    server_is,
)
from tests.sim import reference

HALF = Arc(360, 180, 1.0)


def test_the_papers_loops_of_40_and_60_ms_fit_after_a_turn_of_10_ms() -> None:
    score, shifts_ms = best_rotations((Arc(40, 10, 1.0), Arc(60, 10, 1.0)))
    assert score == 1
    assert (shifts_ms[1] - shifts_ms[0]) % 20 == pytest.approx(10)


def test_the_score_is_one_less_the_mean_excess() -> None:
    score, _ = best_rotations((Arc(360, 270, 0.75), Arc(360, 270, 0.75)))
    assert score == pytest.approx(1 - 0.5 * 0.5)


def test_the_walk_keeps_every_links_shifts_on_a_tree_and_refuses_a_cycle() -> None:
    graph = AffinityGraph()
    for job, links in {"a": [0], "b": [0, 1, 2], "c": [1, 2, 3], "d": [3]}.items():
        graph.add(job, dict.fromkeys(links, HALF))
    assert graph.walk("c") == {"a": 0, "b": 180, "c": 0, "d": 180}
    graph.remove("d")
    graph.add("d", {0: HALF, 3: HALF})
    assert graph.walk("c") is None


def test_a_declared_mesh_loads_the_links_that_its_flows_hash_to() -> None:
    cluster, servers = Cluster.regular(3, 2, spines=4, flows_per_pair=3), [0, 2, 4, 1, 3, 5]
    mesh = Dimension(2, "chain", 0.1), Dimension(3, "all_to_all", 0.9)
    expected = reference.link_shares(cluster, servers, mesh, ())
    assert link_shares(cluster, servers, mesh) == pytest.approx(expected)


def request(name: str, loop_ms: float) -> JobView:
    return queued(Request(name, 24, declared=Profile(loop_ms, 0.45, 400)))


def test_a_job_is_placed_beside_the_neighbour_it_fits_and_takes_turns_until_that_goes() -> None:
    planner = Cassini(Cluster.regular(5, 2, oversubscription=2))
    planner.tell(server_is(3, usable=False))
    for name, loop_ms in {"odd": 500, "even": 360}.items():
        planner.tell(request(name, loop_ms))
    planner.decide(0)
    planner.tell(server_is(3, usable=True))
    planner.tell(request("new", 360))
    planner.decide(1)

    assert planner.running["new"].placement.servers == (8, 9, 7)
    new, even = (planner.running[name].plan.turns for name in ("new", "even"))
    assert new and even
    assert (new.period_ms, new.slip_ms) == (360, 18)
    assert 162 <= (new.shift_ms - even.shift_ms) % 360 <= 198

    planner.tell(SiteView(timing=False))
    assert [decision.plan for decision in planner.decide(2) if isinstance(decision, Replan)] == [
        Plan(),
        Plan(),
    ]
    planner.tell(SiteView(timing=True))
    planner.decide(3)
    planner.tell(gone("even", 4))
    assert planner.decide(4) == [Replan("new", Plan(), Profile(360, 0.45, 400))]
