"""From #SBATCH lines to a job, with no cluster."""

import re
from pathlib import Path

import pytest

from hocket.model.batch import Notice
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec, to_spec
from hocket.scheduler.core.state.recipes import recipe_of
from hocket.slurm.batch import batch_job, job_fields, resized
from hocket.slurm.options import time_limit_s
from hocket.slurm.script import is_batch_script, options_of

POOLS = [
    Pool(name="big", accelerator="H100", accelerators_per_server=8, server_gbps=400),
    Pool(name="small", accelerator="a100", accelerators_per_server=4, server_gbps=100),
]


def job(lines: str, body: str = "srun train") -> JobSpec:
    script = "".join(f"#SBATCH {line}\n" for line in lines.splitlines()) + body
    return to_spec(job_fields(script, ["job.sh"], options_of(script, {}), POOLS))


@pytest.mark.parametrize(
    ("line", "accelerators", "tasks"),
    [
        ("-J x", 0, "1"),
        ("--gres=gpu", 1, "1"),
        ("--gres gpu:3 -n 6", 3, "6"),
        ("-N2 --gres=gpu:8 --ntasks-per-node=8", 16, "8(x2)"),
        ("--nodes=3-5 --gpus-per-node=h100:2", 40, "1(x5)"),
        ("--gpus=32", 32, "1(x4)"),
        ("--ntasks=16 --gpus-per-task=1", 16, "8(x2)"),
        ("--ntasks=12 --tasks-per-node=4 --gpus-per-task=2", 24, "4(x3)"),
        ("-G 4 --gpus-per-task=2", 4, "2"),
        ("-N 3 -n 7", 0, "3,2(x2)"),
        ("--exclusive --gres=gpu:1", 8, "1"),
        ("--mem=0 -G 1", 8, "1"),
        ("--gres=gpu:a100:4 -N 2", 8, "1(x2)"),
        ("--gres=gpu:a100 --exclusive", 4, "1"),
    ],
)
def test_the_size_of_a_job(line: str, accelerators: int, tasks: str) -> None:
    spec = job(line)
    assert (spec.accelerators, spec.env["SLURM_TASKS_PER_NODE"]) == (accelerators, tasks)


