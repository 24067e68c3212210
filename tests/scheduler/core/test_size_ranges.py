"""A job with a range of sizes starts at one of them, and is limited and charged by that."""

import pytest
from msgspec.structs import replace

from hocket.model.api import PoolSettings, Problem
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.size_range import sizes_of
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, briefing
from tests.scheduler.core.test_stops import SAVED

RANGE = JobSpec(("train",), 32, min_accelerators=16, time_limit_s=10_000, pattern="ring")
STOPPABLE = replace(RANGE, stoppable=True, checkpoint="/run")


def ranged(least, most, **fields):
    return JobSpec(("train",), most, min_accelerators=least, **fields)


def told(site, kind):
    """The request of the one job whose view has this field set."""
    (request,) = (fact.request for fact in briefing(site.state) if getattr(fact, kind, None))
    return request


def limit_s(site, server=0):
    return desired(site.state, server).launches[0].spec.time_limit_s


@pytest.mark.parametrize(
    ("spec", "sizes"),
    [
        (ranged(8, 32), [32, 24, 16, 8]),
        (ranged(12, 32), [32, 24, 16]),
        (ranged(32, 32), [32]),
        (ranged(64, 128, size_step=32), [128, 96, 64]),
        (ranged(8, 48, segment=2), [48, 32, 16]),
        (ranged(64, 128, mesh="tp=8,pp=4"), [128, 96, 64]),
        (ranged(64, 128, mesh="tp=8,pp=4,dp=4"), [128, 96, 64]),
        (ranged(8, 96, mesh="tp=8,pp=3", segment=2), [96, 48]),
        (ranged(16, 32, mesh="fsdp=auto"), [32, 24, 16]),
        (ranged(8, 48, pattern="grid", stages=2), [48, 32, 16]),
    ],
)
def test_sizes_are_whole_servers_segments_and_replicas(spec, sizes):
    assert list(sizes_of(spec, 8)) == sizes


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (ranged(40, 64), "needs 40 accelerators"),
        (ranged(2, 8), "holds only one size"),
        (ranged(8, 20), "whole servers"),
        (ranged(8, 32, size_step=4), "the step cannot be 4"),
        (ranged(8, 32, size_step=16), "do not lead from 8 to 32"),
        (ranged(8, 32, pattern="all_to_all"), "no replicas"),
        (ranged(8, 32, mesh="tp=32"), "dp or fsdp must span"),
        (ranged(8, 32, mesh="tp=8,dp=2,pp=auto"), "no other size may be auto"),
    ],
)
def test_a_range_that_makes_no_sense_is_refused(site, spec, message):
    answer = site.do(commands.Submit("alice", "key", spec))
    assert isinstance(answer, Problem) and message in answer.message


@pytest.mark.parametrize("servers", [1, 2, 3, 4])
def test_only_a_size_of_the_range_starts_though_the_most_exceeds_the_pool(site, servers):
    job = site.submit(ranged(16, 64, size_step=16))
    site.place(job, *range(servers))
    assert site.state_of(job) == ("starting" if servers in (2, 4) else "queued")


def test_parts_of_servers_do_not_make_a_size(site):
    job = site.submit(RANGE)
    site.place(job, 0, 1, 2, 3, slots=(0, 1, 2, 3))
    assert site.state_of(job) == "queued"


def test_quota_and_usage_count_the_size_that_it_has(site):
    site.do(commands.SetQuota("default", 16))
    job = site.submit(RANGE)
    site.place(job, 0, 1, 2)
    assert site.state_of(job) == "queued"
    site.place(job, 0, 1)
    site.wait(100)
    for server in 0, 1:
        site.report(server, job, OK)
    assert (site.state_of(job), site.state.jobs[job].accelerators) == ("succeeded", 16)
    assert site.state.ledger.accounts["alice"].spent["default"].accelerator_s == 1600


def test_the_limit_grows_as_it_shrinks_and_time_is_charged_at_scale(site):
    job = site.run(replace(STOPPABLE, resizable=True), 0, 1)
    running = told(site, "placed")
    assert (running.accelerators, running.mesh[0].size) == (16, 2)
    assert limit_s(site) == running.time_limit_s == 20_000
    site.wait(2300)
    site.requeue(job)
    for server in 0, 1:
        site.report(server, job, SAVED)
    queued = told(site, "waiting")
    assert (list(queued.sizes), queued.ran_s) == ([32, 24, 16], 1150)
    site.place(job, 0, 1, 2)
    assert limit_s(site) == (10_000 - (2300 - 300) / 2) / 0.75


def test_after_a_hardware_fault_it_keeps_its_servers_and_its_size(site):
    job = site.run(STOPPABLE, 0, 1)
    site.say(0, job, looped=True)
    site.wait(2300)
    site.fence(1)
    site.report(0, job, replace(OK, code=1))
    assert told(site, "keeping").accelerators == 16
    site.wait(60)
    site.place(job, 0, 2)
    assert limit_s(site) == 20_000 - 2000


def test_it_keeps_the_size_at_which_it_ran_unless_it_is_resizable(site):
    job = site.run(STOPPABLE, 0, 1)
    site.requeue(job)
    for server in 0, 1:
        site.report(server, job, SAVED)
    queued = told(site, "waiting")
    assert (list(queued.sizes), queued.mesh[0].size, queued.time_limit_s) == ([16], 2, 20_000)
    site.place(job, 0, 1, 2, 3)
    assert site.state_of(job) == "queued"
    site.place(job, 2, 3)
    assert site.state_of(job) == "starting"


def test_an_attempt_that_never_ran_fixes_no_size(site):
    job = site.submit(RANGE)
    site.place(job, 0, 1, 2, 3)
    site.fence(3)
    assert list(told(site, "waiting").sizes) == [32, 24, 16]


def test_nor_does_one_that_is_stopped_before_it_begins(site):
    job = site.submit(STOPPABLE)
    site.place(job, 0, 1, 2, 3)
    site.do(commands.Drain(3, "a look"))
    site.do(commands.MoveJobs(3))
    for server in range(4):
        site.say(server, job, exit=Exit("unstarted"))
    assert (site.state.jobs[job].state, site.state.jobs[job].stop_cause) == ("queued", "checkpoint")
    assert list(told(site, "waiting").sizes) == [32, 24, 16]
    site.place(job, 0, 1)
    assert desired(site.state, 0).launches[0].earlier_runs == 0


def test_no_size_outlasts_the_pool_s_longest_limit(site):
    site.do(commands.SetPool("default", PoolSettings(longest_limit_s=15_000)))
    assert "at its least size" in site.do(commands.Submit("alice", "key", RANGE)).message
    site.run(ranged(16, 32), 0, 1)
    assert limit_s(site) == 15_000


def test_an_updated_limit_is_for_the_full_size_too(site):
    job = site.run(RANGE, 0, 1)
    answer = site.do(commands.Update(job, "alice", JobUpdate(time_limit_s=3600)))
    assert "that is 2h" in answer.message and limit_s(site) == 7200


@pytest.mark.parametrize("resizable", [False, True])
def test_the_planner_is_told_whether_a_job_will_keep_its_first_size(site, resizable):
    site.submit(replace(STOPPABLE, resizable=resizable))
    assert told(site, "waiting").keeps_its_size != resizable
