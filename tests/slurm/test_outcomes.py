"""A script that takes no care of srun's exit code does not succeed for work that was not done."""

import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

from hocket.client import Client
from tests.agent.shim import trainer
from tests.end_to_end.test_peers import is_ending
from tests.known_bugs import known_bug, the_bug
from tests.slurm.test_scripts import output, printed, submit
from tests.waiting import DEADLINE_S, eventually

pytestmark = pytest.mark.usefixtures("as_trainings")

# It leaves well once any task has had SIGTERM, as trainers that agree on a step do.
TRAIN = """
[ "$SLURM_RESTART_COUNT" ] && exec touch trained
trap 'touch leave' TERM
echo $HOCKET_SHIM_PID > draft$SLURM_PROCID; mv draft$SLURM_PROCID shim$SLURM_PROCID
until [ -e leave ]; do sleep 0.05; done
"""
STATED = "--trainer train.py --after-save :"
PUBLISH = "[ -e trained ] && echo whole >> published || echo half >> published"


def second_shim() -> int:
    eventually(lambda: Path("shim0").exists() and Path("shim1").exists())
    return int(Path("shim1").read_text())


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM])
def test_a_script_that_loses_a_server_goes_no_further_and_runs_again(
    client: Client, fault: int
) -> None:
    Path("train.sh").write_text(TRAIN)
    job = submit(f"\n#SBATCH -N2 --requeue\nsrun sh train.sh\n{PUBLISH}", "--grace 1s job.sh")
    os.kill(second_shim(), fault)
    output(client, job)
    assert Path("published").read_text() == "whole\n"
    status = client.status(job)
    assert (status.attempt, status.restarts_used) == (2, 0)


def test_a_step_that_the_script_never_saw_end_keeps_it_from_covering_a_lost_server(
    client: Client,
) -> None:
    """The second server is heard of only once the script has ended with 0."""
    Path("train.sh").write_text(TRAIN)
    script = "\n#SBATCH -N2\nsrun sh train.sh &\nuntil [ -e go ]; do sleep 0.05; done; kill -9 $!"
    job = submit(script, "--grace 1s job.sh")
    os.kill(shim := second_shim(), signal.SIGSTOP)
    agent = int(Path(f"/proc/{shim}/stat").read_text().rpartition(")")[2].split()[1])
    os.kill(agent, signal.SIGSTOP)
    try:
        Path("go").touch()
        eventually(lambda: client.status(job).tasks[0].state == "gone")
        os.kill(shim, signal.SIGKILL)
    finally:
        os.kill(agent, signal.SIGCONT)
    ended = client.wait(job, DEADLINE_S)
    assert ended.state == "failed" and "was lost" in ended.reason


def stop_in_vain(client: Client, job: str, *awaited: str) -> None:
    """Once those files exist. The script may go on once the stop has been declined."""
    eventually(lambda: all(map(os.path.exists, awaited)) and client.status(job).state == "running")
    client.requeue(job)
    eventually(lambda: client.status(job).stops[-1].outcome == "declined")
    Path("go").touch()


@pytest.mark.parametrize("before", ["", "srun"], ids=["before its srun", "in an srun"])
def test_a_script_that_is_still_staging_declines_a_stop_and_goes_on(client, before):
    Path("stage.sh").write_text("touch staging; until [ -e go ]; do sleep 0.05; done")
    script = f"trap 'rm -rf tmp' EXIT\n{before} sh stage.sh\nsrun touch trained\n{PUBLISH}"
    job = submit(f"\n#SBATCH -N2\n{script}", "--stoppable --checkpoint run job.sh")
    stop_in_vain(client, job, "staging")
    output(client, job)
    assert (Path("published").read_text(), client.status(job).attempt) == ("whole\n", 1)


def test_so_does_one_whose_task_on_one_server_cannot_save_yet(client: Client) -> None:
    task = "[ $SLURM_PROCID = 0 ] || trap 'touch told; exit 0' TERM; touch up$SLURM_PROCID"
    Path("task.sh").write_text(f"{task}; until [ -e go ]; do sleep 0.05; done")
    options = "--stoppable --checkpoint run --trainer task.sh job.sh"
    stop_in_vain(client, job := submit("\n#SBATCH -N2\nsrun sh task.sh", options), "up0", "up1")
    output(client, job)
    assert client.status(job).attempt == 1 and not Path("told").exists()


def test_a_script_that_reaches_its_limit_before_its_srun_has_not_failed_to_save(client):
    first = "trap 'rm -rf tmp' EXIT\n[ $HOCKET_ATTEMPT = 1 ] || exit 0\nsleep 5"
    options = "--stoppable --checkpoint run --time-limit 3s --requeue-at-limit job.sh"
    job = submit(f"\n#SBATCH -N2\n{first}\nsrun touch trained\n{PUBLISH}", options)
    ended = client.wait(job, DEADLINE_S)
    assert [stop.outcome for stop in ended.stops] == ["unstarted"]
    assert (ended.state, ended.attempt, Path("published").exists()) == ("succeeded", 2, False)


