"""The shims of a job begin and end together, whatever becomes of their agents."""

import os
import shutil
import socket
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.shim.signals import GIVE_UP
from hocket.agent.timeouts import FIRST_SURVEY_S
from hocket.client import Client, JobSpec
from hocket.client.errors import Refused
from hocket.client.steps import StepSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import routes
from hocket.model.api import JobDetail, Reason
from hocket.model.steps import PORT_OFFSET
from hocket.slurm.batch import batch_job
from tests.end_to_end import counting_trainer
from tests.end_to_end.test_interruptions import (
    LATE_S,
    end_jobs_for_a_shutdown,
    is_frozen,
    processes_of_jobs,
)
from tests.known_bugs import known_bug, the_bug
from tests.waiting import DEADLINE_S, eventually

TRAIN = f"{sys.executable} train.py"
WRAPPED = f"{TRAIN} && cat run/0 >>published"
ONLOOKER = "(sleep 600; :) &"
# The agent pauses itself when it is told to start a task, or just after it has, if a file says so.
LEAVES = """
import os, signal
from hocket.agent.executor.runner import ProcessRunner
from hocket.cli.main import main
spawn = ProcessRunner._spawn
def leave(launch, moment):
    if os.path.exists(f"{launch.spec.workdir}/leaves-{moment}-{launch.node_rank}"):
        signal.raise_signal(signal.SIGSTOP)
def spawn_and_leave(self, task, launch, *rest):
    leave(launch, "before")
    shim = spawn(self, task, launch, *rest)
    leave(launch, "after")
    return shim
ProcessRunner._spawn = spawn_and_leave
main()
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    cluster = lab_cluster(1, 2, accelerators_per_server=1)
    with Lab(cluster, tmp_path_factory.mktemp("lab") / "site", loopback=True, replicas=1) as lab:
        yield lab


@pytest.fixture
def client(lab: Lab) -> Iterator[Client]:
    with lab.client() as client:
        yield client
        for node in lab.agents:  # so that a test which fails leaves the servers free
            for process in processes_of_jobs(node.process):
                with suppress(psutil.NoSuchProcess):
                    process.kill()


class Pair:
    """A job on two servers, whose trainers stay at half of their steps until they are told."""

    def __init__(self, lab: Lab, client: Client, folder: Path, script: str, **options: Any) -> None:
        self.client, self.folder = client, folder
        for name in "run", "words":
            (folder / name).mkdir()
        shutil.copy(counting_trainer.__file__, folder / "train.py")
        (folder / "moment").write_text("training")
        spec = JobSpec(("bash", "-c", script), 2, grace_s=600.0, process_per="server")
        if script == TRAIN:
            spec = replace(spec, command=tuple(TRAIN.split()))
        if script.startswith("srun"):
            (folder / "job.sh").write_text(f"#!/bin/bash\n#SBATCH -N2 --gpus=2\n{script}")
            spec = replace(batch_job(folder / "job.sh", client.pools()), grace_s=600.0)
        self.id = client.submit(replace(spec, workdir=str(folder), **options)).job
        tasks = eventually(lambda: client.status(self.id).tasks)
        self.nodes = [lab.agents[task.server] for task in tasks]
        self.agents = [node.process for node in self.nodes if node.process]

    def await_training(self) -> None:
        eventually(lambda: len(list(self.folder.glob("training-*"))) == 2)
        eventually(lambda: self.client.status(self.id).state == "running")

    def await_no_processes(self, *node_ranks: int) -> None:
        eventually(lambda: not any(processes_of_jobs(self.agents[it]) for it in node_ranks))

    def shim(self, node_rank: int) -> psutil.Process:
        (shim,) = eventually(self.agents[node_rank].children)
        return shim

    def script(self, node_rank: int) -> psutil.Process:
        """Beside it there may be a messenger."""
        return min(self.shim(node_rank).children(), key=psutil.Process.create_time)

    def end(self) -> JobDetail:
        eventually(lambda: self.client.status(self.id).finished_s)
        eventually(lambda: not any(agent.children() for agent in self.agents))
        return self.client.status(self.id)

    @property
    def saves(self) -> int:
        return len(list(self.folder.glob("saved-*")))

    @property
    def has_published(self) -> bool:
        return (self.folder / "published").exists()


@contextmanager
def paused(*processes: psutil.Process) -> Iterator[None]:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.suspend()
    try:
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


@pytest.mark.parametrize(
    ("script", "stoppable"),
    [
        (WRAPPED, False),
        (f"timeout 1h bash -c '{TRAIN}; :' && touch published", True),
        (f"trap 'rm -f scratch' TERM; {WRAPPED}", True),
    ],
)
def test_a_cancellation_warns_every_trainer_and_needs_only_one_agent(
    lab: Lab, client: Client, tmp_path: Path, script: str, stoppable: bool
) -> None:
    (job := Pair(lab, client, tmp_path, script, stoppable=stoppable)).await_training()
    with paused(job.agents[0]):
        client.cancel(job.id)
        job.await_no_processes(0, 1)
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


def test_so_does_one_that_comes_while_a_stop_waits_for_the_other_agent(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = Pair(lab, client, tmp_path, WRAPPED, stoppable=True, checkpoint="run", trainer="train.py")
    job.await_training()
    script = job.script(1)
    with paused(job.agents[0]):
        client.requeue(job.id)
        eventually(lambda: is_frozen(script))
        client.cancel(job.id)
        job.await_no_processes(0, 1)
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


@pytest.mark.parametrize(("script", "is_warned"), [(f"{ONLOOKER} {WRAPPED}", False), (TRAIN, True)])
def test_a_silent_shim_costs_only_a_wrapped_trainer_its_warning(
    lab: Lab, client: Client, tmp_path: Path, script: str, is_warned: bool
) -> None:
    job = Pair(lab, client, tmp_path, script, grace_s=600.0 if is_warned else 1.0, save_limit_s=1)
    job.await_training()
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        job.await_no_processes(1)
    assert (job.end().state, bool(job.saves), job.has_published) == ("cancelled", is_warned, False)
    assert ("got no signal" in job.end().reason) != is_warned


@known_bug("beyond the save limit it must end, and a warning could let it publish")
def test_a_wrapped_trainer_is_warned_beside_a_silent_server(lab, client, tmp_path):
    job = Pair(lab, client, tmp_path, f"{ONLOOKER} {WRAPPED}", grace_s=1.0, save_limit_s=1)
    job.await_training()
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        job.await_no_processes(1)
    assert job.end().state == "cancelled"
    with the_bug():
        assert job.saves


@known_bug("a shim that is paused beyond the save limit cannot hold the script")
def test_a_script_on_a_silent_server_does_not_go_on_when_its_peer_is_killed(lab, client, tmp_path):
    os.mkfifo(tmp_path / "peer")
    script = f"[ $NODE_RANK = 0 ] || {TRAIN} >peer; cat peer; touch published"
    job = Pair(lab, client, tmp_path, script, grace_s=1.0, save_limit_s=1)
    eventually(lambda: any(tmp_path.glob("words/*")) and client.status(job.id).state == "running")
    shell = job.script(0)
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: not is_alive(shell))
    assert job.end().state == "cancelled"
    with the_bug():
        assert not job.has_published


def test_a_fenced_server_is_not_waited_for(lab: Lab, client: Client, tmp_path: Path) -> None:
    """Its port is as silent as if it were off."""
    script = f"trap 'touch warned-$NODE_RANK; exit' TERM; {ONLOOKER} {TRAIN} & wait"
    (job := Pair(lab, client, tmp_path, script)).await_training()
    shell, server = job.script(1), client.status(job.id).tasks[0].server
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: is_frozen(shell))
        eventually(lambda: is_fenced(client, server))
        eventually((tmp_path / "warned-1").exists)
    assert job.end().state == "cancelled"


@pytest.mark.parametrize("is_held_first", [False, True])
def test_a_trap_has_all_of_its_grace_after_the_wait_for_a_silent_shim(
    lab, client, tmp_path, is_held_first
):
    """The trap runs until it is killed, so a machine that is slow meanwhile only adds to that.

    A stop holds no script that has a trap, unless `--after-save` takes that trap's place.
    """
    trap = ": >trapped-$NODE_RANK; while sleep 0.1; do echo >ran-$NODE_RANK; done; exit"
    script = f"trap '{trap}' TERM; {ONLOOKER} {WRAPPED}"
    options = {"grace_s": 8.0, "stoppable": True, "save_limit_s": 8.0}
    options |= {"after_save": trap, "trainer": "train.py"} if is_held_first else {}
    job = Pair(lab, client, tmp_path, script, **options)
    job.await_training()
    shell = job.script(1)
    with paused(job.agents[0], job.shim(0)):
        if is_held_first:
            client.requeue(job.id)
            eventually(lambda: is_frozen(shell))
        cancelled_s = time.time()
        client.cancel(job.id)
        eventually((tmp_path / "trapped-1").exists)
        job.await_no_processes(1)
        killed_s = time.time()
        for process in processes_of_jobs(job.agents[0]):
            process.kill()
    assert (job.end().state, job.has_published) == ("cancelled", False)
    assert killed_s - cancelled_s >= 2 * 8.0  # the wait is as long as the grace
    assert (tmp_path / "ran-1").stat().st_mtime - (tmp_path / "trapped-1").stat().st_mtime >= 5.5


def test_a_silent_shim_is_not_awaited_for_a_trainer_that_has_died_meanwhile(lab, client, tmp_path):
    """It is held at its exit for the trap's sake, and so looks alive."""
    script = f"trap 'touch trapped-$NODE_RANK' TERM; {ONLOOKER} {WRAPPED}"
    job = Pair(lab, client, tmp_path, script, grace_s=1.0, stoppable=True, save_limit_s=600.0)
    job.await_training()
    (trainer,) = (it for it in job.script(1).children() if "train.py" in it.cmdline())
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: "TracerPid:\t0" not in Path(f"/proc/{trainer.pid}/status").read_text())
        trainer.kill()
        job.await_no_processes(1)
        for process in processes_of_jobs(job.agents[0]):
            process.kill()
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_a_bare_trainer_is_warned_if_it_is_cancelled_while_a_stop_waits_for_a_silent_shim(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    job = Pair(lab, client, tmp_path, TRAIN, grace_s=4.0, stoppable=True)
    job.await_training()
    with paused(job.agents[0], job.shim(0)):
        client.requeue(job.id)
        eventually(lambda: f"Stop 1 of job {job.id}," in job.nodes[1].log.read_text())
        client.cancel(job.id)
        job.await_no_processes(1)
    assert (job.end().state, job.saves) == ("cancelled", 2)


@pytest.mark.parametrize(
    ("script", "stoppable"), [(f"{ONLOOKER} {WRAPPED}", False), (f"trap : TERM; {WRAPPED}", True)]
)
def test_with_the_library_a_wrapped_trainer_saves_though_a_shim_stays_silent(
    lab, client, tmp_path, script, stoppable
):
    (tmp_path / "parks").touch()
    (job := Pair(lab, client, tmp_path, script, stoppable=stoppable)).await_training()
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        job.await_no_processes(1)
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


@pytest.mark.parametrize("parks", [False, True])
@pytest.mark.parametrize("task", [TRAIN, f"-K bash -c '{WRAPPED}'"], ids=["bare", "wrapped"])
def test_a_trap_runs_once_its_srun_has_saved_everywhere(lab, client, tmp_path, task, parks):
    (tmp_path / ("parks" if parks else "handles")).touch()
    script = f"srun true; trap 'ls saved-* >kept' TERM; srun {task} | tee log; touch published"
    (job := Pair(lab, client, tmp_path, script, stoppable=True, checkpoint="run")).await_training()
    client.cancel(job.id)
    assert job.end().state == "cancelled" and not job.has_published
    assert (tmp_path / "kept").read_text().split() == ["saved-1-0", "saved-1-1"]


@pytest.mark.parametrize("parks", [False, True])
def test_each_server_keeps_its_save_at_a_stop_and_at_the_end(lab, client, tmp_path, parks):
    (tmp_path / ("parks" if parks else "handles")).touch()
    script = f"srun true; trap 'touch published' TERM; export TO=kept; srun bash -c '{TRAIN}; :'"
    keep = "cp run/$SLURM_NODEID $TO-$HOCKET_ATTEMPT-$SLURM_NODEID"
    options = {"stoppable": True, "checkpoint": "run", "trainer": "train.py", "after_save": keep}
    (job := Pair(lab, client, tmp_path, script, **options)).await_training()
    client.requeue(job.id)
    eventually(lambda: client.status(job.id).attempt == 2)
    for mark in tmp_path.glob("training-*"):
        mark.unlink()
    job.await_training()
    time.sleep(5 * FIRST_SURVEY_S)  # nothing shows when a shim has seen its trainer's variables
    (tmp_path / "go").touch()
    assert [stop.outcome for stop in job.end().stops] == ["saved"] and not job.has_published
    kept = {it.name[5:]: it.read_text() for it in tmp_path.glob("kept-*")}
    assert (job.end().state, kept) == (
        "succeeded",
        {"1-0": "3", "1-1": "3", "2-0": "6", "2-1": "6"},
    )


SUBMITS = "sbatch --gpus=1 --hold --wrap true >>said 2>&1 || :"


@pytest.fixture
def with_its_site(lab, monkeypatch):
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))


