"""A pool in racks of its own is planned exactly as a cluster of its own would be."""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Profile, Request
from hocket.model.plan import Pin, Placement, Plan
from hocket.model.planning import (
    FlowsMeasured,
    RecipeLearned,
    Replan,
    Running,
    Start,
)
from hocket.scheduler.planning.pool_cluster import PoolCluster
from hocket.scheduler.planning.pools import planner_for
from tests.planner.views import (
    adopted,
    gone,
    link_at,
    queued,
    server_is,
)
from tests.scheduler.pooled_jobs import POOLS


def cluster_of(racks: int) -> Cluster:
    cluster = Cluster.regular(racks, 3, spines=2, oversubscription=12, routing="pinned")
    return replace(cluster, hash_known=False)


def story(cluster: Cluster, racks_before: int) -> Iterator[object]:
    """All that the planner says of the pool `small`, numbered as if that came first."""
    planner, first, first_link = planner_for("hocket", cluster), 3 * racks_before, 4 * racks_before

    def request(name: str, servers: int) -> Request:
        declared = Profile(400, 0.4, 200)
        return Request(name, 4 * servers, declared=declared, recipe="same", pool="small")

    def back(plan: Plan) -> Plan:
        pins = (Pin(pin.source - first, pin.destination - first, pin.spines) for pin in plan.pins)
        return replace(plan, pins=tuple(pins))

    def decide(now_s: float) -> Iterator[object]:
        for each in planner.decide(now_s):
            if isinstance(each, Start):
                yield [server - first for server in each.placement.servers], back(each.plan)
            elif isinstance(each, Replan):
                yield each.job, back(each.plan)
            elif isinstance(each, RecipeLearned):
                assert each.recipe.startswith("small/") == bool(racks_before)
                yield replace(each, recipe=each.recipe.removeprefix("small/"))
        for name in "abc":
            if isinstance(why := planner.explain(name), Running):
                links = {link - first_link: jobs for link, jobs in why.neighbours.items()}
                yield replace(why, neighbours=links)

    one, other = first, first + 3
    pins = Pin(one, other, (1,)), Pin(other, one, (1,))
    at = Placement((one, other), (0, 1, 2, 3))
    planner.tell(adopted(request("a", 2), at, 0.0, Plan(pins=pins), Profile(400, 0.4, 200)))
    planner.tell(server_is(first + 7, usable=False))
    planner.tell(queued(replace(request("b", 4), avoid=(first + 1,))))
    planner.tell(queued(request("c", 2)))
    yield from decide(1.0)
    flows = tuple(Outflows(pin.source, (pin.destination,), (1.0,), pin.spines) for pin in pins)
    planner.tell(FlowsMeasured("a", flows))
    planner.tell(link_at(first_link + 2, 0.0))
    yield from decide(100.0)
    planner.tell(gone("b", 200.0))
    yield from decide(1000.0)


def test_pools_share_a_racks_links_by_what_their_servers_can_send() -> None:
    whole = Cluster.regular(3, 3, oversubscription=1).with_pools(POOLS, [0, 0, 0, 0, 0, 1, 1, 1, 1])
    small = PoolCluster(whole, "small")
    assert small.cluster.link_gbps == (240, 240, 1200, 1200)
    assert small.fact_within(link_at(3, 100)) == link_at(1, 20)
    assert not small.fact_within(link_at(1, 100)).link_gbps


def test_a_pool_decides_as_a_cluster_of_its_own() -> None:
    alone = list(story(cluster_of(3).with_pools(POOLS[1:], ()), racks_before=0))
    beside = list(story(cluster_of(5).with_pools(POOLS, [0] * 6 + [1] * 9), racks_before=2))
    assert beside == alone
    assert any(isinstance(each, Running) and each.neighbours for each in alone)
    assert any(isinstance(each, RecipeLearned) for each in alone)
