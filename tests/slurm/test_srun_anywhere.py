"""`srun` means the same on a login node as in a batch script."""

import os
import pty
import select
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import pytest

from hocket.agent.shim.steps import MOST_STEPS
from hocket.client.steps import StepSpec
from hocket.model.api import JobQuery
from tests.slurm.test_scripts import printed, shell
from tests.waiting import DEADLINE_S, eventually

ANYWHERE = {"batch": "sbatch -Q -W -G2", "salloc": "salloc -Q -G2 bash", "login": "bash"}


class Case(NamedTuple):
    script: str
    lines: list[str]


VARIABLES = Case(
    """
    unset GONE; umask 027; ulimit -Sn 321; module() { echo loaded; }; export -f module
    env RANK=64 optim.lr=0.1 srun --export=ALL,WORLD_SIZE=16 printenv RANK optim.lr WORLD_SIZE
    srun --propagate=NOFILE bash -c 'module; echo ${GONE-gone} $(umask) $(ulimit -n)'
    SLURM_NTASKS=2 srun -O echo task
    """,
    ["64", "0.1", "16", "loaded", "gone 0027 321", "task", "task"],
)
FOLDER = Case("mkdir -p a/b; cd a/b; srun --chdir=.. -o out pwd -P; basename $(cat out)", ["a"])
INPUT = Case("seq 2 | while read n; do srun --input=none echo $n; done", ["1", "2"])


@pytest.fixture(params=ANYWHERE)
def run(request, commands):
    def run(script, before=""):
        Path("job.sh").write_text(f"#!/bin/bash\nexec >seen\n{script}\n")
        printed(f"{before} {ANYWHERE[request.param]} job.sh </dev/null")
        return Path("seen").read_text().splitlines()

    return run


@pytest.fixture
def job(client, commands):
    job = printed("sbatch --parsable -N2 --gpus-per-node=8 --wrap 'exec sleep 600'")
    eventually(lambda: client.status(job).state == "running")
    return job


def test_a_task_has_its_caller_s_variables_umask_and_limits(run):
    assert run(VARIABLES.script, "GONE=back") == VARIABLES.lines


def test_a_relative_folder_is_entered_once(run):
    assert run(FOLDER.script) == FOLDER.lines


def test_input_that_is_not_wanted_is_left_alone(run):
    assert run(INPUT.script) == INPUT.lines


def test_a_real_slurm_does_the_same(slurm, tmp_path):
    cases = VARIABLES, INPUT, FOLDER
    (job := tmp_path / "job.sh").write_text("\n".join(case.script for case in cases))
    outside = "unset $(env | grep -o '^SLURM_[A-Z_]*' | grep -v CONF); GONE=back"
    ways = "#SBATCH -G2 -n1 -c2\nbash", f"{outside} salloc -G2 -n1 -c2 bash", f"{outside} bash"
    seen = slurm.outputs([f"{way} {job}" for way in ways], tmp_path)
    assert [it.splitlines() for it in seen] == [[line for it in cases for line in it.lines]] * 3


def test_sigterm_reaches_the_tasks(run):
    script = """
        srun sh -c 'trap "echo told; exit 3" TERM; touch up; while :; do sleep 0.1; done' &
        until [ -e up ]; do sleep 0.1; done; kill $!; wait $!; echo $?
    """
    assert run(script) == ["told", "3"]


def test_a_new_job_s_limit_is_not_its_step_s_too(client, commands):
    task = "touch up; exec sleep 600"
    with subprocess.Popen(["srun", "-t", "10", "sh", "-c", task], stdin=subprocess.DEVNULL):
        eventually(Path("up").exists)
        [job] = client.jobs(JobQuery("active")).jobs
        spec = client.status(job.job).spec
        client.cancel(job.job)
    assert spec.time_limit_s == 600 and "--time=10" not in spec.command


def test_as_many_tasks_have_input_as_in_a_script(commands):
    meet = f": >met.$SLURM_PROCID; until set -- met.*; [ $# = {MOST_STEPS} ]; do sleep 1; done"
    printed(f"echo | salloc -G1 srun -n {MOST_STEPS} sh -c '{meet}'")
    assert len(printed("srun -O -n 70 echo up </dev/null").split()) == 70


def test_an_srun_waits_while_too_many_others_come_from_login_nodes(client, job):
    other = StepSpec(("sh", "-c", "exec sleep 600", "--for-login-node"), abandoned_after_s=600.0)
    with ExitStack() as stack:
        others = [stack.enter_context(client.start_step(job, other)) for _ in range(MOST_STEPS)]
        line = f"exec srun --jobid={job} -N1 touch ran </dev/null"
        with subprocess.Popen(line, shell=True, stderr=subprocess.PIPE) as waiting:
            assert b"waiting for other steps" in waiting.stderr.readline()
            others[0].close()
            assert waiting.wait(DEADLINE_S) == 0 and Path("ran").exists()


def test_a_terminal_is_on_the_node_and_the_gpus_that_were_asked_for(client, job):
    second = printed(f"scontrol show hostnames {client.status(job).nodes}").split()[1]
    line = f"</dev/null srun --jobid={job} --pty"
    show = "sh -c 'echo $SLURMD_NODENAME $CUDA_VISIBLE_DEVICES $(tty) >seen'"
    printed(f"{line} -w {second} --gpus=1 {show}")
    assert Path("seen").read_text().startswith(f"{second} 0 /dev/pts/")
    assert "not one of this job's nodes" in shell(f"{line} -w elsewhere true").stderr
    assert shell(f"{line} -t 0:01 sleep 600").returncode == 143


def test_a_new_job_s_terminal_has_its_caller_s_rank(commands):
    assert printed("RANK=64 srun --pty printenv RANK </dev/null").endswith("64")


def test_salloc_runs_its_command_in_the_folder_that_it_is_given(commands):
    Path("a").mkdir()
    assert printed("salloc -D a srun pwd -P </dev/null") == str(Path("a").resolve())


def test_in_the_background_srun_leaves_the_terminal_alone_and_runs_on(commands):
    Path("job.sh").write_text("""
        srun sh -c 'echo up; read line; echo $line' >log &
        until [ -s log ] || [ "$(jobs -s)" ]; do sleep 0.1; done
        jobs -s >stopped; fg
    """)
    own, its = pty.openpty()
    os.write(own, b"typed\n")
    assert select.select([its], [], [], DEADLINE_S)[0]
    command = ["setsid", "--ctty", "--wait", "bash", "-m", "job.sh"]
    subprocess.run(command, stdin=its, stdout=its, stderr=its, timeout=DEADLINE_S, check=True)
    os.close(own), os.close(its)
    assert (Path("stopped").read_text(), Path("log").read_text()) == ("", "up\ntyped\n")


def test_a_new_job_s_tasks_have_no_variable_of_an_earlier_allocation(commands):
    stale = "SLURM_JOBID=old SLURM_JOB_NODELIST=old"
    assert "old" not in printed(f"{stale} srun printenv SLURM_JOBID SLURM_JOB_NODELIST </dev/null")


def test_a_terminal_s_only_task_awaits_no_other_rank(commands):
    line = "salloc -Q -n2 -G2 srun --pty printenv WORLD_SIZE LOCAL_WORLD_SIZE </dev/null"
    assert [word[-1] for word in printed(line).split()] == ["1", "1"]


def test_the_number_of_another_slurms_job_is_not_taken_for_ours(commands):
    done = shell("SLURM_CLUSTER_NAME=outer SLURM_JOB_ID=1 srun true")
    assert done.returncode == 1 and "a job of the cluster outer" in done.stderr
