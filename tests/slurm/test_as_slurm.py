"""Scripts that must do what they would under Slurm, and once did other work in silence."""

import os
import subprocess
import sys
import sysconfig
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import pytest

import hocket
from hocket.agent.shim.batch_folder import TASK_GPUS_VARIABLE, task_devices
from hocket.agent.shim.steps import MOST_PROCESSES
from hocket.client import Client, OutcomeUnknown
from hocket.client.steps import StepSpec
from hocket.model.api import JobQuery
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec
from hocket.slurm import main
from hocket.slurm.environment import exported
from tests.slurm.test_scripts import output, printed, shell, submit
from tests.waiting import DEADLINE_S, eventually

FARM = """
    for shard in $(seq {shards}); do
        srun {options} sh -c "touch began.$shard; until [ -e go ]; do sleep 0.5; done; echo done" &
    done
    wait
    """
# Its client waits that long for its start, whose forks can take minutes on a starved machine.
FILLER = StepSpec(("true",), processes=({},) * MOST_PROCESSES, abandoned_after_s=600.0)


def text_of(job: str) -> str:
    return file.read_text() if (file := Path(f"slurm-{job}.out")).exists() else ""


def run_farm(client: Client, lines: str, options: str, shards: int) -> int:
    """Returns how many shards ran at once."""
    job = submit(f"\n    #SBATCH {lines}" + FARM.format(shards=shards, options=options))

    def began() -> int:
        return len([*Path().glob("began.*")])

    eventually(lambda: began() + text_of(job).count("srun: ") == shards)
    at_once = began()
    Path("go").touch()
    assert [line for line in output(client, job) if "error" in line] == []
    assert began() == shards
    return at_once


def test_srun_keeps_the_job_s_tasks_whatever_nodes_it_names(client: Client) -> None:
    job = submit("""
        #SBATCH --nodes=2 --ntasks=6 --gres=gpu:8
        for nodes in -N2 -w$SLURM_JOB_NODELIST -N1 -r1 '-N1 -n1'; do srun $nodes echo | wc -l; done
        SLURM_NTASKS_PER_NODE=3 srun -N1 echo | wc -l
        srun -N1 --gpus-per-task=2 echo || true
        """)
    *counts, refusal = output(client, job, "failed")
    assert counts == ["6", "6", "6", "6", "1", "3"]
    assert "12 GPUs on a node" in refusal


@pytest.mark.parametrize(
    ("lines", "options", "at_once"),
    [
        ("--ntasks=2", "--exclusive -n1", 2),
        ("-N2 --ntasks=3", "--exact -N1 -n1", 3),
        ("--cpus-per-task=2", "--exact -n1 -c1", 2),
        ("--exclusive", "--exclusive -n1 -c $SLURM_CPUS_ON_NODE", 1),
    ],
)
def test_exclusive_steps_keep_to_the_job_s_cpus(
    client: Client, lines: str, options: str, at_once: int
) -> None:
    assert run_farm(client, lines, options, 4) == at_once


@pytest.mark.slow
def test_a_farm_waits_for_room_on_its_server(client: Client) -> None:
    assert run_farm(client, "--ntasks=4", "-n1", 68) == 64


def test_srun_waits_for_room_that_a_step_from_outside_has(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        echo ready
        until [ -e full ]; do sleep 0.1; done
        srun echo ran
        """)
    eventually(lambda: text_of(job))
    with client.start_step(job, FILLER):
        Path("full").touch()
        eventually(lambda: "srun: " in text_of(job))
    assert output(client, job)[-1] == "ran"


def test_a_signal_ends_an_srun_that_waits_for_room(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        echo ready
        until [ -e full ]; do sleep 0.1; done
        srun echo ran 2>said &
        until grep -qs waiting said; do sleep 0.1; done
        kill $! && wait $! || echo ended
        """)
    eventually(lambda: text_of(job))
    with client.start_step(job, FILLER):
        Path("full").touch()
        eventually(lambda: "ended" in text_of(job))
    assert output(client, job) == ["ready", "ended"]


def test_tasks_lines_stay_whole(client: Client) -> None:
    Path("halves").write_text("""
        printf "a$SLURM_PROCID"; touch half$SLURM_PROCID
        until [ -e half0 -a -e half1 ]; do sleep 0.1; done
        sleep 1; echo "b$SLURM_PROCID"
        """)
    job = submit("""
        #SBATCH -n2
        srun sh halves | sort
        srun -n1 printf 'no end'; echo
        srun -n1 -u sh -c 'printf early; until [ -s seen ]; do sleep 0.1; done' >seen
        """)
    assert output(client, job) == ["a0b0", "a1b1", "no end"]


