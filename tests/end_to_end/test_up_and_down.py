"""Labs that start and end in different ways, with jobs running in them."""

import signal
import subprocess
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial, at_least
from hocket.model.flows import seen_link_shares
from hocket.model.job import Profile
from tests.end_to_end.terminal import Terminal
from tests.lab.planner import await_planner

SMALL = "--racks 2 --servers-per-rack 1"


def await_welcome(up: subprocess.Popen[str]) -> None:
    assert up.stderr
    lines = [up.stderr.readline(), up.stderr.readline()]
    assert lines[1].startswith("The lab is up"), lines


def test_ctrl_c_ends_a_lab_on_loopback(tmp_path: Path) -> None:
    hocket = Terminal(tmp_path)
    with hocket.open(f"up --loopback {SMALL}") as up:
        try:
            await_welcome(up)
            job = hocket.emulate(2, "--iteration-ms 50 --comm-fraction 0.5 --gbps 0.01")
            hocket.await_loops(job, 2)
            assert "a lab is here already" in hocket.attempt("up").stderr
            processes = hocket.lab_processes()
            gates = {file.path for each in processes for file in each.open_files()}
        finally:
            up.send_signal(signal.SIGINT)
        assert up.wait() == 0
    hocket.await_nothing_left_of(processes)
    gates = {path for path in gates if path.startswith("/dev/shm/.hocket-")}
    assert gates
    assert not any(Path(path).exists() for path in gates)


@pytest.mark.usefixtures("namespaces")
def test_an_ordinary_users_lab_leaves_nothing_when_it_is_killed(ordinary_user: Terminal) -> None:
    hocket = ordinary_user
    with hocket.open(f"up {SMALL} --policy best-fit") as up:
        try:
            await_welcome(up)
            sleeper = hocket.script("-n 1", "setsid sleep 600 & wait")
            assert "fabric0" in hocket.run("submit --follow -- cat /proc/net/dev")
            assert hocket.json(f"status {sleeper}")["state"] in ("starting", "running")
            processes = hocket.lab_processes()
            assert 0 not in {process.uids().real for process in processes}
        finally:
            up.kill()
    hocket.await_nothing_left_of(processes)


@pytest.mark.usefixtures("namespaces")
def test_the_schedulers_pins_steer_the_packets(tmp_path: Path) -> None:
    cluster = lab_cluster(3, 2, spines=2, routing="pinned", link_gbps=0.02, hash_known=True)
    jobs = [Emulation(f"job{n}", 3, Profile(200 + 70 * n, 0.6, 0.02), seed=n) for n in (0, 1)]
    with Lab(cluster, tmp_path / "lab", replicas=1) as lab, lab.client() as client:
        assert lab.fabric
        await_planner(lab)
        trial = Trial(lab)
        trial.start(jobs)
        trial.run(timing=False, until=at_least(2))
        before = lab.fabric.sent_bytes()
        trial.run(timing=False, until=at_least(3))
        after = lab.fabric.sent_bytes()
        hashed: set[int] = set()
        pinned: set[int] = set()
        for job, job_id in trial.ids.items():
            pins = client.status(job_id).plan.pins
            hashed.update(seen_link_shares(cluster, trial.servers(job), (), (), ()))
            pinned.update(seen_link_shares(cluster, trial.servers(job), (), pins, ()))
    assert pinned != hashed
    assert {link for link, sent in enumerate(after) if sent - before[link] > 200_000} == pinned
