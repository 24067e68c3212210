"""A forced end beside a server that is silent, seen from both sides."""

import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from hocket.agent.executor.lifetimes import recorded_in
from hocket.agent.shim.orders import RECORD
from hocket.agent.timeouts import PEERS_WAIT_S
from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.test_interruptions import is_frozen
from tests.end_to_end.test_peers import TRAIN, WRAPPED, Pair, client, is_alive, is_fenced, paused
from tests.waiting import eventually

__all__ = ["client"]


@pytest.fixture(scope="module")
def lab(namespaces, tmp_path_factory):
    cluster = lab_cluster(1, 2, accelerators_per_server=1)
    with Lab(cluster, tmp_path_factory.mktemp("lab") / "site", replicas=1) as lab:
        yield lab


@contextmanager
def cut_off(lab, job, node_rank=0):
    """A server of the job, whose trainer still hears its peer, as over InfiniBand."""
    server = job.client.status(job.id).tasks[node_rank].server
    rule = [*lab.fabric.enter(f"server{server}"), "ip", "rule"]
    with paused(job.agents[node_rank]):
        subprocess.check_call([*rule, "add", "blackhole", "prio", "1"])
        try:
            yield
        finally:
            subprocess.call([*rule, "del", "blackhole", "prio", "1"])


@pytest.mark.parametrize("stoppable", [False, True])
def test_a_trainer_is_warned_once_a_silent_server_is_back(lab, client, tmp_path, stoppable):
    (job := Pair(lab, client, tmp_path, WRAPPED, grace_s=5.0, stoppable=stoppable)).await_training()
    shell = job.script(1)
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: is_frozen(shell))
        time.sleep(PEERS_WAIT_S + 2)  # and so beyond its grace
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


def test_it_is_not_awaited_for_a_trainer_that_has_died(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, WRAPPED, grace_s=1.0)).await_training()
    shell = job.script(1)
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: is_frozen(shell))
        shell.children()[0].kill()
        job.await_no_processes(1)
    assert job.end().state == "cancelled"


def test_nor_by_a_task_whose_job_has_gone_on_without_it(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, WRAPPED, grace_s=1.0)).await_training()
    server, (trainer,) = client.status(job.id).tasks[0].server, job.script(0).children()
    with cut_off(lab, job), paused(trainer):
        eventually(lambda: is_fenced(client, server))
        eventually(lambda: client.status(job.id).finished_s)
    job.await_no_processes(0)
    assert (job.end().state, job.has_published) == ("failed", False)


@pytest.mark.parametrize("script", [WRAPPED, f"srun bash -c '{WRAPPED}'"], ids=["bash", "srun"])
def test_no_trainer_is_told_to_save_while_a_server_is_cut_off(lab, client, tmp_path, script):
    (job := Pair(lab, client, tmp_path, script, grace_s=1.0, save_limit_s=0.0)).await_training()
    with cut_off(lab, job):
        client.cancel(job.id)
        job.await_no_processes(1)
        saves = job.saves
    assert (job.end().state, saves, job.has_published) == ("cancelled", 0, False)


def test_a_script_goes_on_in_a_cut_if_its_trainer_fails(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, f"{TRAIN}; exit 7", grace_s=1.0)).await_training()
    shell = job.script(0)
    with cut_off(lab, job):
        time.sleep(2 * PEERS_WAIT_S)  # so that its shim has long been out of touch
        shell.children()[0].kill()
        eventually(lambda: not is_alive(shell))
    assert job.end().exit_code == 7


@pytest.mark.parametrize("unaware", [0, 1])
def test_a_shutdown_in_a_proposed_stop_leaves_the_other_server_its_save_limit(
    lab, client, tmp_path, unaware
):
    (job := Pair(lab, client, tmp_path, TRAIN, grace_s=0.5, stoppable=True)).await_training()
    trainer, log = job.script(0), job.nodes[1 - unaware].log
    answers = log.read_text().count("has prepared")
    with paused(job.agents[unaware]):
        client.requeue(job.id)
        eventually(lambda: log.read_text().count("has prepared") > answers)
        (tmp_path / "later").write_text("before saving")
        (tmp_path / "later").replace(tmp_path / "moment")
        job.shim(1).terminate()  # as a shutdown does
        job.await_no_processes(1)
    time.sleep(3)  # beyond its grace
    has_lived = is_alive(trainer)
    client.cancel(job.id)
    assert (job.end().state, has_lived) == ("cancelled", True)


@pytest.mark.parametrize("away", [0, 1])
@pytest.mark.parametrize(
    ("then", "state"),
    [(":", "succeeded"), ("exit 3", "failed"), ("srun sleep 600 & sleep 2", "succeeded")],
)
def test_a_script_s_other_servers_end_with_it_while_an_agent_is_away(
    lab, client, tmp_path, away, then, state
):
    script = f"srun true; touch began; until [ -e go ]; do sleep 0.1; done; {then}"
    job = Pair(lab, client, tmp_path, script)
    eventually(lambda: (tmp_path / "began").exists() and client.status(job.id).state == "running")
    record = f"/proc/{job.shim(1).pid}/fd/{RECORD}"
    with paused(job.agents[away]):
        (tmp_path / "go").touch()
        if away:
            eventually(lambda: recorded_in(Path(record).read_bytes()))
        else:
            eventually(lambda: client.status(job.id).tasks[1].state == "gone")
    assert job.end().state == state
    assert state == "failed" or not any("stopping" in it.what for it in job.end().history)
