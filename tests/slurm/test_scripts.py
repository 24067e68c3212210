"""Batch scripts and Slurm's commands, on a running cluster of two servers."""

import subprocess
from pathlib import Path
from textwrap import dedent

import pytest

from hocket.client import Client
from hocket.lab.lab import Lab
from tests.waiting import DEADLINE_S, eventually


def shell(line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        line, shell=True, capture_output=True, text=True, timeout=DEADLINE_S, check=False
    )


def printed(line: str) -> str:
    done = shell(line)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def submit(script: str, line: str = "job.sh") -> str:
    Path("job.sh").write_text("#!/bin/bash" + dedent(script))
    return printed(f"hocket submit {line}")


def output(client: Client, job: str, state: str = "succeeded") -> list[str]:
    ended = client.wait(job, DEADLINE_S)
    text = file.read_text() if (file := Path(f"slurm-{job}.out")).exists() else ""
    assert ended.state == state, f"{ended.reason}\n{text}"
    return text.splitlines()


def test_srun_in_a_shell_gives_each_task_its_own_rank(client: Client) -> None:
    names = "$SLURM_PROCID $RANK $LOCAL_RANK $WORLD_SIZE $PET_NODE_RANK"
    Path("job.sh").write_text("#SBATCH -n1\necho ${WORLD_SIZE-unset}")
    Path("typed").write_text(
        f"echo $WORLD_SIZE; srun -n4 sh -c 'echo {names}' </dev/null | sort\n"
        "sbatch --parsable job.sh"
    )
    *lines, job = printed("hocket shell -n 16 -e HOCKET_SITE -e HOCKET_USER sh <typed").splitlines()
    assert lines == ["2", "0 0 0 4 0", "1 1 1 4 0", "2 2 0 4 1", "3 3 1 4 1"]
    assert output(client, job) == ["unset"]


def test_srun_in_a_shell_meets_at_the_gang_s_own_port_on_the_first_server(client: Client) -> None:
    ports = "printenv MASTER_PORT PET_MASTER_PORT </dev/null"
    Path("typed").write_text(f"echo $MASTER_PORT $HOCKET_PORTS; srun -n2 {ports}")
    own, of_slots, *of_tasks = printed("hocket shell -n 16 sh <typed").split()
    assert own not in of_slots.split(",")
    assert of_tasks == [own] * 4


