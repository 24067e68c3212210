"""A script that is kept from its trainer's exit does go on, if training has truly finished."""

import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from hocket.agent.timeouts import FAREWELL_S
from hocket.client import Client
from hocket.lab.lab import Lab
from tests.end_to_end.counting_trainer import STEPS
from tests.end_to_end.test_interruptions import LATE_S, has_acted, is_traced, lab_for
from tests.end_to_end.test_peers import TRAIN, WRAPPED, Pair, lab_that_enters_through, paused
from tests.waiting import eventually

# It sets a handler, runs the first argument once there is a file `next`, and leaves.
BRIEF = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: None)
open("training-" + os.environ["NODE_RANK"], "w").close()
while not os.path.exists("next"):
    time.sleep(0.01)
exec(sys.argv[1])
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with lab_for(1, tmp_path_factory) as lab:
        yield lab


@pytest.fixture
def client(lab: Lab) -> Iterator[Client]:
    with lab.client() as client:
        yield client


def guarded(lab: Lab, client: Client, folder: Path, script: str, **options: object) -> Pair:
    (job := Pair(lab, client, folder, script, **options)).await_training()
    job.await_guard(0)
    return job


def published(job: Pair) -> tuple[str, int, str]:
    end = job.end()
    return end.state, end.attempt, (job.folder / "published").read_text()


