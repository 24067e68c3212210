"""After a restore nothing runs twice unasked, whatever the key, the clock or the servers."""

from typing import Any

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import GiveUpOnPeers, LetBegin, TaskId, TaskStarted
from hocket.agent.core.state import AgentState
from hocket.model.api import NewServer
from hocket.model.batch import Batch
from hocket.model.messages import Exit, Launch, Status, TaskStatus
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.planning import views
from tests.scheduler.core.driver import OK, START_S, Driver, dated_key
from tests.scheduler.invariants import contents, loaded

ONE, SWEEP = JobSpec(("train",), 8), JobSpec(("train",), 8, array="0-2%1")
RESTORED_S = int(START_S) + 60


def restore(site: Driver, *found: str | None) -> None:
    """Two minutes after the backup, every server has reported, the first few with these jobs."""
    site.do(commands.Restored(RESTORED_S))
    site.now_s = RESTORED_S + 60
    for server, job in enumerate([*found, None, None, None, None][:4]):
        site.report(server, job, boot="again", replaces=desired(site.state, server).incarnation)


@pytest.mark.parametrize("spec", [ONE, SWEEP], ids=["job", "array"])
def test_a_chosen_key_waits_for_an_operator_and_for_the_forgotten_jobs(
    site: Driver, spec: JobSpec
) -> None:
    restore(site, "999")
    job = site.submit(spec, "sweep7")
    assert site.state_of(job) == "held" and not site.state.count("queued")
    assert contents(loaded(snapshot.encode(site.state))) == contents(site.state)
    assert site.refusal(commands.Release(job, "alice", by_user=True)) == "forbidden"
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.report(0, boot="again")
    assert site.refusal(commands.Release(job, "admin")) is None
    assert site.state_of(job) == "queued" and site.state.by_state["queued"]


@pytest.mark.parametrize("ahead_s", [600, 7200, 10**9])
@pytest.mark.parametrize("later_s", [0, 900, 86_400])
def test_a_key_from_a_fast_clock_does_not_run_again(
    site: Driver, ahead_s: float, later_s: float
) -> None:
    key = dated_key(START_S + ahead_s)  # it made a job just after the backup
    restore(site)
    site.wait(later_s)
    assert site.state_of(site.submit(ONE, key)) == "held"
    assert site.state_of(site.submit(ONE, new_key(RESTORED_S))) == "queued"


def test_an_operator_ends_the_doubt_about_keys_until_the_next_restore(site: Driver) -> None:
    restore(site, "999")
    assert site.refusal(commands.TrustKeys()) == "conflict"
    site.report(0, boot="again")
    site.do(commands.TrustKeys())
    assert site.state_of(site.submit(ONE, "first")) == "queued"
    site.do(commands.Restored(int(site.now_s)))
    second = site.submit(ONE, "second")
    assert site.state_of(second) == "held"
    site.do(commands.Restored(int(site.now_s) + 1), commands.Cancel(second, "alice"))
    assert site.state_of(second) == "held", "by now it may have been released, and be running"


def test_nothing_is_released_while_an_agent_calls_that_the_backup_lacks(site: Driver) -> None:
    job, cancelled = site.submit(ONE), site.submit(ONE)
    restore(site)
    site.do(commands.Unlisted((4,)), commands.Cancel(cancelled, "alice"))
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.do(commands.AddServer(NewServer("late", 0)))
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    assert site.state_of(cancelled) == "held"
    site.fence(4)
    assert site.refusal(commands.Release(job, "admin")) is None
    assert site.state_of(cancelled) == "cancelled"


def test_an_array_with_a_limit_is_not_released_while_an_element_runs_with_no_ticket(
    site: Driver,
) -> None:
    array = site.submit(SWEEP)
    restore(site, f"{array}_0")
    site.do(commands.Release(array, "admin"))
    assert not site.state.by_state["queued"]
    site.report(0, boot="again")
    site.do(commands.Release(array, "admin"))
    assert list(site.state.by_state["queued"]) == [f"{array}_0"]


def test_a_key_dated_by_hand_on_a_fast_clock_does_not_run_again_at_its_false_date(
    site: Driver,
) -> None:
    key = dated_key(START_S + 600)  # it made a job just after the backup
    restore(site)
    site.now_s = START_S + 630
    assert site.state_of(site.submit(ONE, key)) == "held"