def test_a_script_as_people_write_one() -> None:
    spec = job(
        """--job-name="big run"      # it's named
        --partition=nowhere,small -A vision
        --gres=gpu:4 --ntasks-per-node=4 -c 6
        --mem-per-cpu=2048
        --time=1-12 --nice=5 --hold --exclude=gpu[01-02]
        --array=0-9%2 --dependency=afterok:7
        -o 'logs/%x#%A_%a.out' -e logs/%j.err --open-mode=append -D /data
        --signal=B:SIGUSR1@90 --requeue --export=NONE,SEED=1""",
        body="##SBATCH --qos=high\nmodule load cuda\n#SBATCH --too-late",
    )
    assert (spec.name, spec.pool, spec.tenant) == ("big run", "small", "vision")
    assert (spec.accelerators, spec.cores, spec.memory_gib) == (4, 24, 48)
    assert (spec.time_limit_s, spec.priority, spec.hold) == (36 * 3600, -5, True)
    assert (spec.exclude, spec.array, spec.dependency) == ("gpu[01-02]", "0-9%2", "afterok:7")
    assert (spec.output, spec.error, spec.workdir) == ("logs/%x#%A_%a.out", "logs/%j.err", "/data")
    assert spec.batch and spec.batch.notice == Notice("SIGUSR1", 90, to_script=True)
    assert spec.batch.append and spec.batch.only_if_lost and spec.restarts
    assert spec.env["SEED"] == "1" and "PATH" not in spec.whole_env


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("--deadline=x", "line 1 of the script: Hocket cannot honour --deadline"),
        ("--node=2", "--node is ambiguous"),
        ("--hold=no", "--hold takes no value"),
        ("--mem=1G --mem-per-cpu=1G", "mutually exclusive"),
        ("--ntasks-per-socket=2", "without --ntasks-per-node"),
        ("--begin=tomorrow", "--begin=tomorrow"),
        ("-w gpu01", "cannot honour --nodelist"),
        ("hetjob", "hetjob` here; submit the script with sbatch"),
        ("--gres=gpu:1,mps:50", "--gres=gpu:1,mps:50"),
        ("--gres=gpus:1", "--gres=gpus:1"),
        ("--gres=gpu:9", "9 GPUs on a node, and there are 8"),
        ("--gpus=many", "--gpus=many"),
        ("-p gpu", "names no pool; there are big (H100), small (a100)"),
        ("-p big --gres=gpu:a100:1", "a100 fits no pool"),
        ("-C nvlink", "--constraint nvlink"),
        ("--exclusive=user", "--exclusive=user"),
        ("--signal=CONT@5", "--signal=CONT@5"),
        ("--time=1h", "--time=1h"),
        ("--mem=lots", "--mem=lots"),
        ("-N 0", "--nodes=0"),
        ("-N 999999999", "more than a job can have"),
        ("-N2 -n5 --ntasks-per-node=2", "5 tasks do not fit"),
        ("--output", "--output needs a value"),
        ("-o %q", "%q means nothing"),
        ("-J 'open", "a quote is not closed"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(line: str, named: str) -> None:
    with pytest.raises(HocketError, match=re.escape(named)):
        job(line)


def test_an_empty_script_is_refused() -> None:
    with pytest.raises(HocketError, match="the script is empty"):
        job("", "\n")


def test_times_are_read_as_slurm_reads_them() -> None:
    texts = "90", "1:30", "2:03:04", "1-2", "1-2:03", "1-2:03:04", "0", "UNLIMITED"
    assert list(map(time_limit_s, texts)) == [5400, 90, 7384, 93_600, 93_780, 93_784, None, None]


def test_a_job_does_not_inherit_the_place_of_the_job_that_submits_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for name in "SLURM_ARRAY_TASK_ID", "SLURM_NTASKS", "HOCKET_GATE", "HOCKET_SITE", "DATA":
        monkeypatch.setenv(name, "1")
    monkeypatch.setenv("HOCKET_JOB", "1")
    monkeypatch.setenv("LATIN", "caf\udce9")
    assert job("-J x").whole_env["DATA"] == "1"
    assert not job("-J x").whole_env.keys() & {"SLURM_ARRAY_TASK_ID", "SLURM_NTASKS", "HOCKET_GATE"}
    assert job("--export=NONE").whole_env.keys() & {"HOCKET_SITE", "DATA"} == {"HOCKET_SITE"}


def test_a_recipe_follows_the_script_and_not_the_login(monkeypatch: pytest.MonkeyPatch) -> None:
    recipe = recipe_of(job("-J x", "srun train --layers 12"))
    monkeypatch.setenv("A_TERMINAL", "pts/4")
    assert recipe_of(job("-J y", "srun train --layers 12")) == recipe
    assert recipe_of(job("-J x", "srun train --layers 24")) != recipe


def test_a_script_is_read_from_python(tmp_path: Path) -> None:
    (path := tmp_path / "job.sh").write_text("#!/bin/sh\n\n#SBATCH -J old -G 2\ntrain\n")
    spec = batch_job(path, POOLS, "--fast", job_name="new")
    assert (spec.name, spec.accelerators, spec.command[1:]) == ("new", 2, ("--fast",))
    assert is_batch_script(path)
    path.write_text("#!/bin/sh\necho\n#SBATCH -J late\n")
    assert not is_batch_script(path)


@pytest.mark.parametrize("line", ["srun train", "cd x && A=1 srun \\", "n=$(srun hostname)"])
def test_a_script_in_a_container_is_refused_if_it_needs_srun(line: str) -> None:
    with pytest.raises(HocketError, match="line 2 of the script: there is no srun in a container"):
        job("--container-image=trainer", line)
    assert job("--container-image=trainer", "# srun train\necho no srun here").image == "trainer"


def test_both_counts_of_cpus_follow_cpus_per_gpu() -> None:
    env = job("--gpus=2 --cpus-per-gpu=2").env
    assert env["SLURM_CPUS_ON_NODE"] == env["SLURM_JOB_CPUS_PER_NODE"] == "4"


@pytest.mark.parametrize(("accelerators", "tasks"), [(2, "1"), (8, "4"), (16, "4(x2)")])
def test_a_resized_script_has_a_task_for_each_share_of_gpus(accelerators: int, tasks: str) -> None:
    options = {"ntasks": "2", "gpus-per-task": "2"}
    fields = job_fields("srun train", ["job.sh"], resized(options, accelerators), POOLS)
    assert (fields["accelerators"], fields["env"]["SLURM_TASKS_PER_NODE"]) == (accelerators, tasks)
    with pytest.raises(HocketError, match="gpus-per-task"):
        resized(options, accelerators + 1)


def test_a_script_saved_on_windows_is_the_same_job(tmp_path: Path) -> None:
    (path := tmp_path / "job.sh").write_text(text := "#!/bin/sh\n#SBATCH -N2\ntrain \\\n fast\n")
    clean = batch_job(path, POOLS)
    path.write_text(text, "utf-8-sig", newline="\r\n")
    assert batch_job(path, POOLS) == clean


def test_a_variable_overrides_the_script_and_an_option_both(monkeypatch) -> None:
    monkeypatch.setenv("SBATCH_ACCOUNT", "vision")
    monkeypatch.setenv("SBATCH_MEM_PER_CPU", "1G")
    monkeypatch.setenv("SBATCH_EXCLUSIVE", "")
    monkeypatch.setenv("SBATCH_WAIT", "0")
    options = options_of("#SBATCH -A speech --mem=2G", {"account": "text"})
    assert options == {"account": "text", "mem-per-cpu": "1G", "exclusive": ""}
    monkeypatch.setenv("SBATCH_BURST_BUFFER", "night")
    with pytest.raises(HocketError, match="cannot honour SBATCH_BURST_BUFFER"):
        job("-J x")


def test_an_ordinary_script_from_a_large_login_is_accepted(monkeypatch) -> None:
    for number in range(600):
        monkeypatch.setenv(f"EBROOT{number}", "/apps/software")
    monkeypatch.setenv("_ModuleTable_", "x" * 40_000)
    spec = job("--hint=nomultithread\n--qos=normal\n--err=errors.txt #don't change")
    assert (spec.error, spec.whole_env["EBROOT599"]) == ("errors.txt", "/apps/software")


@pytest.mark.parametrize(
    ("line", "limits"),
    [
        ("--exclusive --gres=gpu:8 --mem-per-cpu=4G", (8, None, 384)),
        ("--exclusive --gres=gpu:2 --mem-per-gpu=10G", (8, None, 80)),
        ("-n48 --gres=gpu:1", (1, 48, None)),
        ("-n16 -c12 --gres=gpu:8", (16, 96, None)),
    ],
)
def test_a_job_s_limits_are_what_it_is_told(line: str, limits: tuple) -> None:
    pool = Pool("gpu", 8, 400, cores_per_server=96, memory_gib=960)
    fields = job_fields("true", ["job"], options_of(f"#SBATCH {line}", {}), [pool])
    assert (fields["accelerators"], fields["cores"], fields["memory_gib"]) == limits
