from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.model.mesh import edges, mesh_of
from hocket.model.plan import Pin
from hocket.model.planning import Start
from hocket.model.topology import flow_hash
from hocket.planner.placement.choosing import nested_racks, tree_racks
from hocket.planner.policies import make_planner
from hocket.planner.policies.baselines import StandIn
from hocket.sim.network.network import Network
from hocket.sim.network.routing import Router
from hocket.sim.workload import JobSpec
from hocket.site.cluster_file import format_cluster, load_one_pool
from hocket.site.files import BadFile
from tests.planner.views import (
    queued,
)

# Servers 0 to 2 are in pod 0, and 3 to 6 in pod 1. Rack links carry 400 Gbit/s, and core links 100.
SITE = {
    "servers_per_rack": 2,
    "racks_per_pod": 2,
    "pods": [[2, 1], [2, 2]],
    "spines": 2,
    "cores": 4,
    "oversubscription": 1,
    "core_oversubscription": 4,
}


def write(folder, **changes):
    lines = (f"{key} = {value}\n" for key, value in (SITE | changes).items() if value is not None)
    (folder / "cluster.toml").write_text("[cluster]\n" + "".join(lines))
    return folder / "cluster.toml"


@pytest.fixture
def cluster(tmp_path):
    return load_one_pool(write(tmp_path))


def job(name, servers):
    return JobSpec(name, 0, 8 * servers, 10, 1000, 0.5, 400, jitter=0)


def start(planner, name, servers):
    planner.tell(queued(job(name, servers).request(planner.cluster)))
    return next((each for each in planner.decide(0) if isinstance(each, Start)), None)


def test_links_are_as_built_however_many_servers_a_rack_has(cluster):
    assert (cluster.rack_of, cluster.pod_of) == ((0, 0, 1, 2, 2, 3, 3), (0, 0, 1, 1))
    assert cluster.link_gbps == (400,) * 16 + (100,) * 16


def test_the_last_pod_may_be_short_and_the_core_has_defaults(tmp_path):
    file = write(tmp_path, pods=None, racks=3, cores=None, core_oversubscription=None)
    cluster = load_one_pool(file)
    assert (cluster.pod_of, cluster.link_gbps) == ((0, 0, 1), (400,) * 12 + (800,) * 8)


def test_a_written_file_loads_as_the_same_site(cluster, tmp_path):
    cluster = replace(cluster, link_gbps=(*cluster.link_gbps[:-1], 400.0))
    (tmp_path / "again.toml").write_text(text := format_cluster(cluster))
    assert '"core3>pod1" = 400' in text
    assert load_one_pool(tmp_path / "again.toml") == cluster


@pytest.mark.parametrize(
    ("changes", "problem"),
    [
        ({"racks_per_pod": None}, "needs racks_per_pod"),
        ({"servers_per_rack": None}, "as built"),
        ({"racks": 4}, "either this or racks"),
        ({"cores": 3}, "multiple of spines"),
        ({"core_link_gbps": 5}, "either this or core_link_gbps"),
        ({"pods": [[2], [3]]}, "pod 1 has a rack of 3"),
        ({"pods": [[1, 1, 1]]}, "pod 0 has 3 racks"),
        ({"pods": [[1], []]}, ">= 1"),
    ],
)
def test_a_bad_site_is_refused(tmp_path, changes, problem):
    with pytest.raises(BadFile, match=problem):
        load_one_pool(write(tmp_path, **changes))


def test_a_path_has_two_links_within_a_pod_and_four_between_pods(cluster):
    def names(*path):
        return " ".join(map(cluster.link_name, cluster.topology.links_on(*path)))

    assert names(0, 1, 1) == "rack0>spine1 spine1>rack1"
    assert names(0, 2, 3) == "rack0>spine1 pod0>core3 core3>pod1 spine1>rack2"


