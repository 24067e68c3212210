"""Where restores meet filters and limits, outages meet usage, and tenants change."""

import pytest
from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.messages import Holding, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_restores import register

TRAIN = JobSpec(("train",), 8, time_limit_s=1000)
VISION = replace(TRAIN, tenant="vision")


def begun_since_the_backup(site):
    job = site.submit(TRAIN)
    site.do(commands.Restored(int(site.now_s)))
    for server, runs in enumerate([job, None, None, None]):
        site.report(server, runs, replaces=desired(site.state, server).incarnation, boot="again")
    assert desired(site.state, 0).spared == (job,)
    return job


def test_cancelling_pending_jobs_spares_one_that_began_since_the_backup():
    site = Driver()
    job = begun_since_the_backup(site)
    site.do(commands.Cancel(job, "alice", "pending"))
    assert desired(site.state, 0).spared == (job,)


def test_a_limit_that_cannot_reach_the_running_attempt_is_not_plainly_confirmed():
    site = Driver()
    job = begun_since_the_backup(site)
    said = site.do(commands.Update(job, "root", JobUpdate(time_limit_s=9000))).message
    assert "server0" in said


def test_a_tenant_outlasts_its_quota():
    site = Driver()
    site.do(commands.SetQuota("speech", 8), commands.SetQuota("vision", 8))
    site.submit(VISION)
    site.do(commands.SetQuota("vision", None))
    assert not site.refusal(commands.Submit("alice", "again", VISION))
    site.do(commands.SetMembers("vision", ("nobody",)))
    assert site.refusal(commands.Submit("alice", "closed", VISION)) == "forbidden"


def test_a_former_member_cannot_use_the_tenants_priority():
    site = Driver()
    site.do(commands.SetMembers("vision", ("alice", "bob")), commands.SetPriorityLimit("vision", 9))
    job = site.submit(VISION, user="bob")
    site.do(commands.SetMembers("vision", ("alice",)))
    assert site.refusal(commands.Update(job, "bob", JobUpdate(priority=9), True))


def charged_s(site):
    """For each of 8 accelerators, once all jobs have ended. Fair share must agree."""
    site.wait(10)
    ledger = site.state.ledger
    spent_s = ledger.accounts["alice"].spent["default"].accelerator_s
    assert sum(ledger.fair_share.fact().usage_s.values()) == pytest.approx(spent_s, rel=0.01)
    return spent_s / 8


@pytest.mark.parametrize(("age_s", "paid_s"), [(10, 10), (3599, 3599), (9999, 3600), (0, 3600)])
def test_a_job_does_not_pay_for_an_outage_after_its_end(age_s, paid_s):
    site = Driver()
    job = site.run(TRAIN, 0)
    site.outage(3600)
    site.say(0, job, exit=OK, age_s=age_s)
    assert site.state_of(job) == "succeeded" and charged_s(site) == paid_s


def test_it_pays_once_for_each_that_it_runs_through_and_not_for_earlier_ones():
    site = Driver()
    site.outage(500)
    job = site.run(replace(TRAIN, accelerators=16), 0, 1)
    for age_s in 100, 200:
        site.outage(100)
        site.say(0, job, age_s=age_s - 99)  # a report that was on its way
        site.say(0, job, age_s=age_s)
        site.say(1, job, age_s=age_s)
    site.outage(100)
    site.say(0, job, exit=OK, age_s=210)
    site.do(commands.PartialRelease(job, 1))
    site.say(1, job, exit=OK, age_s=250)
    assert charged_s(site) == 210 + 250


def test_a_launch_that_waited_for_the_end_of_an_outage_does_not_pay_for_it():
    site = Driver()
    site.place(job := site.submit(TRAIN), 0)
    site.outage(3600)
    site.say(0, job, age_s=1)
    site.wait(3600)
    *_, reading = site.state.ledger.history.readings.values()
    site.say(0, job, exit=OK, age_s=3601)
    assert charged_s(site) == 3601 == reading.spent["alice"]["default"].accelerator_s / 8


@pytest.mark.parametrize("is_lived_through", [False, True])
@pytest.mark.parametrize(("last_age_s", "ended_s"), [(20, 25), (0, 3605)])
def test_an_end_in_an_outage_has_its_own_date(is_lived_through, last_age_s, ended_s):
    site = Driver()
    site.place(job := site.submit(replace(TRAIN, accelerators=16)), 0, 1)
    site.wait(5)
    site.report(0, job)
    site.report(1, job)
    if is_lived_through:
        site.outage(3600)
    else:
        site.clock_error_s, site.epoch = 3600, 2
    site.say(0, job, exit=OK, age_s=last_age_s)
    site.say(1, job, exit=OK, age_s=10)
    record = site.state.jobs[job]
    assert record.finished_s == record.latest.placed_s + ended_s


@pytest.mark.parametrize("earlier_outage", [False, True])
def test_a_step_of_the_clock_is_not_taken_for_an_outage(earlier_outage):
    site = Driver()
    if earlier_outage:
        site.outage(100)
    job = site.run(TRAIN, 0)
    site.clock_error_s += 3600
    site.wait(7)
    site.say(0, job, exit=OK, age_s=7)
    assert site.state.jobs[job].finished_s == site.state.ledger.at_s


@known_bug("its slots are held, and charged, until then")
def test_so_has_one_while_its_agent_is_away():
    site = Driver()
    job = site.run(TRAIN, 0)
    site.do(commands.Detached(0, (0,)))
    site.wait(3600)
    site.say(0, job, exit=OK, age_s=10)
    record = site.state.jobs[job]
    assert record.state == "succeeded"
    with the_bug():
        assert record.finished_s == record.latest.placed_s + 10


def test_a_job_that_began_since_the_backup_pays_for_what_it_runs_after_the_restore():
    site = Driver()
    site.do(commands.Restored(int(site.now_s)))
    register(site, 0, TaskStatus("999", 1), holdings=(Holding("999", "vision", "bob", 8),))
    site.wait(100)
    site.report(0, boot=site.state.servers[0].incarnation)
    site.wait(100)
    ledger = site.state.ledger
    assert ledger.accounts["bob"].spent["vision"].accelerator_s == 800
    assert round(ledger.fair_share.fact().usage_s["default", "vision", "bob"]) == 800


def test_cancelling_pending_elements_waits_until_it_is_known_which_run():
    site = Driver()
    array = site.submit(replace(TRAIN, array="0-1"))
    site.do(commands.Restored(int(site.now_s)))
    for server, runs in enumerate([None, None, None, f"{array}_0"]):
        assert site.refusal(commands.Cancel(array, "alice", "pending")) == "conflict"
        site.report(server, runs, replaces=desired(site.state, server).incarnation, boot="again")
    site.do(commands.Cancel(array, "alice", "pending"))
    assert desired(site.state, 3).spared and site.state_of(f"{array}_1") == "cancelled"


def test_only_an_operator_releases_a_former_member_s_job():
    site = Driver()
    site.do(commands.SetMembers("vision", ("alice", "bob")))
    job = site.submit(replace(VISION, hold=True), user="bob")
    site.do(commands.SetMembers("vision", ("alice",)))
    assert site.refusal(commands.Release(job, "bob", by_user=True)) == "forbidden"
    assert not site.refusal(commands.Release(job, "admin"))


def test_cancelling_running_jobs_reaches_one_that_began_since_the_backup():
    site = Driver()
    job = begun_since_the_backup(site)
    site.do(commands.Cancel(job, "alice", "running"))
    assert not desired(site.state, 0).spared
    site.report(0, boot="again")
    assert site.state_of(job) == "cancelled"
