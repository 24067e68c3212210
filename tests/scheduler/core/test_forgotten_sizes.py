"""A job that is not resizable never resumes at another size, even if a restore forgot its first."""

import pytest
from msgspec.structs import replace

from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_size_ranges import RANGE, limit_s, told

RESTARTING = replace(RANGE, restarts=1)


def restore(site):
    site.do(commands.Restored(int(site.now_s)))
    for number, server in enumerate(site.state.servers):
        site.report(number, replaces=server.incarnation)


def release(job, accelerators=None):
    return commands.Release(job, "root", accelerators=accelerators)


def test_a_job_that_waited_is_released_only_at_a_size_that_is_named(site):
    job = site.submit(RANGE)
    restore(site)
    assert "--accelerators" in site.do(release(job)).message
    assert site.refusal(release(job, 20)) == site.refusal(release(job, 8)) == "conflict"
    assert site.state_of(job) == "held"
    site.do(release(job, 16))
    assert list(told(site, "waiting").sizes) == [16]
    site.place(job, 0, 1, 2, 3)
    assert site.state_of(job) == "queued"
    site.place(job, 0, 1)
    assert (site.state_of(job), limit_s(site)) == ("starting", 20_000)


def test_a_later_backup_has_that_size(site):
    job = site.submit(RANGE)
    for accelerators in 24, None:
        restore(site)
        site.do(release(job, accelerators))
        assert list(told(site, "waiting").sizes) == [24]


@pytest.mark.parametrize("has_a_task_begun", [False, True])
def test_a_start_that_may_have_been_withdrawn_shows_no_size(site, has_a_task_begun):
    site.place(job := site.submit(RESTARTING), 0, 1)
    if has_a_task_begun:
        site.report(0, job)
    restore(site)
    assert "--accelerators" in site.do(release(job)).message
    site.do(release(job, 32))
    assert list(told(site, "waiting").sizes) == [32]


def test_a_job_that_ran_before_the_backup_keeps_that_size(site):
    job = site.run(RESTARTING, 0, 1, 2)
    restore(site)
    assert site.refusal(release(job, 16)) == "conflict"
    site.do(release(job))
    assert list(told(site, "waiting").sizes) == [24]


def test_a_resizable_job_keeps_its_range(site):
    job = site.submit(replace(RANGE, resizable=True))
    restore(site)
    assert site.refusal(release(job, 32)) == "conflict"
    site.do(release(job))
    assert list(told(site, "waiting").sizes) == [32, 24, 16]


def test_no_other_release_takes_a_size(site):
    site.do(commands.PutOnHold(job := site.submit(RANGE), "root"))
    assert (site.refusal(release(job, 16)), site.state_of(job)) == ("conflict", "held")


def test_each_element_may_have_had_its_own(site):
    array = site.submit(replace(RANGE, array="0-2"))
    restore(site)
    assert site.refusal(release(array)) == "conflict"
    site.do(release(f"{array}_1", 16), release(array, 24))
    assert [site.state.jobs[f"{array}_{index}"].accelerators for index in range(3)] == [24, 16, 24]
