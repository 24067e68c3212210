"""Which processes are a job's, whatever the job or the operator changes."""

import asyncio
import fcntl
import os
import shutil
import signal
import subprocess
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.executor.disk import AgentDisk
from hocket.agent.executor.orders import Host
from hocket.agent.executor.shims import end_processes, find_shims, spawn_shim
from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.agent.shim.launch_table import LaunchEntry, LaunchTable
from hocket.agent.shim.orders import CHANNEL
from hocket.agent.shim.tags import kill_tagged
from hocket.gate.channel import Timing
from hocket.site.config import Site
from tests.agent.executor.test_processes import ESCAPE, is_alive, processes_of
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups, make_site
from tests.waiting import eventually

needs_cgroups = pytest.mark.skipif(not has_cgroups(), reason="cgroups need root")

FORGER = """tag=$(ulimit -Sx); echo $$
    while :; do (ulimit -Sx $((tag ^ 1)); exec sleep 600) 2>/dev/null; done"""


def test_jobs_are_adopted_under_new_credentials_and_a_new_site(
    agent: AgentProcess, scheduler: Scheduler, site: Site, tmp_path: Path
) -> None:
    scheduler.desire(launch("1", "echo $$; exec sleep 600"))
    [process] = processes_of(scheduler, "1")
    agent.kill()
    site.ca_file.write_text(site.ca_file.read_text() + "\n")
    agent.start(scheduler)
    assert is_alive(process) and (task := scheduler.task("1")) and not task.exit

    agent.kill()
    shutil.rmtree(agent.data)
    agent.site, agent.server = make_site(tmp_path / "new-site"), 1
    with closing(Scheduler(agent.site, server=1)) as new:
        agent.start(new)
        eventually(lambda: not is_alive(process))  # as an orphan
        assert new.status and scheduler.status
        assert new.status.launch_table != scheduler.status.launch_table


@needs_cgroups
@pytest.mark.parametrize("agent_too", [False, True])
def test_a_job_that_drops_its_tag_does_not_outlive_its_shim(
    agent: AgentProcess, scheduler: Scheduler, agent_too: bool
) -> None:
    script = f"ulimit -Sx unlimited; {ESCAPE}; sleep 600"
    scheduler.desire(launch("1", command=("bash", "-c", script)))
    shim, shell, escaped = processes_of(scheduler, "1")
    if agent_too:
        agent.kill()
        shutil.rmtree(agent.data)
    shim.kill()
    if agent_too:
        agent.start(scheduler)
    assert scheduler.exit_of("1").cause == "lost"
    assert not is_alive(shell) and not is_alive(escaped)


def test_forged_tags_do_not_hold_up_the_next_agent(
    either_way: None, agent: AgentProcess, scheduler: Scheduler
) -> None:
    job = launch("1", command=("bash", "-c", FORGER), grace_s=0)
    scheduler.desire(job)
    [shell] = processes_of(scheduler, "1")
    [forged] = eventually(lambda: [each for each in shell.children() if each.name() == "sleep"])
    agent.kill()
    agent.start(scheduler)
    assert is_alive(forged)
    scheduler.desire(replace(job, stop=True))
    assert scheduler.exit_of("1").cause == "exited"


@pytest.mark.parametrize("runtime", ["run", "another"])
def test_an_agent_with_another_data_folder_waits_for_the_jobs_of_the_last(
    either_way: None,
    agent: AgentProcess,
    scheduler: Scheduler,
    site: Site,
    tmp_path: Path,
    runtime: str,
) -> None:
    scheduler.desire(launch("1", "echo $$; exec sleep 600"))
    [process] = processes_of(scheduler, "1")
    agent.kill()
    with closing(AgentProcess(site, tmp_path / "elsewhere")) as second:
        second.runtime = tmp_path / runtime
        second.spawn()
        status = eventually(lambda: (seen := scheduler.status) and seen.incomplete and seen)
        assert status and "job 1 still runs here" in status.problem
        process.kill()
        eventually(lambda: (seen := scheduler.status) and not (seen.incomplete or seen.problem))


