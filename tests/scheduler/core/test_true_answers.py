"""What the state says of jobs stays true as pools change, and as jobs are cancelled."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.batch import Batch
from hocket.model.calendar_api import NewReservation
from hocket.model.job_control import Cancellation, JobUpdate
from hocket.model.messages import Exit
from hocket.model.planning import RoomKept
from hocket.model.resources import Machine
from hocket.scheduler.api import jobs
from hocket.scheduler.api.cancelling import cancel
from hocket.scheduler.api.jobs import detail
from hocket.scheduler.core.jobs import job_control
from hocket.scheduler.core.jobs.history import KEPT_S
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import (
    AddServer,
    Cancel,
    Drain,
    MoveJobs,
    Recounted,
    Requeue,
    Reserve,
    Submit,
    Update,
)
from hocket.scheduler.history import recall
from tests.scheduler.core import driver
from tests.scheduler.core.storing import store, store_as_0_3_did
from tests.scheduler.core.test_resources import declare, refusal, reserved, restart_agent, spec

CRASH = Exit("exited", 3, rank=0)


def status(site, job):
    replica = Mock(state=site.state)
    replica.telemetry.straggler.return_value = None
    return detail(replica, site.state.jobs[job])


def why(site, job):
    replica = Mock(state=site.state, explain=AsyncMock(return_value=None))
    replica.history.state, replica.telemetry.straggler.return_value = site.state, None
    replica.telemetry.slowed_bursts_ms.return_value = None
    call = Mock(replica=replica, job=AsyncMock(return_value=site.state.jobs[job]))
    return " ".join(asyncio.run(jobs.why(call)).words)


def test_a_script_that_was_requeued_is_not_said_to_have_failed(site):
    job = site.run(spec(accelerators=8, batch=Batch("#!/bin/sh", requeue=True)), 0)
    site.do(Requeue(job, "alice"))
    site.report(0, job, Exit("exited", 143, cut_short="told"))
    assert "was requeued, and waits" in why(site, job)


def test_a_pool_keeps_its_size_while_all_its_servers_are_drained(site):
    for server in range(4):
        restart_agent(site, server, Machine(64, 512.0) if server else Machine(1, 1.0))
        site.do(Drain(server, "an update"))
    assert reserved(site, memory_gib=128) == 2
    assert "has 512G" in refusal(site, memory_gib=600)


def test_all_elements_of_a_cancelled_array_are_counted(site):
    site.do(Cancel(site.submit(spec(array="1-500")), "alice"))
    assert site.state.count("cancelled") == 500
    store(site)
    assert not site.state.jobs and site.state.count("cancelled") == 500


def test_a_job_that_is_cancelled_before_its_restart_has_no_exit_code(site):
    site.report(0, job := site.run(spec(accelerators=8, restarts=1), 0), CRASH)
    site.do(Cancel(job, "alice"))
    shown = status(site, job)
    assert (shown.state, shown.exit_code, shown.failed_rank) == ("cancelled", None, None)


@pytest.mark.parametrize("end", ["none", "success", "cancellation"])
def test_a_job_keeps_its_size_when_its_pool_changes(site, end):
    declare(site, 128, 1024)
    if end == "cancellation":
        site.do(Cancel(job := site.submit(spec(accelerators=8)), "alice"))
    else:
        job = site.run(spec(accelerators=8), 0)
        site.report(0, job, Exit("exited", 0) if end == "success" else None)
    declare(site, 32, 64)
    shown = status(site, job)
    assert (shown.cores, shown.memory_gib) == (128, 1024)
    assert shown.allocated_cores == (0 if end == "cancellation" else 128)


def test_the_elements_that_were_cancelled_under_0_3_are_counted(site, monkeypatch):
    with monkeypatch.context() as old:
        store_as_0_3_did(old)
        site.do(Cancel(site.submit(spec(array="1-500")), "alice"))
        store(site)
    last = site.state.ledger.history.last_uncounted
    site.do(Cancel(site.submit(spec(array="1-300")), "alice"))
    store(site)
    assert not site.state.jobs and site.state.count("cancelled") == 400
    for _ in range(2):
        site.do(Recounted(1, last, {last: 400}))
        assert site.state.count("cancelled") == 800
    site.wait(2 * KEPT_S)
    assert site.state.count("cancelled") == 0


def test_a_cpu_gang_pays_for_a_server_only_until_its_task_there_has_ended(site):
    declare(site, 128, 1024)
    site.place(job := site.submit(spec(accelerators=0, servers=2, cores=4)), 0, 1, slots=())
    for end in None, Exit("exited", 0):
        for server in 0, 1:
            site.wait(100 if end else 0)
            site.report(server, job, end)
    assert site.state.ledger.accounts["alice"].spent["default"].core_s == 4 * (100 + 200)
    site.wait(100)
    [use] = site.state.ledger.fair_share.uses.values()
    assert (use.held, use.decayed_s + use.correction_s) == (0, pytest.approx(1200, rel=0.01))


@pytest.mark.parametrize("how", ["proposed", "agreed", "time limit"])
def test_a_stop_keeps_its_date_through_an_outage(site, how):
    saves = {"stoppable": True, "checkpoint": "/run", "requeue_at_limit": True}
    job = site.run(spec(accelerators=8, time_limit_s=1000, **saves), 0)
    saved = Exit("exited", 0, save="in_time", checkpoint_changed=True)
    if how != "time limit":
        site.do(Requeue(job, "alice"))
    if how == "agreed":
        site.agree(job)
    site.clock_error_s = 5000  # the dates go on, and the uptime does not
    if how == "proposed":
        site.agree(job)
    end = replace(saved, cause="time_limit") if how == "time limit" else saved
    ran_s = 1010 if how == "time limit" else 10
    site.say(0, job, exit=end, ran_s=ran_s, ended_ago_s=5000 - ran_s)
    [stop] = status(site, job).stops
    assert stop.at_s == driver.START_S + 1000 * (how == "time limit")


def test_a_history_says_that_kept_servers_were_given_up(site):
    job = site.run(spec(accelerators=8, restarts=1), 0)
    site.say(0, job, looped=True)
    site.report(0, job, CRASH)
    assert "keeps its sound servers" in status(site, job).history[-1].what
    site.decide(RoomKept(job, ()))
    assert "gave up its servers" in status(site, job).history[-1].what


def test_an_update_changes_no_element_that_has_ended(site):
    array = site.submit(spec(accelerators=8, array="0-499", name="old", restarts=1))
    site.place(f"{array}_0", 0)
    site.do(Cancel(array, "alice", "pending"))
    site.report(0, f"{array}_0", CRASH)
    site.wait(10)
    assert site.refusal(Update(array, "alice", JobUpdate(name="new"))) is None
    names = [elements.shown(site.state, f"{array}_{index}").spec.name for index in (0, 1, 499)]
    assert names == ["new", "old", "old"]


def test_a_drain_does_not_say_that_a_job_will_leave_because_one_task_has_finished(site):
    site.report(1, job := site.run(spec(accelerators=16), 0, 1), Exit("exited", 0))
    site.do(Drain(0, "a fan"))
    assert site.do(MoveJobs(0)).message.startswith(f"0 jobs will leave server0, but not {job},")


def test_an_addition_to_an_array_s_limit_shortens_no_element_s(site):
    array = site.submit(spec(accelerators=8, array="0-1", time_limit_s=100))
    longer = Update(array, "alice", JobUpdate(), longer_by_s=50)
    assert site.refusal(longer) is None
    site.do(Update(f"{array}_0", "alice", JobUpdate(time_limit_s=1000)))
    assert site.refusal(longer) == "conflict"
    assert [site.state.jobs[f"{array}_{n}"].spec.time_limit_s for n in (0, 1)] == [1000, 150]


def test_a_job_that_leaves_for_the_history_as_it_is_cancelled_is_still_found(site):
    name = site.run(spec(accelerators=8), 0)
    running = site.state.jobs[name]
    site.report(0, name, Exit("exited", 0))
    ended = site.state.jobs[name]
    store(site)
    replica = Mock(state=site.state, restored_s=0)
    replica.write = AsyncMock(side_effect=partial(job_control.cancel, site.state))
    call = Mock(replica=replica, job=AsyncMock(return_value=running), input=Cancellation())
    call.once = lambda command, *_, **__: command
    with patch.object(recall, "find", AsyncMock(return_value=ended)):
        assert asyncio.run(cancel(call)).state == "succeeded"


@pytest.mark.parametrize("name", ["hall2:gpu7", "n" * 128])
def test_any_server_can_be_excluded_and_reserved_by_its_name(site, name):
    assert not site.refusal(AddServer(NewServer(name, rack=0)))
    entry = NewReservation("repair", duration_s=60, servers=name, maintenance=True)
    for command in Submit("alice", "key", spec(exclude=name)), Reserve(entry):
        assert not site.refusal(command)
