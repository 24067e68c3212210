"""The dates of a job's waits are true after it has run, and after a restore."""

import pytest
from msgspec.structs import replace

from hocket.cli.jobs import time_taken
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import commands
from hocket.slurm import job_words
from tests.scheduler.core.driver import START_S
from tests.scheduler.core.real_agents import Site

AGAIN = JobSpec(("train",), 8, restarts=1)


def shown(site, job):
    return summary(site.state, site.state.jobs[job], with_nodes=True)


def after_a_run_of_a_minute(site):
    job = site.start(AGAIN, 0)
    site.wait(60)
    site.end(job, Exit("exited", 1))
    site.wait(600)
    return job


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_later_run_is_eligible_from_the_end_of_the_one_before(is_restored):
    site = Site()
    backup, job = site.back_up(), after_a_run_of_a_minute(site)
    assert job_words.eligible_s(shown(site, job)) == START_S + 60
    site.launch(job, 1)
    site.wait(30)
    site.end(job)
    site.wait(100)
    if is_restored:
        site.restore(backup)
    job = shown(site, job)
    assert job_words.eligible_s(job) == START_S + 60 and job_words.ran_s(job) == 30


def test_a_wait_that_a_cancellation_ends_is_no_running_time():
    site = Site()
    site.do(commands.Cancel(job := after_a_run_of_a_minute(site), "alice"))
    job = shown(site, job)
    assert (job_words.started_s(job), job_words.ran_s(job), job.nodes) == (None, 0, "")
    assert time_taken(job) == time_taken(replace(job, finished_s=START_S + 60, requeued_s=None))


def test_an_array_that_comes_back_has_the_dates_of_its_elements():
    site = Site()
    backup, array = site.back_up(), site.start(JobSpec(("train",), 8, array="0-1"))
    for index in 1, 0:
        site.wait(10)
        site.launch(f"{array}_{index}", index)
        site.wait(10)
        site.end(f"{array}_{index}")
    site.wait(100)
    site.restore(backup)
    whole = shown(site, array)
    assert (whole.started_s - START_S, whole.finished_s - START_S) == (10, 40)
    assert job_words.eligible_s(shown(site, f"{array}_0")) == START_S
