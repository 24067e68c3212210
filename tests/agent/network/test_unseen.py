"""A lab whose agents see no sockets, as on RoCE, with jobs that do and do not report."""

from collections.abc import Iterator

import pytest

from bench.matrices import agreement, matrix_of
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial
from hocket.model.job import Profile
from hocket.model.mesh import Dimension, edges
from tests.agent.network.test_in_lab import await_bursts_of
from tests.lab.planner import await_planner
from tests.waiting import eventually

CLUSTER = lab_cluster(2, 4, spines=2, link_gbps=0.1, flows_per_pair=2, flows_seen=False)
PROFILE, BURST_BYTES = Profile(300, 0.4, 0.02), 300_000
MESH = Dimension(3, "chain", 0.6), Dimension(2, "ring", 0.4)
TELLING = Emulation(
    "telling", 6, PROFILE, 1, mesh=MESH, declared=False, flags=("--report-traffic",)
)
SILENT = Emulation("silent", 2, PROFILE, 2, declared=False, flags=("--gate=none",))


@pytest.fixture(scope="module")
def trial(namespaces: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trial]:
    with Lab(CLUSTER, tmp_path_factory.mktemp("unseen") / "lab", replicas=1) as lab:
        await_planner(lab)
        trial = Trial(lab)
        trial.start([TELLING, SILENT])
        yield trial


def test_a_report_gives_the_matrix_and_no_spines(trial: Trial) -> None:
    servers = trial.servers(TELLING)
    true = {(servers[a], servers[b]): share for a, b, share in edges(MESH)}
    eventually(lambda: agreement(matrix_of(trial.flows(TELLING).outflows), true) > 0.95)
    assert {spine for one in trial.flows(TELLING).outflows for spine in one.spines} == {-1}


def test_without_a_report_only_the_loop_and_its_bytes_are_seen(trial: Trial) -> None:
    await_bursts_of(BURST_BYTES, trial, SILENT)
    assert not trial.flows(SILENT).outflows
