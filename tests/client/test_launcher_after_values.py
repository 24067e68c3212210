"""A wrapper's options hide no launcher, and their values are none."""

import pytest

from hocket.model.launchers import find_launchers
from tests.client.test_scripts import fitted
from tests.known_bugs import known_bug, the_bug

WRAPPERS = [
    "uv run --extra gpu -n",
    "uv run --extra deepspeed --no-editable",
    "uv run --directory $DIR -p 3.12 -U",
    "uv run --no-build-isolation-package deepspeed --all-extras",
    "$UV run -n",
    "env A=1 ${UV} run --frozen",
    "timeout 1h uv run --active",
    "poetry run -n",
    "pdm run -s",
    "pixi run -e deepspeed --as-is",
    "conda run --cwd /work -n create -s",
    "apptainer exec ./ml.sif conda run -n ml --no-capture-output",
    "/usr/bin/time -o times -a",
    "env --ignore-environment",
    "conda run -p envs/deepspeed --live-stream",
]


def each_of(folder, script):
    (folder / "run.sh").write_text(script)
    return fitted(folder, "bash run.sh").one_process_for_each()


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_launcher_of_any_program_is_found_after_a_wrapper_s_options(tmp_path, wrapper):
    assert each_of(tmp_path, f"{wrapper} torchrun train") == "server"
    assert each_of(tmp_path, f"{wrapper} mpirun -v train") == "job"
    assert each_of(tmp_path, f"RUN=torchrun; {wrapper} $RUN train") == "server"


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_the_program_s_own_options_are_not_the_wrapper_s(tmp_path, wrapper):
    assert each_of(tmp_path, f"{wrapper} train -n deepspeed ./data") == "accelerator"
    assert each_of(tmp_path, f"{wrapper} train -s torchrun --rate 1") == "accelerator"


@known_bug("it reads as `log $STRATEGY train` does")
def test_also_in_a_variable_behind_a_function(tmp_path):
    each = each_of(tmp_path, 'retry() { "$@" || "$@"; }; RUN=torchrun; retry $RUN train')
    with the_bug():
        assert each == "server"


@pytest.mark.parametrize("start", ["${TIMER} -p", "/usr/bin/time $F -p", "uv run --extra gpu -n"])
def test_torchrun_after_a_switch_is_no_environment_s_name(start):
    line = f"{start} torchrun train.py"
    for command in line.split(), ["sh", "-c", line]:
        assert [it.kind for it in find_launchers(command)] == ["torchrun"]


@known_bug("it looks like the environment in `$CONDA -p deepspeed`")
def test_nor_is_deepspeed():
    found = find_launchers(["sh", "-c", "$TIMER -p deepspeed train.py"])
    with the_bug():
        assert found
