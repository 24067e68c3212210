"""A task that was lost with no record pays for all the time for which anything saw it run."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit, Status, TaskStatus
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_measured_times import (
    GANG,
    LOST,
    TRAIN,
    charged_s,
    paid_by_its_user_s,
    site,
)

__all__ = ["site"]

AGAIN = replace(TRAIN, restarts=3)


def fenced(site, spec=AGAIN, *others):
    """Server 0 falls silent after 100 s, and is fenced after 300."""
    job = site.run(spec, 0, *others)
    site.wait(100)
    site.do(commands.Detached(0, (0,)))
    site.wait(200)
    site.fence(0)
    return job


def come_back(site, job, ran_s, boot="new", end=LOST, server=0):
    known, seen = site.state.servers[server], TaskStatus(job, 1, end, ran_s=ran_s)
    status = Status(boot, known.incarnation, known.address, 9000, (seen,))
    site.do(commands.Reported(server, 0, status))


@pytest.mark.parametrize("end", [LOST, OK, None])
@pytest.mark.parametrize(("ran_s", "paid_s"), [(290, 290), (20, 100), (1e9, 300 + 86_400)])
def test_its_record_is_booked_when_its_server_comes_back_and_lowers_nothing(
    site, end, ran_s, paid_s
):
    job = fenced(site)
    assert charged_s(site, job) == 100
    come_back(site, job, ran_s, end=end)
    assert charged_s(site, job) == paid_s


def test_a_record_that_is_told_twice_is_booked_once(site):
    job = fenced(site)
    for boot in "new", "newer":
        come_back(site, job, 290, boot)
    assert charged_s(site, job) == 290


def test_it_is_booked_beside_a_later_attempt(site):
    job = fenced(site)
    site.wait(60)
    site.place(job, 1)
    site.say(1, job, ran_s=0.0)
    site.wait(5)
    come_back(site, job, 290)
    site.say(1, job, exit=OK, ran_s=5)
    assert site.state_of(job) == "succeeded" and charged_s(site, job) == 295


def test_only_the_server_that_ran_it_is_believed(site):
    come_back(site, job := fenced(site), 290, server=1)
    assert charged_s(site, job) == 100


def test_it_counts_while_the_other_tasks_are_still_ending(site):
    come_back(site, job := fenced(site, GANG, 1), 290)
    site.say(1, job, exit=Exit("exited", 143), ran_s=300)
    assert site.state_of(job) == "failed" and charged_s(site, job) == 590


def test_a_finished_job_stays_as_it_is_and_its_user_pays_the_rest_once(site):
    job = fenced(site, TRAIN)
    before = site.state.jobs[job]
    for boot in "new", "newer":
        come_back(site, job, 290, boot)
    assert site.state.jobs[job] == before and before.totals.accelerator_s == 8 * 100
    assert paid_by_its_user_s(site) == 290 and not before.totals.unrecorded


@pytest.mark.parametrize(("seen_s", "paid_s"), [(280, 280), (20, 100), (1e6, 300)])
def test_it_pays_until_a_neighbour_last_saw_it(site, seen_s, paid_s):
    job = fenced(site, GANG, 1)
    end = Exit("exited", 143, last_seen=((0, 5000.0 + seen_s),), began_s=5000.0)
    site.say(1, job, exit=end, ran_s=300)
    assert site.state_of(job) == "failed" and charged_s(site, job) == 300 + paid_s


def test_a_neighbour_that_began_sooner_adds_nothing_for_that(site):
    site.place(job := site.submit(GANG), 0, 1)
    site.say(1, job, ran_s=0.0)
    site.wait(50)
    site.say(0, job, ran_s=0.0)
    site.do(commands.Detached(0, (0,)))
    site.wait(250)
    end = Exit("exited", 1, last_seen=((0, 5280.0),), began_s=5000.0)
    site.say(1, job, exit=end, ran_s=300)
    site.fence(0)
    assert charged_s(site, job) == 300 + 230
