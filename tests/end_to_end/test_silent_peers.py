"""A forced end beside a server that is silent, seen from both sides."""

import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import psutil
import pytest

from hocket.agent.timeouts import PEERS_WAIT_S
from hocket.lab.lab import Lab, lab_cluster
from hocket.slurm.batch import batch_job
from tests.end_to_end.test_interruptions import is_frozen
from tests.end_to_end.test_peers import TRAIN, WRAPPED, Pair, client, is_alive, is_fenced, paused
from tests.known_bugs import known_bug, the_bug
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
            yield lambda: subprocess.check_call([*rule, "del", "blackhole", "prio", "1"])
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


@pytest.mark.parametrize(
    "script", [f"{TRAIN}; touch published", f"{TRAIN} | (cat; touch published)"], ids=[";", "|"]
)
def test_a_script_that_is_cut_off_does_not_go_on_when_its_peer_ends(lab, client, tmp_path, script):
    (job := Pair(lab, client, tmp_path, script, grace_s=1.0, save_limit_s=0.0)).await_training()
    shell = job.script(0)
    (trainer,) = (it for it in shell.children() if it.name() != "bash")
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        client.cancel(job.id)
        job.await_no_processes(1)
        trainer.kill()  # as its next collective would
        eventually(lambda: not is_alive(trainer))
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_its_trainer_goes_on_and_so_does_it_once_a_peer_answers(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
    shell = job.script(0)
    with cut_off(lab, job) as heal:
        eventually(lambda: is_frozen(shell))
        steps = len(list(tmp_path.glob("words/*")))
        eventually(lambda: len(list(tmp_path.glob("words/*"))) > steps + 4)
        heal()
        eventually(lambda: not is_frozen(shell))
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


def test_a_signal_to_it_still_runs_its_trap(lab, client, tmp_path):
    script = f"trap 'sleep 3; : >told' USR1; {TRAIN} & wait; wait"
    (job := Pair(lab, client, tmp_path, script)).await_training()
    shell = job.script(0)
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        shell.send_signal(signal.SIGUSR1)
        eventually((tmp_path / "told").exists)
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


def test_a_notice_that_is_not_for_the_script_leaves_it_paused(lab, client, tmp_path):
    script = f"srun true; SLURM_PROCID=1 {TRAIN} & {TRAIN}; touch published"
    header = "#!/bin/bash\n#SBATCH -N2 --gpus=2 --time=10 --signal=USR1@599\n"
    (file := tmp_path / "noticed.sh").write_text(header + script)
    batch = batch_job(file, client.pools()).batch
    job = Pair(lab, client, tmp_path, script, batch=batch, time_limit_s=600.0, grace_s=1.0)
    job.await_training()
    trainers = [it for it in job.script(0).children() if "train.py" in it.cmdline()]
    with cut_off(lab, job):
        eventually(lambda: is_frozen(trainers[0].parent()))
        client.cancel(job.id)
        for trainer in trainers:
            trainer.kill()
        eventually(lambda: not any(map(is_alive, trainers)))
    assert (job.end().state, job.has_published) == ("cancelled", False)


@known_bug("torchrun fails after a good save too, and the next command may keep that")
def test_a_script_that_has_had_a_signal_does_not_go_on_either(lab, client, tmp_path):
    script = f"trap ': >told' USR1; {TRAIN} & wait; wait; touch published"
    (job := Pair(lab, client, tmp_path, script, grace_s=1.0)).await_training()
    (trainer,) = (shell := job.script(0)).children()
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        shell.send_signal(signal.SIGUSR1)
        eventually((tmp_path / "told").exists)
        client.cancel(job.id)
        trainer.kill()
        eventually(lambda: not is_alive(shell))
    assert job.end().state == "cancelled"
    with the_bug():
        assert not job.has_published


@known_bug("without cgroups, only SIGSTOP holds it")
def test_nor_does_one_that_somebody_continues(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, f"{TRAIN}; touch published", grace_s=1.0)).await_training()
    (trainer,) = (shell := job.script(0)).children()
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        client.cancel(job.id)
        trainer.kill()
        with suppress(psutil.NoSuchProcess):
            eventually(lambda: shell.resume() or not is_alive(shell))
    assert job.end().state == "cancelled"
    with the_bug():
        assert not job.has_published


def test_a_step_s_wrapper_is_paused_too(lab, client, tmp_path):
    (tmp_path / "step.sh").write_text(f"bash -c '{TRAIN}; :' </dev/null; touch published")
    (job := Pair(lab, client, tmp_path, "srun bash step.sh")).await_training()
    inner, wrapper, *_ = trainer_of_a_step(job, 0).parents()
    with cut_off(lab, job):
        eventually(lambda: is_frozen(inner))
        eventually(lambda: is_frozen(wrapper))
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


@pytest.mark.parametrize("node_rank", [0, 1])
def test_so_it_does_not_publish_for_a_cancelled_job(lab, client, tmp_path, node_rank):
    script = f"srun bash -c '{TRAIN}; touch published'"
    (job := Pair(lab, client, tmp_path, script, grace_s=1.0, save_limit_s=0.0)).await_training()
    trainer = trainer_of_a_step(job, node_rank)
    with cut_off(lab, job, node_rank):
        eventually(lambda: is_frozen(trainer.parent()))
        client.cancel(job.id)
        job.await_no_processes(1 - node_rank)
        trainer.kill()  # as its next collective would
        eventually(lambda: not is_alive(trainer))
    assert (job.end().state, job.has_published) == ("cancelled", False)


def trainer_of_a_step(job, node_rank):
    processes = job.shim(node_rank).children(recursive=True)
    (trainer,) = (it for it in processes if is_training(it))
    return trainer


def is_training(process):
    with suppress(psutil.NoSuchProcess):
        return "train.py" in process.cmdline()


def test_it_goes_on_in_the_cut_if_its_trainer_ends_well(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
    shell = job.script(0)
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        (tmp_path / "go").touch()
        eventually(lambda: not is_alive(shell))
    assert job.end().state == "succeeded" and (tmp_path / "published").read_text() == "66"


def test_and_after_it_if_its_trainer_has_failed_by_itself(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, f"{TRAIN}; exit 7", grace_s=1.0)).await_training()
    shell = job.script(0)
    with cut_off(lab, job) as heal:
        eventually(lambda: is_frozen(shell))
        shell.children()[0].kill()
        heal()
        eventually(lambda: not is_alive(shell))
    assert job.end().exit_code == 7


@known_bug("its peer may have been ended, which would look the same")
def test_and_in_the_cut_if_its_trainer_fails_by_design(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, f"{TRAIN}; exit 7", grace_s=1.0)).await_training()
    shell = job.script(0)
    with cut_off(lab, job):
        eventually(lambda: is_frozen(shell))
        shell.children()[0].kill()
        time.sleep(3)  # for its shim to look
        has_gone_on = not is_alive(shell)
    assert job.end().exit_code == 7
    with the_bug():
        assert has_gone_on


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
