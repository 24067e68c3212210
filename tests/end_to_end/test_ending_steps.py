"""Steps whose job ends, or whose client is away: their time to save, and their output."""

import shlex
import signal
import sys
import time
from contextlib import suppress

import psutil
import pytest

from hocket.agent.shim.steps import ROOM_AT_END_BYTES
from hocket.client.steps import StepSpec
from tests.end_to_end.test_peers import TRAIN, Pair, client, lab, paused
from tests.waiting import eventually

__all__ = ["client", "lab"]

ONCE = "srun true; [ $HOCKET_ATTEMPT = 1 ] || exit 0;"
TASK = """import os, pathlib, signal, sys, time
rank, told = os.environ["SLURM_PROCID"], []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
open(f"training-{rank}", "w")
while not told: time.sleep(0.01)
open(f"told-{rank}", "w")
exec(sys.argv[1] * int(rank))
open(f"run/{rank}", "w")"""
DRIVER = """from hocket.client.inside import start_step
from hocket.client.steps import StepSpec
waits = "sh", "-c", ": >waits; until [ -e go ]; do sleep 0.1; done"
step = start_step(1, StepSpec(waits, abandoned_after_s=3))
open("started", "w")
raise SystemExit(list(step.events())[-1].code)"""


def task(second_saves):
    """The second task runs this code as its save."""
    return shlex.join([sys.executable, "-uc", TASK, second_saves])


def has_stopped(process):
    with suppress(psutil.NoSuchProcess):  # a thread has ended
        threads = (psutil.Process(thread.id) for thread in process.threads())
        return all(thread.status() == psutil.STATUS_STOPPED for thread in threads)


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def await_told(job):
    eventually(lambda: len(list(job.folder.glob("told-*"))) == 2)


@pytest.mark.parametrize("size_bytes", [1_000_000, ROOM_AT_END_BYTES + 1_000_000])
def test_what_a_save_prints_while_srun_is_away_arrives_or_is_shown_as_lost(
    lab, client, tmp_path, size_bytes
):
    lines = size_bytes // 1000
    prints = task(f"wait_for('go')\nfor _ in range({lines}): os.write(1, b'x' * 999 + b'\\n')")
    script = f"{ONCE} srun {prints} >>results 2>>errors"
    (job := Pair(lab, client, tmp_path, script, stoppable=True, checkpoint="run")).await_training()
    client.requeue(job.id)
    await_told(job)
    with paused(*job.script(0).children()):
        (tmp_path / "go").touch()
        eventually((tmp_path / "run/1").exists)
    end, fits = job.end(), size_bytes < ROOM_AT_END_BYTES
    assert [stop.outcome for stop in end.stops] == ["saved"]
    assert ((tmp_path / "results").stat().st_size == 1000 * lines) == fits
    assert bool(end.lost_output) == ("were lost" in (tmp_path / "errors").read_text()) != fits


def test_a_step_s_own_file_gets_what_a_paused_server_had(lab, client, tmp_path):
    script = "srun -o own " + task("wait_for('go'); print(6 * 7)")
    (job := Pair(lab, client, tmp_path, script, grace_s=5.0)).await_training()
    client.cancel(job.id)
    await_told(job)
    with paused(shim := job.shim(1)):
        eventually(lambda: has_stopped(shim))
        (tmp_path / "go").touch()
        eventually((tmp_path / "run/1").exists)
        job.await_no_processes(0)
    job.end()
    assert "42" in (tmp_path / "own").read_text().splitlines()


def test_output_that_srun_never_gets_is_in_the_log_and_its_file_says_so(lab, client, tmp_path):
    script = "srun " + task("wait_for('go'); print(6 * 7)")
    (job := Pair(lab, client, tmp_path, script, grace_s=5.0)).await_training()
    client.cancel(job.id)
    await_told(job)
    with paused(shim := job.shim(1)):
        eventually(lambda: has_stopped(shim))  # or a thread could still pass the output on
        (tmp_path / "go").touch()
        eventually((tmp_path / "run/1").exists)
        job.await_no_processes(0)
    assert job.end().lost_output
    assert "may be lost" in next(tmp_path.glob("*.out")).read_text()
    assert b"42" in b"".join(it.read_bytes() for it in job.nodes[1].data.rglob("0.log"))


@pytest.mark.parametrize(
    ("options", "file"),
    [
        ("", "slurm-*.out"),
        ("-o 'logs é/%x-%J-%N-%n-%2t'", "logs é/*-1-01"),
        ("-o both -e errors", "both"),
    ],
)
def test_its_own_server_adds_that_output_to_the_file(lab, client, tmp_path, options, file):
    script = f"srun {options} " + task("wait_for('go'); print('last', 'words')")
    (job := Pair(lab, client, tmp_path, script)).await_training()
    client.cancel(job.id)
    await_told(job)
    (srun := job.script(0).children()[0]).kill()
    eventually(lambda: has_ended(srun))
    (tmp_path / "go").touch()
    job.end()
    lines = next(tmp_path.glob(file)).read_text().splitlines()
    assert lines.count("last words") == 1