def test_a_tasks_processes_can_be_listed(
    either_way: None, agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", f"{ESCAPE}; exec sleep 600"))
    _, shell, escaped = processes_of(scheduler, "1")
    [shim] = find_shims(agent.tags.__contains__)
    with closing(shim):
        assert shim.descendants() == {shell.pid, escaped.pid}
    assert [each.pids() for each in agent.job_cgroups()] == [
        {shell.pid, escaped.pid}
    ] * agent.cgroups


@needs_cgroups
def test_a_cgroup_is_killed_on_a_kernel_that_has_no_file_for_that() -> None:
    cgroup = Cgroup(own_cgroup() / f"hocket-test-{psutil.Process().pid}")
    cgroup.create()
    with subprocess.Popen(["sleep", "600"]) as child:
        (cgroup.folder / "cgroup.procs").write_text(str(child.pid))
        cgroup._freeze_and_kill()
    cgroup.remove()
    assert child.returncode == -signal.SIGKILL and not cgroup.folder.exists()


def test_a_server_gets_no_second_agent_by_way_of_another_data_folder(
    agent: AgentProcess, scheduler: Scheduler, site: Site, tmp_path: Path
) -> None:
    """It would register without the first one's jobs, which would then run twice."""
    registered = scheduler.desired.incarnation
    with closing(AgentProcess(site, tmp_path / "elsewhere")) as second:
        second.spawn()
        process = second.process
        assert process
        eventually(lambda: process.poll() or scheduler.desired.incarnation != registered)
        assert (process.returncode, scheduler.desired.incarnation) == (1, registered)


def test_a_shim_that_is_about_to_begin_is_awaited_whatever_its_data_folder(
    tmp_path: Path,
) -> None:
    table = LaunchTable(tmp_path / "new.launches", "server 0")
    with (tmp_path / "old.launches").open("w") as of_the_shim:
        fcntl.flock(of_the_shim, fcntl.LOCK_EX)
        assert not table.is_settled()
    assert table.is_settled()


@needs_cgroups
def test_a_process_that_joins_an_empty_cgroup_late_is_ended_too(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """As does the fresh fork of a shim that has just been killed."""
    cgroup, remove = Cgroup(own_cgroup() / f"hocket-test-{psutil.Process().pid}"), Cgroup.remove
    cgroup.create()

    def join_first(self: Cgroup) -> None:
        monkeypatch.undo()
        (cgroup.folder / "cgroup.procs").write_text(str(child.pid))
        remove(self)

    monkeypatch.setattr(Cgroup, "remove", join_first)
    with subprocess.Popen(["sleep", "600"]) as child:
        asyncio.run(end_processes(LaunchEntry("1", 1, [0], 0, str(cgroup.folder))))
        survived = cgroup.pids()
        child.kill()
    cgroup.remove()
    assert not survived


def test_a_fork_that_is_joining_its_cgroup_is_not_taken_for_a_shim(
    unstarted: AgentProcess, tmp_path: Path
) -> None:
    """A full pipe stands in for the kernel, which can take many milliseconds over that."""
    host = Host(AgentDisk(unstarted.data), unstarted.tags, LaunchTable(tmp_path / "a.launches", ""))
    tag, procs = unstarted.tags[1], tmp_path / "cgroup" / "cgroup.procs"
    orders = host.orders_for(launch(), tag)
    orders["cgroup"] = str(procs.parent)
    procs.parent.mkdir()
    os.mkfifo(procs)
    with procs.open("r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        shim = spawn_shim(tag, orders, Timing(), tmp_path / "errors", host.table.descriptor)
        with closing(shim):
            [fork] = eventually(shim.descendants)
            eventually(lambda: Path(f"/proc/{fork}/fd/{CHANNEL}").resolve() == procs)
            found = list(find_shims(tag.__eq__))
            for each in found:
                each.close()
            eventually(lambda: kill_tagged({tag}))
    assert [each.pid for each in found] == [shim.pid]
