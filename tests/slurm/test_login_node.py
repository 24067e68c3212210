"""Slurm's commands on a login node, against a running cluster of two servers."""

import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import pytest

from hocket.client import Client
from hocket.model import routes
from hocket.model.api import JobQuery, Members, Quota
from hocket.model.errors import HocketError
from hocket.slurm.columns import Field, Layout
from hocket.slurm.control import scancel
from hocket.slurm.job_words import clock
from tests.slurm.spies import cancellations
from tests.slurm.test_scripts import printed, shell
from tests.waiting import DEADLINE_S, eventually

FIELDS = [Field("i", "JobID", "JOBID", str), Field("j", "Name", "NAME", lambda n: "x" * n)]


@pytest.mark.parametrize(
    ("options", "lines"),
    [
        ({"format": "<%.4i|%3j|%j>"}, ["<JOBI|NAM|NAME>", "<   5|xxx|xxxxx>"]),
        ({"Format": "jobid:.7 ,Name:|"}, ["  JOBID NAME|", "      5 xxxxx|"]),
        ({"Format": "JobID"}, ["JOBID".ljust(20), "5".ljust(20)]),
    ],
)
def test_columns_are_cut_and_padded_as_in_slurm(options, lines, capsys):
    Layout(FIELDS, options, "").print([5])
    assert capsys.readouterr().out.splitlines() == lines


@pytest.mark.parametrize("options", [{"format": "%i %z"}, {"format": "%"}, {"Format": "Licenses"}])
def test_a_field_that_is_missing_is_refused(options):
    with pytest.raises(HocketError, match="cannot honour"):
        Layout(FIELDS, options, "")


def test_times_are_written_as_in_slurm():
    assert [clock(each, False) for each in (5, 600, 3600, 90_061)] == [
        *("0:05", "10:00", "1:00:00", "1-01:01:01")
    ]


def test_srun_makes_a_job_that_takes_its_input_and_gives_its_exit_code(client, commands):
    line = "srun -Q -N2 --gpus-per-node=8 --label sh -c 'read word; echo $word $SLURM_NNODES $SEED'"
    assert sorted(printed(f"echo hello | SEED=3 {line}").splitlines()) == [
        *("0: hello 2 3", "1: hello 2 3")
    ]
    assert shell("srun --gpus=1 -J seven sh -c 'exit 7' </dev/null").returncode == 7
    failed = client.wait(client.jobs(JobQuery(name="seven")).jobs[0].job, DEADLINE_S)
    assert (failed.state, failed.exit_code, failed.accelerators) == ("failed", 7, 1)
    for option in "--licenses=x", "--mpi=pmi2", "--signal=USR1":
        assert "cannot honour" in shell(f"srun {option} true </dev/null").stderr
    assert len(client.jobs(JobQuery(since_s=failed.submitted_s)).jobs) <= 2


def test_srun_gives_a_terminal(client, commands):
    own, its = pty.openpty()
    command = ["srun", "--pty", "sh", "-c", "tty; exit 3"]
    assert subprocess.run(command, stdin=its, stdout=its, timeout=DEADLINE_S).returncode == 3
    assert b"/dev/pts/" in os.read(own, 1000)
    os.close(own), os.close(its)


def test_a_step_with_an_image_never_runs_outside_a_container(client, commands):
    done = shell("srun --container-image=a touch ran </dev/null")
    assert done.returncode and "no container runtime" in done.stderr
    done = shell("sbatch --wrap 'srun --container-image=a touch ran'")
    assert done.returncode and "has a container runtime" in done.stderr
    done = shell("sbatch --wait -o out --wrap 'cd . && srun --container-image=a touch ran; true'")
    assert done.returncode and "no container runtime" in Path("out").read_text()
    assert not Path("ran").exists()


def test_an_interrupted_srun_leaves_no_job(client, commands):
    command = ["srun", "-N2", "--gpus-per-node=8", "sh", "-c", "echo up; exec sleep 600"]
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, **pipes) as running:
        assert running.stdout.readline() == b"up\n"
        with subprocess.Popen(command, **pipes) as waiting:
            assert b"waiting for resources" in waiting.stderr.readline()
            waiting.send_signal(signal.SIGTERM)
            assert waiting.wait(DEADLINE_S)
        running.send_signal(signal.SIGINT)
        assert running.wait(DEADLINE_S)
    eventually(lambda: not client.jobs(JobQuery("active")).jobs)


def test_salloc_runs_its_command_here_and_its_steps_there(client, commands):
    Path("here.sh").write_text(
        'echo "${HOCKET_JOB-here} $SLURM_JOB_NUM_NODES $(scontrol show hostnames | wc -l)"\n'
        "A=one srun --gpus-per-node=2 sh -c 'echo $A $SLURM_PROCID $SLURM_GPUS_ON_NODE' | sort\n"
        "srun -N3 true 2>/dev/null || echo refused\n"
        "srun -N1 pwd -P; echo $SLURM_JOB_ID; exit $1"
    )
    for code, state in (0, "succeeded"), (5, "failed"):
        done = shell(f"salloc -N2 --gpus-per-node=8 sh here.sh {code} </dev/null")
        *lines, job = done.stdout.splitlines()
        assert lines == ["here 2 2", "one 0 2", "one 1 2", "refused", str(Path.cwd())], done.stderr
        assert (done.returncode, client.wait(job, DEADLINE_S).state) == (code, state)