def has_no_successor(job):
    said = (job.end().state, (job.folder / "said").read_text())
    assert said[0] == "cancelled" and "submits no other" in said[1], said
    return "Submitted" not in said[1] and not job.has_published


@pytest.mark.usefixtures("with_its_site")
@pytest.mark.parametrize("stoppable", [False, True])
@pytest.mark.parametrize("where", ["script", "step", "after save"])
def test_a_cancelled_job_submits_no_successor(lab, client, tmp_path, where, stoppable):
    trapped = f"trap '{SUBMITS}' EXIT; {'srun ' * (where != 'step')}{TRAIN}; touch published"
    script = f'srun bash -c "{trapped}"' if where == "step" else f"srun true; {trapped}"
    keep = SUBMITS if where == "after save" else None
    job = Pair(lab, client, tmp_path, script, stoppable=stoppable, after_save=keep)
    job.await_training()
    client.cancel(job.id)
    assert has_no_successor(job) and job.saves == 2


@pytest.mark.usefixtures("with_its_site")
@pytest.mark.parametrize("parks", [False, True])
def test_nor_if_it_is_cancelled_during_the_after_save_of_a_stop(lab, client, tmp_path, parks):
    (tmp_path / ("parks" if parks else "handles")).touch()
    keep = f": >begun-$SLURM_NODEID; until [ -e cancelled ]; do sleep 0.1; done; {SUBMITS}"
    job = Pair(lab, client, tmp_path, f"srun {TRAIN}", stoppable=True, after_save=keep)
    job.await_training()
    client.requeue(job.id)
    eventually((tmp_path / "begun-1").exists)
    client.cancel(job.id)
    (tmp_path / "cancelled").touch()
    assert has_no_successor(job)


