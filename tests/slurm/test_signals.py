"""`scancel --signal` and `scontrol show step`."""

import subprocess
from collections import Counter
from pathlib import Path

import pytest

from hocket.client import Client, Refused
from hocket.model import routes
from hocket.model.job_signals import SignalJob
from hocket.model.spec import JobSpec
from tests.slurm.test_scripts import submit
from tests.waiting import eventually

# It notes each signal in the file `heard`, and then says that it is ready.
LISTENER = """\
import signal, sys
awaited = {signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGXCPU}
signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
def note(what):
    with open("heard", "a") as file:
        file.write(f"{sys.argv[1]}:{what}\\n")
note("ready")
while True:
    note(signal.sigwait(awaited).name[3:])
"""
SCRIPT = """
#SBATCH -N2 --gpus-per-node=1 -J signalled
srun -J first python listener.py first &
until [ "$(grep -c first heard)" = 2 ]; do sleep 0.1; done
srun --overlap -N1 -n1 python listener.py second &
python listener.py child &
exec python listener.py script
"""
EVERYBODY = {"first": 2, "second": 1, "child": 1, "script": 1}


def run(line):
    return subprocess.run(line, shell=True, capture_output=True, text=True)


def printed(line):
    done = run(line)
    assert done.returncode == 0, done.stderr
    return done.stdout


def heard(what):
    words = (line.split(":") for line in Path("heard").read_text().split())
    return dict(Counter(who for who, it in words if it == what))


@pytest.fixture
def listener(commands):
    Path("listener.py").write_text(LISTENER)
    Path("heard").touch()


def test_a_signal_reaches_those_that_it_would_under_slurm_and_each_once(client, listener):
    job = submit(SCRIPT)
    eventually(lambda: heard("ready") == EVERYBODY)
    rows = [row.split() for row in printed(f"scontrol -o show step {job}").splitlines()]
    assert [(row[0], *row[-3:]) for row in rows] == [
        (f"StepId={job}.batch", "Nodes=1", "Tasks=1", "Name=batch"),
        (f"StepId={job}.0", "Nodes=2", "Tasks=2", "Name=first"),
        (f"StepId={job}.1", "Nodes=1", "Tasks=1", "Name=python"),
    ]
    reached = {
        f"USR1 --full {job}": EVERYBODY,
        "USR2 --name signalled": {"first": 2, "second": 1},
        f"ALRM --batch {job}": {"script": 1},
        f"XCPU {job}.1": {"second": 1},
    }
    for options, wanted in reached.items():
        printed(f"scancel --signal {options}")
        eventually(lambda: heard(options[:4]) == wanted)  # noqa: B023
    printed(f"scancel {job}.0")
    eventually(lambda: "not found" in run(f"scontrol show step {job}.0").stderr)
    assert [heard(options[:4]) for options in reached] == list(reached.values())
    assert client.status(job).state == "running"
    printed(f"scancel -s KILL {job}")
    assert client.wait(job).state == "cancelled"


def test_a_repeated_request_sends_one_signal_and_only_to_its_attempt(client, listener, monkeypatch):
    job = client.submit(JobSpec(("python", "listener.py", "plain"), 2)).job
    eventually(lambda: heard("ready") == {"plain": 2})
    for _ in range(2):
        client.call(routes.SIGNAL, SignalJob("SIGUSR1", "once", attempt=1), job=job)
        eventually(lambda: heard("USR1") == {"plain": 2})
    with pytest.raises(Refused, match=r"attempt 2 .* is not running"):
        client.call(routes.SIGNAL, SignalJob("SIGUSR1", "other", attempt=2), job=job)
    monkeypatch.delenv("HOCKET_USER")
    with Client.for_site() as operator:
        operator.call(routes.SIGNAL, SignalJob("SIGUSR2", "last", attempt=1), job=job)
    eventually(lambda: heard("USR2") == {"plain": 2})
    assert heard("USR1") == {"plain": 2}


def test_a_signal_that_cannot_be_sent_changes_nothing(client, commands):
    job = submit("\n#SBATCH --hold\ntrue")
    refusals = {
        f"-s TERM {job}": "is not running",
        f"{job}.0": "is not running",
        "-s USR1 999999": "is not running",
        f"-s STOP {job}": "cannot honour --signal=STOP",
        f"{job}.first": "is not a step",
        f"{job} {job}.0": "either jobs or steps",
    }
    for options, words in refusals.items():
        assert (done := run(f"scancel {options}")).returncode == 1 and words in done.stderr
    assert client.status(job).state == "held"


SAVER = "trap 'exit 0' TERM INT; echo saver:ready >>heard; while :; do sleep 0.1; done"


@pytest.mark.parametrize("asked", ["TERM {}", "INT {}.0", "TERM --batch {}"])
def test_a_job_that_leaves_well_on_a_signal_to_end_has_not_succeeded(client, listener, asked):
    Path("saver.sh").write_text(SAVER)
    job = submit("\n#SBATCH -N2 --gpus-per-node=1\ntrap 'exit 0' TERM\nsrun bash saver.sh & wait")
    eventually(lambda: heard("ready") == {"saver": 2})
    printed(f"scancel --signal {asked.format(job)}")
    ended = client.wait(job)
    assert ended.state == "failed" and f"scancel had sent it SIG{asked[:3]}" in ended.reason


