"""What Slurm's commands say of jobs that really ran."""

from pathlib import Path

import pytest

from hocket.client.logins import login_variables
from hocket.slurm.batch import job_fields
from hocket.slurm.script import options_of
from tests.slurm.comparison import POOL
from tests.slurm.test_scripts import output, printed, shell
from tests.waiting import DEADLINE_S, eventually

COUNTS_ITS_RUNS = """#!/bin/bash
cd /
echo $(scontrol show job $SLURM_JOB_ID | grep -Eo '(Restarts|Command)=[^ ]*') >>$OLDPWD/seen
[ "$SLURM_RESTART_COUNT" ] || scontrol requeue $SLURM_JOB_ID
"""


def test_a_script_can_look_up_its_path_and_its_restarts(client, commands):
    (script := Path("job.sh").absolute()).write_text(COUNTS_ITS_RUNS)
    client.wait(printed("sbatch --parsable --gpus=1 job.sh"), DEADLINE_S)
    seen = Path("seen").read_text().splitlines()
    assert seen == [f"Restarts={count} Command={script}" for count in (0, 1)]


def test_a_wait_for_an_array_gives_its_highest_code(client, commands):
    line = "sbatch --wait --gpus=1 --array=1,3%1 --wrap 'exit $SLURM_ARRAY_TASK_ID'"
    assert shell(line).returncode == 3


def test_a_node_can_be_excluded_by_the_name_that_sinfo_shows(client, commands):
    for node in (nodes := set(printed("sinfo -h -N -o %N").split())):
        job = printed(f"sbatch --parsable --exclude={node} --wrap 'echo $SLURMD_NODENAME'")
        assert output(client, job) == list(nodes - {node})


@pytest.mark.parametrize(("line", "shown"), [("kill -9 $$", "0:9"), ("exit 137", "137:0")])
def test_a_signal_is_shown_apart_from_an_exit_code(client, commands, line, shown):
    client.wait(job := printed(f"sbatch --parsable --gpus=1 --wrap '{line}'"), DEADLINE_S)
    assert printed(f"sacct -nP -j {job} -o ExitCode") == shown
    assert f"ExitCode={shown}\n" in printed(f"scontrol show job {job}")


def test_elements_that_wait_for_their_arrays_limit_say_so(client, commands):
    array = printed("sbatch --parsable --gpus=1 -c 2 --array=1-3%1 --wrap 'exec sleep 600'")
    eventually(lambda: client.status(f"{array}_1").state == "running")
    assert printed(f"squeue -h -j {array} -t PD -o %r") == "JobArrayTaskLimit"
    assert printed(f"squeue -h -j {array} -t PD -o %i,%K") == f"{array}_[2-3%1],2-3%1"
    assert printed(f"sacct -nP -j {array} -o AllocCPUS").split() == ["2", "0", "0"]
    printed(f"scancel $(squeue -h -j {array} -t PD -o %i)")
    assert printed(f"squeue -h -j {array} -o %i") == f"{array}_1"


@pytest.mark.parametrize("gap", [" ", "\n#SBATCH "])
@pytest.mark.parametrize("words", [("--requeue", "--no-requeue"), ("--no-requeue", "--requeue")])
def test_the_last_word_on_requeueing_counts(gap, words):
    script = f"#SBATCH {gap.join(words)}\ntrue"
    fields = job_fields(script, ["job"], options_of(script, {}), [POOL])
    assert fields["batch"]["requeue"] == bool(fields["restarts"]) == (words[1] == "--requeue")


def test_a_job_inherits_no_size_of_segments(monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    monkeypatch.setenv("SLURM_JOB_SEGMENT_SIZE", "4")
    assert "SLURM_JOB_SEGMENT_SIZE" not in set(login_variables())
