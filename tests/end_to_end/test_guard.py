"""A script that is kept from its trainer's exit does go on, if training has truly finished."""

import signal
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
