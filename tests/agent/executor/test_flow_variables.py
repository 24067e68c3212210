"""How the planner's number of flows reaches a job's library, and when a user's own prevails."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from hocket.agent.executor import flow_variables as module
from hocket.agent.executor.environment import default_variables
from hocket.agent.executor.flow_variables import flow_variables
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.own_address import own_interfaces
from hocket.client.logins import from_here
from hocket.model.batch import Batch
from hocket.model.cluster import Cluster
from hocket.model.flow_settings import INTERFACES, QUEUE_PAIRS, SETTINGS, SOCKETS, THREADS
from hocket.model.messages import Spread, Status
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.api import jobs
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from hocket.site.cluster_file import format_cluster, load_cluster, load_one_pool
from tests.scheduler.core.driver import WHOLE, Driver

SITE = replace(Cluster.regular(2, 1, spines=2, flows_per_pair=2), most_flows_per_pair=16)


@pytest.fixture(autouse=True)
def no_settings(monkeypatch, tmp_path):
    monkeypatch.setattr(module, "SITE_FILE", tmp_path / "nccl.conf")
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in (*SETTINGS, "NCCL_CONF_FILE"):
        monkeypatch.delenv(name, raising=False)


def started(flows, interfaces=("eth0", "eth0"), own=0):
    site = Driver(SITE)
    for server, name in enumerate(interfaces):
        status = Status("again", "boot", f"host{server}", 9000, machine=Machine(interfaces=name))
        site.do(commands.Reported(server, 0, status))
    job = site.submit(JobSpec(("train",), 16, flow_factor=own))
    site.decide(Start(job, Placement((0, 1), WHOLE, flows), Plan(), None))
    return site


def spreads(site):
    return [launch.spread for server in (0, 1) for launch in desired(site.state, server).launches]


def test_each_server_is_told_the_factor_and_the_interface():
    assert spreads(started(8)) == [Spread(8, 4, "eth0")] * 2


def test_a_library_is_not_taken_past_the_site_s_bound():
    assert spreads(started(5))[0].factor == 2


@pytest.mark.parametrize("other", ["", "ens1", "eth0,eth1"])
def test_gloo_is_left_alone_everywhere_unless_all_servers_have_one_interface(other):
    """Some launchers, such as MPICH's, give every rank the first server's variables."""
    assert spreads(started(8, ("eth0", other))) == [Spread(8, 4)] * 2
    assert INTERFACES not in flow_variables(Spread(8, 4), 16)


def test_a_job_with_settings_of_its_own_is_given_none():
    (spread,) = set(spreads(started(8, own=4)))
    assert flow_variables(spread, 16) == {}


@pytest.mark.parametrize("flows", [1, 17])
def test_a_start_outside_the_site_s_bounds_is_refused(flows):
    assert spreads(started(flows)) == []


def test_a_new_bound_leaves_running_jobs_as_they_are():
    site = started(8)
    assert site.refusal(commands.SetMaxFlows(1)) == "malformed"
    site.do(commands.SetMaxFlows(2))
    assert list(site.state.ledger.cluster.flow_counts) == [2]
    assert spreads(site)[0].flows == 8


def test_the_site_s_own_settings_are_multiplied(monkeypatch):
    module.SITE_FILE.write_text(f"#{THREADS}=9\r\n{QUEUE_PAIRS}=2\r\n")
    monkeypatch.setenv(THREADS, "3")
    given = flow_variables(Spread(4, 4, "a,b"), 16)
    assert (given[QUEUE_PAIRS], given[THREADS]) == ("8", "12")
    assert given[INTERFACES] == "a,b,a,b,a,b,a,b"


def test_no_library_is_given_more_than_it_can_take():
    given = flow_variables(Spread(64, 64, "eth0"), 16)
    assert (given[QUEUE_PAIRS], given[THREADS], given[SOCKETS]) == ("16", "16", "4")


@pytest.mark.parametrize(
    ("ranks", "settings"),
    [
        (64, {QUEUE_PAIRS: "16", THREADS: "16", INTERFACES: "eth0,eth0,eth0,eth0"}),
        (256, {QUEUE_PAIRS: "16", THREADS: "4"}),
        (2048, {QUEUE_PAIRS: "8"}),
        (131_072, {QUEUE_PAIRS: "4"}),
    ],
)
def test_a_wider_job_gets_fewer_for_each_peer(ranks, settings):
    given = flow_variables(Spread(16, 16, "eth0"), ranks)
    assert {name: given[name] for name in SETTINGS if name in given} == settings


def test_no_bound_lowers_the_site_s_own_settings():
    module.SITE_FILE.write_text(f"{THREADS}=8\n{QUEUE_PAIRS}=32\n")
    assert flow_variables(Spread(4, 4), 256) == {}


@pytest.mark.parametrize(
    "script",
    [
        f'if [ "$SLURM_NODEID" = 0 ]; then export {INTERFACES}=eth0; fi',
        f"export {INTERFACES}=${{{INTERFACES}:-ib0}}",
        f"unset NCCL_DEBUG {INTERFACES}",
    ],
)
def test_no_rank_is_given_interfaces_if_the_script_may_name_its_own(script):
    for server in 0, 1:
        (launch,) = desired(started(8).state, server).launches
        assert INTERFACES in default_variables(launch)
        given = default_variables(replace(launch, spec=JobSpec(("sh", "-c", script), 16)))
        assert INTERFACES not in given and given[QUEUE_PAIRS] == "4"


def as_submitted(spec):
    """By plain HTTP."""
    with patch.object(jobs.recall, "submit", AsyncMock()) as submit:
        asyncio.run(jobs.submit(Mock(input=SimpleNamespace(key="key", spec=spec, parts=()))))
    return submit.call_args.args[2].spec


def test_a_command_that_runs_once_has_the_usual_flows_and_offers_its_steps_more():
    variables = module.for_whole_steps(Spread(4, 4), 16, (), ())
    assert variables.keys().isdisjoint(SETTINGS) and f"{QUEUE_PAIRS}=4" in str(variables)


@pytest.mark.parametrize(
    ("fields", "factor"),
    [
        ({}, 0),
        ({"env": {QUEUE_PAIRS: "4"}}, 4),
        ({"login_env": {THREADS: "2", SOCKETS: "3"}}, 0),
        ({"env": {INTERFACES: "eth0"}}, 0),
        ({"env": {INTERFACES: "eth0,eth1"}}, 2),
        ({"env": {QUEUE_PAIRS: "9" * 5000}}, 1),
        ({"batch": Batch(f'export {QUEUE_PAIRS}="2" # was {QUEUE_PAIRS}=8')}, 2),
        ({"batch": Batch(f"export {QUEUE_PAIRS}=$N")}, 1),
        ({"batch": Batch(f"export {QUEUE_PAIRS}=${{{QUEUE_PAIRS}:-4}}")}, 4),
        ({"batch": Batch(f': "${{{QUEUE_PAIRS}:=2}}"')}, 2),
        ({"batch": Batch(f"unset {QUEUE_PAIRS}")}, 1),
        ({"batch": Batch(f'echo {QUEUE_PAIRS}=${QUEUE_PAIRS} {THREADS}="${{{THREADS}:-}}"')}, 0),
        ({"env": {QUEUE_PAIRS: "1", THREADS: "4", SOCKETS: "4"}}, 1),
    ],
)
def test_a_user_s_own_setting_is_found(fields, factor):
    assert from_here(JobSpec(("train",), **fields)).flow_factor == factor


def test_and_one_that_comes_by_plain_http():
    assert as_submitted(JobSpec(("train",), 16, env={QUEUE_PAIRS: "4"})).flow_factor == 4


@pytest.mark.parametrize("name", [THREADS, SOCKETS])
def test_a_job_that_sets_only_its_sockets_still_gets_queue_pairs(name):
    assert flow_variables(Spread(64, 64), 16, {name}).keys() & SETTINGS == {QUEUE_PAIRS}


@pytest.mark.parametrize("name", [QUEUE_PAIRS, THREADS])
def test_a_user_s_file_for_nccl_counts(tmp_path, name):
    (tmp_path / ".nccl.conf").write_text(f"{name}=3\n")
    assert from_here(JobSpec(("train",))).flow_factor == 3


def test_a_job_passes_on_only_the_settings_that_it_has_changed(monkeypatch):
    for name, value in flow_variables(Spread(4, 4, "eth0"), 16).items():
        monkeypatch.setenv(name, value)
    assert from_here(JobSpec(("train",))).whole_env.keys().isdisjoint(SETTINGS)
    monkeypatch.setenv(QUEUE_PAIRS, "2")
    assert from_here(JobSpec(("train",))).flow_factor == 2


@pytest.mark.parametrize(("address", "name"), [("127.0.0.1", "lo"), ("127.0.0.2", "")])
def test_an_interface_is_named_only_if_gloo_would_take_the_agent_s_address(address, name):
    assert asyncio.run(own_interfaces(Namespace(), address)) == name


def test_only_a_live_site_has_more_flows_by_default(tmp_path):
    file = tmp_path / "cluster.toml"
    file.write_text("[cluster]\nracks = 2\nservers_per_rack = 2\nspines = 2\nlink_gbps = 100\n")
    assert load_cluster(file).flow_counts == range(1, 5)
    file.write_text(format_cluster(load_one_pool(file)))
    assert load_cluster(file).flow_counts == range(1, 2)


def test_a_saved_workload_names_only_the_levers_that_it_has():
    plain = format_cluster(Cluster.regular(2, 1, spines=2), is_live=False)
    full = format_cluster(replace(SITE, early_stop=True), is_live=False)
    for lever in "early_stop", "most_flows_per_pair":
        assert lever in full and lever not in plain


def test_a_file_is_read_as_nccl_reads_it():
    module.SITE_FILE.write_text(f"export {QUEUE_PAIRS}=4\n{QUEUE_PAIRS}=2\n{QUEUE_PAIRS}=3\n")
    assert flow_variables(Spread(4, 4), 16)[QUEUE_PAIRS] == "8"
