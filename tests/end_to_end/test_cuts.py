"""A script whose tasks crash because of a real cut in the network."""

import subprocess
import time

import psutil
import pytest
from msgspec.structs import replace

from hocket.lab.lab import Lab, lab_cluster
from hocket.scheduler.core.attempts.cuts import SETTLES_S
from hocket.slurm.batch import batch_job
from tests.known_bugs import known_bug, the_bug
from tests.waiting import DEADLINE_S, eventually

SCRIPT = """#!/bin/bash
#SBATCH --nodes=2 --gpus-per-node=1 --requeue
[ $HOCKET_ATTEMPT = 1 ] || exit 0
srun sh -c ': >up$SLURM_PROCID; until [ -e crash ]; do sleep 0.1; done; exit 1'
"""
AFTER_A_WORD = """#!/bin/bash
#SBATCH --nodes=2 --gpus-per-node=1 --requeue
[ $HOCKET_ATTEMPT = 1 ] || exit 0
srun sh -c 'echo $HOCKET_SHIM_PID >shim$SLURM_PROCID; echo up
    until [ -e crash ]; do sleep 0.1; done; exit 1' >said
"""
BRIEF_S, LONG_S = 4.0, 6.0


@pytest.mark.usefixtures("namespaces")
@pytest.mark.parametrize("node_rank", [0, 1])
def test_it_runs_again_though_its_srun_fails_only_once_the_cut_is_over(tmp_path, node_rank):
    (script := tmp_path / "job.sh").write_text(SCRIPT)
    with Lab(lab_cluster(1, 2), tmp_path / "site", replicas=1) as lab, lab.client() as client:
        job = client.submit(replace(batch_job(script, client.pools()), workdir=str(tmp_path))).job
        eventually(lambda: len(list(tmp_path.glob("up?"))) == 2)
        eventually(lambda: client.status(job).state == "running")
        server = client.status(job).tasks[node_rank].server
        rule = [*lab.fabric.enter(f"server{server}"), "ip", "rule"]
        subprocess.check_call([*rule, "add", "blackhole", "prio", "1"])
        lab.agents[server].kill()
        time.sleep(LONG_S)  # the length of the cut
        (tmp_path / "crash").touch()
        lab.start()
        subprocess.check_call([*rule, "del", "prio", "1"])
        ended = client.wait(job, DEADLINE_S)
        assert (ended.state, ended.attempt) == ("succeeded", 2), ended.reason


@pytest.fixture(scope="module")
def lab(namespaces, tmp_path_factory):
    with Lab(lab_cluster(1, 2), tmp_path_factory.mktemp("lab") / "site", replicas=1) as lab:
        yield lab


def begin(client, folder):
    (script := folder / "job.sh").write_text(AFTER_A_WORD)
    (said := folder / "said").touch()
    job = client.submit(replace(batch_job(script, client.pools()), workdir=str(folder))).job
    eventually(lambda: said.read_text().count("up") == 2)
    return job


@pytest.mark.parametrize("where", ["rack0", "server0"])
def test_it_runs_again_after_a_brief_cut_that_the_scheduler_never_saw(lab, tmp_path, where):
    rule = [*lab.fabric.enter(where), "ip", "rule"]
    with lab.client() as client:
        job = begin(client, tmp_path)
        subprocess.check_call([*rule, "add", "blackhole", "prio", "0"])
        time.sleep(BRIEF_S)
        (tmp_path / "crash").touch()
        subprocess.check_call([*rule, "del", "blackhole", "prio", "0"])
        ended = client.wait(job, DEADLINE_S)
    assert (ended.state, ended.attempt) == ("succeeded", 2), ended.reason


def test_also_if_it_has_stood_still_for_long_since(lab, tmp_path):
    rule = [*lab.fabric.enter("rack0"), "ip", "rule"]
    with lab.client() as client:
        job = begin(client, tmp_path)
        subprocess.check_call([*rule, "add", "blackhole", "prio", "0"])
        time.sleep(BRIEF_S)
        subprocess.check_call([*rule, "del", "blackhole", "prio", "0"])
        time.sleep(SETTLES_S + 2 * BRIEF_S)  # until its collective times out
        (tmp_path / "crash").touch()
        ended = client.wait(job, DEADLINE_S)
    assert (ended.state, ended.attempt) == ("succeeded", 2), ended.reason


@known_bug("it falls between two probes")
def test_it_runs_again_after_a_cut_of_a_moment(lab, tmp_path):
    cut = b"rule add blackhole prio 0\nrule del blackhole prio 0\n"
    with lab.client() as client:
        job = begin(client, tmp_path)
        subprocess.run([*lab.fabric.enter("rack0"), "ip", "-batch", "-"], input=cut, check=True)
        (tmp_path / "crash").touch()
        with the_bug():
            assert client.wait(job, DEADLINE_S).attempt == 2


def test_a_server_that_is_only_slow_to_answer_excuses_no_failure(lab, tmp_path):
    with lab.client() as client:
        job = begin(client, tmp_path)
        shim = psutil.Process(int((tmp_path / "shim1").read_text()))
        shim.suspend()
        time.sleep(LONG_S)
        (tmp_path / "crash").touch()
        shim.resume()
        ended = client.wait(job, DEADLINE_S)
    assert (ended.state, ended.attempt) == ("failed", 1), ended.reason