@pytest.mark.usefixtures("with_its_site")
def test_nor_if_its_script_ends_before_any_server_has_heard(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, f"srun {TRAIN}; {SUBMITS}")).await_training()
    with paused(*job.agents):
        client.cancel(job.id)
        (tmp_path / "go").touch()
        job.await_no_processes(0)
    said = (tmp_path / "said").read_text()
    assert job.end().finished_s and "submits no other" in said


def test_a_script_has_failed_if_another_server_cannot_keep_its_last_save(lab, client, tmp_path):
    end = Pair(lab, client, tmp_path, "srun true", after_save="exit $SLURM_NODEID").end()
    assert end.state == "failed" and "--after-save exited with 1" in end.reason


@pytest.mark.parametrize("where", ["", "-N1 -n1 --relative=1"])
@pytest.mark.parametrize("limit_s", [None, 3.0])
def test_a_script_goes_on_after_an_srun_that_finishes_unsignalled(
    lab, client, tmp_path, where, limit_s
):
    script = f"srun {where} sh -c ': >waits; until [ -e go ]; do sleep 0.1; done'; touch published"
    job = Pair(lab, client, tmp_path, script, stoppable=True, time_limit_s=limit_s)
    eventually((tmp_path / "waits").exists)
    if limit_s:
        eventually(lambda: all(is_ending(client, job.id, node_rank) for node_rank in (0, 1)))
    else:
        eventually(lambda: client.status(job.id).state == "running")
        client.requeue(job.id)
        eventually(lambda: client.status(job.id).stops[-1].outcome == "declined")
    (tmp_path / "go").touch()
    assert (job.end().state, job.end().attempt, job.has_published) == ("succeeded", 1, True)


