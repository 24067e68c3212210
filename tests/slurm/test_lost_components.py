"""A heterogeneous job loses a step in another component, before the scheduler can hear of that."""

import os
import sysconfig
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from tests.slurm.test_scripts import printed
from tests.waiting import DEADLINE_S, eventually

SCRIPT = """
#SBATCH -N1 --gpus-per-node=8
#SBATCH hetjob
#SBATCH -N1 --gpus-per-node=8
srun --het-group=1 -n1 sh -c 'touch began; exec sleep 600'
touch published
"""


def test_its_script_does_not_go_on(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", str(tmp_path / "site"))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    printed("mkdir bin; hocket slurm-commands bin")
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)
    lab = Lab(lab_cluster(1, 2), tmp_path / "site", loopback=True, replicas=1)
    with lab, lab.client() as client:
        Path("job.sh").write_text(f"#!/bin/bash{SCRIPT}")
        job = printed("sbatch --parsable job.sh")
        eventually(Path("began").exists)
        lab.power_off(client.status(f"{job}+1").tasks[0].server)
        first = client.wait(f"{job}+0", DEADLINE_S)
        assert (first.state, Path("published").exists()) == ("failed", False)
        assert first.reason == "its step in another part was lost"
