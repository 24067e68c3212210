"""What it costs a CPU job that its server runs out of memory."""

import pytest

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Release
from tests.scheduler.core.test_restores import restore
from tests.scheduler.core.test_true_answers import why


@pytest.mark.parametrize(("limit_gib", "used", "avoided"), [(0.0, 0, (0,)), (0.5, 1, ())])
def test_a_cpu_job_uses_a_restart_only_for_its_own_lack_of_memory(site, limit_gib, used, avoided):
    job = site.submit(JobSpec(("prepare",), accelerators=0, restarts=2))
    site.place(job, 0, slots=())
    site.report(0, job, Exit("exited", 137, out_of_memory_gib=limit_gib))
    seen = site.state.jobs[job]
    assert (seen.state, seen.restarts_used, seen.backoff.avoid) == ("queued", used, avoided)
    assert seen.backoff.until_s


def test_one_that_is_handed_back_for_memory_waits_and_avoids_that_server(site):
    job = site.submit(JobSpec(("prepare",), accelerators=0))
    site.place(job, 0, slots=())
    site.report(0, job, Exit("unstarted", crowded=True))
    seen = site.state.jobs[job]
    assert (seen.state, seen.backoff.avoid) == ("queued", (0,))
    assert seen.backoff.until_s


def test_a_released_one_that_is_handed_back_is_not_said_to_have_failed(site):
    job = site.submit(JobSpec(("prepare",), accelerators=0))
    restore(site)
    site.do(Release(job, "admin"))
    site.place(job, 0, slots=())
    attempt = site.state.jobs[job].attempt
    site.report(0, job, Exit("unstarted", crowded=True), boot="again", attempt=attempt)
    assert "could not be started" in why(site, job)
