"""Heterogeneous jobs, on a running cluster of two servers, and beside a real Slurm."""

import re
from pathlib import Path
from textwrap import dedent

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
for group in 0 1; do srun --het-group=$group -n1 -o %j.log echo of $group; done
cat $SLURM_JOB_ID.log $SLURM_JOB_ID_HET_GROUP_1.log
MINE=kept MINE_HET_GROUP_0=zero MINE_HET_GROUP_1=one srun --het-group=1 -n1 printenv MINE
echo spared | { srun --input=none -n1 cat : -n1 cat; echo $?; }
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


def test_sbcast_reaches_every_component_or_the_one_that_it_names(client: Client) -> None:
    """The servers share their folders, so the copy goes to a file that is each task's own."""
    script = """
        #SBATCH -N1 --gpus-per-node=8
        #SBATCH hetjob
        #SBATCH -N1 --gpus-per-node=8
        mkdir spy; printf '#!/bin/sh\\necho $HOCKET_PART; exec /bin/mv "$@"' >spy/mv
        chmod +x spy/mv; PATH=$PWD/spy:$PATH
        for job in '' $SLURM_JOB_ID $SLURM_JOB_ID+0 $SLURM_JOB_ID+1 $((SLURM_JOB_ID + 1)); do
            echo $(sbcast -f ${job:+--jobid=$job} job.sh copy | sort)
        done
        """
    assert states(client, sbatch(dedent(script))) == ["+0|COMPLETED", "+1|COMPLETED"]
    assert Path("out").read_text().splitlines() == ["0 1", "0 1", "0", "1", "1"]


def test_a_later_component_is_reached_from_outside_and_has_the_script(client: Client) -> None:
    job = sbatch(TWO + "srun --het-group=1 -n1 sh -c 'touch began; exec sleep 600'")
    eventually(Path("began").exists)
    assert printed(f"srun --jobid={job}+1 -n1 printenv HOCKET_PART SLURM_STEP_ID") == "1\n1000000"
    assert f"StepId={job}+1.0 " in printed(f"scontrol show step {job}+1")
    assert printed(f"scontrol write batch_script {job}+1 -") == Path("job.sh").read_text().strip()


def test_a_later_component_has_the_hostname_that_the_script_expects(client: Client) -> None:
    task = "[ $(hostname) = $SLURM_JOB_NODELIST ] && [ -x ${HOCKET_SRUN_FILE%/*}/bin/hostname ]"
    job = sbatch(f"{TWO}srun --het-group=1 -n1 sh -c '{task}'")
    assert states(client, job) == ["+0|COMPLETED", "+1|COMPLETED"]


def test_a_task_of_a_later_component_requeues_the_job_by_itself(client: Client) -> None:
    task = "HOCKET_SITE=/nowhere scontrol requeue $SLURM_JOB_ID"
    script = (
        f"[ $SLURM_RESTART_COUNT ] || {{ srun --het-group=1 -n1 sh -c '{task}'; touch early; }}"
    )
    assert states(client, job := sbatch(TWO + script))[-2:] == ["+0|COMPLETED", "+1|COMPLETED"]
    assert [part.attempt for part in client.status(job).parts] == [2, 2]
    assert not Path("early").exists()


def test_steps_are_numbered_by_the_job_wherever_they_start(client: Client) -> None:
    inner = "printenv SLURM_STEP_ID; srun --overlap -N1 -n1 printenv SLURM_STEP_ID"
    script = f"srun -r1 -N1 -n1 sh -c '{inner}'; srun -N1 -n1 printenv SLURM_STEP_ID"
    client.wait(sbatch(f"\n{script}", "-N2 --gpus-per-node=8"), DEADLINE_S)
    assert Path("out").read_text().split() == ["0", "1", "2"]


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
        ("salloc -G1 --no-kill true", "--no-kill"),
        ("sbatch -G1 --after-save=: : -G1 --wrap true", "cannot have --after-save"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(line: str, named: str) -> None:
    done = shell(line)
    assert done.returncode and re.search(named, done.stderr), done.stderr
