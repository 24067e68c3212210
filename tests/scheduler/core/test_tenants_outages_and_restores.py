"""Where restores meet filters and limits, and tenants change."""

from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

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