def test_srun_needs_none_of_slurm_s_variables(client, commands):
    script = "unset $(env | grep -o ^SLURM_[A-Z_]*); srun -n1 --gpus=2 printenv SLURM_GPUS_ON_NODE"
    printed(f"sbatch --wait --gpus=2 -o out --wrap '{script}'")
    assert Path("out").read_text() == "2\n"


def test_accounts_are_listed_once_the_site_has_some(lab, client, commands):
    lines = "sacctmgr -n -s list user alice format=account%256", "sshare -U -n --format Account"
    assert [printed(line) for line in lines] == ["", ""]
    with Client.for_site(lab.folder, "admin") as operator:
        operator.call(routes.SET_QUOTA, Quota(64), tenant="vision")
        assert [printed(line).split() for line in lines] == [["default", "vision"]] * 2
        operator.call(routes.SET_MEMBERS, Members(("alice",)), tenant="vision")
        assert printed("sacctmgr -P show assoc user=alice") == "Account|User\nvision|alice"
        operator.call(routes.SET_MEMBERS, Members(()), tenant="vision")
        operator.call(routes.SET_QUOTA, Quota(None), tenant="vision")
    assert "cannot honour" in shell("sacctmgr add user bob").stderr


def test_the_queue_and_the_nodes_are_shown_as_jobs_know_them(client, commands):
    def submit(options, script="true"):
        return printed(f"sbatch --parsable -t 10 {options} --wrap '{script}'")

    first = submit("-J first -G16", "scontrol show hostnames >tmp; mv tmp hosts; sleep 600")
    eventually(Path("hosts").exists)
    hosts = Path("hosts").read_text().split()
    second, sweep = submit("-J second -G16"), submit(f"--array=1-3,7 -d afterok:{first}")
    held = submit("--hold")
    assert printed("squeue -h -S i -o '%i %t %l %D %r' -u $(id -un)").splitlines()[::2] == [
        f"{first} R 10:00 2 None",
        f"{sweep}_[1-3,7] PD 10:00 1 Dependency",
    ]
    assert printed(f"squeue -h -j {held},999 -O Reason") == "JobHeldUser"
    assert len(printed(f"squeue -hr -j {sweep}").splitlines()) == 4
    assert printed(f"squeue -h -w {hosts[1]} -o %j") == "first"
    assert printed("scontrol show hostnames $(squeue -h -n first -o %N)").split() == hosts
    assert shell("squeue -j 999").returncode == 1

    assert printed("sinfo -h -o '%P %D %t %G'") == "default* 2 alloc gpu:8"
    assert sorted(printed("sinfo -hN -o %N").split()) == sorted(hosts)
    assert printed("sinfo -h -t idle") == ""
    assert f"NodeName={hosts[0]} " in printed(f"scontrol -o show node {hosts[0]}")
    shown = printed(f"scontrol show job {first}").split()
    assert {f"StdOut={Path.cwd()}/slurm-{first}.out", "TimeLimit=00:10:00"} <= set(shown)
    assert "Default=YES" in printed("scontrol show partitions")
    assert (
        printed(f"srun --jobid={first} --overlap -N1 printenv SLURM_JOB_NAME </dev/null") == "first"
    )

    printed("scancel --name second --me")
    assert printed(f"squeue -h -t all -o %T -j {second}") == "CANCELLED"
    printed("scancel -t PENDING --me")
    assert printed("squeue -h -o %i") == first
    assert "name a job" in shell("scancel").stderr
    rows = printed("sacct -nP -S now-1hours --name first,second -o JobName,State,AllocTRES")
    first, second = rows.splitlines()
    assert re.fullmatch(r"first\|RUNNING\|cpu=\d+,mem=\d+[MGT],node=2,gres/gpu=16", first)
    assert second == "second|CANCELLED|"
    assert printed("sacct -n -S 2020-01-01 -E 2020-01-02") == ""


def test_scancel_cancels_no_more_than_slurm_would(client, commands):
    def waiting():
        return printed("squeue -h -S i -o %i").split()

    one, _, sweep = (
        printed(f"sbatch --parsable --hold {options} --wrap true")
        for options in ("-J a", "-J a,b", "-J sweep --array=1-9")
    )
    printed("scancel -n a -n a,b")
    printed(f"scancel '{sweep}_[2-4,7]'")
    assert waiting() == [one, f"{sweep}_[1,5-6,8-9]"]
    assert printed(f"squeue -h -j '{sweep}_[1-5]' -o '%A %K'") == f"{sweep} 1,5"
    assert (empty := shell("squeue -h -j ''")).returncode and not empty.stdout
    assert f"JobId={sweep} ArrayJobId={sweep} ArrayTaskId=1,5-6,8-9 " in printed(
        "scontrol show job"
    )
    printed(f"hocket update {sweep}_9 --name last && scancel -n sweep")
    printed("HOCKET_USER=admin scancel -t PENDING")
    assert waiting() == [one, f"{sweep}_9"]
    printed("HOCKET_USER=admin scancel -u alice")
    assert not waiting()


def test_scancel_lets_no_job_start_that_it_is_about_to_cancel(client, commands):
    line = "sbatch --parsable -J chain -d singleton {} --wrap true"
    jobs = [printed(line.format(options)) for options in ("--hold", "", "--array=1-50")]
    with cancellations() as asked:
        assert scancel(["--me"]) == 0
    assert asked == jobs[::-1]
    assert not client.jobs(JobQuery("active")).jobs
