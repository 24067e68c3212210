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


@pytest.mark.parametrize(
    ("line", "servers", "endpoint"),
    [
        ("torchrun --rdzv-backend c10d train.py", 1, "localhost:29504"),
        ("torchrun --rdzv_backend=c10d train.py", 2, "10.0.0.1:29504"),
        ("sh -c 'cd . && accelerate launch train.py 2>&1'", 1, "localhost:29504"),
        ("torchrun --master-port 6000 train.py", 1, None),
        ("sh -c 'accelerate launch a.py & accelerate launch b.py'", 1, None),
        ("sh -c 'accelerate launch --main_process_port 6000 a.py'", 1, None),
        ("sh -c 'go() { accelerate launch a.py; }; ls | xargs -P2 bash -c go'", 1, None),
        ("sh -c 'accelerate launch train.py'", 2, None),
    ],
)
def test_a_launcher_that_would_meet_at_a_fixed_port_gets_the_job_s(line, servers, endpoint):
    assert default_variables(launched(line, servers)).get("PET_RDZV_ENDPOINT") == endpoint
