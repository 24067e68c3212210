"""What a launcher is told about its job."""

import shlex

import pytest

from hocket.agent.executor.environment import default_variables, job_command
from hocket.client import JobSpec
from hocket.client.scripts import fit_to_launchers
from hocket.model.messages import Peer
from tests.agent.launches import launch
from tests.known_bugs import known_bug, the_bug


def launched(line, servers=1):
    spec = fit_to_launchers(JobSpec(tuple(shlex.split(line)), 2 * servers), lambda: 2)
    peers = tuple(Peer(n, f"10.0.0.{n + 1}", 29_504) for n in range(servers))
    return launch(spec=spec, slots=(0, 1), peers=peers)


@pytest.mark.parametrize(
    ("words", "processes"),
    [
        ("train.py", 4),
        ("--config_file ./c.yaml --num_machines 1 train.py", 2),
        ("--num_machines 1 train.py", 2),
        ("train.py --num-machines 1", 4),
    ],
)
def test_accelerate_s_processes_fit_the_machines_that_it_believes_in(words, processes):
    command = job_command(launched(f"accelerate launch {words}", servers=2))
    assert f"--num_processes={processes}" in command


@known_bug("its options can be added only to the command itself")
def test_accelerate_in_a_script_gets_the_job_s_size_too():
    command = job_command(launched("sh -c 'accelerate launch train.py'", servers=2))
    with the_bug():
        assert "--num_processes" in " ".join(command)


@pytest.mark.parametrize(("servers", "host"), [(1, "localhost"), (2, "10.0.0.1")])
def test_c10d_gets_the_job_s_port_by_an_option_which_no_worker_inherits(servers, host):
    one = launched("torchrun --rdzv-backend c10d train.py", servers)
    assert job_command(one)[1] == f"--rdzv_endpoint={host}:29504"
    assert "PET_RDZV_ENDPOINT" not in default_variables(one)


@pytest.mark.parametrize(
    "start",
    [
        "deepspeed",
        "env A=1 /env/bin/deepspeed",
        "uv run -n deepspeed",
        "timeout 1h taskset -c 0-3 deepspeed",
        "conda run -n big deepspeed",
        "apptainer exec --nv a.sif deepspeed",
    ],
)
def test_deepspeed_gets_the_job_s_port_before_any_of_its_own(start):
    command = job_command(launched(f"{start} --master_port 5 train.py"))
    assert " ".join(command) == f"{start} --master_port=29504 --master_port 5 train.py"


@pytest.mark.parametrize(
    "line",
    [
        "uv run pytest tests/deepspeed a.py",
        "uv run fit --engine deepspeed --config c.py",
        "env A=1 ./train deepspeed big.py",
        "timeout 1h make deepspeed SCRIPT=t.py",
        "uv run --frozen train deepspeed c.py",
    ],
)
def test_a_command_that_may_only_name_deepspeed_is_unchanged(line):
    assert " ".join(job_command(launched(line))) == line


def test_ds_is_deepspeed_only_as_the_command_itself():
    assert job_command(launched("ds train.py")) == ["ds", "--master_port=29504", "train.py"]
    lines = "ds train.py", "uv run train ds config.py", "./ds config.py"
    each = [launched(line).spec.one_process_for_each() for line in lines]
    assert each == ["server", "accelerator", "accelerator"]
