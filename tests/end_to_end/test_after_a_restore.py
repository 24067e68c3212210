"""What a restore must spare, with real replicas, agents and jobs."""

import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.client import Client, JobSpec, Refused
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.node import Node
from hocket.model.errors import HocketError
from tests.waiting import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]

SAVES_SLOWLY = """
import os, pathlib, signal, sys, time

def save(*_):
    if rank == "0":
        pathlib.Path("saving").touch()
        while not pathlib.Path("go").exists():
            time.sleep(0.1)
        pathlib.Path("checkpoint").write_text("whole")
    sys.exit()

rank = os.environ["SLURM_PROCID"]
signal.signal(signal.SIGTERM, save)
pathlib.Path(f"training-{rank}").touch()
while True:
    time.sleep(0.1)
"""


@pytest.fixture
def lab(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Lab]:
    monkeypatch.chdir(tmp_path)
    with Lab(lab_cluster(1, 6), tmp_path / "site", loopback=True, replicas=1) as lab:
        yield lab


def hocket(lab: Lab, *words: str) -> str:
    line = sys.executable, "-m", "hocket", *words
    variables = {"HOCKET_SITE": str(lab.folder), "HOCKET_USER": "admin"}
    done = subprocess.run(
        line, capture_output=True, text=True, env=os.environ | variables, input=""
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def restore(lab: Lab, silent: int) -> None:
    def has_settled() -> bool:
        with suppress(HocketError), lab.client() as client:
            view = client.cluster()
            return bool(view.restored_s) and view.servers.get("silent", 0) == silent
        return False

    hocket(lab, "store", "restore", "--yes", "backup")
    eventually(has_settled)


def refusal_to_release(client: Client, job: str) -> str:
    try:
        client.release(job)
    except Refused as refusal:
        return str(refusal)
    return ""


def test_a_save_and_a_later_job_s_steps_outlive_a_restore(lab: Lab) -> None:
    def gang() -> str:
        with lab.client() as client:
            spec = JobSpec(("sleep", "600"), 16, workdir=str(Path.cwd()), process_per="server")
            job = client.submit(spec).job
            eventually(lambda: client.status(job).state == "running")
            return job

    Path("train.py").write_text(SAVES_SLOWLY)
    lines = "#SBATCH -N2 --gpus-per-node=8", f"srun {sys.executable} train.py", "touch published"
    Path("job.sh").write_text("\n".join(["#!/bin/bash", *lines]))
    script = hocket(lab, "submit", "--stoppable", "--checkpoint=checkpoint", "job.sh").strip()
    eventually(lambda: len(list(Path().glob("training-*"))) == 2)
    hocket(lab, "store", "backup", "backup")
    forgotten = gang()
    waits = "touch begun; until [ -e go ]; do sleep 0.1; done; echo $HOCKET_SERVER"
    step = ThreadPoolExecutor().submit(
        hocket, lab, "exec", forgotten, "--node-rank=1", "--", "sh", "-c", waits
    )
    eventually(Path("begun").exists)
    with lab.client() as client:
        first, second = (task.server for task in client.status(forgotten).tasks)
        client.requeue(script)
        eventually(Path("saving").exists)
        eventually(lambda: client.status(script).tasks[1].state == "gone")

    lab.agents[first].kill()
    restore(lab, silent=1)
    with lab.client() as client:
        eventually(lambda: client.status(forgotten).tasks[1].state == "running")
        assert [task.server for task in client.status(forgotten).tasks] == [first, second]

    Path("go").touch()
    assert int(step.result()) == second
    with lab.client() as client:
        eventually(lambda: client.status(script).state == "held")
    assert Path("checkpoint").read_text() == "whole" and not Path("published").exists()


def test_a_job_on_a_machine_with_copied_credentials_is_not_released(lab: Lab) -> None:
    old = lab.agents[0]
    successor = Node(lab.folder / "nodes" / "successor", [], lab._reaper)
    successor.environment = old.environment
    successor.command = [*old.command, f"--data={successor.data}", f"--runtime={successor.runtime}"]
    successor.command += [f"--address={lab._loopback_address(9)}"]
    with lab.client() as client:
        old.kill()
        eventually(lambda: client.servers()[0].state == "silent")
        job = client.submit(JobSpec(("sleep", "600"), exclude="server[1-5]")).job
        hocket(lab, "store", "backup", "backup")
        successor.start()
        eventually(lambda: client.status(job).state == "running")
    lab.power_off(0)  # or the old agent would see the job, since in a lab they share a machine
    restore(lab, silent=1)
    lab.start()
    with lab.client() as client:
        with pytest.raises(Refused, match="took over server0"):
            client.release(job)
        hocket(lab, "trust-machines")
        client.release(job)


def test_a_release_names_a_forgotten_size_and_a_second_restore_allows_no_other(lab: Lab) -> None:
    with lab.client() as client:
        command = "sh", "-c", "echo $WORLD_SIZE >> runs; until [ -e go ]; do sleep 0.1; done"
        spec = JobSpec(command, 32, workdir=str(Path.cwd()), process_per="server")
        job = client.submit(replace(spec, min_accelerators=8, hold=True)).job
        hocket(lab, "store", "backup", "backup")
    restore(lab, silent=0)
    with lab.client() as client:
        eventually(lambda: "--accelerators N" in refusal_to_release(client, job))
        hocket(lab, "release", job, "--accelerators", "16")
        hocket(lab, "release", job)  # its user's own hold
        eventually(lambda: client.status(job).state == "running")
        attempt, first_s = client.status(job).attempt, client.cluster().restored_s
        assert client.status(job).accelerators == 16

    restore(lab, silent=0)
    with lab.client() as client:
        eventually(lambda: client.cluster().restored_s > first_s)
        eventually(lambda: client.status(job).state == "running")
        assert (client.status(job).attempt, client.status(job).accelerators) == (attempt, 16)
        Path("go").touch()
        assert client.wait(job).state == "succeeded"
    assert Path("runs").read_text().split() == ["2", "2"]


def test_a_released_job_that_has_failed_is_not_released_again(lab: Lab) -> None:
    with lab.client() as client:
        command, workdir = ("sh", "-c", "echo once >> runs; exit 3"), str(Path.cwd())
        job = client.submit(JobSpec(command, workdir=workdir, restarts=2, hold=True)).job
        hocket(lab, "store", "backup", "backup")
    restore(lab, silent=0)
    with lab.client() as client:
        eventually(lambda: not refusal_to_release(client, job))
        client.release(job)
        assert client.wait(job).state == "failed"
        first_s = client.cluster().restored_s

    restore(lab, silent=0)
    with lab.client() as client:
        eventually(lambda: client.cluster().restored_s > first_s)
        eventually(lambda: client.status(job).exit_code == 3)
        assert refusal_to_release(client, job)
    assert Path("runs").read_text() == "once\n"