def test_a_drain_tells_of_the_jobs_that_a_restore_forgot(site: Driver) -> None:
    site.do(commands.Restored(RESTORED_S))
    assert "may still run jobs" in str(site.do(commands.Drain(0, "fan")))
    restore(site, "999")
    assert "still has 1 job" in str(site.do(commands.Drain(0, "fan")))
    assert "but not 999" in str(site.do(commands.MoveJobs(0)))
    assert "is idle" in str(site.do(commands.Drain(1, "fan")))


def register(site: Driver, server: int, *tasks: TaskStatus, **more: Any) -> None:
    replaces = site.state.servers[server].incarnation
    status = Status("again", replaces, f"host{server}", 9000, tasks, **more)
    site.do(commands.Reported(server, 0, status))


def test_a_restore_spares_a_job_whose_other_task_has_finished_since_the_backup(
    site: Driver,
) -> None:
    job = site.run(JobSpec(("train",), 16), 0, 1)
    site.do(commands.Restored(RESTORED_S))
    register(site, 1, ended=(TaskStatus(job, 1, OK), TaskStatus("999", 1, OK)))
    register(site, 0, TaskStatus(job, 1))
    assert site.state_of(job) == "running" and not site.state.orphans
    site.report(0, job, OK, boot="again")
    assert site.state_of(job) == "succeeded"


def test_a_server_that_was_fenced_meanwhile_still_tells_of_a_release(site: Driver) -> None:
    job = site.submit(ONE)
    site.do(commands.Restored(RESTORED_S))
    site.fence(0)
    register(site, 0, released=(TaskStatus(job, 1000 * (RESTORED_S - 60) + 1),))
    for server in 1, 2, 3:
        register(site, server)
    assert site.refusal(commands.Release(job, "admin")) == "conflict"


def test_no_job_under_a_quota_is_placed_while_a_server_has_yet_to_be_heard(site: Driver) -> None:
    site.do(commands.SetQuota("default", 8), commands.Restored(RESTORED_S))
    site.now_s = RESTORED_S + 60
    register(site, 1)
    site.place(job := site.submit(ONE, new_key(RESTORED_S)), 1)
    register(site, 0, TaskStatus("999", 1))
    assert site.state_of(job) == "queued"


@pytest.mark.parametrize("calls_after_s", [None, 60, 10_000])
def test_a_server_that_is_added_later_holds_up_no_quota(
    site: Driver, calls_after_s: int | None
) -> None:
    """Unless its agent called soon after the restore, which has then forgotten it."""
    site.do(commands.SetQuota("default", 8), commands.Restored(RESTORED_S))
    for server in range(4):
        register(site, server)
    site.wait(calls_after_s or 0)
    site.do(commands.Unlisted((4,) if calls_after_s else ()))
    site.do(commands.AddServer(NewServer("new", 0)))
    assert views.quotas(site.state) == {"default": 0 if calls_after_s == 60 else 8}


def test_a_quota_is_of_use_again_once_the_last_server_is_heard_or_fenced(site: Driver) -> None:
    site.do(commands.SetQuota("default", 8), commands.Restored(RESTORED_S))
    assert views.quotas(site.state) == {"default": 0}
    site.now_s = RESTORED_S + 60
    for server in 1, 2, 3:
        register(site, server)
    assert views.quotas(loaded(snapshot.encode(site.state))) == {"default": 0}
    site.fence(0)
    assert views.quotas(site.state) == {"default": 8}
    site.place(job := site.submit(ONE, new_key(RESTORED_S)), 1)
    assert site.state_of(job) == "starting"


def test_a_restore_spares_that_job_even_if_the_agent_has_forgotten_the_exit(site: Driver) -> None:
    job = site.run(JobSpec(("train",), 16), 0, 1)
    site.do(commands.Restored(RESTORED_S))
    register(site, 1)
    register(site, 0, TaskStatus(job, 1))
    assert site.state_of(job) == "running"


SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)
STOPPABLE = JobSpec(("train",), 16, stoppable=True, checkpoint="/ckpt")


def test_but_it_has_not_succeeded_since_that_task_may_have_failed(site: Driver) -> None:
    job = site.run(JobSpec(("train",), 24), 0, 1, 2)
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(job, 1))
    register(site, 1)
    register(site, 2)
    assert [launch.stop for launch in desired(site.state, 0).launches] == [False]
    assert contents(loaded(snapshot.encode(site.state))) == contents(site.state)
    site.report(0, job, OK, boot="again")
    assert site.state_of(job) == "failed"
    assert "came back without it" in site.state.jobs[job].reason


