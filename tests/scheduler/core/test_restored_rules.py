"""A restored job ends by the usual rules, and keeps the terms that it had."""

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer, PoolSettings
from hocket.model.batch import Batch
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_late_tickets import CRASH, ONE, seen
from tests.scheduler.core.test_overruled_ends import begin, run_again
from tests.scheduler.core.test_sets_across_a_restore import started_set

KINDS = {
    "script": replace(ONE, batch=Batch("#!/bin/sh")),
    "stoppable": replace(ONE, stoppable=True, checkpoint="/run"),
    "borrower": replace(ONE, borrow=True),
    "last restart": replace(ONE, restarts=1),
}
BACKED_UP = pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])


def on_its_last_attempt(kind, backed_up):
    site = Site()
    job, backup = begin(site, KINDS[kind], backed_up, 0)
    if kind == "last restart":
        site.end(job, CRASH)
        run_again(site, job, 1)
    site.wait(50)
    return site, job, backup


@BACKED_UP
@pytest.mark.parametrize("kind", KINDS)
def test_a_failure_that_the_restored_log_sees_is_final_at_once(kind, backed_up):
    site, job, backup = on_its_last_attempt(kind, backed_up)
    site.restore(backup, away=[3])
    site.wait(10)
    site.end(job, CRASH)
    assert seen(site, job)[:2] == ("failed", 3)


@BACKED_UP
@pytest.mark.parametrize("kind", KINDS)
def test_an_earlier_failure_is_held_only_while_a_later_attempt_may_exist(kind, backed_up):
    site, job, backup = on_its_last_attempt(kind, backed_up)
    site.end(job, CRASH)
    before = site.state.jobs[job]
    site.restore(backup, away=[3])
    assert site.state_of(job) == "held"
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.hear(3)
    after = site.state.jobs[job]
    assert (after.state, after.reason) == ("failed", before.reason)
    assert (after.exit_code, after.finished_s) == (3, before.finished_s)
    assert after.totals.accelerator_s == before.totals.accelerator_s


@BACKED_UP
@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_script_that_requeues_itself_is_held_with_its_components(backed_up, first, when):
    site, backups = started_set("hetjob")
    requeued = Exit("exited", 0, requeue=True)
    if when == "before":
        site.away.add(1)
        site.end("1", requeued)
    site.restore(backups[backed_up], away=range(4))
    for numbers in [first], [1 - first], [2, 3]:
        site.hear(*numbers)
    site.end("1", requeued)
    assert ([site.state_of(job) for job in "12"], site.alive) == (["held"] * 2, {})
    assert site.refusal(commands.Release("1", "admin")) is None
    assert [site.state_of(job) for job in "12"] == ["queued"] * 2


@BACKED_UP
def test_a_job_keeps_a_later_limit_and_more_time_is_added_to_that(backed_up):
    site = Site()
    job, backup = begin(site, JobSpec(("train",), 16, time_limit_s=40.0), backed_up, 0, 1)
    site.away.add(1)
    site.do(commands.Update(job, "admin", JobUpdate(time_limit_s=3600.0)))
    site.settle()
    site.restore(backup, away=[0])
    site.hear(0)
    assert site.state.jobs[job].spec.time_limit_s == 3600
    assert [it.spec.time_limit_s for it in site.agents[1].launches] == [3600]
    site.do(commands.Update(job, "admin", JobUpdate(), longer_by_s=10.0))
    assert site.state.jobs[job].spec.time_limit_s == 3610


def test_but_a_limit_that_is_given_after_the_restore_comes_first():
    site = Site()
    job, backup = begin(site, replace(ONE, time_limit_s=40.0), "running", 0)
    site.do(commands.Update(job, "admin", JobUpdate(time_limit_s=3600.0)))
    site.settle()
    site.restore(backup, away=[0])
    site.do(commands.Update(job, "admin", JobUpdate(time_limit_s=100.0)))
    site.hear(0)
    assert site.state.jobs[job].spec.time_limit_s == 100


@pytest.mark.parametrize("keeps_marks", [True, False])
def test_no_job_comes_back_into_a_pool_that_it_does_not_fit(keeps_marks):
    site = Site()
    site.do(commands.SetPool("cpu", PoolSettings(accelerators_per_server=0)))
    backup = site.back_up()
    site.do(add := commands.AddServer(NewServer("fresh", rack=1)))
    site.boot(4)
    site.settle()
    site.end(job := site.start(ONE, 4))
    site.restore(backup, keeps_marks=keeps_marks)
    refusal = site.refusal(commands.AddServer(NewServer("other", rack=1, pool="cpu")))
    assert refusal == ("conflict" if keeps_marks else None)
    if keeps_marks:
        site.do(add)
    site.settle()
    assert site.state_of(job) == "succeeded" if keeps_marks else job not in site.state.jobs


@pytest.mark.parametrize("is_in_the_backup", [False, True])
def test_it_comes_back_once_its_server_is_moved_to_the_right_pool(is_in_the_backup):
    site = Site()
    site.do(commands.SetPool("cpu", PoolSettings(accelerators_per_server=0)))
    backup, job = site.back_up(), site.submit(ONE)
    backup = site.back_up() if is_in_the_backup else backup
    site.do(add := commands.AddServer(NewServer("fresh", rack=1)))
    site.boot(4)
    site.settle()
    site.launch(job, 4)
    site.wait(100)
    site.end(job)
    site.restore(backup, keeps_marks=False)
    site.do(commands.AddServer(NewServer("fresh", rack=1, pool="cpu")))
    site.settle()
    assert "another pool" in site.state.servers[4].drained
    site.do(commands.RemoveServer(4), add)
    site.agents[5] = site.agents.pop(4)
    site.reboot(5)
    site.settle()
    assert (site.state_of(job), site.charged_s()) == ("succeeded", 800)
    assert site.state.servers[5].usable


@pytest.mark.parametrize("is_settled", [False, True])
def test_a_new_server_is_not_awaited_once_the_restore_is_settled(is_settled):
    site = Site()
    site.restore(site.back_up())
    site.do(commands.TrustMachines(), *[commands.TrustKeys()] * is_settled)
    site.do(commands.AddServer(NewServer("fresh", rack=1)))
    assert site.state.awaits_a_server() != is_settled


def test_the_audit_log_has_each_revocation_once():
    site = Site()
    site.do(*[commands.Revoke({"user-eve": 5, "server-count": 4, "server-3-pool": 1})] * 2)
    (change,) = site.state.ledger.history.changes
    assert change.answer == "Earlier credentials of user-eve are void."
