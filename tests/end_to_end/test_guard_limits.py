"""What the guard must not cost a job: its end, or the blame for its failure."""

import os
import re
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from hocket.agent.timeouts import PEERS_WAIT_S
from hocket.client import Client
from hocket.lab.lab import Lab
from tests.end_to_end.test_guard import BRIEF, guarded, with_a_brief_trainer
from tests.end_to_end.test_interruptions import LATE_S, is_traced, lab_for
from tests.end_to_end.test_peers import TRAIN, WRAPPED, Pair, paused
from tests.waiting import eventually

KERNEL = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
ENV = {"PATH": f"{Path(sys.executable).parent}:/usr/bin:/bin"}


@pytest.fixture
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with lab_for(1, tmp_path_factory) as lab:
        yield lab


@pytest.fixture
def client(lab: Lab) -> Iterator[Client]:
    with lab.client() as client:
        yield client


def await_guard_beside_the_script(job: Pair) -> None:
    def has_told() -> bool:
        with suppress(psutil.NoSuchProcess, OSError):
            is_found = any(map(is_traced, shim.children()))
            is_asleep = shim.status() == psutil.STATUS_SLEEPING
            asks = any("has_agreed" in str(it.cmdline()) for it in shim.children())
            return is_found and is_asleep and not asks
        return False

    shim = job.shim(0)
    eventually(has_told)


@pytest.mark.slow
@pytest.mark.parametrize("has_trained", [False, True])
def test_a_silent_server_that_only_waits_for_steps_holds_up_no_script(
    lab: Lab, client: Client, tmp_path: Path, has_trained: bool
) -> None:
    (tmp_path / "brief.py").write_text(BRIEF)
    brief = f"NODE_RANK=$SLURM_PROCID {sys.executable} brief.py"
    first = f"srun bash -c '{brief} pass; :'" if has_trained else "srun true"
    waits = 'while not os.path.exists(\\"last\\"): time.sleep(0.01)'
    second = f"srun -N1 -n1 bash -c '{brief} \"{waits}\"; touch published'"
    script = f"{first}; touch between; until [ -e again ]; do sleep 0.1; done; {second}"
    job = Pair(lab, client, tmp_path, script, env=ENV)
    if has_trained:
        job.await_training()
        job.await_guard(1)
    (tmp_path / "next").touch()
    eventually((tmp_path / "between").exists)
    eventually(lambda: not job.shim(1).children())
    (tmp_path / "again").touch()
    await_guard_beside_the_script(job)
    with paused(job.agents[1], job.shim(1)):
        (tmp_path / "last").touch()
        eventually(lambda: job.has_published)
    assert job.end().state == "succeeded"


@pytest.mark.slow
def test_but_one_whose_step_has_a_trainer_does(lab: Lab, client: Client, tmp_path: Path) -> None:
    job = Pair(lab, client, tmp_path, f"srun bash -c '{TRAIN}; touch published'", env=ENV)
    job.await_training()
    await_guard_beside_the_script(job)
    job.await_guard(1)
    with paused(job.agents[1], job.shim(1)):
        (tmp_path / "go").touch()
        time.sleep(PEERS_WAIT_S + 2 * LATE_S)
        assert not job.has_published
    assert job.end().state == "succeeded"


@pytest.mark.xfail(KERNEL < (6, 15), reason="it keeps no code of a reaped process")
def test_a_script_whose_trainer_has_failed_waits_for_nobody_after_a_background_command(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    script = "set -e; until [ -e fetched ]; do sleep 0.1; done & BRIEF 'exit(7)'; :"
    job = with_a_brief_trainer(lab, client, tmp_path, script)
    (tmp_path / "fetched").touch()
    eventually(lambda: len(job.script(0).children()) == 1)
    with paused(job.shim(1)):
        (tmp_path / "next").touch()
        eventually(lambda: client.status(job.id).exit_code == 7)
    assert job.end().state == "failed"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its peer may be being shut down")
def test_a_job_whose_trainers_finish_in_time_succeeds_though_a_shim_is_silent_past_its_limit(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    script = f'[ "$NODE_RANK" = 0 ] || exec {TRAIN}; {WRAPPED}'
    job = guarded(lab, client, tmp_path, script, time_limit_s=15.0, grace_s=1.0)
    with paused(job.agents[1], job.shim(1)):
        (tmp_path / "go").touch()
        job.await_no_processes(0)
    assert job.end().state == "succeeded"
