"""`srun --container-image`, under a real Podman and a real Apptainer, as an ordinary account."""
# ruff: noqa: F811

import os
import shutil
import subprocess
import sysconfig
import tarfile
from pathlib import Path
from textwrap import dedent

import pytest

from hocket.agent.executor.containers import ContainerRuntime
from hocket.model.batch import GPUS_VARIABLE, Batch
from hocket.model.containers import ContainerOptions
from hocket.model.messages import Spread
from hocket.model.resources import ServerSize
from tests.agent.executor.test_containers import either_runtime, runtime, server  # noqa: F401
from tests.agent.executor.test_limits import hog, need
from tests.agent.shared_server import ALICE
from tests.agent.shim.ends import COPY, Script
from tests.agent.shim.test_in_containers import LENT, PYTHON
from tests.installed import APPTAINER
from tests.waiting import eventually


@pytest.fixture(autouse=True)
def unsquashfs(monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:{APPTAINER.parent}")


def public_python(server):
    """For srun, since the tests' own may be in root's home."""
    if PYTHON.name != f"python{sysconfig.get_python_version()}":
        pytest.skip("the system's Python cannot use this one's packages")
    folder = server.home.with_name("python")
    subprocess.run([PYTHON, "-m", "venv", "--without-pip", folder], check=True)
    line = f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})"
    (folder / f"lib/{PYTHON.name}/site-packages/ours.pth").write_text(line)
    return folder / "bin/python"


def batch_fields(server, script, shell="#!/bin/bash", **env):
    slurms = {GPUS_VARIABLE: "2", "SLURM_TASKS_PER_NODE": "1"}
    return {
        "batch": Batch(f"{shell}\nHOCKET_PYTHON={public_python(server)}\n{dedent(script)}"),
        "env": {"IN": f"--container-image={server.image}"} | slurms | env,
        "process_per": "job",
        "step_secret": bytes(32),
        "slots": (0, 1),
        "accelerators": 2,
        "image": None,
    }


def lines_of(server, scheduler, script, **fields):
    scheduler.desire(server.job("1", "", **batch_fields(server, script, "#!/bin/sh") | fields))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    return scheduler.log("1").splitlines()


@either_runtime
def test_a_steps_tasks_share_a_container_that_ends_with_it(server, scheduler):
    script = f"""
        export GREETING=script FLAVOUR=script OTHER=script; mkdir data; echo mounted >data/file
        srun -n2 --gpus-per-task=1 $IN --container-mounts=./data:/data --container-workdir=/data \\
            --no-container-mount-home --container-env=GREETING sh -c 'echo $(cat file) \\
            $(ls /in-the-image) $(id -u) $GREETING $FLAVOUR $OTHER $(ls $HOME/data 2>&-) \\
            $CUDA_VISIBLE_DEVICES; [ -w $HOCKET_GATE ] && : >/tmp/$SLURM_PROCID
            until [ -e /tmp/0 -a -e /tmp/1 ]; do sleep 0.05; done' | sort
        srun $IN sh -c 'ls /tmp/0 $HOME/data/file 2>&-; exit 3' 2>&-; echo $?
        cd {server.containers}/1.1; while [ -e 1 -o -e 2 ]; do sleep 0.1; done"""
    assert lines_of(server, scheduler, script, grace_s=3600) == [
        *(f"mounted /in-the-image {ALICE} script two words script {gpu}" for gpu in "01"),
        *(f"{server.home}/data/file", "3"),
    ]
    assert not server.processes()


@either_runtime
def test_a_named_container_keeps_its_files_and_takes_new_mounts(server, scheduler):
    script = """set -e; echo mounted >file
        srun $IN --container-name=one --container-remap-root --container-writable \\
            sh -c 'id -u >/kept'
        srun --container-name=one cat /kept
        srun --container-name=one --container-mounts=$PWD/file:/file cat /kept /file
        echo piped | srun -n2 --container-name=one cat /file - | sort
        ! srun --container-name=two true"""
    scheduler.desire(server.job("1", "", **batch_fields(server, script)))
    assert "none is named two" in scheduler.exit_of("1").detail, scheduler.log("1")
    assert scheduler.log("1").splitlines()[:-1] == ["0", "0", *["mounted"] * 3, *["piped"] * 2]


@either_runtime
def test_after_save_runs_in_the_container_of_the_step_that_has_ended(server, scheduler):
    script = "export TO=kept; srun $IN sh -c 'echo weights >/tmp/saved'; srun sleep 1"
    keep = "ls /in-the-image; cat /tmp/saved | cat >$HOME/$TO & wait"
    assert lines_of(server, scheduler, script, after_save=keep) == ["/in-the-image"]
    assert (server.home / "kept").read_text() == "weights\n" and not server.processes()


