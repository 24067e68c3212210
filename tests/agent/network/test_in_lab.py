"""One lab on the kernel's ECMP, with a job that has no gate and declares nothing."""

from collections.abc import Iterator

import pytest

from bench.ecmp.seeing import reported_spines
from bench.ecmp.switches import Flow, SpineCounters
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial
from hocket.model.job import Profile, Report
from hocket.model.mesh import mesh_of
from tests.lab.planner import await_planner
from tests.waiting import eventually

CLUSTER = lab_cluster(2, 2, spines=3, link_gbps=0.05)
JOB = Emulation(
    "plain",
    4,
    Profile(200, 0.4, 0.03),
    1,
    mesh=mesh_of("all_to_all", 4),
    declared=False,
    flags=("--gate=none",),
)


@pytest.fixture(scope="module")
def lab(nftables: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with Lab(CLUSTER, tmp_path_factory.mktemp("ecmp") / "lab", replicas=1) as lab:
        await_planner(lab)
        yield lab


@pytest.fixture(scope="module")
def trial(lab: Lab) -> Trial:
    trial = Trial(lab)
    trial.start([JOB])
    return trial


def await_true_spines(lab: Lab, trial: Trial) -> dict[Flow, int]:
    assert lab.fabric
    counters = SpineCounters(CLUSTER, lab.fabric)
    eventually(lambda: len(counters.spines()) == 8)
    true = counters.spines()
    eventually(lambda: true.items() <= reported_spines(trial.flows(JOB).outflows).items())
    return true


def await_bursts_of(size_bytes: int, trial: Trial, job: Emulation) -> None:
    """In most of at least three reports, since a stall of the machine may spoil one."""
    reports: set[Report] = set()

    def most_are_right() -> bool:
        reports.update(filter(None, [trial.status(job).measured]))
        right = sum(it.sent_bytes == pytest.approx(size_bytes, rel=0.15) for it in reports)
        return 2 * right > len(reports) >= 3

    eventually(most_are_right)


def test_its_pattern_and_its_loop_are_learned(trial: Trial) -> None:
    eventually(lambda: "all-to-all" in trial.flows(JOB).traffic)
    eventually(lambda: trial.status(JOB).profile)
    measured = trial.status(JOB).measured
    assert measured
    assert not measured.gated
    await_bursts_of(300_000, trial, JOB)


def test_its_spines_are_found_and_found_again_when_they_change(lab: Lab, trial: Trial) -> None:
    assert lab.fabric
    before = await_true_spines(lab, trial)
    lab.fabric.rehash(0, [1, 2, 0])
    after = await_true_spines(lab, trial)
    assert {source for source, _ in dict(after.items() - before.items())} == {0, 1}
    loaded = {CLUSTER.uplink(source // 2, spine) for (source, _), spine in after.items()}
    with lab.client() as client:
        eventually(lambda: {one.link for one in client.links()[::2] if one.jobs} == loaded)


def test_probes_confirm_the_racks(lab: Lab) -> None:
    with lab.client() as client:
        eventually(lambda: client.cluster().racks_confirmed == CLUSTER.servers)
        assert not client.cluster().rack_mismatches