def test_it_waits_for_a_silent_shim_and_needs_no_agent(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = guarded(lab, client, tmp_path, WRAPPED)
    with paused(*job.agents):
        with paused(job.shim(1)):
            (tmp_path / "go").touch()
            eventually(lambda: has_acted(job.agents[0]))
        job.await_no_processes(0, 1)
    assert published(job) == ("succeeded", 1, 2 * str(STEPS))


def test_a_shim_that_was_silent_still_hears_that_the_other_has_finished(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = guarded(lab, client, tmp_path, f'[ "$NODE_RANK" = 0 ] || exec {TRAIN}; {WRAPPED}')
    with paused(job.shim(0)):
        (tmp_path / "go").touch()
        eventually(lambda: has_acted(job.agents[0]))
        time.sleep(FAREWELL_S + LATE_S)
    assert published(job) == ("succeeded", 1, str(STEPS))


def test_a_stop_that_comes_meanwhile_lets_it_go_on(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = guarded(lab, client, tmp_path, WRAPPED, stoppable=True, checkpoint="run")
    job.await_guard(1)
    with paused(job.shim(1)):
        (tmp_path / "go").touch()
        eventually(lambda: has_acted(job.agents[0]))
        client.requeue(job.id)
        for node in job.nodes:
            eventually(lambda: f"Stopping job {job.id}," in node.log.read_text())  # noqa: B023
    assert published(job) == ("succeeded", 1, 2 * str(STEPS))


def test_a_guarded_script_takes_signals_as_ever_and_its_trainer_is_not_traced(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    script = f"trap 'touch trapped' USR1; {TRAIN} & wait; wait; cat run/0 >>published"
    job = guarded(lab, client, tmp_path, script)
    (trainer,) = (shell := job.script(0)).children()
    assert not is_traced(trainer)
    with paused(shell):
        eventually(lambda: shell.status() != psutil.STATUS_SLEEPING)
    eventually(lambda: shell.status() == psutil.STATUS_SLEEPING)
    shell.send_signal(signal.SIGUSR1)
    eventually((tmp_path / "trapped").exists)
    (tmp_path / "go").touch()
    assert published(job) == ("succeeded", 1, 2 * str(STEPS))


def test_a_blocked_port_only_delays_it(tmp_path: Path) -> None:
    blocks = """sh -c 'case "$5" in *has_agreed*) exec sleep 600;; esac; exec "$@"' -"""
    with lab_that_enters_through(blocks, tmp_path / "site", True) as lab, lab.client() as client:
        (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
        eventually(lambda: is_traced(job.script(0)))
        (tmp_path / "go").touch()
        assert published(job) == ("succeeded", 1, 2 * str(STEPS))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its peer may be being shut down")
def test_so_does_one_that_is_blocked_during_the_training(tmp_path: Path) -> None:
    blocks = f"""sh -c 'case "$5" in *has_agreed*) [ -e {tmp_path}/go ] && exec sleep 600;; esac
    exec "$@"' -"""
    with lab_that_enters_through(blocks, tmp_path / "site", True) as lab, lab.client() as client:
        job = guarded(lab, client, tmp_path, WRAPPED)
        job.await_guard(1)
        (tmp_path / "go").touch()
        time.sleep(20)
        assert job.has_published


def test_a_finished_script_is_reported_though_a_shim_that_once_guarded_is_silent(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    script = f"srun bash -c '{TRAIN}; :'; touch trained; until [ -e next ]; do sleep 0.1; done"
    path = f"{Path(sys.executable).parent}:/usr/bin:/bin"
    (job := Pair(lab, client, tmp_path, script, env={"PATH": path})).await_training()
    job.await_guard(1)
    (tmp_path / "go").touch()
    eventually((tmp_path / "trained").exists)
    with paused(job.agents[1], job.shim(1)):
        (tmp_path / "next").touch()
        eventually(lambda: client.status(job.id).tasks[0].state == "gone")
    assert job.end().state == "succeeded"


def test_it_takes_the_schedulers_word_if_it_has_missed_that_the_other_has_finished(
    tmp_path: Path,
) -> None:
    drops = """sh -c 'case "$5" in *has_agreed*) grep -q "word.: .gone" /dev/stdin && exit;; esac
    exec "$@"' -"""
    with lab_that_enters_through(drops, tmp_path / "site", True) as lab, lab.client() as client:
        (tmp_path / "brief.py").write_text(BRIEF)
        first = f"{sys.executable} brief.py pass && echo all >published"
        second = "touch training-1; until [ -e go ]; do sleep 0.1; done"
        script = f'if [ "$NODE_RANK" = 0 ]; then {first}; else {second}; fi'
        job = guarded(lab, client, tmp_path, script)
        (tmp_path / "go").touch()
        eventually(lambda: client.status(job.id).tasks[1].state == "gone")
        (tmp_path / "next").touch()
        assert published(job) == ("succeeded", 1, "all\n")


def with_a_brief_trainer(lab: Lab, client: Client, folder: Path, first: str) -> Pair:
    (folder / "brief.py").write_text(BRIEF)
    second = "touch training-1; exec sleep 600"
    script = f'if [ "$NODE_RANK" = 0 ]; then {first}; else {second}; fi'
    return guarded(lab, client, folder, script.replace("BRIEF", f"{sys.executable} brief.py"))


@pytest.mark.parametrize("launcher", ["", "timeout 600"])
def test_a_script_whose_trainer_has_failed_waits_for_nobody(
    lab: Lab, client: Client, tmp_path: Path, launcher: str
) -> None:
    """Or the crashes that it causes on other servers would come first, and get the blame."""
    job = with_a_brief_trainer(lab, client, tmp_path, f"set -e; {launcher} BRIEF 'exit(7)'; :")
    with paused(job.shim(1)):
        (tmp_path / "next").touch()
        eventually(lambda: client.status(job.id).exit_code == 7)
    assert job.end().state == "failed"


def test_but_one_whose_trainer_says_that_it_was_signalled_does(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = with_a_brief_trainer(lab, client, tmp_path, "BRIEF 'exit(143)'; touch published")
    with paused(shim := job.shim(1)):
        shim.terminate()
        (tmp_path / "next").touch()
        eventually(lambda: has_acted(job.agents[0]))
        time.sleep(LATE_S)
    assert (job.end().state, job.has_published) == ("failed", False)


def test_a_loop_of_brief_commands_waits_only_after_the_first(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    free = '"TracerPid:\\t0" in open(f"/proc/{os.getppid()}/status").read()'
    script = f"BRIEF 'while {free}: time.sleep(0.01)'; BRIEF 'time.sleep(2); exit(not {free})'"
    (tmp_path / "brief.py").write_text(BRIEF)
    (tmp_path / "next").touch()
    script = script.replace("BRIEF", f"{sys.executable} brief.py")
    assert Pair(lab, client, tmp_path, f"{script}; exit $?").end().state == "succeeded"


def test_its_trap_runs_after_a_cancellation_though_its_trainer_has_dropped_its_handler(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    drops = 'signal.signal(15, signal.SIG_DFL); open("dropped", "w"); time.sleep(600)'
    script = f"trap 'touch trapped' TERM; BRIEF '{drops}' && touch published"
    job = with_a_brief_trainer(lab, client, tmp_path, script)
    (tmp_path / "next").touch()
    eventually((tmp_path / "dropped").exists)
    client.cancel(job.id)
    assert (job.end().state, job.has_published) == ("cancelled", False)
    assert (tmp_path / "trapped").exists()


@pytest.mark.xfail(strict=True, reason="it looks just like a driver above its trainer")
def test_a_trainer_with_no_handler_is_not_traced_though_its_helper_has_one(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    starts = 'subprocess.Popen([sys.executable, "brief.py", "pass"]); time.sleep(600)'
    script = f"exec {sys.executable} -c 'import subprocess, sys, time; {starts}'"
    job = with_a_brief_trainer(lab, client, tmp_path, script)
    was_traced = is_traced(job.script(0))
    (tmp_path / "next").touch()
    client.cancel(job.id)
    job.end()
    assert not was_traced


@pytest.mark.xfail(strict=True, reason="only what waits for a trainer's exit is guarded")
def test_a_bare_shutdown_lets_no_reader_of_a_trainers_output_go_on(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    script = f'[ "$NODE_RANK" = 0 ] || exec {TRAIN}; {TRAIN} | (cat; touch published)'
    job = guarded(lab, client, tmp_path, script)
    with paused(job.agents[0], shim := job.shim(1)):
        for process in shim, job.script(1):
            process.terminate()
        eventually(lambda: has_acted(job.agents[0]))
    assert (job.end().state, job.has_published) == ("failed", False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no shim knows of any signal yet")
def test_a_script_that_outlives_a_shutdown_s_signal_waits_for_its_shim_to_get_it(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = Pair(lab, client, tmp_path, f"trap : TERM; {WRAPPED}")
    job.await_training()
    job.await_guard(0)
    job.await_guard(1)
    script = job.script(0)
    for process in script, *script.children():
        process.terminate()
    job.end()
    assert not job.has_published
