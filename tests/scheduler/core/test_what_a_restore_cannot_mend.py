"""Rare losses that a restore still causes."""

from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_overruled_ends import RESTARTS, begin


@known_bug("its submission does not fit one status, so no server keeps it")
def test_a_forgotten_job_with_a_long_script_can_run_again():
    site, batch = Site(), Batch("#!/bin/sh\n" + "true\n" * 40_000, requeue=True)
    job, backup = begin(site, replace(RESTARTS, batch=batch), "absent", 0)
    site.end(job, Exit("lost"))
    assert site.state_of(job) == "queued"
    site.restore(backup)
    with the_bug():
        assert site.state_of(job) == "held"


@known_bug("the later backup has its job as finished, and a finished record never changes")
def test_a_released_run_outlives_the_restore_of_a_later_backup():
    site = Site()
    job, earlier = begin(site, RESTARTS, "waiting", 0)
    site.end(job)
    later = site.back_up()
    site.boot(0)
    site.restore(earlier)
    site.do(commands.Release(job, "admin"))
    site.launch(job, 1)
    assert site.alive
    site.restore(later)
    with the_bug():
        assert site.alive
