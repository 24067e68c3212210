"""A running site is told of its pods, and grows."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.cli.doctor import _racks
from hocket.model.api import NewServer, PodSettings
from hocket.model.cluster import Cluster
from hocket.model.flows import seen_link_shares
from hocket.model.job import Outflows
from hocket.model.mesh import mesh_of
from hocket.model.messages import Flows, RackChecked
from hocket.model.plan import Pin, Plan
from hocket.model.planning import Replan
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.model.topology import UP, Link
from hocket.scheduler.agents import rack_checks
from hocket.scheduler.api import cluster_views
from hocket.scheduler.api.indexes.racks import Racks
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.commands import AddServer, LinkFound, SetLink, SetPods
from hocket.scheduler.planning.pool_cluster import PoolCluster
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.site.cluster_file import format_cluster, load_cluster
from hocket.site.files import BadFile
from tests.planner.views import link_at
from tests.scheduler.core.driver import Driver

FLAT = Cluster.regular(4, 2, spines=2, routing="probed", hash_known=False)
PODS = FLAT.with_pods((0, 1, 0, 1), 4, 50.0)  # servers 0, 1, 4 and 5 are in pod 0


def marked(site):
    ledger = site.state.ledger
    return {ledger.cluster.link_name(link): gbps for link, gbps in ledger.link_gbps.items()}


def by_name(cluster, values):
    return {cluster.link_name(link): value for link, value in values}


def test_a_job_runs_on_while_its_site_gets_pods():
    site = Driver(FLAT)
    job = site.run(JobSpec(("train",), 24), 0, 4, 2)
    site.decide(Replan(job, Plan(pins=(Pin(0, 4, (1,)), Pin(4, 2, (0,)))), None))
    before = site.state.jobs[job]
    site.do(SetPods(PodSettings((0, 1, 0, 1), 4, 50.0)))
    assert site.state.ledger.cluster == PODS
    assert {0, 2, 4} <= site.state.changes.servers
    after = site.state.jobs[job]
    assert (after.state, after.attempt) == ("running", before.attempt)
    assert (after.version, after.plan.pins) == (before.version + 1, (Pin(0, 4, (1,)),))
    (launch,) = desired(site.state, 2).launches
    assert ([peer.pod for peer in launch.peers], launch.core_switches) == ([0, 0, 1], 4)
    site.do(SetPods(PodSettings((0, 0, 0, 0))))
    assert site.state.ledger.cluster == FLAT


@pytest.mark.parametrize(
    "command",
    [
        SetPods(PodSettings((0, 1, 1))),
        SetPods(PodSettings((0, 2, 2, 0))),
        SetPods(PodSettings((0, 0, 1, 1), 3, 50.0)),
        SetPods(PodSettings((0, 0, 1, 1), 8)),
        AddServer(NewServer("new", 4)),
        AddServer(NewServer("new", 4, pod=3)),
        AddServer(NewServer("new", 0, pod=1)),
        SetLink("pod2>core0", 0),
    ],
)
def test_what_does_not_fit_changes_nothing(command):
    site = Driver(PODS)
    assert site.refusal(command)
    assert (site.state.ledger.cluster, marked(site)) == (PODS, {})


def test_links_keep_their_marks_and_rates_as_the_site_grows():
    site = Driver(PODS)
    site.do(SetLink("core3>pod1", 0), SetLink(PODS.topology.named("rack3>spine1"), 7))
    site.do(AddServer(NewServer("a", 4, 30.0, pod=0)), SetLink("pod0>core1", 5))
    site.do(AddServer(NewServer("b", 5, pod=2)), AddServer(NewServer("c", 5)))
    assert marked(site) == {"core3>pod1": 0, "rack3>spine1": 7, "pod0>core1": 5}
    cluster = site.state.ledger.cluster
    assert cluster.link_gbps == (100.0,) * 16 + (30.0,) * 8 + (50.0,) * 24
    pods = asyncio.run(Racks(Mock(state=site.state)).current()).pods()
    assert [(pod.racks, pod.servers, pod.core_gbps) for pod in pods] == [
        ([0, 2, 4], 5, 155),
        ([1, 3], 4, 200),
        ([5], 2, 200),
    ]
    site.do(SetPods(PodSettings((0, 1, 0, 1, 0, 1), 2, 100.0)))
    assert marked(site) == {"rack3>spine1": 7, "pod0>core1": 5}


def test_what_was_found_of_a_core_link_is_not_held_against_the_pod_that_takes_its_number():
    site, of_rack, of_pod = Driver(PODS), Link(0, 1, UP), Link(1, 3, UP, is_core=True)
    site.do(LinkFound(of_rack, 0.0, 1.0), LinkFound(of_pod, 0.0, 1.0))
    job = site.run(JobSpec(("train",), 16), 0, 2)
    assert set(site.state.jobs[job].latest.detours) == {of_rack, of_pod}
    site.do(SetPods(PodSettings((1, 0, 1, 0))))
    assert [each.cable for each in site.state.ledger.findings] == [of_rack]
    assert site.state.jobs[job].latest.detours == (of_rack,)


def test_each_link_is_found_by_its_name():
    topology = PODS.topology
    assert [topology.named(PODS.link_name(n)) for n in range(32)] == list(range(32))
    assert {topology.named(it) for it in ("rack4>spine0", "rack0>core0", "pod00>core1")} == {None}


def test_a_pool_has_its_share_of_its_pods_links():
    whole = PODS.with_pools([Pool("a", 8, 400), Pool("b", 8, 400)], (0, 0, 0, 0, 0, 0, 1, 1))
    part = PoolCluster(whole, "b")
    assert (part.cluster.pod_of, part.cluster.link_gbps) == ((0,), (100.0,) * 4 + (25.0,) * 8)
    changed = part.fact_within(link_at(whole.topology.named("core2>pod1"), 10))
    assert changed.link_gbps == {part.cluster.topology.named("core2>pod0"): 5}
    assert not part.fact_within(link_at(whole.topology.named("core2>pod0"), 10)).link_gbps


def test_a_flow_between_pods_loads_its_core_or_else_all():
    seen = [Outflows(0, (2,), (1.0,), (3,)), Outflows(2, (0,), (1.0,), (-1,))]
    shares = by_name(PODS, seen_link_shares(PODS, (0, 2), (), (), seen).items())
    there = dict.fromkeys(["rack0>spine1", "pod0>core3", "core3>pod1", "spine1>rack1"], 1)
    back = {name: 0.25 for k in range(4) for name in (f"pod1>core{k}", f"core{k}>pod0")}
    back |= {name: 0.5 for s in range(2) for name in (f"rack1>spine{s}", f"spine{s}>rack0")}
    assert shares == there | back


def test_a_wide_all_to_all_loads_the_core_as_its_pairs_would(monkeypatch):
    job = PODS, range(7), mesh_of("all_to_all", 7), (), ()
    by_pair = seen_link_shares(*job)
    monkeypatch.setattr("hocket.model.flows.MOST_DESTINATIONS", 2)
    assert seen_link_shares(*job) == pytest.approx(by_pair)
    assert len(by_pair) == 32


def test_only_flows_between_pods_name_cores_and_only_until_the_pods_change(monkeypatch):
    monkeypatch.setattr("hocket.scheduler.telemetry.flows.now_s", lambda: 0.0)
    site = Driver(PODS)
    job = site.run(JobSpec(("train",), 24), 0, 4, 2)
    measured = MeasuredFlows(Mock(state=site.state), Mock())
    measured.from_agent(0, Flows(job, 1, Outflows(0, (4,), (1.0,), (3,))))
    measured.from_agent(4, Flows(job, 1, far := Outflows(4, (2,), (1.0,), (3,))))
    site.do(AddServer(NewServer("a", 4, pod=0)))
    measured.changed(site.state.changes)
    assert measured.of(job) == (far,)
    site.do(SetPods(PodSettings((0, 1, 1, 1, 0))))
    measured.changed(site.state.changes)
    assert not measured.of(job)


def test_a_rack_in_the_wrong_pod_is_named():
    state, chain = Driver(PODS).state, rack_checks.Chain()
    truth, answers = replace(PODS, pod_of=(0, 1, 1, 1)), rack_checks.Answers()
    for server in range(8):
        other = chain.question_for(state, server).server
        here, there = truth.place_of(server), truth.place_of(other)
        answers.note(server, RackChecked(other, here[0] != there[0], here[1] != there[1]))
    assert answers.findings(truth).agreeing == 8
    found = answers.findings(PODS).mismatches
    view = Mock(rack_mismatches=[cluster_views._mismatch(state, *each) for each in found])
    first, second = (finding.what for finding in _racks(view))
    assert "a core between server1 and server4, but the cluster file has them in one pod" in first
    assert "no core between server5 and server2" in second


def test_a_file_gives_named_servers_their_pods(tmp_path):
    cluster = replace(PODS, server_names=tuple("abcdefgh"))
    (file := tmp_path / "cluster.toml").write_text(text := format_cluster(cluster))
    assert load_cluster(file) == cluster
    file.write_text(text.replace("core_link_gbps = 50.0", "core_oversubscription = 8"))
    assert load_cluster(file) == cluster
    file.write_text(text.replace("pod = 1\n", "", 1))
    with pytest.raises(BadFile, match="no table gives this rack's pod"):
        load_cluster(file)
    file.write_text(text.replace("pod = 1\n", "pod = 2\n"))
    with pytest.raises(BadFile, match="pod 1 has no racks"):
        load_cluster(file)