@either_runtime
def test_a_mount_gives_no_more_than_the_user_could_open(server, scheduler):
    (public := server.home.with_name("public")).mkdir(0o755)
    (public / "closed").mkdir(0o700)
    for name, mode in ("secret", 0o600), ("closed/open", 0o644):
        (public / name).write_text("the secret")
        (public / name).chmod(mode)
    script = f"""exec 2>errors; ROOT="srun $IN --container-remap-root"; mkdir own
        $ROOT --container-mounts={public}:/a,./own:/own:ro --no-container-mount-home sh -c \\
            'ls /a; chmod 666 /a/secret; cat /a/secret /a/closed/open; touch /a/new /own/new'
        $ROOT --container-mounts={public}/closed/open:/b cat /b; echo $?"""
    assert lines_of(server, scheduler, script) == ["closed", "secret", "125"]
    assert not [*public.glob("new"), *server.home.glob("own/new")]
    assert "the container failed" in (server.home / "errors").read_text()


@either_runtime
def test_enroots_file_gives_its_variables_and_its_folder(server, scheduler):
    if not APPTAINER.exists():
        pytest.skip("mksquashfs comes with Apptainer")
    with tarfile.open(server.home.with_name("image") / "layer.tar") as layer:
        layer.extractall(root := server.home.with_name("root"), filter="fully_trusted")
    for name in "etc", "workspace":
        (root / name).mkdir()
    (root / "etc/environment").write_text("PATH=/bin\nNEEDS=cuda>=12 brand=$x\n")
    (root / "etc/rc").write_text('cd "/workspace" && unset OLDPWD || exit 1\nexec false "$@"\n')
    pack = [APPTAINER.with_name("mksquashfs"), root, server.home / "toy.any", "-quiet"]
    subprocess.run(pack, check=True)
    script = """srun --container-image ./toy.any sh -c 'pwd; echo "$NEEDS"; ls /in-the-image'"""
    assert lines_of(server, scheduler, script) == [
        "/workspace",
        "cuda>=12 brand=$x",
        "/in-the-image",
    ]


def test_a_named_container_that_could_not_be_made_is_tried_again(server, scheduler):
    step = "srun $IN --container-name=one --container-mounts=./late:/late cat /late"
    script = f"{step} 2>errors; echo $?; echo there >late; {step}"
    assert lines_of(server, scheduler, script) == ["125", "there"]


def test_a_task_waits_for_a_keeper_that_has_yet_to_become_its_account(server):
    folder = server.home / "containers"
    enter = ContainerRuntime(Path("podman"), []).for_steps(folder, [], {})["enter"]
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as keeper:
        task = subprocess.Popen([*enter, str(keeper.pid), "1", "", "true"], user=ALICE)
        with pytest.raises(subprocess.TimeoutExpired):
            task.wait(0.5)
    assert task.wait() == 125


def test_it_is_inside_the_jobs_limits_and_gets_sruns_signals(server, scheduler):
    for limit in "cores", "memory", "devices":
        need(scheduler, limit)
    (server.home / "task").write_text(f"""
        nproc; for name in full random zero; do (: </dev/$name) 2>&- && echo $name; done
        trap 'echo told; told=1' USR1; : >~/ready; until [ $told ]; do sleep 0.05; done 2>&-
        {hog(900)}""")
    script = (
        "srun $IN sh $PWD/task & until [ -e ready ]; do sleep 0.05; done; kill -USR1 $!; wait $!"
    )
    fields = batch_fields(server, script) | {"cores": 1, "size": ServerSize(4, 0, 1.0)}
    scheduler.desire(server.job("1", "", **fields))
    assert scheduler.exit_of("1").out_of_memory_gib == 0.5
    assert scheduler.log("1").split()[:4] == ["1", "full", "random", "told"]


@pytest.mark.parametrize(("runtime", "parks"), [("podman", ""), ("apptainer", "1")])
def test_a_trainer_there_saves_and_no_script_goes_on(server, scheduler, parks):
    mounts = ",".join(f"{outside}:{inside}:ro" for outside, inside in LENT.items())
    script = f"""srun $IN true; srun $IN --container-mounts={mounts} --container-workdir=$PWD \\
        bash -c "trap '{COPY}' TERM; python3 train.py | tee log; touch published"
        touch published"""
    fields = batch_fields(server, script, PARKS=parks, PYTHONPATH="/packages")
    job = Script(scheduler, server.home, "", **fields)
    assert not job.status.exit, job.log
    assert job.saves("force") and job.has("kept/weights"), job.log