def test_a_save_stands_though_its_srun_never_hears_of_it(lab, client, tmp_path):
    """As when the other server is cut off just after the stop was confirmed."""
    (tmp_path / "parks").touch()
    script = f"srun true; [ $HOCKET_ATTEMPT = 1 ] || exit 0; srun {TRAIN}; touch published"
    job = Pair(lab, client, tmp_path, script, stoppable=True, checkpoint="run", save_limit_s=8.0)
    job.await_training()
    with paused(*job.script(0).children()):
        client.requeue(job.id)
        assert [stop.outcome for stop in job.end().stops] == ["saved"] and not job.has_published


def is_ending(client, job, node_rank):
    try:
        client.start_step(job, StepSpec(("true",)), node_rank).close()
    except Refused as refusal:
        return "ending" in str(refusal)
    return False


def test_a_script_that_finishes_is_untraced_and_needs_no_other_shim(lab, client, tmp_path):
    (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
    assert "TracerPid:\t0" in Path(f"/proc/{job.script(0).pid}/status").read_text()
    with paused(*job.agents, job.shim(1)):
        (tmp_path / "go").touch()
        job.await_no_processes(0)
        assert job.has_published
    assert job.end().state == "succeeded"


def test_nor_does_one_whose_trainer_fails(lab, client, tmp_path):
    """Or the crashes that it causes on other servers would come first, and get the blame."""
    (job := Pair(lab, client, tmp_path, f"{TRAIN}; [ $NODE_RANK = 1 ] || exit 7")).await_training()
    with paused(job.shim(1)):
        (tmp_path / "go").touch()
        eventually(lambda: client.status(job.id).exit_code == 7)
    assert job.end().state == "failed"


def test_a_server_whose_part_has_ended_is_not_waited_for(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    """Its port is then as silent as if it were off."""
    waits = "trap 'touch warned; exit' TERM; touch waits; sleep 600 & wait"
    handles = "import signal as s, time; s.signal(15, lambda *_: exit()); print(); time.sleep(600)"
    first = f'{sys.executable} -uc "{handles}" >handles & {waits}'
    job = Pair(lab, client, tmp_path, f'[ "$NODE_RANK" = 1 ] || {{ {first}; }}')
    eventually(lambda: (tmp_path / "waits").exists() and (tmp_path / "handles").stat().st_size)
    eventually(lambda: not job.agents[1].children())
    options = dict(it.split("=", 1) for it in job.nodes[1].command if "=" in it)
    port = int(options["--first-port"]) + PORT_OFFSET
    with socket.create_server((options["--address"], port), reuse_port=True):
        client.cancel(job.id)
        assert job.end().state == "cancelled"
    assert (tmp_path / "warned").exists()


def test_jobs_on_different_servers_of_a_lab_meet_at_different_ports(
    client: Client, tmp_path: Path
) -> None:
    script = "echo $MASTER_PORT >>ports; until [ $(wc -l <ports) = 2 ]; do sleep 0.1; done"
    spec = JobSpec(("sh", "-c", script), 1, workdir=str(tmp_path))
    for job in [client.submit(spec).job for _ in range(2)]:
        client.wait(job, DEADLINE_S)
    assert len(set((tmp_path / "ports").read_text().split())) == 2


def test_nor_is_it_with_no_agent_to_say_so(lab: Lab, client: Client, tmp_path: Path) -> None:
    handles = "import signal as s, time; s.signal(15, lambda *_: exit(open('warned', 'w') and 0))"
    trains = f'{sys.executable} -uc "{handles}; print(); time.sleep(600)" >handles'
    ends = "until [ -e {} ]; do sleep 0.1; done".format
    first = f"{{ {trains}; :; }} & {ends('fail')}; exit 7"
    script = f'if [ "$NODE_RANK" = 0 ]; then {first}; else {ends("finish")}; fi'
    job = Pair(lab, client, tmp_path, script)
    eventually(lambda: (tmp_path / "handles").exists() and (tmp_path / "handles").stat().st_size)
    eventually(lambda: processes_of_jobs(job.agents[1]))
    with paused(job.agents[0]):
        (tmp_path / "finish").touch()
        eventually(lambda: not job.agents[1].children())
        (tmp_path / "fail").touch()
        eventually((tmp_path / "warned").exists)
    assert job.end().exit_code == 7


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return bool(process.status() != psutil.STATUS_ZOMBIE)
    return False


def test_a_killed_shim_is_not_taken_for_the_end_of_its_task(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    (job := Pair(lab, client, tmp_path, WRAPPED, grace_s=2.0, save_limit_s=2)).await_training()
    shell = job.script(0)
    with paused(job.agents[0]):
        job.shim(0).kill()
        client.cancel(job.id)
        job.await_no_processes(1)
        eventually(lambda: not (job.saves and is_alive(shell)))
    assert (job.end().state, job.has_published) == ("cancelled", False)


@pytest.mark.parametrize("first", [WRAPPED, f"{TRAIN} | (cat; touch published)"])
def test_a_bare_trainer_lets_no_script_go_on_that_only_a_silent_server_has(
    lab: Lab, client: Client, tmp_path: Path, first: str
) -> None:
    script = f'if [ "$NODE_RANK" = 0 ]; then {first}; else exec {TRAIN}; fi'
    (job := Pair(lab, client, tmp_path, script, grace_s=4.0, save_limit_s=4)).await_training()
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        job.await_no_processes(1)
        assert not job.saves
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_nor_if_that_shim_has_been_paused_since_before_its_trainer_began(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    waits = "touch waits; until [ -e begin ]; do sleep 0.1; done"
    script = f'if [ "$NODE_RANK" = 0 ]; then {waits}; {WRAPPED}; else exec {TRAIN}; fi'
    job = Pair(lab, client, tmp_path, script, grace_s=4.0, save_limit_s=4)
    eventually(lambda: (tmp_path / "waits").exists() and client.status(job.id).state == "running")
    with paused(job.agents[0], job.shim(0)):
        (tmp_path / "begin").touch()
        job.await_training()
        client.cancel(job.id)
        job.await_no_processes(1)
        assert not job.saves
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_a_task_that_is_continued_while_it_waits_is_paused_again(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    (job := Pair(lab, client, tmp_path, f"{ONLOOKER} {WRAPPED}")).await_training()
    shell = job.script(1)
    with paused(job.agents[0], job.shim(0)):
        client.cancel(job.id)
        eventually(lambda: is_frozen(shell))
        shell.resume()
        eventually(lambda: is_frozen(shell))
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


def test_srun_does_not_pass_for_finished_if_its_own_shim_was_silent_at_the_warning(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    """The script's server is not told by its agent, and its trainer leaves on the other's word."""
    job = Pair(lab, client, tmp_path, f"srun {WRAPPED}")
    job.await_training()
    with paused(job.agents[0]):
        with paused(job.shim(0)):
            client.cancel(job.id)
            job.await_no_processes(1)
        job.await_no_processes(0)
    assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


def is_fenced(client: Client, server: int) -> bool:
    with suppress(Refused):
        client.call(routes.FENCE, Reason("it is off"), server=server)
        return True
    return False


@pytest.mark.parametrize("stoppable", [False, True])
def test_a_time_limit_lets_no_script_go_on_though_its_shim_is_silent(
    lab: Lab, client: Client, tmp_path: Path, stoppable: bool
) -> None:
    options = {"time_limit_s": 4.0, "grace_s": 1.0, "save_limit_s": 4.0, "stoppable": stoppable}
    job = Pair(lab, client, tmp_path, WRAPPED, **options)
    eventually(lambda: (tmp_path / "training-0").exists() or client.status(job.id).finished_s)
    with paused(*job.agents, *job.agents[0].children()):
        job.await_no_processes(1)
    assert (job.end().state, job.has_published) == ("failed", False)


def test_a_wait_for_the_scheduler_takes_nothing_from_a_save_at_the_time_limit(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    """That wait would be a minute."""
    job = Pair(lab, client, tmp_path, TRAIN, stoppable=True, time_limit_s=8.0, save_limit_s=600.0)
    eventually(lambda: client.status(job.id).state != "starting")
    with paused(*job.agents):
        began_s = time.monotonic()
        eventually(lambda: job.saves == 2)
        assert time.monotonic() - began_s < 45
    job.end()


def test_a_failure_beside_one_trainer_lets_no_script_go_on_and_gets_the_blame(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    fails = f"{TRAIN} & until [ -e fail ]; do sleep 0.1; done; exit 7"
    job = Pair(lab, client, tmp_path, f'if [ "$NODE_RANK" = 0 ]; then {fails}; else {WRAPPED}; fi')
    job.await_training()
    with paused(job.agents[0]):  # so that the other's exit is heard first
        with paused(job.agents[1]):
            (tmp_path / "fail").touch()
            job.await_no_processes(0, 1)
        eventually(lambda: client.status(job.id).state == "stopping")
    end = job.end()
    assert (end.state, end.exit_code, job.saves, job.has_published) == ("failed", 7, 2, False)


@pytest.mark.parametrize(
    "script", [WRAPPED, f"trap : TERM; {WRAPPED}", f"{TRAIN} | (cat; touch published)"]
)
def test_a_shutdown_lets_the_trainers_save_with_no_agent_and_gets_the_blame(
    lab, client, tmp_path, script
):
    (job := Pair(lab, client, tmp_path, script)).await_training()
    with paused(job.agents[1]):
        with paused(job.agents[0]):
            end_jobs_for_a_shutdown(job.nodes[1].data)
            job.await_no_processes(0, 1)
        eventually(lambda: client.status(job.id).state == "stopping")
    assert "shutdown" in job.end().reason
    assert (job.saves, job.has_published) == (2, False)


def lab_that_enters_through(command: str, folder: Path, loopback: bool) -> Lab:
    lab = Lab(lab_cluster(1, 2, accelerators_per_server=1), folder, loopback=loopback, replicas=1)
    option = "--enter-network="
    for node in lab.agents:
        given = "".join(it.removeprefix(option) for it in node.command if it.startswith(option))
        node.command.append(f"{option}{command} {given}")
    return lab


@pytest.mark.parametrize("stoppable", [False, True])
def test_shims_that_cannot_reach_each_other_take_the_schedulers_word(
    tmp_path: Path, stoppable: bool
) -> None:
    """Their messengers hang, as at a port that is blocked."""
    blocks = """sh -c 'case "$5" in *carry_roll*) exec sleep 600;; esac; exec "$@"' -"""
    with lab_that_enters_through(blocks, tmp_path / "site", True) as lab, lab.client() as client:
        (job := Pair(lab, client, tmp_path, WRAPPED, stoppable=stoppable)).await_training()
        client.cancel(job.id)
        assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


@pytest.mark.usefixtures("namespaces")
def test_a_port_that_a_firewall_rejects_is_not_taken_for_the_end_of_its_task(
    tmp_path: Path,
) -> None:
    """Their messengers are put in an empty network, where every connection is refused."""
    empty = 'unshare --net sh -c "ip link set lo up; exec \\"\\$@\\"" -'
    rejects = f"""sh -c 'case "$5" in *carry_roll*) exec {empty} "$@";; esac; exec "$@"' -"""
    with lab_that_enters_through(rejects, tmp_path / "site", True) as lab, lab.client() as client:
        (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
        shell = job.script(1)
        with paused(job.agents[0]):
            client.cancel(job.id)
            eventually(lambda: job.saves or is_frozen(shell))
            time.sleep(2 * LATE_S)
            assert not job.saves
        assert (job.end().state, job.saves, job.has_published) == ("cancelled", 2, False)


@pytest.mark.usefixtures("namespaces")
@pytest.mark.parametrize("command", ["", "timeout 1h"])  # which forks, as sudo does
def test_shims_reach_each_other_in_a_network_that_is_not_their_own(
    tmp_path: Path, command: str
) -> None:
    with lab_that_enters_through(command, tmp_path / "site", False) as lab, lab.client() as client:
        (job := Pair(lab, client, tmp_path, WRAPPED)).await_training()
        with paused(job.agents[0]):
            client.cancel(job.id)
            eventually(lambda: job.saves == 2)
        assert (job.end().state, job.has_published) == ("cancelled", False)


@pytest.fixture
def with_agents_that_leave(lab: Lab) -> None:
    for node in lab.agents:
        if LEAVES not in node.command:
            node.kill()
            node.command = [
                sys.executable,
                "-c",
                LEAVES,
                *node.command[node.command.index("agent") :],
            ]
            node.start()


def has_left(agent: psutil.Process) -> bool:
    return bool(agent.status() == psutil.STATUS_STOPPED)


@pytest.mark.usefixtures("with_agents_that_leave")
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_no_process_starts_until_every_server_has_its_shim(
    lab: Lab, client: Client, tmp_path: Path, is_cancelled: bool
) -> None:
    (tmp_path / "leaves-before-1").touch()
    job = Pair(lab, client, tmp_path, "touch began-$NODE_RANK")
    try:
        eventually(lambda: has_left(job.agents[1]))
        shim = job.shim(0)
        eventually(lambda: shim.children() or (tmp_path / "began-0").exists())  # it asks
        if is_cancelled:
            client.cancel(job.id)
            job.await_no_processes(0)
        assert not (tmp_path / "began-0").exists()
    finally:
        job.agents[1].resume()
    assert job.end().state == ("cancelled" if is_cancelled else "succeeded")
    assert (tmp_path / "began-0").exists() != is_cancelled


@pytest.mark.usefixtures("with_agents_that_leave")
def test_and_then_they_start_without_an_agent(lab: Lab, client: Client, tmp_path: Path) -> None:
    (tmp_path / "leaves-after-1").touch()
    job = Pair(lab, client, tmp_path, TRAIN)
    try:
        eventually(lambda: has_left(job.agents[1]))
        eventually(lambda: len(list(tmp_path.glob("training-*"))) == 2)
    finally:
        job.agents[1].resume()
    (tmp_path / "go").touch()
    assert job.end().state == "succeeded"


@pytest.mark.usefixtures("with_agents_that_leave")
def test_a_shim_whose_job_was_forgotten_waits_for_no_other(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    (tmp_path / "leaves-before-1").touch()
    job = Pair(lab, client, tmp_path, "touch began-$NODE_RANK")
    try:
        eventually(lambda: has_left(job.agents[1]))
        eventually((shim := job.shim(0)).children)  # it asks
        shim.send_signal(GIVE_UP)
        eventually(lambda: not shim.is_running())
        assert not (tmp_path / "began-0").exists()
    finally:
        client.cancel(job.id)
        job.agents[1].resume()
    job.end()


@pytest.mark.usefixtures("with_agents_that_leave")
def test_a_script_s_other_server_keeps_its_time_limit_until_the_script_starts(
    lab: Lab, client: Client, tmp_path: Path
) -> None:
    (tmp_path / "leaves-before-0").touch()
    job = Pair(lab, client, tmp_path, "true", process_per="job", time_limit_s=3.0)
    try:
        eventually(lambda: has_left(job.agents[0]))
        shim = job.shim(1)
        assert not psutil.wait_procs([shim], timeout=5)[0]
        assert shim.children()  # it still asks
    finally:
        job.agents[0].resume()
    assert job.end().state == "succeeded"


def test_a_server_with_another_address_is_listed_by_its_host_name(client, tmp_path):
    test = "[ $(hostname) = $(scontrol show hostnames) ]"
    (script := tmp_path / "job.sh").write_text(f"#!/bin/bash\n#SBATCH --gpus=1\n{test}\n")
    job = client.submit(replace(batch_job(script, client.pools()), workdir=str(tmp_path))).job
    assert client.wait(job).state == "succeeded"
