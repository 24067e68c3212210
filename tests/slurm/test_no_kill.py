"""A script with `--no-kill` loses a server that stays off."""

import os
import subprocess
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from hocket.client import Client, Refused
from hocket.lab import power
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from tests.slurm.test_scripts import output, printed, submit
from tests.waiting import DEADLINE_S, eventually

SCRIPT = """
    #SBATCH --nodes=3 --gpus-per-node=8 --no-kill --error=err
    export WORK='touch began.$0.$SLURM_PROCID; until [ -e go ]; do sleep 0.1; done; echo $0'
    step() { srun --overlap "${@:2}" sh -c "$WORK" $1; echo $1 $? >code.$1; }
    step sound -N1 -n1 -r1 & step lost -N1 -n1 -r2 & step all -N3 & step patient -N3 --no-kill &
    until [ -e code.lost -a -e code.all ]; do sleep 0.1; done
    touch go; wait; cat code.*
    srun --ntasks-per-node=1 echo left
    srun -N3 true || srun -N1 -n1 -r2 true || echo refused
    """


def is_fenced(client: Client, server: int) -> bool:
    with suppress(Refused):  # until it is silent
        return bool(client.call(routes.FENCE, api.Reason("it is off"), server=server))
    return False


@pytest.mark.parametrize("refuses", [True, False])
def test_only_the_steps_on_it_fail(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, refuses: bool
) -> None:
    """A dead machine refuses no connection, so nor do paused processes in its place."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    lab = Lab(lab_cluster(1, 3), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        job = submit(SCRIPT)
        eventually(lambda: len([*Path().glob("began.*")]) == 8)
        lost = client.status(job).tasks[2].server
        for process in () if refuses else power.processes_of(lab.folder, lost):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        if refuses:
            lab.power_off(lost)
        eventually(lambda: is_fenced(client, lost))
        lines = output(client, job)
        lab.power_off(lost)
        assert sorted(lines[:3]) == ["patient", "patient", "sound"]
        assert lines[3:7] == ["all 255", "lost 255", "patient 255", "sound 0"]
        assert lines[7:] == ["left", "left", "refused"]
        assert any("goes on, by --no-kill" in it.what for it in client.status(job).history)


def test_a_rebooted_one_is_left_out(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    lab = Lab(lab_cluster(1, 2), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        job = submit("""
            #SBATCH --nodes=2 --gpus-per-node=8 --no-kill --error=err
            touch began; until [ -e go ]; do sleep 0.1; done
            srun --ntasks-per-node=1 echo left
            """)
        eventually(Path("began").exists)
        lab.power_off(lost := client.status(job).tasks[1].server)
        lab.agents[lost].start()
        eventually(lambda: client.status(job).tasks[1].state == "gone")
        assert any("goes on, by --no-kill" in it.what for it in client.status(job).history)
        Path("go").touch()
        assert output(client, job) == ["left"]


@pytest.fixture
def two_servers(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[tuple[Lab, Client]]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    lab = Lab(lab_cluster(1, 2), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        yield lab, client


def test_steps_that_wait_or_follow_leave_it_out_before_the_scheduler_knows(two_servers) -> None:
    lab, client = two_servers
    job = submit("""
        #SBATCH --nodes=2 --gpus-per-node=8 --no-kill --output=out --error=err
        WORK='touch began.$0; until [ -e go ]; do sleep 0.1; done; touch done.$0'
        for run in 1 2 3 4; do srun -N1 -n1 --gpus=8 sh -c "$WORK" $run & done
        wait -n; touch go; wait
        srun --ntasks-per-node=1 true; echo $? >code.new; mv code.new code
        """)
    eventually(lambda: len([*Path().glob("began.*")]) == 2)
    eventually(lambda: Path("err").read_text().count("waiting for other") == 2)
    lab.power_off(client.status(job).tasks[1].server)  # and nobody fences it
    eventually(Path("code").exists)
    assert (len([*Path().glob("done.*")]), Path("code").read_text()) == (3, "0\n")


def test_a_step_from_outside_ends_at_the_fence_and_other_refusals_still_count(two_servers) -> None:
    lab, client = two_servers
    job = submit("""
        #SBATCH --nodes=2 --gpus-per-node=8 --no-kill --error=err
        touch began; until [ -e go ]; do sleep 0.1; done
        srun --output=/dev/null/out true; true
        """)
    eventually(Path("began").exists)
    printed("hocket slurm-commands .")
    task = "touch visit.$SLURM_PROCID; exec sleep 600"
    with subprocess.Popen(["./srun", f"--jobid={job}", "--overlap", "sh", "-c", task]) as srun:
        eventually(lambda: len([*Path().glob("visit.*")]) == 2)
        for process in power.processes_of(lab.folder, lost := client.status(job).tasks[1].server):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        eventually(lambda: is_fenced(client, lost))
        try:
            assert srun.wait(DEADLINE_S) == 255
        finally:
            srun.kill()
            lab.power_off(lost)
    Path("go").touch()
    assert "srun refused a step" in client.wait(job, DEADLINE_S).reason