@pytest.mark.parametrize("by_itself", [False, True])
def test_a_script_may_end_its_own_steps_and_go_on_after_one_that_was_killed(
    client, listener, by_itself
):
    Path("saver.sh").write_text(SAVER if by_itself else "echo saver:ready >>heard; exec sleep 600")
    own = "until [ -s heard ]; do sleep 0.1; done; scancel -s TERM $SLURM_JOB_ID\n" * by_itself
    job = submit(f"\n#SBATCH -N1\nsrun bash saver.sh &\n{own}wait")
    eventually(lambda: heard("ready"))
    if not by_itself:
        printed(f"scancel -s TERM {job}")
    assert client.wait(job).state == "succeeded"


def test_a_stoppable_job_is_told_to_end_only_by_a_stop_or_a_cancellation(client, listener):
    command = "python", "listener.py", "plain"
    job = client.submit(JobSpec(command, stoppable=True, warning_signal="SIGUSR1", grace_s=0)).job
    eventually(lambda: heard("ready"))
    for name in "USR1", "TERM":
        assert "scontrol requeue" in run(f"scancel -s {name} {job}").stderr
    printed(f"scancel -s USR2 {job}")
    eventually(lambda: heard("USR2"))
    assert not heard("USR1")


def test_full_reaches_a_program_whose_parent_has_exited(client, listener):
    job = submit(
        "\n#SBATCH --gpus=1\n(python listener.py orphan &)\nexec python listener.py script"
    )
    eventually(lambda: heard("ready") == {"orphan": 1, "script": 1})
    printed(f"scancel --full -s USR1 {job}")
    eventually(lambda: heard("USR1") == {"orphan": 1, "script": 1})


def test_only_full_reaches_a_task_s_workers(client, listener):
    task = "python listener.py worker & exec python listener.py task"
    job = submit(f"\n#SBATCH --gpus=1\nexec srun sh -c '{task}'")
    eventually(lambda: heard("ready") == {"worker": 1, "task": 1})
    printed(f"scancel -s USR1 {job} && scancel --full -s USR2 {job}")
    eventually(lambda: heard("USR2") == {"worker": 1, "task": 1})
    assert heard("USR1") == {"task": 1}


@pytest.mark.parametrize("is_notice", [True, False])
def test_an_srun_in_the_scripts_place_passes_on_its_sigterm(client, listener, is_notice):
    Path("listener.py").write_text(LISTENER.replace("SIGXCPU", "SIGTERM"))
    notice = "--time=1 --signal=B:TERM@50" * is_notice
    job = submit(f"\n#SBATCH --gpus=1 {notice}\nexec srun python listener.py task")
    if not is_notice:
        eventually(lambda: heard("ready"))
        printed(f"scancel --batch -s TERM {job}")
    eventually(lambda: heard("TERM") == {"task": 1} and client.status(job).state == "running")


def test_an_onlooker_that_is_told_to_end_is_not_judged(client, commands):
    job = submit("\n#SBATCH --gpus=1\ntouch began; until [ -e go ]; do sleep 0.1; done")
    eventually(Path("began").exists)
    task = "trap 'exit 0' TERM; touch looks; while sleep 0.1; do :; done"
    with subprocess.Popen(["srun", f"--jobid={job}", "--overlap", "sh", "-c", task]):
        eventually(Path("looks").exists)
        printed(f"scancel -s TERM {job}.0")
    Path("go").touch()
    assert client.wait(job).state == "succeeded"


def test_a_silent_server_keeps_no_other_job_from_its_signal(lab, client, listener):
    jobs = [submit(f"\n#SBATCH --gpus=8\nexec python listener.py {name}") for name in "ab"]
    eventually(lambda: heard("ready") == {"a": 1, "b": 1})
    (agent := lab.agents[client.status(jobs[0]).tasks[0].server]).kill()
    try:
        assert run(f"scancel --batch -s USR1 {' '.join(jobs)}").returncode == 75
        eventually(lambda: heard("USR1") == {"b": 1})
    finally:
        agent.start()


def test_only_the_first_component_of_a_heterogeneous_job_has_a_script(client, listener):
    Path("job.sh").write_text(
        "#!/bin/bash\n#SBATCH --gpus=1\n#SBATCH hetjob\n#SBATCH --gpus=1\n"
        "srun --het-group=1 python listener.py second &\nexec python listener.py script"
    )
    job = printed("sbatch --parsable job.sh").strip()
    eventually(lambda: heard("ready") == {"script": 1, "second": 1})
    rows = printed(f"scontrol -o show step {job}").splitlines()
    assert [row.split()[0] for row in rows] == [f"StepId={job}+0.batch", f"StepId={job}+1.0"]
    printed(f"scancel --batch -s USR1 {job} && scancel --full -s USR2 {job}")
    eventually(lambda: heard("USR2") == {"script": 1, "second": 1})
    printed(f"scancel -s ALRM {job}.0")
    eventually(lambda: heard("ALRM") == {"second": 1})
    assert (heard("USR1"), client.status(job).state) == ({"script": 1}, "running")
    assert (done := run(f"scancel {job}.7")).returncode == 1 and "no running step" in done.stderr


def test_a_later_component_is_not_told_to_end_behind_its_script_s_back(client, listener):
    Path("saver.sh").write_text(SAVER)
    Path("job.sh").write_text(
        "#!/bin/bash\n#SBATCH --gpus=1\n#SBATCH hetjob\n#SBATCH --gpus=1\n"
        "srun --het-group=1 bash saver.sh"
    )
    job = printed("sbatch --parsable job.sh").strip()
    eventually(lambda: heard("ready"))
    assert "later component" in run(f"scancel -s TERM {job}").stderr
    printed(f"scancel --batch -s TERM {job}")
    assert client.wait(job).state == "failed"