def test_the_script_runs_once_and_srun_runs_its_tasks(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("KEPT", "kept")
    monkeypatch.setenv("DROPPED", "there")
    job = submit(
        """
        #SBATCH --nodes=2 --ntasks-per-node=2 --gpus-per-node=4
        #SBATCH --job-name=pair
        echo once $1 $SLURM_JOB_ID $SLURM_JOB_NAME $SLURM_NTASKS ${RANK-}${MASTER_PORT-}
        hosts=($(scontrol show hostnames "$SLURM_JOB_NODELIST"))
        echo $0 > script
        export LAST=${hosts[1]}
        unset DROPPED
        mkdir inner && cd inner
        srun bash -c 'echo $SLURM_PROCID $SLURM_LOCALID $SLURM_NODEID $HOCKET_SERVER \\
            $CUDA_VISIBLE_DEVICES $KEPT${DROPPED-} ${PWD##*/} \\
            $([ $LAST = $SLURMD_NODENAME ]; echo $?)' | sort
        srun -N1 -n1 -w $LAST printenv HOCKET_SERVER
        srun --label --gpus-per-task=2 printenv CUDA_VISIBLE_DEVICES | sort
        srun -o 'task-%j-%s-%t' bash <<< 'echo $SLURM_PROCID'
        cat task-$SLURM_JOB_ID-3-3
        srun -n1 yes | head -n 1
        srun -o /dev/full echo lost
        """,
        "job.sh first",
    )
    Path("job.sh").unlink()
    lines = output(client, job)
    one, two = (task.server for task in client.status(job).tasks)
    assert lines == [
        f"once first {job} pair 4",
        f"0 0 0 {one} 0,1,2,3 kept inner 1",
        f"1 1 0 {one} 0,1,2,3 kept inner 1",
        f"2 0 1 {two} 0,1,2,3 kept inner 0",
        f"3 1 1 {two} 0,1,2,3 kept inner 0",
        str(two),
        *("0: 0,1", "1: 2,3", "2: 0,1", "3: 2,3"),
        "3",
        "y",
        "srun: error: output is being lost: No space left on device",
    ]
    assert not Path(Path("script").read_text().strip()).parent.exists()


def test_options_override_the_lines_and_the_old_output_is_replaced(client: Client) -> None:
    Path("out").write_text("old\n")
    script = """
        #SBATCH -J line -N1 --gres=gpu:2 --ntasks-per-node=2 -t 5 -o out --export=ALL,A=line,B=line
        echo $SLURM_JOB_NAME $SLURM_NNODES $SLURM_NTASKS $A $B
        """
    spec = client.wait(submit(script, "--name flag -n 16 -e A=flag job.sh")).spec
    assert (spec.accelerators, spec.time_limit_s) == (16, 300)
    assert Path("out").read_text() == "flag 2 4 flag line\n"
    assert "hocket submit job.sh" in shell("hocket submit -- bash job.sh").stderr


@pytest.mark.parametrize("first_line", ["#!/bin/bash -l", "#!/usr/bin/env sh", "# none"])
def test_any_shell_has_srun(client: Client, first_line: str) -> None:
    Path(".profile").write_text("PATH=/usr/bin:/bin")
    Path("job.sbatch").write_text(f'{first_line}\nsrun echo "$1"\n')
    job = printed(f"hocket submit -e HOME={Path.cwd()} job.sbatch 'two words'")
    assert output(client, job)[-1] == "two words"


def test_a_failed_task_fails_srun_and_is_shown_by_wait(client: Client) -> None:
    job = submit("""
        #SBATCH -N2
        srun --mpi=${MPI-pmi2} true
        srun -K sh -c '[ $SLURM_PROCID = 0 ] && exec sleep 600; echo no disk; exit 9'
        """)
    waited = shell(f"hocket wait {job}")
    assert waited.returncode == 9
    for expected in "cannot honour --mpi=pmi2", "no disk", "task 1: Exited with exit code 9":
        assert expected in waited.stderr
    assert "its script exited with 9" in waited.stderr


def test_steps_side_by_side_get_different_gpus_and_the_rest_wait(client: Client) -> None:
    job = submit("""
        #SBATCH --gres=gpu:3
        for trial in 1 2 3 4; do
            srun --exclusive -n1 --gres=gpu:1 sh -c 'mkdir $CUDA_VISIBLE_DEVICES || exit
                until [ -e go ]; do sleep 0.1; done; rmdir $CUDA_VISIBLE_DEVICES && echo done' &
        done
        until grep -q waiting slurm-*.out && [ $(ls -d [0-9] | wc -l) = 3 ]; do sleep 0.1; done 2>&-
        touch go; wait
        """)
    assert output(client, job)[1:] == ["done"] * 4


def test_a_script_requeues_itself_on_its_notice_and_gets_a_new_limit(client: Client) -> None:
    job = submit(
        """
        #SBATCH -N2 -G2 --time=10:03 --signal=B:USR1@600
        export HOCKET_SITE=/nowhere
        trap 'scontrol requeue $SLURM_JOB_ID; [ $SLURM_RESTART_COUNT ] && exit 1; wait' USR1
        echo run ${SLURM_RESTART_COUNT:-0}
        [ "$SLURM_RESTART_COUNT" = 2 ] && exit
        srun sleep 600 &
        wait
        """,
        "--grace 1s job.sh",
    )
    assert [line for line in output(client, job) if line.startswith("run")] == [
        f"run {number}" for number in range(3)
    ]


def test_a_notice_reaches_the_tasks_alone_and_ends_nothing(client: Client) -> None:
    job = submit("""
        #SBATCH -N2 -G2 --time=10:08 --signal=USR2@600
        srun bash -c 'trap "echo told; exit" USR2; sleep 600 & wait'
        echo went on
        """)
    assert output(client, job) == ["told", "told", "went on"]


def test_a_notice_that_is_due_before_the_start_still_comes(client: Client) -> None:
    job = submit("""
        #SBATCH -G1 --time=0:16 --signal=B:USR1@600
        trap 'echo told; exit 0' USR1
        sleep 600 & wait
        """)
    assert output(client, job) == ["told"]


@pytest.mark.parametrize("way", ["sbatch --after-save='%s'", "SBATCH_AFTER_SAVE='%s' sbatch"])
def test_sbatch_takes_a_command_to_run_after_the_save(client, commands, way):
    Path("job.sh").write_text("#!/bin/bash\ntouch weights")
    job = printed(way % "cp weights kept-$SLURM_JOB_ID" + " --parsable job.sh")
    output(client, job)
    assert Path(f"kept-{job}").exists() and "cp weights" in printed(f"hocket status {job}")


def test_a_stoppable_script_saves_on_its_signal_and_does_not_go_on(client: Client) -> None:
    Path("train.py").write_text(
        dedent("""
        import os, signal, sys
        def save(*_):
            open("weights", "w").close()
            sys.exit(os.write(1, b"saved\\n") * 0)
        signal.signal(signal.SIGUSR1, save)
        if "SLURM_RESTART_COUNT" not in os.environ:
            os.write(1, b"ready\\n")
            signal.pause()
        """)
    )
    script = """
        #SBATCH -N2 -G2 --signal=USR1@60 -t 10
        srun python train.py
        echo published
        """
    job = submit(script, "--stoppable --checkpoint weights job.sh")
    file = Path(f"slurm-{job}.out")
    eventually(lambda: file.exists() and file.read_text().count("ready") == 2)
    client.requeue(job)
    assert output(client, job) == ["ready", "ready", "saved", "saved", "published"]
    assert [stop.outcome for stop in client.status(job).stops] == ["saved"]


@pytest.mark.slow
def test_with_requeue_a_script_survives_the_loss_of_a_server(client: Client) -> None:
    job = submit("""
        #SBATCH -N2 -G2 --requeue
        [ $SLURM_RESTART_COUNT ] && exec srun echo again
        srun sh -c '[ $SLURM_PROCID = 0 ] || kill -9 $HOCKET_SHIM_PID; exec sleep 600'
        """)
    assert output(client, job)[-2:] == ["again", "again"]


@pytest.mark.usefixtures("commands")
def test_a_pipeline_of_sbatch_commands(client: Client) -> None:
    Path("sweep.sh").write_text(
        "#!/bin/sh\n#SBATCH --array=1-5:2 --hold\necho $((SLURM_JOB_ID > 0)) "
        "$SLURM_ARRAY_JOB_ID $SLURM_ARRAY_TASK_ID $SLURM_ARRAY_TASK_MAX\n"
        "exit $((SLURM_ARRAY_TASK_ID / 5))"
    )
    sweep = printed("sbatch sweep.sh").removeprefix("Submitted batch job ")
    last = printed(f"sbatch --parsable -d afterany:{sweep} --wrap 'cat slurm-{sweep}_*.out'")
    assert printed(f"sacct -nP -o jobid,state -j {sweep}_1,{last},999").split() == [
        f"{sweep}_1|PENDING",
        f"{last}|PENDING",
    ]
    printed(f"scancel {sweep}_3 && scontrol release {sweep}")
    assert output(client, last) == [f"1 {sweep} 1 5", f"1 {sweep} 5 5"]
    assert printed(f"sacct -j {sweep} --format=JobID,State,ExitCode --parsable2").split() == [
        "JobID|State|ExitCode",
        f"{sweep}_1|COMPLETED|0:0",
        f"{sweep}_3|CANCELLED|0:0",
        f"{sweep}_5|FAILED|1:0",
    ]
    assert shell("sbatch --wait -t 0:01 --wrap 'sleep 600'").returncode
    assert printed(f"sacct -n -o state -j {int(last) + 1}") == "TIMEOUT"


def test_another_program_of_the_same_name_is_not_replaced(client: Client) -> None:
    Path("srun").write_text("Slurm's own")
    assert "another program" in shell("hocket slurm-commands .").stderr
    assert [path.name for path in Path().iterdir()] == ["srun"]


@pytest.mark.slow
def test_an_attempt_that_was_withdrawn_is_no_restart(lab: Lab, client: Client) -> None:
    """A file where its log belongs keeps one server from starting the first attempt."""
    job = submit(
        """
        #SBATCH -N2 --hold
        echo restarts ${SLURM_RESTART_COUNT-none}
        srun -N1 -n1 --output=step echo new
        """
    )
    for file in f"slurm-{job}.out", "step":
        Path(file).write_text("stale\n")
    (lab.agents[0].data / f"logs/{job}.1").touch()
    printed(f"hocket release {job}")
    assert output(client, job) == ["restarts none"]
    assert (client.status(job).attempt, Path("step").read_text()) == (2, "new\n")


def test_a_long_node_list_reaches_the_tasks_on_every_server(client: Client) -> None:
    job = submit("""
        #SBATCH -N2
        export SLURM_NODELIST=$(yes $SLURMD_NODENAME | head -6000 | paste -sd,)
        srun sh -c 'scontrol show hostnames "$SLURM_NODELIST" | wc -l'
    """)
    assert output(client, job) == ["6000", "6000"]
