"""Which jobs the calendar asks to save, which it ends, and which it only names."""

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.calendar_api import ReservationChange
from hocket.model.job import LOAN_S
from hocket.scheduler.api.calendar import explain
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, START_S
from tests.scheduler.core.test_calendar import (
    ENDLESS,
    HOUR_S,
    SAVING,
    keep_up,
    maintenance,
    paper,
    starts,
)
from tests.scheduler.core.test_forgotten_sizes import release, restore

BORROWER = replace(ENDLESS, restarts=1)


def named(site):
    return in_the_way(site.state, site.state.ledger.calendar[0])


def decline(site, job):
    number = site.state.jobs[job].latest.proposal.number
    site.say(0, job, answered_stop=number, declined="it is still starting")


def test_a_job_that_was_let_in_since_it_can_save_stays_and_is_named_if_it_objects(site):
    site.do(maintenance())
    job = site.run(replace(SAVING, restarts=1), 0)
    site.say(0, job, objection="its save raises")
    assert site.state.jobs[job].latest.rows.objecting
    keep_up(site, HOUR_S)
    assert site.state_of(job) == "running"
    assert list(in_the_way(site.state, site.state.ledger.calendar[0])) == [job]


def test_a_job_that_has_declined_is_asked_a_few_more_times_until_the_entry_begins(site):
    site.do(commands.Requeue(job := site.run(SAVING, 0), "alice"))
    decline(site, job)
    site.do(maintenance(400))
    asked_s = []
    for at_s in range(5, 1000, 5):
        keep_up(site, 5)
        if site.state.asked_to_stop:
            asked_s.append(at_s)
            decline(site, job)
    assert asked_s[0] <= 400 - SAVING.save_limit_s and 3 <= len(asked_s) <= 7
    assert named(site) == [job]


def test_a_job_with_a_finished_task_cannot_save_and_is_named(site):
    site.report(0, job := site.run(replace(SAVING, accelerators=16), 0, 1), OK)
    assert f"not be stopped: {job}." in site.do(maintenance()).message
    assert "will not stop it" in " ".join(explain(site.state, site.state.jobs[job]))


def test_one_on_loan_is_ended_though_a_task_has_finished(site):
    site.do(maintenance(2 * LOAN_S))
    site.report(0, job := site.run(replace(BORROWER, accelerators=16), 0, 1), OK)
    keep_up(site, 2 * LOAN_S - 30)
    assert site.state_of(job) == "stopping"


def test_a_stopping_job_is_named_if_its_grace_is_long_or_its_server_silent(site):
    specs = ENDLESS, replace(ENDLESS, grace_s=HOUR_S), ENDLESS
    jobs = [site.run(spec, server) for server, spec in enumerate(specs)]
    site.do(commands.Detached(0, (2,)), *(commands.Cancel(job, "alice") for job in jobs))
    site.do(maintenance(600))
    assert named(site) == jobs[1:]


def test_no_loan_goes_to_a_script_that_may_not_be_requeued(site):
    site.do(maintenance(2 * LOAN_S))
    assert not starts(site, replace(BORROWER, batch=Batch("true", requeue=False)), 0)


def test_nor_to_a_job_that_was_released_for_one_run(site):
    job = site.submit(BORROWER)
    restore(site)
    site.do(maintenance(2 * LOAN_S), release(job))
    site.place(job, 0)
    assert site.state_of(job) == "queued"


@pytest.mark.parametrize(
    "change",
    [
        commands.Unreserve("tuesday"),
        commands.ChangeReservation("tuesday", ReservationChange(servers="server3")),
        commands.ChangeReservation("tuesday", ReservationChange(START_S + 30 * LOAN_S)),
    ],
)
def test_a_loan_goes_with_its_entry(site, change):
    site.do(maintenance(2 * LOAN_S))
    job = site.run(BORROWER, 0)
    site.do(change)
    keep_up(site, 20 * LOAN_S)
    assert f"not be stopped: {job}." in site.do(paper()).message
    keep_up(site, 10)
    assert site.state_of(job) == "running"


def test_a_job_that_can_save_may_decline_though_an_earlier_release_gave_it_a_loan(site):
    site.do(maintenance())
    job = site.run(replace(SAVING, restarts=1), 0)
    site.state.put_job(site.state.jobs[job].with_attempt(leaves_by_s=START_S + HOUR_S))
    keep_up(site, HOUR_S - 300)
    decline(site, job)
    keep_up(site, 300)
    assert (site.state_of(job), named(site)) == ("running", [job])


def test_a_job_is_not_named_for_a_server_that_it_has_left(site):
    site.report(0, site.run(replace(SAVING, accelerators=16), 0, 1), OK)
    site.do(maintenance(servers="server0"))
    assert not named(site)