def test_a_script_that_requeues_itself_after_a_declined_stop_runs_again(client: Client) -> None:
    rest = '[ "$SLURM_RESTART_COUNT" ] && echo again || scontrol requeue $SLURM_JOB_ID'
    script = f"\n#SBATCH -N2\ntouch staging; until [ -e go ]; do sleep 0.05; done\n{rest}"
    stop_in_vain(client, job := submit(script, "--stoppable --checkpoint run job.sh"), "staging")
    assert output(client, job)[-1] == "again"


@pytest.mark.parametrize(
    ("lines", "why"),
    [
        ("srun echo $(for _ in {1..9}; do printf '\\1%.0s' {1..99999}; echo; done)", "over the"),
        ('rm "$HOCKET_STEP_KEY"; srun true', "No such file"),
    ],
)
def test_a_step_that_cannot_be_sent_fails_the_job(client: Client, lines: str, why: str) -> None:
    ended = client.wait(submit(f"\n#SBATCH --gpus=1\n{lines}; true"), DEADLINE_S)
    assert ended.state == "failed" and why in ended.reason


@pytest.mark.parametrize(
    "tidying",
    [
        pytest.param('rm -rf "$shm"/*"$own"*', id="rm"),
        pytest.param(
            'find "$shm" -maxdepth 1 -name "*$own*" -exec rm -rf {} +',
            id="find",
            marks=known_bug("without a /dev/shm of its own, a job owns Hocket's files"),
        ),
    ],
)
def test_a_script_that_tidies_shared_memory_keeps_its_steps(client: Client, tidying: str) -> None:
    """It spares other tests' files."""
    names = "shm=${HOCKET_GATE%/*} own=${HOCKET_GATE##*-}"
    job = submit(f"\n#SBATCH -G1\n{names}; touch began\n{tidying}\nsrun touch ran")
    client.wait(job, DEADLINE_S)
    assert Path("began").exists()
    with the_bug():
        assert Path("ran").exists()


def test_a_step_gets_any_command_that_its_script_could_run(client: Client) -> None:
    job = submit(r"""
        #SBATCH -N2
        srun sh -c 'echo $#' - $(seq 100000)
        export OLD=$'\xe8'; mkdir $OLD; cd $OLD; ln -s /bin/sh $OLD
        srun -n1 -N1 ./$OLD -c 'printf %s "$OLD" "$1" "${PWD##*/}" | od -An -tx1' - $'\xe9'
        """)
    assert [it.strip() for it in output(client, job)] == ["100000", "100000", "e8 e9 e8"]


@pytest.mark.parametrize(("file", "is_lost"), [("/dev/full", True), ("log", False)])
def test_the_status_says_if_a_file_of_srun_lost_output(client: Client, file, is_lost) -> None:
    job = submit(f"\n#SBATCH -N2\nsrun -r1 -N1 srun --overlap -N1 --output={file} echo result")
    ended = client.wait(job, DEADLINE_S)
    assert ended.state == "succeeded" and ("file of srun's" in ended.lost_output) == is_lost


def test_lost_output_is_shown_in_the_status_and_the_log(client: Client) -> None:
    os.mkfifo("out")
    with os.fdopen(os.open("out", os.O_RDWR), "wb", buffering=0) as stalled:
        os.set_blocking(stalled.fileno(), False)
        while stalled.write(bytes(4096)):
            pass
        job = printed("hocket submit --output out --grace 1s -- sh -c 'seq 5000; touch printed'")
        eventually(Path("printed").exists)
        client.cancel(job)
        client.wait(job, DEADLINE_S)
    assert "its last output had not been written" in " ".join(
        printed(f"hocket status {job}").split()
    )
    assert "is missing" in printed(f"hocket logs {job} 2>&1")


def test_the_other_tasks_keep_their_grace_when_a_step_is_lost(client: Client) -> None:
    Path("train.sh").write_text(TRAIN + "[ $SLURM_PROCID = 1 ] || { sleep 2; echo saved; }")
    job = submit("\n#SBATCH -N2\nsrun sh train.sh", "--grace 10m job.sh")
    os.kill(second_shim(), signal.SIGKILL)
    assert "saved" in output(client, job, "failed")


def test_output_is_passed_on_while_another_task_cannot_start(client: Client) -> None:
    script = """
        #SBATCH -N2
        second=$(scontrol show hostnames | tail -n 1)
        srun -N1 -n1 -w $second printenv HOCKET_SHIM_PID > draft; mv draft shim
        until [ -e go ]; do sleep 0.05; done
        srun printenv SLURM_PROCID
        """
    job = submit(script)
    eventually(Path("shim").exists)
    os.kill(shim := int(Path("shim").read_text()), signal.SIGSTOP)
    try:
        Path("go").touch()
        eventually(lambda: Path(f"slurm-{job}.out").read_text())
    finally:
        os.kill(shim, signal.SIGCONT)
    assert output(client, job) == ["0", "1"]


