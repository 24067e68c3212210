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

from hocket.agent.cgroups import Cgroup, own_cgroup
from hocket.agent.disk import Disk
from hocket.agent.keeper import CHANNEL
from hocket.agent.keepers import end_processes, find_keepers, spawn_keeper
from hocket.agent.launch_table import Entry, LaunchTable
from hocket.agent.marks import kill_marked
from hocket.agent.orders import Host
from hocket.gate.channel import Timing
from hocket.site.config import Site
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups, make_site
from tests.agent.test_processes import ESCAPE, is_alive, processes_of
from tests.waiting import eventually

needs_cgroups = pytest.mark.skipif(not has_cgroups(), reason="cgroups need root")

FORGER = """mark=$(ulimit -Sx); echo $$
    while :; do (ulimit -Sx $((mark ^ 1)); exec sleep 600) 2>/dev/null; done"""


def test_jobs_are_adopted_under_new_credentials_and_a_new_site(
    agent: AgentProcess, scheduler: Scheduler, site: Site, tmp_path: Path
) -> None:
    scheduler.desire(launch("1", "echo $$; exec sleep 600"))
    [process] = processes_of(scheduler, "1")
    agent.kill()
    site.ca_file.write_text(site.ca_file.read_text() + "\n")
    agent.start(scheduler)
    assert is_alive(process) and (rank := scheduler.rank("1")) and not rank.exit

    agent.kill()
    shutil.rmtree(agent.data)
    agent.site, agent.server = make_site(tmp_path / "new-site"), 1
    with closing(Scheduler(agent.site, server=1)) as new:
        agent.start(new)
        eventually(lambda: not is_alive(process))  # as a stray
        assert new.status and scheduler.status
        assert new.status.launch_table != scheduler.status.launch_table


@needs_cgroups
@pytest.mark.parametrize("agent_too", [False, True])
def test_a_job_that_drops_its_mark_does_not_outlive_its_keeper(
    agent: AgentProcess, scheduler: Scheduler, agent_too: bool
) -> None:
    script = f"ulimit -Sx unlimited; {ESCAPE}; sleep 600"
    scheduler.desire(launch("1", command=("bash", "-c", script)))
    keeper, shell, escaped = processes_of(scheduler, "1")
    if agent_too:
        agent.kill()
        shutil.rmtree(agent.data)
    keeper.kill()
    if agent_too:
        agent.start(scheduler)
    assert scheduler.exit_of("1").cause == "lost"
    assert not is_alive(shell) and not is_alive(escaped)


def test_forged_marks_do_not_hold_up_the_next_agent(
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


def test_an_agent_with_another_data_folder_waits_for_the_jobs_of_the_last(
    either_way: None, agent: AgentProcess, scheduler: Scheduler, site: Site, tmp_path: Path
) -> None:
    scheduler.desire(launch("1", "echo $$; exec sleep 600"))
    [process] = processes_of(scheduler, "1")
    agent.kill()
    with closing(AgentProcess(site, tmp_path / "elsewhere")) as second:
        second.spawn()
        status = eventually(lambda: (seen := scheduler.status) and seen.incomplete and seen)
        assert status and "job 1 still runs here" in status.problem
        process.kill()
        eventually(lambda: (seen := scheduler.status) and not (seen.incomplete or seen.problem))


def test_a_ranks_processes_can_be_listed(
    either_way: None, agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", f"{ESCAPE}; exec sleep 600"))
    _, shell, escaped = processes_of(scheduler, "1")
    [keeper] = find_keepers(agent.marks.__contains__)
    with closing(keeper):
        assert keeper.descendants() == {shell.pid, escaped.pid}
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


def test_a_keeper_that_is_about_to_begin_is_awaited_whatever_its_data_folder(
    tmp_path: Path,
) -> None:
    table = LaunchTable(tmp_path / "new.launches", "server 0")
    with (tmp_path / "old.launches").open("w") as of_the_keeper:
        fcntl.flock(of_the_keeper, fcntl.LOCK_EX)
        assert not table.is_settled()
    assert table.is_settled()


@needs_cgroups
def test_a_process_that_joins_an_empty_cgroup_late_is_ended_too(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """As does the fresh fork of a keeper that has just been killed."""
    cgroup, remove = Cgroup(own_cgroup() / f"hocket-test-{psutil.Process().pid}"), Cgroup.remove
    cgroup.create()

    def join_first(self: Cgroup) -> None:
        monkeypatch.undo()
        (cgroup.folder / "cgroup.procs").write_text(str(child.pid))
        remove(self)

    monkeypatch.setattr(Cgroup, "remove", join_first)
    with subprocess.Popen(["sleep", "600"]) as child:
        asyncio.run(end_processes(Entry("1", 1, [0], 0, str(cgroup.folder))))
        survived = cgroup.pids()
        child.kill()
    cgroup.remove()
    assert not survived


def test_a_fork_that_is_joining_its_cgroup_is_not_taken_for_a_keeper(
    unstarted: AgentProcess, tmp_path: Path
) -> None:
    """A full pipe stands in for the kernel, which can take many milliseconds over that."""
    host = Host(Disk(unstarted.data), unstarted.marks, LaunchTable(tmp_path / "a.launches", ""))
    mark, procs = unstarted.marks[1], tmp_path / "cgroup" / "cgroup.procs"
    orders = host.orders_for(launch(), mark)
    orders["cgroup"] = str(procs.parent)
    procs.parent.mkdir()
    os.mkfifo(procs)
    with procs.open("r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        keeper = spawn_keeper(mark, orders, Timing(), tmp_path / "errors", host.table.descriptor)
        with closing(keeper):
            [fork] = eventually(keeper.descendants)
            eventually(lambda: Path(f"/proc/{fork}/fd/{CHANNEL}").resolve() == procs)
            found = list(find_keepers(mark.__eq__))
            for each in found:
                each.close()
            eventually(lambda: kill_marked({mark}))
    assert [each.pid for each in found] == [keeper.pid]
