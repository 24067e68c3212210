"""After a restore, the end of one attempt does not finish a job whose next may still run."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.model.api import NewServer
from hocket.model.batch import Batch
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.state import commands
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.storing import store

RESTARTS = JobSpec(("train",), 8, restarts=1, time_limit_s=20_000.0)
AT_LIMIT = Exit("time_limit", ran_s=20_000.0)


@pytest.fixture
def site():
    return Site()


def begin(site, spec, backed_up, *servers):
    backups = {"absent": site.back_up()}
    job = site.submit(spec, new_key(0))
    backups["waiting"] = site.back_up()
    site.launch(job, *servers)
    backups["running"] = site.back_up()
    return job, backups[backed_up]


def run_again(site, job, *servers):
    site.wait(3600)
    site.launch(job, *servers)
    assert site.state_of(job) == "running"


def assert_the_last_attempt_comes_back(site, job, backup, away):
    attempt = site.state.jobs[job].attempt
    for _ in range(2):
        site.restore(backup, away)
        assert site.state_of(job) == "held"
        site.hear(*away)
        assert (site.state_of(job), site.state.jobs[job].attempt) == ("running", attempt)


@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_a_success_that_nobody_heard_before_its_server_was_fenced(site, backed_up):
    job, backup = begin(site, RESTARTS, backed_up, 0)
    site.away.add(0)
    site.end(job)
    site.reboot(0)
    site.fence(0)
    run_again(site, job, 1)
    assert_the_last_attempt_comes_back(site, job, backup, away=[1])


@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_a_time_limit_whose_extension_came_too_late(site, backed_up):
    job, backup = begin(site, RESTARTS, backed_up, 0)
    site.away.add(0)
    site.do(commands.Update(job, "admin", JobUpdate(time_limit_s=50_000.0)))
    site.wait(20_000)
    site.end(job, AT_LIMIT)
    site.hear(0)
    run_again(site, job, 1)
    assert_the_last_attempt_comes_back(site, job, backup, away=[1])


@pytest.mark.parametrize("backed_up", ["absent", "waiting"])
def test_a_script_that_was_requeued_as_it_ended_and_is_adopted_late(site, backed_up):
    job, backup = begin(site, JobSpec(("a.sh",), 16, batch=Batch("#!/bin/sh")), backed_up, 0, 1)
    site.away |= {0, 1}
    site.do(commands.Requeue(job, "alice"))
    site.end(job)
    for number in 0, 1:  # their reports cross the order
        site.do(commands.Reported(number, 0, site.statuses[number]))
    site.hear(0, 1)
    run_again(site, job, 2, 3)
    site.restore(backup, away=[1, 2, 3])
    site.wait(5)
    site.hear(1)
    assert site.state_of(job) == "held"
    site.hear(2, 3)
    assert site.state_of(job) == "running" and (2, TaskId(job, 2)) in site.alive


def test_a_time_limit_that_a_job_was_owed_more_of_since_it_lost_a_server(site):
    job, backup = begin(site, replace(RESTARTS, stoppable=True, checkpoint="/run"), "waiting", 0)
    site.wait(5000)
    site.fence(0)
    site.boot(0)
    run_again(site, job, 1)
    site.wait(site.state.jobs[job].time_left_s)
    site.end(job, Exit("time_limit", save="in_time", checkpoint_changed=True))
    assert site.state_of(job) == "queued"
    site.restore(backup)
    assert site.state_of(job) == "held"


@pytest.mark.parametrize("is_fenced", [False, True])
@pytest.mark.parametrize("backed_up", ["absent", "waiting"])
@pytest.mark.parametrize("end", [Exit("exited", 0), AT_LIMIT], ids=["success", "limit"])
def test_an_end_stands_once_no_later_attempt_can_be_found(site, end, backed_up, is_fenced):
    job, backup = begin(site, RESTARTS, backed_up, 0)
    site.wait(20_000)
    site.end(job, end)
    before = site.state.jobs[job]
    site.reboot(0)
    site.restore(backup, away=[1])
    (site.fence if is_fenced else site.hear)(1)
    after = site.state.jobs[job]
    assert (after.state, after.reason) == (before.state, before.reason)
    assert (after.exit_code, after.finished_s) == (before.exit_code, before.finished_s)


@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
@pytest.mark.parametrize("end", [Exit("exited", 3, rank=0), AT_LIMIT], ids=["crash", "limit"])
def test_a_restart_on_a_server_that_the_backup_lacks_and_that_calls_last(site, backed_up, end):
    job, backup = begin(site, RESTARTS, backed_up, 0)
    site.do(add := commands.AddServer(NewServer("fresh", rack=1)))
    site.boot(4)
    site.away.add(0)
    site.do(commands.Update(job, "admin", JobUpdate(time_limit_s=50_000.0)))
    site.wait(20_000)
    site.end(job, end)
    site.hear(0)
    run_again(site, job, 4)
    site.restore(backup)
    assert site.state_of(job) == "held"
    site.do(commands.Unlisted((4,)), add)
    site.settle()
    assert site.alive and site.state_of(job) == "running"


def test_a_server_that_was_added_and_removed_since_the_backup_is_not_awaited(site):
    job, backup = begin(site, RESTARTS, "absent", 0)
    site.end(job, Exit("exited", 3, rank=0))
    site.do(commands.AddServer(NewServer("fresh", rack=1)))
    site.fence(4)
    site.do(commands.RemoveServer(4))
    marks = commands.Revoke(site.state.ledger.revoked_ms)
    site.restore(backup)
    assert site.state_of(job) == "held" and "server 4" in site.state.unheard_server()
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.do(marks)
    assert site.refusal(commands.Release(job, "admin")) is None and site.state_of(job) == "queued"


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_released_job_waits_again_for_a_dependency_that_the_log_has_as_open(site, has_ended):
    first = site.start(RESTARTS, 0)
    job = site.submit(replace(RESTARTS, dependency=f"afterany:{first}"), new_key(0))
    backup = site.back_up()
    site.end(first)
    site.launch(job, 1)
    site.end(job, Exit("exited", 3, rank=0))
    site.boot(0)
    site.restore(backup)
    assert (site.state_of(first), site.state.jobs[job].attempt) == ("held", 1)
    if not has_ended:
        site.do(commands.Release(job, "admin"))
        assert site.state_of(job) == "held"
    site.do(commands.Cancel(first, "alice"), *[commands.Release(job, "admin")] * has_ended)
    assert site.state_of(job) == "queued"


def test_a_restore_does_not_charge_for_the_time_that_a_server_had_been_silent(site):
    site.start(replace(RESTARTS, time_limit_s=None), 0)
    site.wait(100)
    site.do(commands.Detached(0, (0,)))
    site.wait(200_000)
    site.restore(site.back_up(), away=[0])
    site.fence(0)
    assert site.charged_s() == 8 * 100


@pytest.mark.parametrize("is_in_the_history", [False, True])
def test_a_forgotten_release_does_not_run_on_if_a_later_backup_has_the_job_finished(
    site, is_in_the_history
):
    job, earlier = begin(site, RESTARTS, "waiting", 0)
    site.end(job)
    if is_in_the_history:
        store(site)
    later = site.back_up()
    site.boot(0)
    site.restore(earlier)
    site.do(commands.Release(job, "admin"))
    site.launch(job, 1)
    newer = site.start(RESTARTS, 2)
    site.restore(later)
    assert [name.job for _, name in site.alive] == [newer] and site.state.servers[1].usable
    assert job not in site.state.jobs if is_in_the_history else site.state_of(job) == "succeeded"


def test_but_it_does_if_that_backup_never_knew_the_job(site):
    first = site.back_up()
    job, second = site.submit(RESTARTS, new_key(0)), site.back_up()
    site.restore(first)
    third = site.back_up()
    site.restore(second)
    site.do(commands.Release(job, "admin"))
    site.launch(job, 1)
    site.restore(third)
    assert [name.job for _, name in site.alive] == [job]


def test_an_array_s_release_allows_one_run_also_to_an_element_that_was_changed_before(site):
    site.restore(site.back_up())
    array = site.submit(replace(RESTARTS, array="0-1"), "a key of its own")
    site.do(commands.Update(f"{array}_0", "admin", JobUpdate(name="renamed")))
    site.do(commands.Release(array, "admin"))
    for number in 0, 1:
        site.launch(job := f"{array}_{number}", number)
        site.end(job, Exit("exited", 3, rank=0))
        assert site.state_of(job) == "failed"


def released_twice(site, server):
    """A borrower. The backup has its first released run, which was then evicted from server 0."""
    job = site.submit(JobSpec(("train",), 8, borrow=True), new_key(0))
    site.restore(site.back_up())
    site.do(commands.Release(job, "admin"))
    site.launch(job, 0)
    backup = site.back_up()
    site.wait(100)
    site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    site.settle()
    site.do(commands.Drain(0, None), commands.Release(job, "admin"))
    site.launch(job, server)
    site.wait(50)
    return job, backup


def test_a_cancelled_borrower_is_held_while_a_later_release_may_run(site):
    job, backup = released_twice(site, 1)
    site.restore(backup, away=[0, 1])
    site.do(commands.Cancel(job, "admin"))
    site.hear(0)
    assert site.state_of(job) == "held" and site.alive
    site.hear(1)
    assert site.state_of(job) == "cancelled" and not site.alive
    assert site.charged_s() == pytest.approx(8 * 152, abs=8)


@pytest.mark.parametrize("server", [0, 1])
@pytest.mark.parametrize("has_ended", [False, True])
def test_a_cancelled_job_pays_for_an_attempt_that_the_last_server_tells_of(site, server, has_ended):
    job, backup = released_twice(site, server)
    if has_ended:
        site.end(job)
    site.restore(backup, away=[0, 1])
    site.do(commands.Cancel(job, "admin"))
    site.hear(1 - server)
    site.hear(server)
    assert site.state.jobs[job].is_finished and not site.alive
    assert site.charged_s() == pytest.approx(8 * (150 if has_ended else 152), abs=8)
