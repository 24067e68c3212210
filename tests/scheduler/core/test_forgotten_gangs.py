"""A gang that a restore forgot should end with the loss of a server, as any other does."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hocket.cli import job_control
from hocket.client import Client
from hocket.model.api import JobQuery
from hocket.model.batch import Batch
from hocket.model.job_control import Cancellation
from hocket.model.messages import Exit, Holding, Meeting, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.api import forgotten_jobs, job_lists, jobs
from hocket.scheduler.api.calls import Call
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from hocket.slurm import control
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_restores import RESTORED_S, register


def runs(site, server, job, attempt=2):
    holdings = (Holding(job, "default", "alice", 8, attempt=attempt),)
    register(site, server, TaskStatus(job, attempt), meeting=Meeting(0, 9300), holdings=holdings)


def comes_back(site, server, task):
    status = Status("new", site.state.servers[server].incarnation, f"host{server}", 9000, (task,))
    site.do(commands.Reported(server, 0, status))


MAY_HAVE_FINISHED = known_bug("its task on a server that was never heard may have finished")


@pytest.mark.parametrize("was_heard", [True, pytest.param(False, marks=MAY_HAVE_FINISHED)])
def test_it_is_spared_no_longer_once_one_of_its_servers_is_fenced(site, was_heard):
    site.do(commands.Restored(RESTORED_S))
    for server in range(1 + was_heard):
        runs(site, server, "999")
    runs(site, 2, "998")
    site.fence(3)
    assert desired(site.state, 0).spared == ("999",)
    site.fence(1)
    with the_bug():
        assert [desired(site.state, server).spared for server in (0, 2)] == [(), ("998",)]
    assert 0 in site.state.changes.servers and site.state.why_it_may_run("999")


@pytest.mark.parametrize(("end", "spared"), [(Exit("lost"), ()), (OK, ("999",))])
def test_or_has_rebooted_before_its_task_had_finished(site, end, spared):
    site.do(commands.Restored(RESTORED_S))
    for server in 0, 1:
        runs(site, server, "999")
    comes_back(site, 1, TaskStatus("999", 2, end))
    assert desired(site.state, 0).spared == spared
    site.fence(1)
    assert desired(site.state, 0).spared == spared


@pytest.mark.parametrize("order", [1, -1])
def test_even_if_that_was_before_its_first_report(site, order):
    site.do(commands.Restored(RESTORED_S))
    lost = TaskStatus("999", 2, Exit("lost"))
    for report in [partial(runs, site, 0, "999"), partial(comes_back, site, 1, lost)][::order]:
        report()
    assert desired(site.state, 0).spared == () and 0 in site.state.changes.servers


def test_the_loss_of_an_earlier_attempt_ends_no_later_one(site):
    site.do(commands.Restored(RESTORED_S))
    runs(site, 2, "999")
    site.fence(2)
    site.do(commands.Restored(RESTORED_S + 60))
    runs(site, 0, "999", attempt=1000 * RESTORED_S + 1)
    comes_back(site, 1, TaskStatus("999", 1, Exit("lost")))
    site.fence(1)
    assert desired(site.state, 0).spared == ("999",)


@pytest.mark.parametrize("job", ["999", "999_0"])
def test_its_user_can_cancel_it_also_where_it_is_heard_of_later(site: Driver, job: str) -> None:
    def cancel(user, only=None):
        call = SimpleNamespace(path={"job": "999"}, input=Cancellation(only), is_operator=False)
        call.replica = SimpleNamespace(state=site.state, write=AsyncMock(side_effect=site.do))
        call.caller, call.may_touch = SimpleNamespace(name=user), partial(Call.may_touch, call)
        return asyncio.run(forgotten_jobs.cancel(call))

    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(job, 1), holdings=(Holding(job, "default", "alice", 8),))
    with pytest.raises(commands.Refused, match="another user's"):
        cancel("bob")
    assert not cancel("alice", "pending").cancelled and desired(site.state, 0).spared
    assert cancel("alice").cancelled and 0 in site.state.changes.servers
    register(site, 1, TaskStatus(job, 1), TaskStatus("998", 1))
    assert [desired(site.state, server).spared for server in (0, 1)] == [(), ("998",)]


def client_of(site, user):
    """It reads a page for each job."""

    def page(query):
        replica = Mock(state=site.state, read=AsyncMock(return_value=site.state))
        call = Mock(input=replace(query, limit=1), is_operator=False, replica=replica, caller=me)
        call.job = AsyncMock(side_effect=site.state.job)
        return asyncio.run(job_lists.list_jobs(call))

    me = SimpleNamespace(name=user, operator=False)
    client = SimpleNamespace(jobs=page, whoami=lambda: me)
    client.all_jobs = partial(Client.all_jobs, client)
    return client


def test_cancelling_all_of_its_user_s_jobs_reaches_it(site):
    held = site.submit(JobSpec(("train",)))
    site.do(commands.Restored(RESTORED_S))
    for server, job in enumerate(["999", "999", "998_3", held]):
        runs(site, server, job)
    new, alice = site.submit(JobSpec(("train",)), "chosen"), client_of(site, "alice")
    everything = [new, "999", "998", held]
    assert job_control._to_cancel(alice, JobQuery(user="alice")) == everything
    assert set(control._chosen(alice, {"me": ""}, [], "active")) == set(everything)
    assert job_control._to_cancel(alice, JobQuery("pending")) == [new, held]
    assert not job_control._to_cancel(alice, JobQuery(tenant="speech"))
    assert not job_control._to_cancel(client_of(site, "bob"), JobQuery("active"))
    assert [job.job for job in alice.all_jobs(JobQuery())] == [new, held]


def test_cancelling_running_jobs_reaches_those_and_only_those_that_are_shown_as_held(site):
    spec = JobSpec(("train",))
    begun, _, array = map(site.submit, [spec, spec, replace(spec, array="0-2")])
    site.do(commands.Restored(RESTORED_S))
    for server, job in enumerate(["999", begun, f"{array}_0", f"{array}_2"]):
        runs(site, server, job)
    alice = client_of(site, "alice")
    assert job_control._to_cancel(alice, JobQuery("running")) == ["999", array, begun]
    assert not job_control._to_cancel(client_of(site, "bob"), JobQuery("running"))
    by_scancel = control._chosen(alice, {"states": "R"}, [], "active")
    assert set(by_scancel) == {"999", begun, f"{array}_0", f"{array}_2"}
    for job in "123":
        site.do(commands.Cancel(job, "alice", "running"))
    cancelled = {job.id for job in site.state.jobs.values() if job.cancelled}
    assert cancelled == {begun, f"{array}_0", f"{array}_2"}


@known_bug("one job is looked up by its status, which says that it is held")
def test_so_does_scancel_if_it_is_also_given_the_job_s_number(site):
    job = site.submit(JobSpec(("train",)))
    site.do(commands.Restored(RESTORED_S))
    runs(site, 0, job)
    alice, call = client_of(site, "alice"), Mock(replica=Mock(state=site.state))
    call.job = AsyncMock(return_value=site.state.job(job))
    call.replica.telemetry.straggler.return_value = None
    alice.status = {job: asyncio.run(jobs.status(call))}.get
    assert control._chosen(alice, {"states": "R"}, [], "active") == [job]
    assert control._chosen(alice, {"me": ""}, [job], "active") == [job]
    chosen = control._chosen(alice, {"states": "R"}, [job], "active")
    with the_bug():
        assert chosen == [job]


@pytest.mark.parametrize(("attempt", "state"), [(2, "held"), (0, "succeeded")])
def test_a_success_is_not_believed_while_a_later_attempt_runs(site, attempt, state):
    job = site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Restored(RESTORED_S))
    runs(site, 1, job, attempt)
    register(site, 0, finished=(TaskStatus(job, 1, OK),))
    assert site.state_of(job) == state


SCRIPT = JobSpec(("train",), 8, batch=Batch("#!/bin/sh", requeue=True))


def ended_since_the_backup(site, spec=SCRIPT):
    job = site.submit(spec) + "_0" * bool(spec.array)
    site.place(job, 0)
    site.report(0, job)
    site.wait(100)
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, finished=(TaskStatus(job, 1, OK, ran_s=50),))
    return job


def test_nor_if_that_attempt_is_heard_of_last(site):
    job = ended_since_the_backup(site)
    register(site, 2)
    register(site, 3)
    runs(site, 1, job)
    assert site.state_of(job) == "held"
    site.report(1, boot=site.state.servers[1].incarnation)
    assert site.state_of(job) == "held" and not site.refusal(commands.Release(job, "admin"))


@pytest.mark.parametrize("array", [None, "0"])
def test_a_script_has_succeeded_as_of_its_end_once_every_server_is_heard_or_fenced(site, array):
    job = ended_since_the_backup(site, replace(SCRIPT, array=array))
    register(site, 1)
    register(site, 2)
    assert site.refusal(commands.Release(job, "admin")) and site.state_of(job) == "held"
    site.fence(3)
    record = site.state.jobs[job]
    assert (record.state, record.reason, site.state_of("1")) == ("succeeded", "", "succeeded")
    assert record.finished_s == pytest.approx(record.latest.placed_s + 50, rel=0, abs=0.02)


def test_a_script_that_was_heard_to_run_since_the_restore_succeeds_at_once(site):
    job = site.run(SCRIPT, 0)
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(job, 1))
    site.wait(1)
    site.say(0, job, exit=OK)
    assert site.state_of(job) == "succeeded"


def array_that_succeeded_since_the_backup(site):
    array = site.submit(JobSpec(("train",), 8, array="0"))
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, finished=(TaskStatus(f"{array}_0", 1, OK, ran_s=50),))
    for server in 1, 2, 3:
        register(site, server)
    site.do(commands.Cancel(array, "alice", "held"))
    assert site.state.jobs[array].is_finished
    return array


@known_bug("an agent remembers a task's exit, but not what became of its job")
def test_an_array_that_succeeded_since_the_backup_does_not_end_as_cancelled(site):
    array = array_that_succeeded_since_the_backup(site)
    with the_bug():
        assert site.state_of(array) == "succeeded"


@known_bug("only the log that was lost had it")
def test_nor_is_its_usage_forgotten(site):
    array_that_succeeded_since_the_backup(site)
    spent = site.state.ledger.accounts["alice"].spent["default"]
    with the_bug():
        assert spent.accelerator_s == 8 * 50