def test_the_log_of_a_lost_task_says_that_its_end_may_be_missing(client: Client) -> None:
    Path("run.sh").write_text("echo $PPID; [ -e whole ] || exec sleep 600")
    job = printed("hocket submit -- sh run.sh")
    shim = eventually(lambda: b"".join(page.data for page in client.read_log(job)))
    os.kill(int(shim), signal.SIGKILL)
    client.wait(job, DEADLINE_S)
    for command in "logs", "logs --follow":
        assert "may be missing" in printed(f"hocket {command} {job} 2>&1 || true")
    Path("whole").touch()
    client.wait(job := printed("hocket submit -- sh run.sh"), DEADLINE_S)
    assert "missing" not in printed(f"hocket logs {job} 2>&1")


def test_a_monitor_that_a_script_leaves_running_is_warned_on_every_server_at_its_end(
    client: Client,
) -> None:
    """Or it would run on for the whole grace, where a time limit or a shutdown could meet it."""
    script = """
        #SBATCH -N2
        srun sh -c 'trap "echo warned; exit 0" TERM; touch up$SLURM_PROCID; sleep 600 & wait' &
        until [ -e up0 -a -e up1 ]; do sleep 0.05; done
        """
    assert output(client, submit(script, "--grace 30m job.sh")).count("warned") == 2


@pytest.mark.slow
def test_a_monitor_that_outstays_the_time_limit_does_not_fail_a_script_that_had_finished(
    client: Client,
) -> None:
    script = """
        #SBATCH -N2
        srun sh -c 'trap "" TERM; touch up$SLURM_PROCID; sleep 65' &
        until [ -e up0 -a -e up1 ]; do sleep 0.05; done
        """
    output(client, submit(script, "--grace 30m --time-limit 1m job.sh"))


def test_srun_syncs_its_own_output_files(client: Client) -> None:
    Path("spy.py").write_text(
        "import os; from hocket.slurm.srun import srun\n"
        "os.fsync = lambda file: print('synced', os.fstat(file).st_size)\n"
        "srun('-n1 -o out -e /dev/null echo result'.split())"
    )
    assert output(client, submit(f"\n#SBATCH -n1\n{sys.executable} spy.py")) == ["synced 7"]


@pytest.mark.parametrize("code", [1, 143])
def test_a_script_with_a_trap_does_not_fail_if_its_limit_comes_after_its_training(
    client: Client, code: int
) -> None:
    """It may finish within its save limit, as it would with no trap, or run again."""
    Path("run").touch()  # as its trainer has left it
    publish = "[ $HOCKET_ATTEMPT != 1 ] || for _ in $(seq 5); do sleep 1; done; touch published"
    script = f"\n#SBATCH -n1\ntrap 'exit {code}' TERM\n{publish}"
    job = submit(script, "--stoppable --checkpoint run --time-limit 3s --requeue-at-limit job.sh")
    output(client, job)
    assert Path("published").exists()


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_script_whose_limit_comes_in_a_staging_srun_runs_again(client, nodes):
    Path("stage.sh").write_text("touch staging; until [ -e go ]; do sleep 0.05; done")
    script = f"[ $HOCKET_ATTEMPT = 1 ] || exit 0\nsrun sh stage.sh\nsleep 600\n{PUBLISH}"
    options = "--stoppable --checkpoint run --time-limit 5s --save-limit 8s --requeue-at-limit"
    job = submit(f"\n#SBATCH -N{nodes}\n{script}", f"{options} job.sh")
    eventually(lambda: client.status(job).finished_s or is_ending(client, job, 0))
    Path("go").touch()
    ended = client.wait(job, DEADLINE_S)
    assert (ended.state, [stop.outcome for stop in ended.stops]) == ("succeeded", ["unstarted"])


@pytest.mark.parametrize(
    ("script", "options"),
    [
        ("trap 'kill -USR1 $!; wait $!' USR1\npython train.py & wait", STATED),
        ("trap 'echo told' USR1\npython train.py", STATED),
        ("trap 'touch saves; exit' USR1\nsleep 600 & touch ready; wait", ""),
    ],
)
def test_a_signal_for_the_script_goes_to_its_trainer_if_it_has_one(client, script, options):
    shutil.copy(trainer.__file__, "train.py")
    first = "\n#SBATCH --signal=B:USR1\n[ $HOCKET_ATTEMPT = 1 ] || exit 0"
    job = submit(
        f"{first}\n{script}\n{PUBLISH}", f"--stoppable --checkpoint saves {options} job.sh"
    )
    eventually(lambda: any(Path().glob("ready*")) and client.status(job).state == "running")
    client.requeue(job)
    assert [stop.outcome for stop in client.wait(job, DEADLINE_S).stops] == ["saved"]
    assert not Path("published").exists()