@pytest.mark.parametrize("routing", ["hashed", "probed", "sprayed"])
def test_the_router_agrees_with_the_topology_flow_by_flow(cluster, routing):
    cluster = replace(cluster, routing=routing, flows_per_pair=3)
    topology, mesh, expected = cluster.topology, mesh_of("all_to_all", 7), Counter()
    for source, destination, share in edges(mesh):
        racks = cluster.rack_of[source], cluster.rack_of[destination]
        paths = range(topology.paths(*racks))
        if (routing, source, destination) == ("probed", 0, 5):
            paths = [3, 2, 3]
        elif routing != "sprayed":
            paths = [flow_hash(source, destination, flow) % len(paths) for flow in range(3)]
        for path in paths if racks[0] != racks[1] else ():
            expected.update(dict.fromkeys(topology.links_on(*racks, path), share / len(paths)))
    router = Router(cluster)
    shares = router.link_shares(router.flows(range(7), mesh, [Pin(0, 5, (3, 2))]))
    assert shares.tolist() == pytest.approx([expected[link] for link in range(topology.links)])


@pytest.mark.parametrize(
    ("routing", "placements", "end_s"),
    [
        ("hashed", [(0, 2)], 10),
        ("hashed", [(0, 3)], 25),  # 400 Gbit/s on one core link: bursts take four times as long
        ("sprayed", [(0, 3)], 10),  # it just fills all four
        ("sprayed", [(0, 3), (2, 5)], 15),  # they share only the core, at half speed
    ],
)
def test_core_links_limit_bursts(cluster, routing, placements, end_s):
    network = Network(replace(cluster, routing=routing), [job("a", 2), job("b", 2)])
    for number, servers in enumerate(placements):
        network.start(number, servers)
    network.run(100)
    assert network.now_s == pytest.approx(end_s)


def test_best_fit_stays_in_the_tightest_pod_that_holds_the_job():
    idle, pod_of = [[0, 1, 2], [10, 11], [20, 21], [30, 31, 32], [40, 41]], [0, 1, 1, 2, 2]
    assert tree_racks(idle, pod_of, 3) == [0, 1, 2]
    assert tree_racks(idle, pod_of, 4) == [10, 11, 20, 21]
    assert tree_racks(idle, pod_of, 5) == [30, 31, 32, 40, 41]


def test_the_stand_in_for_a_loading_planner_keeps_jobs_within_pods(tmp_path):
    planner = StandIn(load_one_pool(write(tmp_path, pods=[[2, 2]] * 3)))
    starts = [start(planner, f"job{n}", servers) for n, servers in enumerate((2, 4, 4, 2))]
    assert [planner.cluster.pods_of(it.placement.servers) for it in starts] == [{0}, {1}, {2}, {0}]


def test_switches_takes_the_tightest_pods_and_waits_for_the_fewest(cluster):
    pods = [[[0]], [[10, 11], [12, 13]], [[20, 21, 22]], [[30], [31]]]
    assert nested_racks(pods, 6, by_racks=False) == [10, 11, 12, 13, 30, 31]
    assert nested_racks(pods, 6, by_racks=True) == [10, 11, 12, 13, 20, 21]
    planner = make_planner("switches", cluster)
    assert start(planner, "a", 2).placement.servers == (0, 1)
    assert start(planner, "b", 2).placement.servers == (3, 4)
    assert start(planner, "c", 3) is None


def test_flows_go_round_a_link_that_is_out_in_both_tiers(cluster):
    router, topology = Router(replace(cluster, flows_per_pair=8)), cluster.topology
    router.link_speeds[0] = 0, 0.5
    shares = router.link_shares(router.flows(range(7), mesh_of("all_to_all", 7), ()))
    carried = {topology.link(link).name: share for link, share in enumerate(shares)}
    assert carried["rack0>spine0"] == carried["spine0>rack0"] == 0
    assert carried["rack0>spine1"] == pytest.approx(2 * 5 / 6)
    assert sum(carried[f"pod0>core{core}"] for core in range(4)) == pytest.approx(3 * 4 / 6)
    assert min(carried["pod0>core1"], carried["pod0>core3"]) > 0.5
    assert router.link_gbps().tolist() == [400, 400, 200, 200] + [400] * 12 + [100] * 16
