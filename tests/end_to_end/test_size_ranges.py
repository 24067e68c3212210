"""Jobs with a range of sizes, on a lab of three servers with one accelerator each."""

import re

import pytest

from hocket.client import Client
from hocket.model.api import FINISHED
from tests.end_to_end.terminal import Terminal
from tests.end_to_end.test_frameworks import CLUSTER, EXAMPLES, SCRIPTS
from tests.installed import needs
from tests.waiting import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]

STEPS = 300
SCRIPT = """#!/bin/bash
#SBATCH --nodes=1-8 --ntasks-per-node=2 --gres=gpu:1 --array=0-1 --time=10
echo $SLURM_NNODES $SLURM_NTASKS $SLURM_TASKS_PER_NODE $(srun printenv SLURM_PROCID | sort)
"""


@pytest.fixture(scope="module")
def hocket(namespaces, tmp_path_factory):
    folder = tmp_path_factory.mktemp("lab")
    cluster = CLUSTER.replace("racks = 2", "racks = 3").replace("server = 2", "server = 1")
    (folder / "cluster.toml").write_text(cluster)
    terminal = Terminal(folder)
    terminal.run("up --detach --cluster cluster.toml")
    yield terminal
    terminal.run("down")


@pytest.fixture
def client(hocket):
    with Client.for_site(hocket.site) as client:
        yield client


def log(client, job, **which):
    return "".join(page.data.decode() for page in client.read_log(job, **which))


def test_a_script_learns_the_size_that_its_quota_allows(hocket, client, tmp_path):
    (tmp_path / "job.sbatch").write_text(SCRIPT)
    hocket.run("quota default 2")
    job = hocket.run(f"submit --hold --workdir {tmp_path} {tmp_path}/job.sbatch")
    assert " 1-8 " in hocket.run("jobs")
    hocket.run(f"release {job}")
    assert client.wait(job).state == "succeeded"
    for element in f"{job}_0", f"{job}_1":
        assert log(client, element) == "2 4 2(x2) 0 1 2 3\n"
        status = client.status(element)
        assert (status.accelerators, status.servers, status.time_limit_s) == (2, 2, 2400)


@needs("torch")
def test_a_training_that_changes_size_ends_like_one_that_did_not(hocket, client, tmp_path):
    import torch

    def submit(name, options, pause):
        (tmp_path / name).mkdir()
        options += " -e OMP_NUM_THREADS=1"
        train = f"{SCRIPTS}/torchrun {EXAMPLES}/train_any_size.py --steps {STEPS} --pause {pause}"
        return hocket.run(f"submit --workdir {tmp_path / name} {options} -- bash -c", train)

    def trains_on(processes):
        status = client.status(job)
        assert status.state not in FINISHED, log(client, job)
        return status.state == "running" and f"on {processes} processes" in log(client, job)

    hocket.run("quota default 2")
    options = "-n 1-3 --resizable --stoppable --checkpoint last.pt"
    job = submit("stopped", options, pause="$((GROUP_WORLD_SIZE > 1))")
    for processes, quota in (2, 3), (3, 1):
        eventually(lambda: trains_on(processes))  # noqa: B023
        assert f"Its size is {processes} accelerators" in hocket.run(f"why {job}")
        hocket.run(f"quota default {quota}")
        client.requeue(job)
    for each in job, submit("whole", "-n 1", pause=0):
        assert client.wait(each).state == "succeeded", log(client, each)

    said = "".join(log(client, job, attempt=attempt) for attempt in (1, 2, 3))
    assert re.findall(r"step (\d+) on", said) == [str(step + 1) for step in range(STEPS)]
    assert "step" not in log(client, job, attempt=2, node_rank=2)
    stopped, whole = (torch.load(tmp_path / name / "last.pt")[1] for name in ("stopped", "whole"))
    print("They differ by", max((stopped[name] - whole[name]).abs().max() for name in whole))
    torch.testing.assert_close(stopped, whole, rtol=0, atol=1e-5)
