"""What an agent finds after an upgrade: the shims, logs and folders of the release before."""

import os
import shutil
import subprocess
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

import hocket
from hocket.agent.executor.disk import AgentDisk
from hocket.agent.executor.shims import find_shims
from hocket.model.formats import AGENT_DISK
from hocket.scheduler.core.state import tickets
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually


def test_a_release_that_is_installed_under_a_running_agent_fails_no_job(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    installed = shutil.copytree(Path(hocket.__file__).parent, tmp_path / "installed/hocket")
    unstarted.program = f"import sys; sys.path.insert(0, '{installed.parent}'); {unstarted.program}"
    unstarted.start(scheduler)
    shutil.rmtree(installed)
    scheduler.desire(launch("1", "true"))
    assert scheduler.exit_of("1").is_success


def leave_log(data: Path) -> None:
    (data / "logs/1.1").mkdir(parents=True)
    (data / "logs/1.1/0.log").write_text("kept")
    (data / "format-1").touch()


def test_a_log_with_no_mark_is_shown_only_if_it_is_younger_than_the_job(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    submitted_s = time.time()
    leave_log(unstarted.data)
    unstarted.start(scheduler)
    whose = {"user": "alice", "key": "key1"}
    assert scheduler.log("1", **whose, submitted_s=submitted_s) == "kept"
    assert scheduler.log("1", **whose, submitted_s=time.time() + 60) == ""
    assert scheduler.log("1", **whose) == ""


def test_a_marked_log_is_no_other_submission_s_however_young(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo secret"))
    scheduler.exit_of("1")
    assert scheduler.log("1", user="bob", key="key1", submitted_s=0.0) == ""


def test_an_earlier_release_s_folders_are_taken_over(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    """That release would misread the new shims, so it must find a mark that it refuses."""
    for folder in unstarted.data, unstarted.runtime:
        folder.mkdir(0o700)
        (folder / "format-1").touch()
    unstarted.start(scheduler)
    assert AGENT_DISK.version > 1
    for folder in unstarted.data, unstarted.runtime:
        assert (folder / f"format-{AGENT_DISK.version}").exists()


def test_a_folder_that_release_0_3_wrote_opens_whole(unstarted, scheduler):
    """In it a gang's task has succeeded, and another job has failed. Never make it anew."""
    unstarted.data.mkdir(0o700)
    archive = Path(__file__).with_name("format-3.tar.xz")
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=unstarted.data, check=True)
    scheduler._commit("void", (launch("1"), launch("2")))  # as a restore does
    unstarted.start(scheduler)
    assert [(one.job, one.exit.is_success) for one in scheduler.ended] == [("1", True)]
    logs = [scheduler.log(job, user="alice", key=f"key{job}") for job in "12"]
    assert logs == ["trained\n", "crashed\n"]


def test_a_folder_that_release_0_4_wrote_opens_whole(unstarted, scheduler):
    """Never make it anew. As its server lost power, the scheduler had heard of the end of jobs 1
    and 2, but not of that of job 3. Job 4 was running."""
    unstarted.data.mkdir(0o700)
    archive = Path(__file__).with_name("format-4.tar.xz")
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=unstarted.data, check=True)
    scheduler._commit("void", tuple(launch(job, slots=(int(job) - 1,)) for job in "1234"))
    unstarted.start(scheduler)
    ends = {one.job: one.exit for one in scheduler.ended}
    ends |= {job: scheduler.exit_of(job) for job in "34"}
    assert {job: (end.cause, end.code) for job, end in ends.items()} == {
        "1": ("exited", 0),
        "2": ("exited", 3),
        "3": ("exited", 4),
        "4": ("lost", None),
    }
    logs = [scheduler.log(job, user="alice", key=f"key{job}") for job in "1234"]
    assert logs == ["trained\n", "crashed\n", "unheard\n", "running\n"]


def test_a_folder_that_release_0_5_wrote_opens_whole(unstarted, scheduler):
    """Never make it anew. It has the same four jobs, each with a ticket and a submission.

    Job 4 had been given a later ticket, with a cancellation.
    """
    unstarted.data.mkdir(0o700)
    archive = Path(__file__).with_name("format-5.tar.xz")
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=unstarted.data, check=True)
    for _ in "the upgrade", "a later start":
        scheduler._commit("void", ())
        unstarted.start(scheduler)
        told = scheduler.registration
        seen = {it.job: it for it in (*told.ended, *told.tasks)}
        assert {job: (it.exit.cause, it.exit.code) for job, it in seen.items()} == {
            "1": ("exited", 0),
            "2": ("exited", 3),
            "3": ("exited", 4),
            "4": ("lost", None),
        }
        assert all(it.ran_s >= 1 and it.ended_ago_s for it in seen.values())
        opened = [tickets.opened(seen[job].ticket, PUBLIC_KEYS) for job in "1234"]
        assert [(it.job, len(it.orders)) for it in opened] == [
            *zip("1234", (0, 0, 0, 1), strict=True)
        ]
        whole = (tickets.opened_submission(it, PUBLIC_KEYS) for _, it in told.submissions)
        assert sorted(it.job for it in whole) == ["2", "3", "4"]
        logs = [scheduler.log(job, user="alice", key=f"key{job}") for job in "1234"]
        assert logs == ["trained\n", "crashed\n", "unheard\n", "running\n"]
        eventually(lambda: not any(AgentDisk(unstarted.data).records()))
        unstarted.kill()


def leave_a_shim_of_0_2(agent, scheduler, tmp_path):
    script = "echo began; until [ -e {} ]; do sleep 0.05; done"
    old = launch("1", script.format(tmp_path / "end"))
    scheduler.desire(old)
    eventually(lambda: scheduler.log("1", user="alice", key="key1"))
    agent.kill()
    for shim in find_shims(agent.tags.__contains__):
        with closing(shim), Path(f"/proc/self/fd/{shim.record}").open("r+b") as record:
            as_under_0_2 = record.read().replace(b'"limit_version"', b'"_____________"')
            os.pwrite(record.fileno(), as_under_0_2, 0)
    return old


@known_bug("such a shim would misread today's orders, so its agent takes none")
def test_a_job_that_0_2_started_can_be_cancelled(agent, scheduler, tmp_path):
    scheduler.desire(replace(leave_a_shim_of_0_2(agent, scheduler, tmp_path), stop=True))
    agent.spawn()
    eventually(lambda: scheduler.status.incomplete or scheduler.task("1").exit)
    is_obeyed = not scheduler.status.incomplete
    (tmp_path / "end").touch()
    scheduler.exit_of("1")
    with the_bug():
        assert is_obeyed


def test_beside_a_running_shim_of_0_2_it_takes_no_orders_and_harms_nothing(
    agent, scheduler, tmp_path
):
    old = leave_a_shim_of_0_2(agent, scheduler, tmp_path)
    scheduler.desire(replace(old, stop=True), launch("2", f"touch {tmp_path}/ran", slots=(1,)))
    agent.spawn()
    eventually(lambda: "job 1 was started by release 0.2" in scheduler.status.problem)
    assert scheduler.status.incomplete and not scheduler.task("1").exit
    scheduler.desire(old)
    (tmp_path / "end").touch()
    eventually(lambda: not scheduler.status.incomplete and not scheduler.status.problem)
    assert scheduler.exit_of("1").is_success and not (tmp_path / "ran").exists()
