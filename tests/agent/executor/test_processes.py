"""Real processes under a real agent: how they start, end, and survive it."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from unittest.mock import ANY

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.shim.children import signal_targets
from hocket.agent.shim.tags import name_glob
from hocket.model.messages import Exit, Peer
from hocket.site.config import Site
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

# Leaves a child that has a new session, no parent, no environment and no ear for SIGTERM.
ESCAPE = """(setsid env -i sh -c 'trap "" TERM; echo $$; exec sleep 600' >escaped 2>&1 &)
    until [ -s escaped ]; do sleep 0.01; done; echo $PPID $$ $(cat escaped)"""


def processes_of(scheduler: Scheduler, job: str) -> list[psutil.Process]:
    """The shim, the job's shell and the child that ESCAPE left."""
    return [psutil.Process(int(pid)) for pid in eventually(lambda: scheduler.log(job)).split()]


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_processes_get_the_environment_of_torchrun(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    script = "echo $RANK $LOCAL_RANK $WORLD_SIZE $LOCAL_WORLD_SIZE $MASTER_ADDR:$MASTER_PORT"
    script += " $CUDA_VISIBLE_DEVICES $HOCKET_SERVER $OWN $PET_NPROC_PER_NODE"
    gang = {
        "node_rank": 1,
        "peers": (Peer(7, "first", 123), Peer(0, "here", 456)),
        "env": {"OWN": "x"},
    }
    scheduler.desire(
        launch("1", script, slots=(2, 3), **gang),
        launch("2", script, slots=(4, 5), process_per="server", **gang),
    )
    assert scheduler.exit_of("1") == scheduler.exit_of("2") == Exit("exited", 0)
    assert sorted(scheduler.log("1").splitlines()) == [
        "2 0 4 2 first:123 2,3 0 x",
        "3 1 4 2 first:123 2,3 0 x",
    ]
    assert scheduler.log("2") == "1 2 1 first:123 4,5 0 x 2\n"  # and no LOCAL_RANK

    scheduler.desire()
    assert agent.process
    parent = psutil.Process(agent.process.pid)
    eventually(lambda: not parent.children() and not list(agent.data.glob("[hw]*/*")))
    assert not list(Path("/dev/shm").glob(f"*{name_glob(agent.tags)}"))
    assert not agent.job_cgroups()


@pytest.mark.usefixtures("agent")
def test_each_way_to_end_is_told_apart(scheduler: Scheduler) -> None:
    scheduler.desire(
        launch("1", "[ $RANK = 1 ] && exit 3; sleep 600", slots=(0, 1)),
        launch("2", "kill -SEGV $$", slots=(2,)),
        launch("3", command=("no-such-program",), slots=(3,)),
        launch("4", workdir="/no/such\nfolder", slots=(4,)),
        launch("5", "trap 'exit 0' TERM; sleep 600 & wait", time_limit_s=0.2, slots=(5,)),
    )
    assert scheduler.exit_of("1") == Exit("exited", 3, "RANK 1 exited with 3", 1, ANY)
    assert scheduler.exit_of("2").code == 128 + signal.SIGSEGV
    assert scheduler.exit_of("3") == Exit(
        "spawn_failed", 127, "cannot run 'no-such-program': No such file or directory"
    )
    assert scheduler.exit_of("4").detail.startswith("cannot enter '/no/such")
    assert scheduler.exit_of("5").cause == "time_limit"


@pytest.mark.usefixtures("agent")
def test_a_paused_job_is_woken_to_hear_its_warning(scheduler: Scheduler) -> None:
    script = "trap 'echo saved; exit 0' USR1; echo $PPID $$; while :; do sleep 0.01; done"
    job = launch("1", script, warning_signal="SIGUSR1", grace_s=600)
    scheduler.desire(job)
    for process in processes_of(scheduler, "1"):
        process.suspend()
    scheduler.desire(replace(job, stop=True))
    assert scheduler.exit_of("1") == Exit("exited", 0, cut_short="told")
    assert scheduler.log("1").endswith("saved\n")


@pytest.mark.usefixtures("agent")
def test_a_job_that_saves_its_work_in_a_shutdown_has_not_succeeded(scheduler: Scheduler) -> None:
    script = "trap 'echo saved; exit 0' TERM; echo $PPID; while :; do sleep 0.01; done"
    scheduler.desire(launch("1", script, grace_s=600))
    [shim] = processes_of(scheduler, "1")
    shim.terminate()
    assert scheduler.exit_of("1").cause == "lost"
    assert scheduler.log("1").endswith("saved\n")
    eventually(lambda: not is_alive(shim))


def test_a_lingering_shim_ends_in_a_shutdown_and_leaves_the_exit_on_disk(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo $PPID; exit 6"))
    [shim] = processes_of(scheduler, "1")
    scheduler.exit_of("1")
    agent.kill()
    shim.terminate()
    eventually(lambda: not is_alive(shim))
    agent.start(scheduler)
    assert scheduler.exit_of("1").code == 6


@pytest.mark.usefixtures("either_way", "agent")
@pytest.mark.parametrize("ending", ["stop", "orphan", "task killed", "shim killed"])
def test_no_exit_is_reported_while_a_descendant_lives(scheduler: Scheduler, ending: str) -> None:
    job = launch("1", f"{ESCAPE}; sleep 600", grace_s=0.2)
    scheduler.desire(job)
    shim, shell, escaped = processes_of(scheduler, "1")
    escaped.suspend()
    match ending:
        case "stop":
            scheduler.desire(replace(job, stop=True))
        case "orphan":
            scheduler.desire()
        case _:
            (shell if ending == "task killed" else shim).kill()
    eventually(lambda: (task := scheduler.task("1")) is None or task.exit)
    assert not is_alive(shell) and not is_alive(escaped)


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_jobs_are_adopted_with_their_exit_codes(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path, disk: str
) -> None:
    def waiting_for(file: str, code: int) -> str:
        return f"""echo $$ | tee -a {tmp_path}/starts
            until [ -e {tmp_path}/{file} ]; do sleep 0.01; done; echo bye; exit {code}"""

    shutil.copytree(agent.data, tmp_path / "old")
    scheduler.desire(launch("1", waiting_for("a", 4)), launch("2", waiting_for("b", 5), slots=(1,)))
    (first,), (second,) = processes_of(scheduler, "1"), processes_of(scheduler, "2")
    agent.kill()
    if disk != "intact":
        shutil.rmtree(agent.data)
    if disk == "old":
        shutil.copytree(tmp_path / "old", agent.data)
    shim = first.parent()
    (tmp_path / "a").touch()
    eventually(lambda: shim and not shim.children() and shim.num_threads() == 1)

    agent.start(scheduler)
    assert scheduler.exit_of("1").code == 4
    assert is_alive(second)
    (tmp_path / "b").touch()
    assert scheduler.exit_of("2").code == 5
    assert scheduler.log("2").endswith("bye\n")
    assert len((tmp_path / "starts").read_text().split()) == 2


def test_after_a_reboot_the_disk_tells_what_ended_and_what_was_lost(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "exit 6"), launch("2", "sleep 600", slots=(1,)))
    eventually(lambda: scheduler.task("2"))
    eventually(lambda: any(b"exited" in path.read_bytes() for path in agent.data.glob("held/*")))
    agent.lose_power()
    agent.start(scheduler)
    assert scheduler.exit_of("1").code == 6
    assert scheduler.exit_of("2").cause == "lost"


def test_also_of_tasks_that_outlived_an_emptied_disk(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    later = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; exit 7"
    scripts = "exit 6", later, "sleep 600"
    scheduler.desire(*(launch(str(n), it, slots=(n,)) for n, it in enumerate(scripts, 1)))
    eventually(lambda: scheduler.exit_of("1") and scheduler.task("2") and scheduler.task("3"))
    shims = psutil.Process(agent.process.pid).children()
    agent.kill()
    shutil.rmtree(agent.data)
    agent.start(scheduler)

    def count(text: bytes, pattern: str) -> int:
        return sum(text in path.read_bytes() for path in agent.data.glob(pattern))

    eventually(lambda: count(b"[", "held/ran-*") == 2)
    (tmp_path / "go").touch()
    eventually(lambda: count(b"exited", "held/[0-9]*") == 2)
    agent.kill()
    for shim in shims:
        shim.kill()
    agent.start(scheduler)
    assert [scheduler.exit_of(job).code for job in "123"] == [6, 7, None]
    assert (lost := scheduler.task("3")) and lost.ran_s


@pytest.mark.parametrize("table", ["kept", "lost"])
def test_orphans_of_a_killed_shim_end_before_a_wiped_agent_registers(
    either_way: None, agent: AgentProcess, scheduler: Scheduler, table: str
) -> None:
    scheduler.desire(launch("1", f"{ESCAPE}; sleep 600"))
    shim, shell, escaped = processes_of(scheduler, "1")
    agent.kill()
    shim.kill()
    shutil.rmtree(agent.data)
    if table == "lost":
        shutil.rmtree(agent.runtime)
    agent.start(scheduler)
    if table == "kept":
        assert scheduler.exit_of("1").cause == "lost"
    assert not is_alive(shell) and not is_alive(escaped)
    assert (scheduler.task("1") is None) == (table == "lost")


def test_a_process_that_keeps_changing_its_id_is_caught(
    either_way: None, agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    os.mkfifo(tmp_path / "alive")
    alive = os.open(tmp_path / "alive", os.O_RDONLY | os.O_NONBLOCK)
    hopper = f"""import os, time
os.open({str(tmp_path / "alive")!r}, os.O_WRONLY)
print(os.getppid())
if os.fork(): time.sleep(600)
for _ in range(20_000):
    if os.fork(): os._exit(0)
    time.sleep(0.003)"""
    scheduler.desire(launch("1", command=(sys.executable, "-Sc", hopper)))
    processes_of(scheduler, "1")[0].kill()
    assert scheduler.exit_of("1").cause == "lost"
    assert os.read(alive, 1) == b""


def test_agents_that_share_a_machine_keep_to_their_own(
    agent: AgentProcess, scheduler: Scheduler, site: Site, tmp_path: Path
) -> None:
    scheduler.desire(launch("1", f"{ESCAPE}; sleep 600"))
    processes = processes_of(scheduler, "1")
    twin = subprocess.run([*agent.command, "--single-user"], capture_output=True, text=True)
    assert (twin.returncode, "already running" in twin.stderr) == (1, True)

    agent.kill()
    scheduler.close()
    with (
        closing(Scheduler(site, server=1)) as others,
        closing(AgentProcess(site, tmp_path / "other" / "data", server=1)) as neighbour,
    ):
        neighbour.start(others)
        assert others.status and others.status.tasks == ()
    assert all(map(is_alive, processes))


# Job 2 gets no second try, so that its cancellation comes between tries, and never in one.
TRIES_ONCE = """
from hocket.agent.executor.runner import ProcessRunner
async def put_off(self, task, error, usual=ProcessRunner._put_off):
    if task.name.job == "2":
        open("{}/tried", "w")
        await self._call_off(task.name)
    await usual(self, task, error)
ProcessRunner._put_off = put_off
"""


def test_jobs_wait_for_a_disk_that_takes_no_record(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    unstarted.program = TRIES_ONCE.format(tmp_path) + unstarted.program
    (agent := unstarted).start(scheduler)
    (agent.data / "held").rmdir()
    (agent.data / "held").touch()
    first, second = (launch(job, f"echo {job} >>{tmp_path}/ran", slots=(int(job),)) for job in "12")
    scheduler.desire(first, second)
    eventually((tmp_path / "tried").exists)
    scheduler.desire(first, replace(second, stop=True))
    assert scheduler.exit_of("2") == Exit("unstarted")
    assert not (tmp_path / "ran").exists()
    assert scheduler.status and scheduler.status.problem

    (agent.data / "held").unlink()
    assert scheduler.exit_of("1") == Exit("exited", 0)
    assert (tmp_path / "ran").read_text() == "1\n"


@pytest.mark.usefixtures("agent")
def test_a_job_cannot_turn_its_shims_signals_on_the_shim(scheduler: Scheduler) -> None:
    joiner = """import contextlib, os, signal, time
signal.signal(signal.SIGTERM, lambda *_: print("warned", flush=True))
with contextlib.suppress(PermissionError): os.setpgid(0, os.getppid())
print("ready", flush=True)
time.sleep(600)"""
    job = launch("1", command=(sys.executable, "-Sc", joiner), grace_s=2)
    scheduler.desire(job)
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    end = scheduler.exit_of("1")
    assert (end.cause, end.code) == ("exited", 128 + signal.SIGKILL)
    assert scheduler.log("1") == "ready\nwarned\n"


def test_a_child_still_in_the_shims_group_is_signalled_alone() -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        assert child.pid in signal_targets() and -os.getpgrp() not in signal_targets()
