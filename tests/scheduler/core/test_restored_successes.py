"""A script that ended well since a backup may have been requeued just then, and run again."""

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_restores import RESTORED_S, register

SCRIPT = JobSpec(("train",), 8, batch=Batch("#!/bin/sh", requeue=True))


def ended_since_the_backup(site, spec=SCRIPT):
    job = site.submit(spec) + "_0" * bool(spec.array)
    site.place(job, 0)
    site.report(0, job)
    site.wait(100)
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, ended=(TaskStatus(job, 1, OK, ran_s=50),))
    return job


def test_it_is_not_believed_if_a_later_attempt_with_no_ticket_is_heard_of(site):
    job = ended_since_the_backup(site)
    register(site, 2)
    register(site, 3)
    register(site, 1, TaskStatus(job, 2))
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
