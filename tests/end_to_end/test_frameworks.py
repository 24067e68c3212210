"""The real launchers and frameworks, on a lab of two servers with two accelerators each."""

import re
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.client import Client
from hocket.model.api import FINISHED
from tests.end_to_end.terminal import Terminal
from tests.installed import needs
from tests.waiting import eventually

pytestmark = needs("torch")

EXAMPLES = Path(__file__).parents[2] / "examples"
SCRIPTS = Path(sysconfig.get_path("scripts"))
CLUSTER = """[cluster]
racks = 2
servers_per_rack = 1
accelerators_per_server = 2
spines = 1
server_gbps = 0.4
link_gbps = 0.1
"""
SINES_WEIGHTS, GPT_WEIGHTS = 17 * 256 + 257 * 16, 35_280
SAY_RANK = "--no-python sh -c 'echo rank $RANK of $WORLD_SIZE'"


@pytest.fixture(scope="module")
def hocket(namespaces: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Terminal]:
    folder = tmp_path_factory.mktemp("lab")
    (folder / "cluster.toml").write_text(CLUSTER)
    terminal = Terminal(folder)
    terminal.run("up --detach --cluster cluster.toml")
    yield terminal
    terminal.run("down")


@pytest.fixture
def client(hocket: Terminal) -> Iterator[Client]:
    with Client.for_site(hocket.site) as client:
        yield client
        for job in client.jobs().jobs:
            if job.state not in FINISHED:
                client.cancel(job.job)


def logs(client: Client, job: str) -> str:
    return "".join(page.data.decode() for rank in (0, 1) for page in client.read_log(job, rank))


def assert_one_model_takes_turns(
    client: Client, job: str, ranks: int, weights: int, other_bytes: int = 0
) -> None:
    """`other_bytes` is what the framework's own small collectives send in a loop."""

    def said() -> list[tuple[str, str, str]] | None:
        assert client.status(job).state not in FINISHED, logs(client, job)
        found = re.findall(r"rank (\d) of (\d) has weights (\S+)\n", logs(client, job))
        return sorted(found) if len(found) >= ranks else None

    eventually(lambda: client.status(job).state not in ("queued", "starting"))
    lines = eventually(said)
    assert lines == [(str(rank), str(ranks), lines[0][2]) for rank in range(ranks)]
    assert "without taking turns" not in logs(client, job)
    # Only a gate knows these. They include the few bytes of the framework's own collectives.
    loop_bytes = pytest.approx(2 * (ranks - 1) / ranks * 4 * weights + other_bytes)
    eventually(lambda: (report := client.status(job).measured) and report.sent_bytes == loop_bytes)


def assert_one_world(client: Client, job: str) -> None:
    assert client.wait(job).state == "succeeded", logs(client, job)
    said = re.findall(r"rank \d of \d", logs(client, job))
    assert sorted(said) == [f"rank {rank} of 4" for rank in range(4)]


def test_torchrun_makes_one_world(hocket: Terminal, client: Client) -> None:
    command = f"submit -n 4 -- {SCRIPTS}/torchrun --no-python sh -c"
    assert_one_world(client, hocket.run(command, "echo rank $RANK of $WORLD_SIZE"))


def test_torchrun_in_a_script_makes_one_world(
    hocket: Terminal, client: Client, tmp_path: Path
) -> None:
    (tmp_path / "run.sh").write_text(f"{sys.executable} -m torch.distributed.run {SAY_RANK}")
    assert_one_world(client, hocket.run(f"submit -n 4 -- sh {tmp_path}/run.sh"))


def test_torchrun_under_srun_makes_one_world(hocket: Terminal, client: Client) -> None:
    """As in PyTorch's own example for Slurm. No server here is reached by its host name."""
    (hocket.folder / "job.sbatch").write_text(f"""#!/bin/bash
#SBATCH --nodes=2 --ntasks=2 --gpus-per-task=2 --time=2
nodes=( $( scontrol show hostnames $SLURM_JOB_NODELIST ) )
srun {SCRIPTS}/torchrun --nnodes 2 --nproc_per_node 2 --rdzv_id $RANDOM --rdzv_backend c10d \\
    --rdzv_endpoint ${{nodes[0]}}:29400 {SAY_RANK}
""")
    assert_one_world(client, hocket.run("submit job.sbatch"))


def test_a_launcher_that_was_not_seen_refuses_to_start(hocket: Terminal, client: Client) -> None:
    job = hocket.script("-n 2", f"echo {SCRIPTS}/torchrun --standalone --no-python true | sh")
    assert client.wait(job).state == "failed"
    assert "--process-per server" in hocket.run(f"logs {job}")


def test_torchrun_for_one_server_is_refused_on_two(hocket: Terminal) -> None:
    refused = hocket.attempt("submit -n 4 -- torchrun --standalone train.py")
    assert refused.returncode and "--standalone does not fit" in refused.stderr


@needs("lightning")
def test_lightning_starts_its_own_processes(hocket: Terminal, client: Client) -> None:
    command = f"{sys.executable} {EXAMPLES}/train_lightning.py 10000"
    job = hocket.run(f"submit -n 4 --process-per server -e OMP_NUM_THREADS=1 -- {command}")
    assert_one_model_takes_turns(client, job, ranks=4, weights=SINES_WEIGHTS, other_bytes=16)


@needs("accelerate")
def test_accelerate_launch_spans_the_servers(hocket: Terminal, client: Client) -> None:
    """On processors, Accelerate starts one process on each server."""
    command = f"{SCRIPTS}/accelerate launch --cpu {EXAMPLES}/train_accelerate.py 10000000"
    job = hocket.run(f"submit -n 4 -e OMP_NUM_THREADS=1 -- {command}")
    assert_one_model_takes_turns(client, job, ranks=2, weights=SINES_WEIGHTS)


@needs("accelerate", "transformers")
def test_the_hugging_face_trainer_takes_turns(hocket: Terminal, client: Client) -> None:
    command = f"{sys.executable} {EXAMPLES}/train_huggingface.py 10000000"
    job = hocket.run(f"submit -n 4 --process-per server -e OMP_NUM_THREADS=1 -- {command}")
    assert_one_model_takes_turns(client, job, ranks=2, weights=GPT_WEIGHTS, other_bytes=72)
