"""A script with `--no-kill` loses a server that stays off."""

import os
import sysconfig
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from hocket.client import Client, Refused
from hocket.lab import power
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from tests.slurm.test_scripts import output, submit
from tests.waiting import eventually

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
