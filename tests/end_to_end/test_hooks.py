"""A real prolog and epilog, which hang, fail, and outlive their agent."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import HookEnded, TaskId
from hocket.agent.executor.accounts import Accounts
from hocket.agent.executor.devices import Devices, NvidiaGpus
from hocket.agent.executor.hooks import HookCommands, HookRunner, hook_variables
from hocket.cli.agent import hook_words
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from hocket.model.errors import HocketError
from tests.agent.launches import launch
from tests.waiting import eventually

HOOK = """#!/bin/sh
cd "$(dirname "$0")"
echo "$1 $SLURM_JOB_ID $SLURM_JOB_USER $SECRET" >>on-$HOCKET_SERVER
while [ -e hold-$1 ]; do sleep 0.05; done
! rmdir break-$1 2>/dev/null || { echo no IMEX; exit 3; }
"""


def test_each_runs_once_whatever_becomes_of_the_agent(tmp_path: Path) -> None:
    (hook := tmp_path / "hook").write_text(HOOK)
    hook.chmod(0o755)
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    (agent,) = lab.agents
    agent.command += f"--prolog={hook} prolog", f"--epilog={hook} epilog"
    (record := tmp_path / "on-0").touch()

    def lines() -> list[str]:
        return [line.strip() for line in record.read_text().splitlines()]

    def restart_during(kind: str, count: int) -> None:
        eventually(lambda: len(lines()) == count)
        agent.kill()
        agent.start()
        (tmp_path / f"hold-{kind}").unlink()

    for name in "hold-prolog", "hold-epilog", "break-epilog":
        (tmp_path / name).mkdir() if "break" in name else (tmp_path / name).touch()
    with lab, lab.client() as client:
        spec = JobSpec(("sh", "-c", f"echo job $HOCKET_JOB >>{record}"), env={"SECRET": "mine"})
        first = client.submit(spec).job
        restart_during("prolog", 1)
        assert client.wait(first).state == "succeeded"
        second = client.submit(spec).job
        restart_during("epilog", 3)
        eventually(lambda: client.servers()[0].state == "drained")
        why = f"the epilog of job {first}, attempt 1, failed: it exited with code 3 (no IMEX)"
        assert why in client.servers()[0].reason
        eventually(lambda: client.status(second).state == "queued")
        client.call(routes.UNDRAIN, api.Input(), server=0)
        assert client.wait(second).state == "succeeded"
        eventually(lambda: len(lines()) == 6 and not any(agent.runtime.glob("*.hooks/*")))
    kinds = "prolog {} admin", "job {}", "epilog {} admin"
    assert lines() == [kind.format(job) for job in (first, second) for kind in kinds]


@pytest.mark.parametrize(
    ("script", "failure"),
    [
        ("sleep 600", "it did not end within 0.1 s"),
        ("kill -9 $$", "it was killed"),
        ("sleep 3 & exit 0", ""),
    ],
)
def test_how_a_prolog_ends(tmp_path: Path, script: str, failure: str) -> None:
    commands = HookCommands(["sh", "-c", script], timeout_s=0.1 if "sleep" in script else 600)
    heard, name = [], TaskId("1", 1)
    asyncio.run(
        HookRunner(commands, tmp_path, None, Devices()).run(name, "prolog", heard.append, launch())
    )
    assert heard == [HookEnded(name, failure)]


def test_it_is_told_the_jobs_own_gpus_whatever_their_order(tmp_path: Path) -> None:
    gpus = NvidiaGpus(tmp_path / "none", True, {})
    gpus.uuid = "GPU-{}".format
    told = hook_variables(replace(launch(), slots=(2, 3)), None, gpus)
    assert (told["HOCKET_SLOTS"], told["CUDA_VISIBLE_DEVICES"]) == ("2,3", "GPU-2,GPU-3")


@pytest.mark.parametrize(
    ("user", "told"), [("root", ""), ("daemon", ""), ("0", ""), ("ann", "no-such-account\n" * 2)]
)
def test_no_hook_is_told_of_an_account_that_the_job_may_not_use(tmp_path, user, told):
    (key := tmp_path / "key").touch(0o600)
    (file := tmp_path / "told").touch()
    command = "sh", "-c", f"echo $SLURM_JOB_USER >>{file}"
    accounts, heard, name = Accounts(key, {"ann": "no-such-account"}), [], TaskId("1", 1)
    runner = HookRunner(HookCommands(command, command), tmp_path, accounts, Devices())
    asyncio.run(runner.run(name, "prolog", heard.append, launch(user=user)))
    asyncio.run(runner.run(name, "epilog", heard.append))
    assert heard == [HookEnded(name, "")] * 2
    assert file.read_text() == told


def test_a_program_that_is_missing_is_refused_at_once() -> None:
    with pytest.raises(HocketError, match="the prolog '/no/such' is not a program"):
        hook_words("/no/such --now", "prolog")
