"""Heterogeneous jobs, on a running cluster of two servers, and beside a real Slurm."""

import re
from pathlib import Path

import pytest

from hocket.client import Client
from tests.slurm.real_slurm import RealSlurm
from tests.slurm.test_scripts import printed, shell
from tests.waiting import DEADLINE_S, eventually

pytestmark = pytest.mark.usefixtures("commands")

TWO = """
#SBATCH -N1 -n2 --gpus-per-node=8 --mem=1G -t 5 -J first
#SBATCH hetjob
#SBATCH -N1 -n3 --gpus-per-node=2 -J second
"""
COMPARED = r"""
env | grep -E '^SLURM_(HET_SIZE|(JOB_NAME|JOB_NUM_NODES|NTASKS|(GPUS|MEM)_PER_NODE)_HET)' | sort
[ $((SLURM_JOB_ID + 1)) = $SLURM_JOB_ID_HET_GROUP_1 ] && echo consecutive
squeue -h -j $SLURM_JOB_ID -o '%i %j %l %T' | sed s/^$SLURM_JOB_ID// | sort
export HEAD=$SLURM_JOB_ID
TASK='echo $SLURM_PROCID/$SLURM_NTASKS $SLURM_LOCALID $SLURM_NODEID/$SLURM_NNODES \
    $((SLURM_JOB_ID - HEAD)) $CUDA_VISIBLE_DEVICES $SLURM_STEP_TASKS_PER_NODE'
for options in '' --het-group=1 '--het-group=1 -n1' --het-group=0,1 '-n1 : -n2'; do
    echo "srun $options"; srun $options sh -c "$TASK" | sort
done
srun -l -n1 echo a : -n2 echo b | sort
srun true : false 2>/dev/null; echo $?
"""


def sbatch(script: str, options: str = "") -> str:
    Path("job.sh").write_text(f"#!/bin/bash{script}\n")
    return printed(f"sbatch --parsable -o out -e err {options} job.sh")


def states(client: Client, job: str) -> list[str]:
    client.wait(job, DEADLINE_S)
    return printed(f"sacct -nXP -j {job} -o JobID,State").replace(f"{job}+", "+").splitlines()


def test_the_variables_and_the_steps_are_slurm_s(client: Client, slurm: RealSlurm) -> None:
    job = sbatch(TWO + COMPARED)
    (real,) = slurm.outputs([TWO + COMPARED], Path("real").absolute())
    assert states(client, job) == ["+0|COMPLETED", "+1|COMPLETED"], Path("err").read_text()
    assert Path("out").read_text().splitlines() == real.splitlines()


def test_all_components_fail_with_the_script(client: Client) -> None:
    Path("job.sh").write_text(f"#!/bin/bash{TWO}srun --het-group=1 sleep 600 & exit 3")
    done = shell("sbatch --parsable --wait job.sh")
    assert done.returncode == 3
    assert states(client, done.stdout.strip()) == ["+0|FAILED", "+1|FAILED"]


def test_one_component_is_cancelled_and_the_script_goes_on(client: Client) -> None:
    script = "scancel $SLURM_JOB_ID+1; while squeue -h | grep -q +1; do sleep 0.2; done; srun true"
    job = printed(f"sbatch --parsable -G8 : -G2 --wrap '{script}'")
    first, second = states(client, job)
    assert first == "+0|COMPLETED" and second.startswith("+1|CANCELLED")


def test_a_held_job_is_changed_released_and_cancelled_by_its_number(client: Client) -> None:
    job = sbatch(TWO + "sleep 600", "--hold")
    printed(f"scontrol update JobId={job} TimeLimit=4; scontrol update JobId={job}+1 TimeLimit=3")
    assert printed("squeue -h -o '%i %l %t'").split() == [
        *(f"{job}+0", "4:00", "PD"),
        *(f"{job}+1", "3:00", "PD"),
    ]
    assert f"HetJobId={job} HetJobOffset=1" in printed(f"scontrol show job {job}+1")
    after = printed(f"sbatch --parsable -G1 -d afterany:{job} --wrap 'squeue -h -o %i >left'")
    printed(f"scontrol release {job}")
    eventually(lambda: printed(f"squeue -h -j {job} -o %t").split() == ["R", "R"])
    printed(f"scancel {job}")
    assert client.wait(after, DEADLINE_S).state == "succeeded"
    assert Path("left").read_text().split() == [after]


def test_all_components_run_again_when_the_job_is_requeued(client: Client) -> None:
    script = "srun --het-group=0,1 sh -c 'touch began.$SLURM_PROCID; [ -e again ] || sleep 600'"
    job = sbatch(TWO + script, "--requeue")
    eventually(lambda: len([*Path().glob("began.*")]) == 5)
    Path("again").touch()
    printed(f"scontrol requeue {job}")
    assert states(client, job)[-2:] == ["+0|COMPLETED", "+1|COMPLETED"]
    assert [part.attempt for part in client.status(job).parts] == [2, 2]


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("sbatch -G1 --array=1-2 : -G1 --wrap true", "array"),
        ("sbatch -N1-2 --gpus-per-node=8 : -G1 --wrap true", "range"),
        ("sbatch -G16 : -G8 --wrap true", "24 accelerators"),
        ("sbatch -G1 -d afterok:1+5 --wrap true", "cannot honour --dependency=afterok:1"),
        ("srun -G1 true : -G1 true", "heterogeneous"),
        ("srun --het-group=1 true", "heterogeneous"),
        ("salloc -G1 : -G1 true", "heterogeneous"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(line: str, named: str) -> None:
    done = shell(line)
    assert done.returncode and re.search(named, done.stderr), done.stderr