def test_srun_kills_no_task_within_its_grace(lab, client, tmp_path):
    """The first task's script is killed by its shim, which srun takes for a bad exit."""
    (tmp_path / "run.sh").write_text(task("wait_for('go')") + "\n:")
    job = Pair(lab, client, tmp_path, "srun --kill-on-bad-exit=1 bash run.sh 2>errors")
    job.await_training()
    client.cancel(job.id)
    eventually(lambda: "task 0: Exited" in (tmp_path / "errors").read_text())
    time.sleep(1)  # in which its SIGKILL would come
    (tmp_path / "go").touch()
    assert not job.end().lost_output and (tmp_path / "run/1").exists()


def test_a_step_on_some_servers_lets_no_script_go_on_that_a_silent_one_has(lab, client, tmp_path):
    second = (
        f"srun -N1 -n1 -r1 {sys.executable} -c \"import train; train.RANK = '1'; train.main()\""
    )
    script = f"{second} & {TRAIN} && touch published"
    job = Pair(lab, client, tmp_path, script, grace_s=2.0, save_limit_s=2.0)
    job.await_training()
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        job.await_no_processes(1)
        assert not job.saves
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_an_srun_from_outside_starts_no_trainer(lab, client, tmp_path):
    script = "srun sh -c ': >waits; until [ -e go ]; do sleep 0.1; done'"
    job = Pair(lab, client, tmp_path, script, stoppable=True, checkpoint="run")
    eventually(lambda: (tmp_path / "waits").exists() and client.status(job.id).state == "running")
    with client.start_step(job.id, StepSpec(("sh", "-c", f"srun --overlap {task('')}"))):
        job.await_training()
        client.requeue(job.id)
        eventually(lambda: client.status(job.id).stops[0].took_s is not None)
        assert client.status(job.id).stops[0].outcome == "declined"
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


@pytest.mark.parametrize("node_rank", [0, 1])
def test_a_step_outlasts_a_long_pause_of_either_server(lab, client, tmp_path, node_rank):
    job = Pair(lab, client, tmp_path, shlex.join([sys.executable, "-c", DRIVER]), process_per="job")
    eventually(lambda: (tmp_path / "waits").exists() and (tmp_path / "started").exists())
    with paused(shim := job.shim(node_rank), *shim.children(recursive=True)):
        time.sleep(12)  # beyond its patience, and the time for one request
    time.sleep(1)  # in which it would be hung up
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


def test_also_if_its_client_is_not_on_the_first(lab, client, tmp_path):
    driver = shlex.join([sys.executable, "-c", DRIVER.replace("start_step(1", "start_step(0")])
    job = Pair(lab, client, tmp_path, f"srun -N1 -n1 -r1 {driver}")
    eventually(lambda: (tmp_path / "waits").exists() and (tmp_path / "started").exists())
    with paused(shim := job.shim(1), *shim.children(recursive=True)):
        time.sleep(6)  # beyond its patience
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


def test_and_as_it_starts(lab, client, tmp_path):
    driver = shlex.join([sys.executable, "-c", DRIVER.replace(": >waits", "echo >>began")])
    script = f"srun true; : >waits; until [ -e go ]; do sleep 0.1; done; {driver}"
    job = Pair(lab, client, tmp_path, script)
    eventually((tmp_path / "waits").exists)
    with paused(job.shim(1)):
        (tmp_path / "go").touch()
        time.sleep(13)  # beyond its patience, and the time for one request
    assert (job.end().state, (tmp_path / "began").read_text()) == ("succeeded", "\n")


def test_an_srun_whose_terminal_hangs_up_in_the_grace_spoils_no_save(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, "srun " + task("wait_for('go')"))).await_training()
    client.cancel(job.id)
    await_told(job)
    job.script(0).children()[0].send_signal(signal.SIGHUP)
    time.sleep(1)  # in which it would be passed on
    (tmp_path / "go").touch()
    assert job.end().state == "cancelled" and (tmp_path / "run/1").exists()


def test_the_status_shows_that_a_trap_s_srun_was_refused(lab, client, tmp_path):
    script = f"{ONCE} trap 'srun cp -r run kept' EXIT; srun {task('')}"
    (job := Pair(lab, client, tmp_path, script, stoppable=True)).await_training()
    client.cancel(job.id)
    assert "a trap's srun was refused" in str(job.end())
