"""What is said of a job that ended, or may have, between a backup and its restore."""

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.api import waits
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, START_S
from tests.scheduler.core.test_restores import ONE, RESTORED_S, register, restore
from tests.scheduler.core.test_true_answers import status


def restore_an_hour_later(site):
    site.clock_error_s = 3600
    site.do(commands.Restored(int(START_S + 3600)))


def ended(job, ran_s):
    return TaskStatus(job, 1, OK, ran_s=ran_s, ended_ago_s=3600 - ran_s)


def test_it_keeps_the_date_of_its_end(site):
    job = site.run(ONE, 0)
    restore_an_hour_later(site)
    register(site, 0, ended=(ended(job, 60),))
    assert site.state_of(job) == "succeeded"
    assert site.state.jobs[job].finished_s == START_S + 60
    assert site.state.ledger.accounts["alice"].spent["default"].accelerator_s == 8 * 60


@pytest.mark.parametrize(("last_s", "shown_s"), [(30, 60), (90, 90), (0, 3600)])
def test_a_gang_ends_with_its_last_task_as_far_as_that_is_known(site, last_s, shown_s):
    job = site.run(replace(ONE, accelerators=24), 0, 1, 2)
    site.report(2, job, OK)
    site.wait(1)
    restore_an_hour_later(site)
    register(site, 0, ended=(ended(job, 60),))
    register(site, 1, ended(job, last_s) if last_s else TaskStatus(job, 1, OK))
    assert site.state.jobs[job].finished_s - START_S == pytest.approx(shown_s, abs=1)


def test_one_that_outlives_the_restore_ends_when_that_is_heard(site):
    job = site.run(replace(ONE, accelerators=16), 0, 1)
    restore_an_hour_later(site)
    register(site, 0, TaskStatus(job, 1))
    site.say(0, job, exit=OK, ran_s=3600)
    register(site, 1, ended=(ended(job, 60),))
    assert site.state.jobs[job].finished_s == START_S + 3600


def test_a_dependency_on_a_forgotten_job_is_refused_with_the_reason(site):
    restore(site, "999")
    answer = site.do(commands.Submit("alice", "key", replace(ONE, dependency="afternotok:999")))
    assert answer.code == "not_found" and "restore" in answer.message


def test_a_script_that_would_be_held_is_not_requeued(site):
    job = site.run(replace(ONE, batch=Batch("train")), 0)
    restore(site, job)
    answer = site.do(commands.Requeue(job, "alice"))
    assert site.state_of(job) == "running" and "backup" in answer.message


def test_a_retry_is_told_too_that_its_job_is_held_for_its_key(site):
    restore(site)
    first, again = (site.do(commands.Submit("alice", "mine", ONE)) for _ in range(2))
    assert first.may_repeat and again.may_repeat and again.duplicate


def test_no_release_is_advised_that_would_be_refused(site):
    job = site.submit(ONE)
    site.do(commands.Restored(RESTORED_S))
    assert "hocket release" in " ".join(waits.of_job(status(site, job)))
    register(site, 0, released=(TaskStatus(job, 1000 * RESTORED_S - 5),))
    advice = " ".join(waits.of_job(status(site, job)))
    assert "hocket cancel" in advice and "hocket release" not in advice


@pytest.mark.parametrize(
    ("restarts", "table", "field", "fate"),
    [
        (1, "rebooted", "tasks", "held"),
        (1, "first", "tasks", "succeeded"),
        (1, "rebooted", "ended", "held"),
        (0, "rebooted", "tasks", "succeeded"),
    ],
)
def test_an_end_that_nobody_heard_before_a_reboot_may_not_be_the_last(
    site, restarts, table, field, fate
):
    """The server may have been fenced, and the job be running again on another."""
    register(site, 0, launch_table="first")
    site.place(job := site.submit(replace(ONE, restarts=restarts)), 0)
    site.say(0, job)
    for at_s in RESTORED_S, RESTORED_S + 60:
        site.do(commands.Restored(at_s))
    told = Status("new", site.state.servers[0].incarnation, "host0", 9000, launch_table=table)
    site.do(commands.Reported(0, 0, replace(told, **{field: (TaskStatus(job, 1, OK),)})))
    assert site.state_of(job) == fate
    for number in sorted(site.state.unheard):
        site.fence(number)
    site.do(commands.TrustMachines())
    assert site.state_of(job) == "succeeded"
