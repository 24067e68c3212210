"""One lab on the kernel's ECMP, with a job that has no gate and declares nothing."""

import asyncio
import socket
import subprocess
import sys
from collections.abc import Iterator

import pytest

from bench.ecmp.seeing import reported_spines
from bench.ecmp.switches import Flow, SpineCounters
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.other_traffic import OtherTrafficMeter
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial
from hocket.lab.wiring import address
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


UDP = """import socket, sys, time
out = socket.socket(type=socket.SOCK_DGRAM)
while True:
    for _ in range(30): out.sendto(bytes(1400), (sys.argv[1], 9))
    time.sleep(0.01)"""


def other_gbps(lab: Lab) -> tuple[float, float]:
    """One sample of the first server."""

    async def sample() -> tuple[float, float]:
        assert lab.fabric
        meter, rates = OtherTrafficMeter(), asyncio.Queue[tuple[float, ...]]()
        meter.note = lambda *noted: rates.put_nowait(noted)
        peers = {socket.inet_aton(address(server)) for server in range(1, CLUSTER.servers)}
        running = meter.run(Namespace(lab.fabric.launcher(0)), lambda: peers, frozenset, dict)
        task = asyncio.create_task(running)
        async with asyncio.timeout(60):
            sent, received, _ = await rates.get()
        task.cancel()
        return sent, received

    return asyncio.run(sample())


def test_udp_counts_as_other_traffic_and_a_job_s_own_flows_do_not(lab: Lab, trial: Trial) -> None:
    assert lab.fabric
    await_bursts_of(300_000, trial, JOB)  # 0.012 Gb/s
    assert max(other_gbps(lab)) < 0.004
    with subprocess.Popen(
        [*lab.fabric.launcher(0), sys.executable, "-c", UDP, address(1)]
    ) as flood:
        try:
            assert other_gbps(lab)[0] > 0.004
        finally:
            flood.kill()
