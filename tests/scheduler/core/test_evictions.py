"""A job that must leave for a training or the calendar loses no more than it has to."""

import pytest
from msgspec.structs import replace

from hocket.model.job import LOAN_S
from hocket.model.messages import Exit
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_calendar import ENDLESS, keep_up, maintenance
from tests.scheduler.core.test_cpu_jobs import CLUSTER, cpu, start, training

TOLD = Exit("exited", 0, cut_short="told")
SAVED = replace(OK, save="in_time", checkpoint_changed=True)


@pytest.fixture
def site():
    return Driver(CLUSTER)


def by_a_training(site, **fields):
    job = start(site, cpu(96, restarts=1, **fields), 0)
    site.place(site.submit(training()), 0)
    return job


def by_the_calendar(site, **fields):
    site.do(maintenance(2 * LOAN_S))
    job = site.run(replace(ENDLESS, restarts=1, **fields), 0)
    keep_up(site, 2 * LOAN_S)
    return job


@pytest.mark.parametrize("evicted", [by_a_training, by_the_calendar])
@pytest.mark.parametrize(("end", "state"), [(OK, "succeeded"), (TOLD, "queued")])
def test_it_runs_again_at_once_unless_it_had_finished(site, evicted, end, state):
    job = evicted(site)
    assert site.state_of(job) == "stopping"
    site.report(0, job, end)
    seen = site.state.jobs[job]
    assert (seen.state, seen.restarts_used, seen.backoff.until_s) == (state, 0, 0)


@pytest.mark.parametrize("evicted", [by_a_training, by_the_calendar])
def test_a_stoppable_job_has_its_save_limit(site, evicted):
    job = evicted(site, stoppable=True)
    assert desired(site.state, 0).launches[0].save
    site.report(0, job, SAVED)
    assert (site.state_of(job), len(site.state.jobs[job].stops)) == ("queued", 1)


def test_so_it_has_if_it_was_already_saving(site):
    job = start(site, cpu(96, stoppable=True, checkpoint="/run", restarts=1), 0)
    site.do(commands.Requeue(job, "alice"))
    site.place(site.submit(training()), 0)
    assert desired(site.state, 0).launches[0].save
    site.report(0, job, SAVED)
    assert [stop.outcome for stop in site.state.jobs[job].stops] == ["saved"]


def test_a_job_that_had_reached_its_time_limit_gets_no_new_one(site):
    site.report(0, job := by_a_training(site, time_limit_s=60), Exit("time_limit", 143))
    assert site.state_of(job) == "failed"


@pytest.mark.parametrize(("end", "left_s"), [(SAVED, 900), (replace(TOLD, save="failed"), 3600)])
def test_a_job_that_could_not_decline_gets_a_new_limit_unless_it_saved(site, end, left_s):
    job = start(site, cpu(96, stoppable=True, checkpoint="/run", restarts=1, time_limit_s=3600), 0)
    site.wait(3000)
    site.place(site.submit(training()), 0)
    site.report(0, job, end)
    assert (site.state_of(job), site.state.jobs[job].time_left_s) == ("queued", left_s)