@pytest.mark.parametrize("is_remembered", [True, False])
def test_a_save_goes_on_though_one_task_had_left_for_it(site: Driver, is_remembered: bool) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(job, 1))
    register(site, 1, ended=(TaskStatus(job, 1, SAVED),) * is_remembered)
    [launch] = desired(site.state, 0).launches
    assert launch.save or not launch.stop
    site.report(0, job, SAVED, boot="again")
    assert site.state_of(job) == "held"
    assert site.state.jobs[job].stops[-1].outcome == ("saved" if is_remembered else "lost")


def test_a_task_that_is_lost_after_the_restore_still_stops_its_job(site: Driver) -> None:
    job = site.run(JobSpec(("train",), 16), 0, 1)
    restore(site, job, job)
    site.report(1, boot="rebooted", replaces="again")
    assert site.state_of(job) == "stopping"


def test_a_job_that_waited_out_its_limit_for_a_forgotten_task_keeps_its_restart(
    site: Driver,
) -> None:
    job = site.run(JobSpec(("train",), 16, time_limit_s=60.0, restarts=1), 0, 1)
    site.do(commands.Restored(RESTORED_S))
    register(site, 1)
    register(site, 0, TaskStatus(job, 1))
    site.wait(70)
    site.report(0, job, Exit("time_limit"), boot="again")
    assert site.state_of(job) == "held"


@pytest.mark.parametrize(
    ("more", "state"),
    [
        ({"batch": Batch("#!/bin/sh\n", requeue=True), "process_per": "job"}, "held"),
        ({"stoppable": True, "checkpoint": "last", "requeue_at_limit": True}, "held"),
        ({"restarts": 1}, "failed"),
    ],
)
def test_a_job_that_may_have_gone_on_after_its_time_limit_is_held(
    site: Driver, more: dict[str, Any], state: str
) -> None:
    job = site.run(JobSpec(("train",), 16, time_limit_s=30.0, **more), 0, 1)
    site.wait(31)
    site.report(1, job, Exit("time_limit", save="in_time" if "stoppable" in more else None))
    restore(site)
    assert site.state_of(job) == state


def test_so_is_a_gang_that_had_started_in_part_and_may_have_been_withdrawn(site: Driver) -> None:
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job)
    restore(site)
    assert site.state_of(job) == "held"


def test_but_not_a_script_that_reaches_its_limit_after_the_restore(site: Driver) -> None:
    script = Batch("#!/bin/sh\n", requeue=True)
    job = site.run(JobSpec(("train",), 8, time_limit_s=900.0, batch=script, process_per="job"), 0)
    restore(site, job)
    site.wait(900)
    site.report(0, job, Exit("time_limit"), boot="again")
    assert site.state_of(job) == "failed"


SCRIPT = JobSpec(("script",), 16, process_per="job", stoppable=True, checkpoint="/ckpt")


def lose_task_1(site: Driver, job: str) -> Launch:
    """Returns what task 0 is then told."""
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(job, 1))
    register(site, 1)
    return desired(site.state, 0).launches[0]


def test_a_gang_that_was_starting_is_spared_if_one_task_has_since_ended_well(site: Driver) -> None:
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    assert not lose_task_1(site, job).stop


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_so_is_a_script_that_saves_if_its_other_server_has_left_for_that(
    site: Driver, order: tuple[int, int]
) -> None:
    """No task leaves for a save until all are held, and the script's own says that it is."""
    job = site.run(SCRIPT, 0, 1)
    site.do(commands.Restored(RESTORED_S))
    for server in order:
        register(site, server, *[TaskStatus(job, 1, held=True)] * (server == 0))
    launch = desired(site.state, 0).launches[0]
    assert launch.save and launch.all_held
    saved = Exit("exited", 0, save="in_time", checkpoint_changed=True)
    site.report(0, job, saved, boot="again")
    assert site.state_of(job) == "held"


def test_but_a_gang_does_not_wait_for_ever_for_a_task_that_never_began(site: Driver) -> None:
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    agent, task = AgentState("boot", "host0", 9000), TaskId(job, 1)
    site.ready(job, 0, 1)
    agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))
    agent.handle(TaskStarted(task))
    lose_task_1(site, job)
    told = agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))
    assert GiveUpOnPeers(task) in told and LetBegin(task) not in told
    site.report(0, job, Exit("unstarted"), boot="again")
    assert site.state_of(job) == "held"


def test_and_a_script_neither_goes_on_nor_saves_once_its_other_server_is_lost(site: Driver) -> None:
    launch = lose_task_1(site, site.run(SCRIPT, 0, 1))
    assert launch.stop and not launch.save
