"""Commands that scripts run beside srun."""

import os
import subprocess
import sys
from pathlib import Path

from hocket.model.batch import REQUEUE_VARIABLE
from hocket.slurm.batch import job_fields
from hocket.slurm.control import scontrol
from tests.slurm.comparison import POOL
from tests.slurm.test_scripts import output, submit

BROADCASTS = """
#SBATCH -N2 --ntasks-per-node=2 --gpus-per-task=1
sbcast data copy && sbcast data data
sbcast data other || echo kept $(cat other)
sbcast -pf data other
"""


def test_sbcast_copies_a_file_whole_and_replaces_another_only_by_force(client) -> None:
    Path("data").write_bytes(data := os.urandom(3_000_000))
    Path("data").chmod(0o750)
    Path("other").write_text("old")
    said = " ".join(output(client, submit(BROADCASTS)))
    assert said.count("add --force") == 2 and "kept old" in said
    for path in map(Path, ("data", "copy", "other")):
        assert (path.read_bytes(), path.stat().st_mode & 0o777) == (data, 0o750)


def test_a_command_that_is_missing_is_named_at_submission() -> None:
    told = []
    job_fields("echo sstat\nme=$(sstat -j $SLURM_JOB_ID)", ["job"], {}, [POOL], told.append)
    assert len(told) == 1 and "`sstat`, so line 2" in told[0]


def test_scontrol_sorts_a_list_and_takes_an_equals_sign(capsys) -> None:
    scontrol(["show", "hostlistsorted", "n[10,8-9],m"])
    scontrol(["show", "hostnames=n[2,1]"])
    assert capsys.readouterr().out.split() == ["m,n[8-10]", "n2", "n1"]


def test_scontrol_requeue_outlives_the_stop_that_it_asks_for(tmp_path) -> None:
    (asked := tmp_path / "requeue").touch()
    program = (
        "import os; from hocket.slurm.control import scontrol; "
        "scontrol(['requeue', '2']); os.kill(os.getpid(), 15)"
    )
    variables = os.environ | {"HOCKET_JOB": "2", REQUEUE_VARIABLE: str(asked)}
    assert subprocess.run([sys.executable, "-c", program], env=variables).returncode == 0
    assert asked.read_text() == "!"