def test_each_task_has_its_own_server_s_commands(client: Client) -> None:
    own = "sh -c '[ $(command -v scontrol) = ${HOCKET_SRUN_FILE%/*}/bin/scontrol ]; echo $?'"
    job = submit(f"\n#SBATCH -N2\nsrun {own}\nsrun --export=NONE {own}\n")
    assert output(client, job) == ["0"] * 4


def test_a_step_is_given_the_job_s_gpus_anew(client: Client) -> None:
    job = submit("""
        #SBATCH --gpus-per-node=3
        unset CUDA_VISIBLE_DEVICES
        srun printenv CUDA_VISIBLE_DEVICES SLURM_GPUS_ON_NODE
        """)
    assert output(client, job) == ["0,1,2", "3"]


def test_a_program_is_looked_for_in_the_working_folder_last(client: Client) -> None:
    Path("inner").mkdir()
    for name in "task", "echo", "inner/other":
        Path(name).write_text(f"#!/bin/sh\necho {name}")
        Path(name).chmod(0o755)
    job = submit("\n#SBATCH -n1\nsrun task; srun echo usual; srun -D inner other")
    assert output(client, job) == ["task", "usual", "inner/other"]


def test_a_variable_named_rank_is_the_user_s(client: Client) -> None:
    job = submit("\n#SBATCH -N2 --export=ALL,RANK=64\necho $RANK; srun printenv RANK")
    assert output(client, job) == ["64"] * 3


def test_export_does_not_split_within_quotes() -> None:
    variables = exported("""NONE,"SEEDS=1,2,3",'A=x,"y',B="4,5",C=6""", {}).assigned
    assert variables.items() >= {"SEEDS": "1,2,3", "A": 'x,"y', "B": '"4,5"', "C": "6"}.items()
    with pytest.raises(HocketError, match="--export has a quote that is not closed"):
        exported('ALL,"SEEDS=1,2', {})


def test_the_umask_goes_from_sbatch_to_the_script_and_from_srun_to_its_tasks(
    client: Client,
) -> None:
    Path("job.sh").write_text("#SBATCH -n1\ntouch script; umask 002; srun touch task")
    output(client, job := printed("umask 077; hocket submit job.sh"))
    modes = [Path(name).stat().st_mode & 0o777 for name in (f"slurm-{job}.out", "script", "task")]
    assert modes == [0o600, 0o600, 0o664]


def test_an_element_can_have_a_job_wait_for_it(client: Client) -> None:
    array = submit("""
        #SBATCH --array=1 -o next
        sbatch --parsable --dependency=afterok:$SLURM_JOB_ID --wrap true
        """)
    assert client.wait(array, DEADLINE_S).state == "succeeded"
    following = client.wait(Path("next").read_text().strip(), DEADLINE_S)
    assert (following.state, following.spec.dependency) == ("succeeded", f"afterok:{array}_1")


def test_a_script_that_a_job_submits_gets_no_rank_from_it(client: Client) -> None:
    Path("job.sh").write_text(
        "#SBATCH -n1\nenv | grep -E 'RANK|WORLD|MASTER|PET_|TORCHEL' || echo no"
    )
    for options in "-n 2", "-n 2 --process-per server":
        outer = printed(f"hocket submit {options} -e PATH -e HOCKET_SITE -e HOCKET_USER -- sh -c "
                        "'[ $RANK != 0 ] || hocket submit job.sh >inner'")  # fmt: skip
        assert client.wait(outer, DEADLINE_S).state == "succeeded"
        assert output(client, Path("inner").read_text().strip()) == ["no"]