@either_runtime
@pytest.mark.parametrize(("parks", "how"), [("1", "stop"), ("", "stop"), ("", "cancel")])
def test_after_save_runs_in_the_trainers_container_and_no_later_one(server, scheduler, parks, how):
    mounts = ",".join(f"{outside}:{inside}:ro" for outside, inside in LENT.items())
    script = f"""srun --overlap $IN --container-mounts={mounts} --container-workdir=$PWD \\
        bash -c 'export TO=kept; python3 train.py "Path(\\"/tmp/own\\").touch()"; :' &
        until ls ready-* 2>&-; do sleep 0.1; done
        srun --overlap $IN sh -c ': >~/later'; wait; touch published"""
    fields = batch_fields(server, script, PARKS=parks, PYTHONPATH="/packages")
    job = Script(scheduler, server.home, "", after_save="tar c /tmp/own | cat >$TO", **fields)
    eventually(lambda: job.has("later") and job.status.objection is not None)
    eventually(lambda: not job.status.objection.startswith("none of"))
    assert job.saves(how) and b"tmp/own" in (server.home / "kept").read_bytes(), job.log
    assert not job.end().fault and not server.processes()


@either_runtime
def test_a_job_with_an_image_takes_the_same_options(server, scheduler):
    (server.home / "file").write_text("mounted")
    options = ContainerOptions(f"{server.home}:/data:ro", "/data", as_root=True)
    fields = {"image": server.image, "container": options}
    script = "pwd; id -u; touch new 2>&- || cat file"
    assert lines_of(server, scheduler, script, **fields) == ["/data", "0", "mounted"]


@either_runtime
def test_a_step_in_a_container_has_as_many_flows_as_one_outside(server, scheduler):
    script = """
        srun printenv NCCL_IB_QPS_PER_CONNECTION GLOO_SOCKET_IFNAME
        srun $IN sh -c 'echo $NCCL_IB_QPS_PER_CONNECTION; echo $GLOO_SOCKET_IFNAME'"""
    assert lines_of(server, scheduler, script, spread=Spread(2, 2, "lo")) == ["2", "lo,lo"] * 2


def test_podman_does_not_copy_a_named_container_that_a_step_still_writes_in(server, scheduler):
    script = """export ours=late; STEP="srun --overlap $IN --container-name=one"
        $STEP sh -c ': >~/up; until [ -e ~/go ]; do sleep 0.05; done; echo $ours >/tmp/file' &
        until [ -e up ]; do sleep 0.05; done
        $STEP --container-mounts=./up:/up true 2>errors; echo $?; : >go; wait
        $STEP --container-mounts=./up:/up cat /tmp/file /up"""
    assert lines_of(server, scheduler, script) == ["125", "late"]
    assert "a step still runs in one" in (server.home / "errors").read_text()


def test_a_job_that_fails_once_its_steps_files_are_removed_is_lost(server, scheduler):
    script = "until [ -e go ]; do sleep 0.05; done | srun $IN sh -c ': >~/up; read nothing'"
    scheduler.desire(server.job("1", "", **batch_fields(server, script)))
    eventually((server.home / "up").exists)
    shutil.rmtree(server.containers / "1.1")
    (server.home / "go").touch()
    assert scheduler.exit_of("1").cause == "lost"


def test_a_name_means_the_same_container_whatever_its_flag_and_image(server, scheduler):
    script = """NONE=--container-image=docker-archive:/no/such.tar
        srun $NONE --container-name=one true 2>errors; echo $?
        srun $IN --container-name=one:create sh -c 'echo patched >/tmp/kept'
        srun $IN --container-name=one:no_exec cat /tmp/kept
        srun $NONE --container-name=one cat /tmp/kept"""
    assert lines_of(server, scheduler, script) == ["125", "patched", "patched"]


@pytest.mark.parametrize("runtime", ["apptainer"])
def test_a_runtimes_error_is_shown_though_it_goes_on_to_tidy_up(server, scheduler):
    (root := server.home.with_name("root")).mkdir()
    image = server.home / "empty.sqsh"
    subprocess.run([APPTAINER.with_name("mksquashfs"), root, image, "-quiet"], check=True)
    script = f"srun --container-image={image} true 2>errors; echo $?"
    assert lines_of(server, scheduler, script) == ["125"]
    assert "FATAL" in (server.home / "errors").read_text()
    scheduler.desire(server.job("2", "true", image=str(image)))
    assert "FATAL" in scheduler.exit_of("2").detail
