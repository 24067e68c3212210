import shlex
from pathlib import Path
from typing import Any

import pytest

from hocket.client import JobSpec, Refused
from hocket.client.scripts import fit_to_launchers, launcher_notice
from tests.known_bugs import known_bug, the_bug

FILES = {
    "run.sh": """#!/bin/bash
# Don't run it twice.
source venv/bin/activate  # it's needed
CUDA_LAUNCH_BLOCKING=1 torchrun \\
    --nproc-per-node 8 train.py "$@"
""",
    "outer.sh": "set -e\n. ./run.sh\n",
    "variable.sh": 'export RUN="python -m torch.distributed.run --max-restarts 0"\n$RUN train.py',
    "alone.sh": "torchrun --nproc-per-node=8 --nnodes 1 train.py",
    "either.sh": "if [ $N = 1 ]; then torchrun --standalone a.py; else torchrun a.py; fi",
    "talks.sh": "# torchrun is not used\necho run it with torchrun\nwhich torchrun\npython a.py",
    "endless.sh": "sh endless.sh",
    "tool": "#!/usr/bin/env python\ntorchrun = 1",
    "trainer.py": "from transformers import Trainer",
    "lit.py": "import lightning\nfrom transformers import AutoModel",
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("scripts")
    for name, text in FILES.items():
        (folder / name).write_text(text)
    return folder


def fitted(folder: Path, command: str, accelerators: int = 16, **more: Any) -> JobSpec:
    spec = JobSpec(tuple(shlex.split(command)), accelerators, workdir=str(folder), **more)
    return fit_to_launchers(spec, lambda: 8)


@pytest.mark.parametrize(
    "command",
    [
        "torchrun train.py --standalone",
        "/opt/env/bin/torchrun --nnodes=2 --nproc_per_node 8 train.py",
        "python3.12 -u -m torch.distributed.run train.py",
        "accelerate launch train.py",
        "env A=b/c conda run --no-capture-output -n ml torchrun train.py",
        "apptainer exec --nv ml.sif bash -lc 'cd /work && exec accelerate launch train.py'",
        "bash -euo pipefail run.sh",
        "./run.sh --steps 3",
        "sh -c 'cd .; ./outer.sh > log'",
        "sh variable.sh",
        "sh -c 'SCRIPT=./run.sh; bash $SCRIPT'",
        "sh either.sh",
        "sh alone.sh",
        "deepspeed --hostfile hosts --no_ssh train.py",
    ],
)
def test_a_launcher_is_started_once_on_each_server(folder: Path, command: str) -> None:
    assert fitted(folder, command).one_process_for_each() == "server"
    overridden = fitted(folder, command, process_per="accelerator")
    assert overridden.one_process_for_each() == "accelerator"


@pytest.mark.parametrize(
    "command",
    [
        "python train.py --launcher torchrun",
        "python -m train --launcher torchrun",
        "train --launcher torchrun",
        "accelerate env",
        "sh -c 'uv pip install deepspeed && python train.py'",
        "python trainer.py",
        "sh talks.sh",
        "sh endless.sh",
        "sh missing.sh",
        """sh -c 'echo "never closed'""",
        "./tool",
    ],
)
def test_any_other_command_is_started_for_each_accelerator(folder: Path, command: str) -> None:
    spec = fitted(folder, command)
    assert (spec.one_process_for_each(), spec.env) == ("accelerator", {})


@pytest.mark.parametrize("command", ["torchrun --standalone train.py", "deepspeed train.py"])
def test_options_that_would_split_the_job_are_refused(folder: Path, command: str) -> None:
    with pytest.raises(Refused, match="does not fit a job on 2 servers"):
        fitted(folder, command)
    assert fitted(folder, command, accelerators=4).one_process_for_each() == "server"
    assert fitted(folder, command, env={"HOCKET_SEPARATE_WORLDS": "1"}).accelerators == 16


def test_mpirun_is_started_once_for_the_job(folder: Path) -> None:
    assert fitted(folder, "mpirun -n 16 python train.py").one_process_for_each() == "job"
    with pytest.raises(Refused, match="mpirun in a container does not fit"):
        fitted(folder, "mpirun -n 16 python train.py", image="ml")


def test_a_lone_process_gets_a_local_rank_only_if_it_needs_one(folder: Path) -> None:
    assert fitted(folder, "python trainer.py", process_per="server").env == {"LOCAL_RANK": "0"}
    assert fitted(folder, "python lit.py", process_per="server").env == {}


@pytest.mark.parametrize(
    ("script", "sorts"),
    [
        ("srun torchrun --rdzv-backend c10d a.py", False),
        ("torchrun --rdzv-backend c10d --local-addr $(hostname) a.py", True),
        ("scontrol show hostnames $SLURM_NODELIST | sort >hosts", True),
        ("srun hostname | sort -u >hosts", True),
    ],
)
def test_a_job_that_sorts_its_servers_says_so(tmp_path, script, sorts):
    (tmp_path / "run.sh").write_text(script)
    (tmp_path / "outer.sh").write_text("bash run.sh")
    assert fitted(tmp_path, "bash run.sh").sorted_ranks == sorts
    assert fitted(tmp_path, "bash outer.sh").sorted_ranks == sorts


@pytest.mark.parametrize(
    ("script", "is_plain"),
    [
        ("torchrun --standalone --nnodes 1 a.py", True),
        ("torchrun --standalone check.py; torchrun --rdzv-backend c10d a.py", True),
        ("torchrun --rdzv_backend=c10d --rdzv_endpoint=localhost:0 a.py", True),
        ("torchrun --rdzv-backend c10d a.py  # or --standalone", False),
    ],
)
def test_servers_that_meet_alone_get_plain_addresses_and_a_plan_for_those(
    tmp_path, script, is_plain
):
    (tmp_path / "inner").write_text(script)
    (tmp_path / "outer.sh").write_text("./inner")
    spec = fitted(tmp_path, "bash outer.sh")
    assert spec.sorted_ranks == ("HOCKET_SORTED_RANKS" in spec.env) == is_plain


@pytest.mark.parametrize(
    ("command", "fits"),
    [
        ("torchrun train.py", True),
        ("torchrun --nnodes 1:8 train.py", True),
        ("sh -c 'torchrun --nnodes $GROUP_WORLD_SIZE train.py'", True),
        ("sh either.sh", True),
        ("torchrun --nnodes=4 train.py", False),
        ("torchrun --nnodes 2 train.py", False),
        ("torchrun --nnodes 3:4 train.py", False),
        ("sh -c 'cd . && torchrun --nnodes 4 train.py'", False),
        ("accelerate launch --num_machines 4 train.py", False),
        ("accelerate launch --multi_gpu --num_processes=32 train.py", False),
        ("accelerate launch train.py --num_processes 32", True),
        ("mpirun -np 32 ./train", False),
        ("mpirun --mca btl tcp -x A --oversubscribe -n 16 python train.py", False),
        ("sh -c 'mpirun -np 32 ./train'", False),
        ("sh -c 'mpirun -np 1 ./check && mpirun -np $SLURM_NTASKS ./train'", True),
        ("mpirun --oversubscribe ./train -n 32", True),
        ("mpirun -N 8 train -n 32", True),
    ],
)
def test_a_launcher_must_fit_every_size_of_a_range(folder: Path, command: str, fits: bool) -> None:
    if fits:
        each = "job" if "mpirun" in command else "server"
        assert fitted(folder, command, 32, min_accelerators=16).one_process_for_each() == each
    else:
        with pytest.raises(Refused, match="does not fit every size of 16-32"):
            fitted(folder, command, 32, min_accelerators=16)


@pytest.mark.parametrize(
    "line",
    [
        "STRATEGY=deepspeed",
        "OUT=runs/torchrun; mkdir $OUT",
        "HOW=mpirun; $PYTHON $SCRIPT --how $HOW --steps 3",
        "export TITLE='deepspeed with stage 3'",
        "STRATEGIES=(deepspeed fsdp)",
        "conda activate deepspeed 2>/dev/null",
        "conda run -n deepspeed python check.py",
        "env OUT=runs/deepspeed python check.py",
        "uv run --with deepspeed check --strategy deepspeed --steps 3",
        "docker run --rm deepspeed/deepspeed python check.py",
        "case $1 in\n  deepspeed) STAGE=3 ;;\nesac",
        "OUT=runs/deepspeed; OUT+=/a; mkdir -p $OUT $LOGS; $OUT/check --fast",
        'HOW=deepspeed; echo $HOW $RATE; python check.py --how $HOW "$@"',
        "NAME=deepspeed; conda activate $NAME; conda run -n $NAME ./check",
        'declare -a ALL=("deepspeed" "fsdp")',
        "uv run --with deepspeed check.py",
        "uv -n add deepspeed ninja",
        "uv run -n check -n deepspeed ./data",
        "conda create -n create deepspeed ninja",
        "conda run -n create pip install deepspeed ninja",
        "uv sync --no-build-isolation-package deepspeed --extra gpu",
        'DEPS=(deepspeed ninja --no-deps); pip install "${DEPS[@]}"',
        'DEPS="deepspeed --no-build-isolation"; pip install $DEPS',
        '[[ $A && $(which mpirun) != "" ]] && echo found',
        'RUN=$(which mpirun); [[ $A && $RUN != "" ]] && echo found',
    ],
)
def test_a_script_that_only_names_a_launcher_runs_for_each_accelerator(tmp_path, line):
    (tmp_path / "run.sh").write_text(f"{line}\npython train.py\n")
    assert fitted(tmp_path, "bash run.sh").one_process_for_each() == "accelerator"


@pytest.mark.parametrize(
    "script",
    [
        "RUN=torchrun; $RUN train.py",
        'RUN=$VENV/bin/deepspeed; exec "${RUN}" train.py',
        'go() { $RUN "$@"; }; RUN=torchrun; go train.py',
        'RUN=(\n  torchrun\n  --nproc-per-node "$N"\n)\n"${RUN[@]}" train.py',
        'A="accelerate launch"; B="$A train.py"; B="$B --fast"; srun -l bash -c "$B"',
        'CMD="env A=1 "; CMD+="torchrun train.py"; eval $CMD',
        "uv run --frozen -- torchrun train.py",
        "uv run --no-sync torchrun train.py",
        "uv run --python $PYTHON --no-sync torchrun train.py",
        "uv run -n torchrun train.py",
        "~/bin/uv run --frozen -n torchrun train.py",
        "conda run -n create torchrun train.py",
        "RUN=torchrun; micromamba run --name create $RUN train.py",
        "stdbuf -oL torchrun train.py",
        "conda run -n deepspeed deepspeed train.py",
        'CMD=torchrun; CMD+=" --nproc-per-node 2 train.py"; $CMD',
        'CMD=("torchrun"); CMD+=(train.py); run "${CMD[@]}"',
        'CMD=(); CMD+=(torchrun); CMD+=("$@"); "${CMD[@]}"',
        'declare -a CMD=(torchrun train.py); "${CMD[@]}"',
        'go() { local -a CMD=(\ntorchrun\n--nnodes $(count)\ntrain.py\n); run "${CMD[@]}"; }; go',
        'readonly CMD=(bash -c "torchrun train.py"); "${CMD[@]}"',
        'CMD="torchrun train.py"; run $CMD',
        'CMD="torchrun $OPTIONS"; eval "$CMD$MORE"',
        "RUN=torchrun; nsys profile $RUN $OPTIONS",
        "RUN=torchrun; ${RUN:-python} train.py",
        "A=torchrun; B=$A; C=$B; $C train.py",
        "time -p torchrun train.py",
        "srun -u torchrun --nproc-per-node 8 -m train",
        "python -u /env/bin/deepspeed train.py",
        'uv run --refresh torchrun "$@"',
        "uv run --frozen accelerate launch --config_file a.yaml $PROGRAM",
    ],
)
def test_a_launcher_is_found_behind_variables_and_switches(tmp_path, script):
    (tmp_path / "run.sh").write_text(script)
    spec = fitted(tmp_path, "bash run.sh")
    assert (spec.one_process_for_each(), spec.env["LOCAL_RANK"]) == ("server", "0")
    assert spec.env["HOCKET_LAUNCHERS"] in ("torchrun", "accelerate", "deepspeed")


@pytest.mark.parametrize(
    "script",
    [
        "if [ $USE_DEEPSPEED = 1 ]; then deepspeed train.py; else python train.py; fi",
        "if [ $A ]\nthen\n  torchrun a.py\nelif [ $B ]; then torchrun b.py\nelse ./train\nfi",
        "if [ ! -d shards ]; then torchrun convert.py; fi; python -m train",
        "if [ $DEBUG ]; then python train.py; exit; fi; torchrun train.py",
        "[ $DEBUG ] && exec python -u $PROGRAM; torchrun train.py",
        "[ $N -gt 1 ] && torchrun train.py || python train.py",
        "[[ $A && $B ]] && { cd a; torchrun a.py; exit 0; }; python train.py",
        "command -v mpirun >/dev/null && mpirun ./train || ./train",
        "case $1 in\n  many) torchrun a.py ;;\n  *) python a.py ;;\nesac",
        "RUN=python; if [ $N ]; then RUN=torchrun; fi; $RUN train.py",
        "RUN=torchrun; [ $DEBUG ] && RUN=python; $RUN train.py",
        'A="torchrun a.py"; B="python a.py"; if $MANY; then $A; else $B; fi',
        'UNUSED="torchrun train.py"; python train.py',
        "many() { torchrun a.py; }; function one { python a.py; }; [ $N ] && many || one",
        "if [ $N ]; then sh inner.sh; else python train.py; fi",
        "sh doubtful.sh",
        "if [ $N ]; then torchrun a.py; fi; if [ ! $N ]; then python a.py; fi",
        "if [ $N ]; then torchrun a.py; fi; [ $N ] && exit; python a.py",
    ],
)
def test_a_launcher_that_may_not_run_is_asked_about(tmp_path, script):
    (tmp_path / "run.sh").write_text(script)
    (tmp_path / "inner.sh").write_text("torchrun train.py")
    (tmp_path / "doubtful.sh").write_text("if [ $N ]; then torchrun a.py; else python a.py; fi")
    with pytest.raises(Refused, match="or --process-per accelerator"):
        fitted(tmp_path, "bash run.sh")
    for each in "accelerator", "server", "job":
        spec = fitted(tmp_path, "bash run.sh", process_per=each)
        assert spec.one_process_for_each() == each
        assert ("HOCKET_MPIRUN" in spec.env) == (each == "job" and "mpirun" in script)
    assert fitted(tmp_path, "bash run.sh", accelerators=1).processes_on_a_server(1) == 1


@pytest.mark.parametrize(
    "script",
    [
        "python prepare.py && torchrun train.py && python export.py",
        "python prepare.py || exit 1; [ -e done ] && exit; torchrun train.py",
        "if [ ! -d data ]; then python prepare.py; fi; torchrun train.py",
        "if [ $A ]; then torchrun a.py; else deepspeed b.py; fi; python export.py",
        "if [ $A ]; then torchrun a.py; else echo no; exit 1; fi; python export.py",
        "if [ $DRY ]; then echo torchrun train.py; else torchrun train.py; fi",
        "case $1 in a) torchrun a.py ;; b) torchrun b.py ;; *) exit 2 ;; esac; python export.py",
        "for seed in 1 2; do torchrun a.py; done; python export.py",
        "until torchrun a.py; do python mend.py; done",
        "torchrun train.py || python report.py",
        "LOGS=./logs; if [ $A ]; then torchrun a.py; fi; rm -r $LOGS",
        "if ! torchrun train.py; then python report.py; fi",
        'CMD="torchrun a.py"; [ $A ] && CMD="$CMD --fast"; $CMD; python export.py',
        "main() { python prepare.py; torchrun a.py; }; main; python export.py",
        "[ -e done ] || torchrun train.py; python export.py --from train",
        "if [ ! -e done ]; then torchrun train.py; fi\npython -m evaluate; ./upload",
        "again() { again; }; exec >log; again; torchrun a.py",
    ],
)
def test_one_that_runs_whenever_a_program_does_is_not(tmp_path, script):
    (tmp_path / "run.sh").write_text(script)
    assert fitted(tmp_path, "bash run.sh").one_process_for_each() == "server"


def test_a_label_that_begins_with_a_launcher_s_name_is_none(tmp_path):
    (tmp_path / "run.sh").write_text('NAME="deepspeed $DATE"; python train.py --name "$NAME"')
    assert fitted(tmp_path, "bash run.sh").one_process_for_each() == "accelerator"


@pytest.mark.parametrize(
    ("line", "each"),
    [
        ("time -p mpirun train", "job"),
        ("/usr/bin/time -v mpiexec /opt/bin/train --fast", "job"),
        ("uv run --frozen mpirun --bind-to none train", "job"),
        ("numactl -l mpirun -x SEED train", "job"),
        ("conda run -n ml --no-capture-output mpirun train", "job"),
        ("conda run -p $ENV --dev mpirun train", "job"),
        ("uv run --frozen mpirun -npernode 8 train", "job"),
        ('CMD="mpirun train"; run $CMD', "job"),
        ('CMD=(mpirun -v train); time -p "${CMD[@]}"', "job"),
        ("$(which mpirun) -np 4 train", "job"),
        ("exec `command -v torchrun` train.py", "server"),
        ("time -p accelerate-launch --multi_gpu $PROGRAM", "server"),
        ('CMD="deepspeed --no_local_rank $PROGRAM"; run $CMD', "server"),
        ("MPI=$(dirname $(which mpirun)); python train.py", "accelerator"),
        ("if [ $MPI ]; then $(which mpirun) train; else python train.py; fi", "accelerator"),
        ("time -p torchrun --no-python train", "server"),
        ("env -i deepspeed --module train", "server"),
        ("time -p train --launcher mpirun data", "accelerator"),
        ("$PYTHON $SCRIPT --mode mpirun data", "accelerator"),
        ("$PYTHON $SCRIPT --mode deepspeed --module gpt", "accelerator"),
        ("time -p train --how mpirun --steps 3", "accelerator"),
        ("time -p train --how mpirun 2>&1 >log", "accelerator"),
        ("time -p train --how mpirun steps=3", "accelerator"),
    ],
)
def test_a_launcher_of_any_program_is_found_after_a_wrapper_s_switch(tmp_path, line, each):
    (tmp_path / "run.sh").write_text(line)
    assert fitted(tmp_path, "bash run.sh").one_process_for_each() == each


@pytest.mark.parametrize(
    ("script", "each"),
    [
        ('echo "run #1"\nmpirun -np 4 ./train', "job"),
        ("echo 'run #1' \\# $# # it's one\nmpirun ./train", "job"),
        ("cat >notes <<-'END'\n\tit's one\n\tEND\nmpirun ./train", "job"),
        ("mpirun ./train <<END\nit's one\nEND", "job"),
        ("bash <<END\n# it's one\ntorchrun 'train.py'\nEND", "server"),
        ("cat <<END\ntorchrun train.py isn't used\nEND\npython train.py", "accelerator"),
        ("echo $((1 << N)) # it's one\ntorchrun train.py", "server"),
        ("mpirun --version | head -1; python train.py", "accelerator"),
        ("torchrun --help >/dev/null; mpirun ./train", "job"),
        ("conda list deepspeed >packages; python train.py", "accelerator"),
        ("mpirun 2>errors -np 4 ./train", "job"),
        ('python $SCRIPT --dist deepspeed "$@"', "accelerator"),
        ("python $OPTIONS -u /env/bin/deepspeed train.py", "server"),
    ],
)
def test_only_a_launcher_that_the_shell_gives_a_program_counts(tmp_path, script, each):
    (tmp_path / "run.sh").write_text(script)
    assert fitted(tmp_path, "bash run.sh").one_process_for_each() == each


def test_the_submitter_is_told_of_a_launcher_that_only_a_script_names(folder):
    def notice(*command, **more):
        return launcher_notice(JobSpec(command, 16, workdir=str(folder), **more))

    assert "torchrun" in notice("bash", "run.sh")
    assert not notice("bash", "run.sh", process_per="server")
    assert not notice("torchrun", "train.py") and not notice("bash", "talks.sh")


def test_mpirun_beside_torchrun_is_not_started_on_each_server(tmp_path):
    (tmp_path / "run.sh").write_text("mpirun -np 4 ./prepare\ntorchrun train.py\n")
    with pytest.raises(Refused, match="mpirun, which must run once, and torchrun"):
        fitted(tmp_path, "bash run.sh")
    assert fitted(tmp_path, "bash run.sh", accelerators=8).processes_on_a_server(8) == 1


def test_a_launcher_of_a_bare_name_is_found_after_any_switch(tmp_path):
    spec = fitted(tmp_path, "uv run --no-editable torchrun train")
    assert spec.one_process_for_each() == "server"


@known_bug("by its name, the last program may be the training")
def test_a_plain_program_after_a_launcher_under_a_condition_needs_no_option(tmp_path):
    script = "if [ ! -e model.pt ]; then torchrun train.py; fi\npython plot_training.py"
    (tmp_path / "run.sh").write_text(script)
    with the_bug(Refused):
        fitted(tmp_path, "bash run.sh")