def test_a_program_whose_path_has_an_equals_sign_is_run(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("DROPPED", "there")
    Path("lr=0.1").mkdir()
    Path("lr=0.1/sh").symlink_to("/bin/sh")
    Path("job.sh").write_text(
        f"#!{Path.cwd()}/lr=0.1/sh\n#SBATCH -n1\n"
        "unset DROPPED; srun lr=0.1/sh -c 'echo ran $DROPPED'"
    )
    assert output(client, printed("hocket submit job.sh")) == ["ran"]


WORKER = "flock gpu sh -c 'touch working; exec sleep 600'"
ONCE_IT_WORKS = "until [ -e working ]; do sleep 0.1; done"


def test_srun_kills_the_workers_that_a_launcher_put_in_sessions_of_their_own(
    client: Client,
) -> None:
    Path("task").write_text(
        f"if [ $SLURM_PROCID = 0 ]; then {ONCE_IT_WORKS}; exit 3; fi; setsid {WORKER} & wait"
    )
    job = submit("""
        #SBATCH -n2
        srun --kill-on-bad-exit sh task 2>/dev/null
        flock --timeout 20 gpu echo free
        """)
    assert output(client, job) == ["free"]


def test_a_step_whose_srun_was_killed_shares_no_gpu_with_the_next(client: Client) -> None:
    job = submit(f"""
        #SBATCH -n1 --gpus-per-node=1
        srun --gpus-per-node=1 {WORKER} &
        {ONCE_IT_WORKS}
        kill -9 $!; wait $! 2>/dev/null
        srun --gpus-per-node=1 flock --timeout 20 gpu echo free 2>/dev/null
        """)
    assert output(client, job)[-1] == "free"


def test_nor_do_the_workers_of_a_launcher_that_died(client: Client) -> None:
    Path("task").write_text(f"setsid {WORKER} >/dev/null 2>&1 & {ONCE_IT_WORKS}; kill -9 $$")
    job = submit("""
        #SBATCH -n1 --gpus-per-node=1
        setsid sleep 600 & own=$!
        srun --gpus-per-node=1 sh task 2>/dev/null
        srun --gpus-per-node=1 flock --timeout 20 gpu echo free 2>/dev/null
        kill $own && echo spared
        """)
    assert output(client, job)[-2:] == ["free", "spared"]


@pytest.mark.usefixtures("commands")
def test_steps_of_a_shell_that_have_gpus_of_their_own_have_ports_of_their_own(
    client: Client,
) -> None:
    Path("task").write_text("echo $MASTER_PORT >>ports; until [ -e go ]; do sleep 0.1; done")
    Path("both").write_text(
        "for _ in 1 2; do srun -n2 --gpus=2 sh task </dev/null & done\n"
        "until [ $(cat ports | wc -l) = 4 ]; do sleep 0.1; done; touch go; wait"
    )
    assert shell("hocket shell -n4 -- sh both </dev/null").returncode == 0
    assert sorted(Counter(Path("ports").read_text().split()).values()) == [2, 2]


@pytest.mark.usefixtures("commands")
@pytest.mark.parametrize("change", ["cancel", "cancel --json", "update --priority -1"])
def test_a_change_goes_on_though_its_answers_cannot_be_printed(client: Client, change: str) -> None:
    jobs = [client.submit(JobSpec(("true",), hold=True)).job for _ in range(3)]
    done = shell(f"hocket {change} {' '.join(jobs)} >/dev/full")
    assert all(it.state == "cancelled" or it.priority == -1 for it in map(client.status, jobs))
    assert done.returncode == 0 and done.stderr.count("No space left") == 1


@pytest.mark.usefixtures("commands")
@pytest.mark.parametrize(
    "line", ["hocket submit true", "hocket submit --follow echo done", "sbatch --wrap true"]
)
def test_a_full_disk_does_not_make_a_submission_pass_for_refused(client: Client, line: str) -> None:
    done = shell(f"{line} >/dev/full")
    assert done.returncode == 75
    assert f"job {client.jobs(JobQuery()).jobs[0].job} was submitted" in done.stderr
    assert shell(f"{line} >/dev/full 2>&1").returncode == 75


def test_sbatch_does_not_call_an_unknown_submission_refused(
    client: Client, capsys: pytest.CaptureFixture[str]
) -> None:
    with patch.object(Client, "submit_set", side_effect=OutcomeUnknown("no answer", "its-key")):
        assert main.run("sbatch", ["--wrap", "true"]) == 75
    assert "--key its-key" in capsys.readouterr().err


def test_a_step_that_counts_gpus_has_the_job_s_nodes(client: Client) -> None:
    cases = {
        "-w$SLURM_JOB_NODELIST -n2 --gpus-per-task=1": "0 1",
        "-w$SLURM_JOB_NODELIST --ntasks-per-node=1 --gpus=2": "0 1",
        "-w$SLURM_JOB_NODELIST -n2 --ntasks-per-node=2": "0 1",
        "--ntasks-per-node=1 --gpus=4": "0 1",
        "-n2 --gpus-per-task=1": "0 1",
        "-n2 --gpus=1": "0 0",
        "-n2 --gpus=2 --gpus-per-node=2": "0 0",
        "--ntasks-per-node=2 --gpus=2 --gpus-per-task=1": "0 0",
    }
    lines = (f"echo $(srun {options} printenv SLURM_NODEID | sort)" for options in cases)
    job = submit("\n#SBATCH -N2 --ntasks-per-node=1 --gpus-per-node=4\n" + "\n".join(lines))
    assert dict(zip(cases, output(client, job), strict=True)) == cases


def test_the_commands_do_not_mind_a_script_s_own_python(client: Client) -> None:
    Path("msgspec.py").write_text("raise SystemExit('this one is for the tasks')")
    job = submit("""
        #SBATCH -n1
        export PYTHONPATH=$PWD
        scontrol show hostnames one
        export PYTHONHOME=/another
        srun printenv PYTHONHOME PYTHONPATH
        """)
    assert output(client, job) == ["one", "/another", str(Path.cwd())]


def test_a_script_s_limits_reach_its_tasks(client: Client) -> None:
    job = submit("""
        #SBATCH -N2
        ulimit -Sn 777 -Ss 4096 -Sc 0
        srun --export=NONE /bin/sh -c 'echo $(ulimit -n; ulimit -s; ulimit -c)'
        """)
    assert output(client, job) == ["777 4096 0"] * 2


def test_the_commands_start_in_an_emptied_environment(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        env -i "$(command -v scontrol)" show hostnames one,two
        env -i PATH="${PATH%%:*}" PYTHONHOME=/another scontrol show hostnames three
        """)
    assert " ".join(output(client, job)) == "one two three"


def test_an_agent_whose_python_needs_its_variables_links_to_the_program(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "bare"], check=True)
    code = "from hocket.site.slurm_commands import *; assert links_for_jobs() == command_links()"
    variables = {
        "PYTHONPATH": os.pathsep.join([str(Path(hocket.__file__).parents[1]), *sys.path]),
        "PATH": sysconfig.get_path("scripts"),
    }
    subprocess.run([tmp_path / "bare/bin/python", "-c", code], env=variables, check=True)


def test_a_step_keeps_to_fewer_nodes_rather_than_wait_or_hold_spare_gpus(client: Client) -> None:
    job = submit("""
        #SBATCH -N2 --gpus-per-node=4
        echo $(srun -n3 --gpus-per-task=1 printenv SLURM_NNODES)
        srun -n1 --gpus=4 sh -c 'touch serving; until [ -e served ]; do sleep 0.1; done' &
        until [ -e serving ]; do sleep 0.1; done
        echo $(srun -n2 --gpus-per-task=1 printenv SLURM_NNODES)
        touch served; wait
        """)
    assert output(client, job) == ["1 1 1", "1 1"]


@pytest.mark.parametrize(("served", "passing", "tasks"), [(1, 2, 4), (2, 1, 3)])
def test_a_step_that_fits_on_no_one_node_is_spread_once_it_can_be(
    client: Client, served: int, passing: int, tasks: int
) -> None:
    job = submit(f"""
        #SBATCH -N2 --gpus-per-node=4
        hold() {{
            srun -N2 --gpus-per-node=$1 sh -c "touch $2; until [ -e $3 ]; do sleep 0.1; done" &
            until [ -e $2 ]; do sleep 0.1; done
        }}
        hold {served} serving served
        hold {passing} passing passed
        (until grep -qs waiting said; do sleep 0.1; done; touch passed) &
        echo $(srun -n{tasks} --gpus-per-task=1 printenv SLURM_NNODES 2>said)
        touch served; wait
        """)
    assert output(client, job) == [" ".join("2" * tasks)]


@pytest.mark.parametrize("gpus", ["--gpus-per-task=1", "--gpus=3"])
def test_a_step_that_is_spread_unevenly_holds_no_spare_gpu(client: Client, gpus: str) -> None:
    job = submit(f"""
        #SBATCH -N2 --gpus-per-node=2
        srun -N2 -n3 {gpus} sh -c 'touch serving; until [ -e served ]; do sleep 0.1; done' &
        until [ -e serving ]; do sleep 0.1; done
        timeout 20 srun -N1 -n1 --gpus=1 printenv SLURM_GPUS_ON_NODE
        touch served; wait
        """)
    assert output(client, job) == ["1"]


def test_a_script_does_not_go_on_after_a_task_on_another_server_has_requeued_it(
    client: Client,
) -> None:
    Path("task").write_text('[ "$SLURM_RESTART_COUNT" ] || scontrol requeue $SLURM_JOB_ID')
    job = submit(
        """
        #SBATCH -N2
        srun -N1 -n1 -r1 sh task 2>/dev/null && echo published ${SLURM_RESTART_COUNT:-half}
        """,
        "--grace 1s job.sh",
    )
    assert [line for line in output(client, job) if "published" in line] == ["published 1"]


def test_a_task_on_another_server_cannot_take_gpus_for_a_step_of_its_own(client: Client) -> None:
    job = submit("""
        #SBATCH -N2 --gpus-per-node=2
        srun -N1 -n1 -r1 --gpus=1 srun -N1 -n1 -r1 --gpus=1 echo shared 2>said || echo refused
        srun -N1 -n1 -r1 --gpus=1 srun -N1 -n1 -r1 --gpus=1 --overlap echo asked for
        """)
    assert output(client, job, "failed") == ["refused", "asked for"]
    assert "--overlap" in Path("said").read_text()


def test_gpus_for_each_task_count_the_tasks_however_few_go_on_a_node(client: Client) -> None:
    job = submit("""
        #SBATCH --gpus=2 --gpus-per-task=1 --ntasks-per-node=1
        srun printenv SLURM_NNODES
        """)
    assert output(client, job) == ["2", "2"]


def test_a_task_has_its_script_s_locale_and_no_variable_is_lost_in_silence(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        unset LC_ALL LC_CTYPE
        LANG=C srun sh -c 'echo ${LC_CTYPE-unset}'
        LATIN=$(printf 'caf\\351') srun printenv LATIN >seen
        """)
    assert output(client, job) == ["unset"]
    assert Path("seen").read_bytes() == b"caf\xe9\n"


@pytest.mark.usefixtures("commands")
def test_a_closed_input_is_an_empty_one(client: Client) -> None:
    job = submit("\n#SBATCH -n1\nsrun sh -c 'cat; echo ready' <&-\nsleep 600")
    eventually(lambda: text_of(job))
    assert text_of(job) == "ready\n"
    done = shell(f"timeout 60 hocket exec {job} -- wc -c <&-")
    assert (done.returncode, done.stdout) == (0, "0\n")
    assert shell(f"hocket cancel {job} --json >&-").returncode == 0


def test_a_task_on_another_server_may_start_a_step_that_names_no_gpus(client: Client) -> None:
    job = submit("""
        #SBATCH -N2 -n2 --gpus-per-task=1
        srun -N1 -n1 -r1 --overlap srun -N1 -n1 -r1 echo ran
        """)
    assert output(client, job) == ["ran"]


def test_a_job_whose_step_was_refused_has_failed(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        SLURM_MPI_TYPE=pmi2 srun touch trained
        echo END
        """)
    assert output(client, job, "failed")[-1] == "END"
    assert "SLURM_MPI_TYPE=pmi2" in client.status(job).outcome


def test_a_script_has_slurm_s_defaults_and_no_gpu_that_it_declined(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("TMPDIR", raising=False)
    monkeypatch.setenv("SLURM_LOGS", "/logs")
    job = submit("""
        #SBATCH --gres=gpu:0
        echo $TMPDIR $SLURM_LOGS ${SLURM_GPUS_ON_NODE-none} [$CUDA_VISIBLE_DEVICES]
        srun sh -c 'echo $TMPDIR [$CUDA_VISIBLE_DEVICES]'
        srun --time=0:01 sleep 600 2>/dev/null || echo $?
        """)
    assert output(client, job) == ["/tmp /logs none []", "/tmp []", "143"]


def test_a_task_gets_the_uuids_of_its_own_server() -> None:
    of_the_job = {"CUDA_VISIBLE_DEVICES": "GPU-a,GPU-b,GPU-c"}
    own = task_devices({TASK_GPUS_VARIABLE: "2,0"}, of_the_job)
    assert own == {"CUDA_VISIBLE_DEVICES": "GPU-c,GPU-a"}
