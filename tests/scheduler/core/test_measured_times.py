"""Charges and dates are what the servers measured, whenever and however the scheduler hears it."""

import pytest
from msgspec.structs import fields, replace

from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.attempt import Attempt
from hocket.scheduler.core.state.costs import cost_of
from hocket.scheduler.history.summaries import bare
from tests.scheduler.core.driver import OK, START_S, Driver
from tests.scheduler.core.test_cpu_jobs import CLUSTER

TRAIN = JobSpec(("train",), 8)
GANG = replace(TRAIN, accelerators=16)
LOST = Exit("lost")
HOUR_S = 3600

# An hour in which the scheduler hears nothing from the server.
ABSENCES = {
    "the agent is away": lambda site: (site.do(commands.Detached(0, (0,))), site.wait(HOUR_S)),
    "the replicas stand still": lambda site: site.outage(HOUR_S),
    "the replicas restart": lambda site: site.outage(HOUR_S, is_missed=True),
}
absences = pytest.mark.parametrize("absence", ABSENCES.values(), ids=ABSENCES)


@pytest.fixture
def site():
    site = Driver(CLUSTER)
    site.state.ledger.fair_share.half_life_s = 1e12
    return site


def charged_s(site, job):
    """For each of 8 accelerators, once it is the only job to have ended. All books must agree."""
    paid_s = paid_by_its_user_s(site)
    assert site.state.jobs[job].totals.accelerator_s == 8 * paid_s
    return paid_s


def paid_by_its_user_s(site):
    site.wait(10)
    ledger = site.state.ledger
    booked_s = ledger.accounts["alice"].spent["default"].accelerator_s
    shared_s = sum(use.decayed_s for use in ledger.fair_share.uses.values())
    assert shared_s == pytest.approx(booked_s, abs=0.1)
    return booked_s / 8


def dates_s(site, job):
    record = site.state.jobs[job]
    return record.latest.started_s - START_S, record.finished_s - START_S


def report(site, task, server=0, **more):
    known = site.state.servers[server]
    status = Status(known.incarnation, known.incarnation, known.address, 9000, (task,))
    site.do(commands.Reported(server, 0, replace(status, **more)))


def test_an_attempt_has_few_fields():
    assert len(fields(Attempt)) < 35


@absences
@pytest.mark.parametrize("ran_s", [10, 3599])
def test_a_job_that_ends_unheard_has_its_own_charge_and_date(site, absence, ran_s):
    job = site.run(TRAIN, 0)
    absence(site)
    site.say(0, job, exit=OK, ran_s=ran_s, ended_ago_s=HOUR_S - ran_s)
    assert dates_s(site, job) == (0, ran_s) and charged_s(site, job) == ran_s


@absences
def test_the_time_for_which_its_report_was_held_counts(site, absence):
    job = site.run(TRAIN, 0)
    absence(site)
    report(site, TaskStatus(job, 1, OK, ran_s=10), age_s=HOUR_S - 10)
    assert dates_s(site, job) == (0, 10) and charged_s(site, job) == 10


def test_so_does_a_wait_that_nobody_counted(site):
    job = site.run(TRAIN, 0)
    site.outage(HOUR_S)
    site.say(0, job, exit=OK, ran_s=10)
    assert dates_s(site, job) == pytest.approx((0, 10), abs=0.01) and charged_s(site, job) == 10


@absences
@pytest.mark.parametrize("step_s", [-5 * HOUR_S, 5 * HOUR_S])
def test_after_a_step_of_the_clock_its_end_is_dated_by_the_new_one(site, absence, step_s):
    job = site.run(TRAIN, 0)
    site.clock_error_s += step_s
    site.wait(0)
    absence(site)
    site.say(0, job, exit=OK, ran_s=HOUR_S - 0.5, ended_ago_s=0.5)
    started_s, finished_s = dates_s(site, job)
    assert finished_s == pytest.approx(step_s + HOUR_S - 0.5, abs=0.5)
    assert finished_s - started_s >= charged_s(site, job) == HOUR_S - 0.5


@absences
def test_a_launch_that_waited_does_not_pay_for_that(site, absence):
    site.place(job := site.submit(TRAIN), 0)
    absence(site)
    site.say(0, job, ran_s=0.25)
    site.wait(7)
    site.say(0, job, exit=OK, ran_s=7.25)
    assert dates_s(site, job) == (HOUR_S - 0.25, HOUR_S + 7) and charged_s(site, job) == 7.25


def test_each_task_pays_for_its_own_time_and_the_last_gives_the_date(site):
    job = site.run(GANG, 0, 1)
    site.wait(100)
    site.say(0, job, exit=OK, ran_s=100)
    site.outage(HOUR_S, is_missed=True)
    site.say(1, job, exit=OK, ran_s=250, ended_ago_s=HOUR_S - 150)
    assert dates_s(site, job) == (0, 250) and charged_s(site, job) == 350


def test_a_cpu_job_shows_its_charge(site):
    job = site.submit(JobSpec(("count",), 0, cores=3))
    site.place(job, 0, slots=())
    site.wait(100)
    site.say(0, job, exit=OK, ran_s=60, ended_ago_s=39)
    spent = site.state.ledger.accounts["alice"].spent["default"]
    assert site.state.jobs[job].totals.core_s == spent.core_s == 180


def test_a_success_that_awaits_a_health_check_has_ended(site):
    job = site.run(TRAIN, 0)
    site.wait(10)
    site.say(0, job, success=OK, ran_s=10)
    site.wait(HOUR_S)
    site.fence(0)
    assert dates_s(site, job) == (0, 10) and charged_s(site, job) == 10


def test_a_gang_that_never_leaves_standby_pays_nothing(site):
    site.place(job := site.submit(GANG), 0, 1)
    site.wait(10)
    site.fence(1)
    assert site.state_of(job) == "queued" and charged_s(site, job) == 0


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize("proof", ["a fence", "an empty disk"])
@pytest.mark.parametrize(("limit_s", "paid_s"), [(None, 200), (100, 100 + TRAIN.grace_s)])
def test_a_task_with_no_record_pays_only_what_is_proven(site, is_missed, proof, limit_s, paid_s):
    job = site.run(replace(TRAIN, time_limit_s=limit_s), 0)
    tick(site, 200)
    site.outage(300, is_missed)
    site.wait(HOUR_S)
    assert cost_of(site.state, site.state.jobs[job]).accelerator_s == 8 * paid_s
    site.fence(0) if proof == "a fence" else site.report(0, boot="new", replaces="boot")
    assert dates_s(site, job)[1] == 200 + 300 + HOUR_S  # it may have run on behind a cut
    assert charged_s(site, job) == paid_s and bare(site.state.jobs[job]).charged_at_least


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize("ran_s", [10, 308])
def test_its_record_then_says_how_much_of_the_outage_it_ran(site, is_missed, ran_s):
    job = site.run(replace(TRAIN, restarts=1), 0)
    tick(site, 8)
    site.outage(300, is_missed)
    site.fence(0)
    report(site, TaskStatus(job, 1, LOST, ran_s=ran_s, ended_unseen=True), incarnation="new")
    assert charged_s(site, job) == ran_s and not bare(site.state.jobs[job]).charged_at_least


def test_it_pays_for_an_outage_that_it_has_reported_and_not_for_a_later_one(site):
    job = site.run(TRAIN, 0)
    site.outage(300, is_missed=True)
    site.say(0, job, ran_s=300)
    site.wait(8)
    site.do(commands.Detached(0, (0,)))
    site.outage(500, is_missed=True)
    site.fence(0)
    assert charged_s(site, job) == 308


@absences
@pytest.mark.parametrize("end", [LOST, OK])
def test_a_power_cut_leaves_a_record(site, absence, end):
    """A job may have succeeded, and its leftovers still have run."""
    job = site.run(TRAIN, 0)
    site.wait(100)
    absence(site)
    seen = TaskStatus(job, 1, end, ran_s=120, ended_ago_s=HOUR_S - 20, ended_unseen=True)
    report(site, seen, incarnation="new")
    assert dates_s(site, job)[1] == 121
    assert charged_s(site, job) == 120


def test_one_from_an_old_disk_does_not_date_the_end_before_the_server_was_last_heard(site):
    job = site.run(TRAIN, 0)
    site.wait(500)
    site.do(commands.Detached(0, (0,)))
    site.wait(100)
    seen = TaskStatus(job, 1, LOST, ran_s=20, ended_ago_s=580, ended_unseen=True)
    report(site, seen, incarnation="new")
    assert dates_s(site, job) == (0, 500)


def test_a_server_with_a_wrong_date_or_a_wild_count_is_believed_only_so_far(site):
    first, second = site.run(TRAIN, 0), site.run(TRAIN, 1)
    site.wait(100)
    site.say(0, first, exit=OK, ran_s=60, ended_ago_s=1e9)
    site.say(1, second, exit=OK, ran_s=1e9)
    assert dates_s(site, first) == (0, 60)
    assert site.state.jobs[second].totals.accelerator_s == 8 * (100 + 86_400)


def test_an_estimate_that_is_taken_back_takes_no_other_usage_with_it(site):
    site.state.ledger.fair_share.half_life_s = HOUR_S
    lost = site.run(TRAIN, 0)
    site.run(TRAIN, 1)
    site.do(commands.Detached(0, (0,)))
    for _ in range(600):
        site.wait(60)
    [use] = site.state.ledger.fair_share.uses.values()
    of_both_s = use.decayed_s
    site.say(0, lost, exit=OK, ran_s=1, ended_ago_s=10 * HOUR_S - 1)
    site.wait(5)
    assert use.decayed_s == pytest.approx(of_both_s / 2, rel=0.02)


def test_a_stop_costs_what_its_saves_took_however_late_that_is_heard(site):
    job = site.run(replace(GANG, stoppable=True, checkpoint="/run"), 0, 1)
    site.wait(100)
    site.requeue(job)
    site.outage(HOUR_S, is_missed=True)
    saved = replace(OK, save="in_time", checkpoint_changed=True)
    for server, ran_s in enumerate([110, 130]):
        site.say(server, job, exit=saved, ran_s=ran_s, ended_ago_s=HOUR_S + 100 - ran_s)
    [stop] = site.state.jobs[job].stops
    assert (stop.took_s, stop.accelerator_s) == (30, 8 * 40)


def test_a_task_that_was_listed_before_it_began_has_the_true_date_of_its_end(site):
    """An agent that registers lists the tasks that it is still starting, as behind an image."""
    site.place(job := site.submit(TRAIN), 0)
    site.say(0, job, starting=True)
    site.wait(100)
    site.say(0, job, exit=OK, ran_s=10)
    assert site.state.jobs[job].finished_s == START_S + 100 and charged_s(site, job) == 10


def tick(site, seconds):
    for _ in range(seconds):
        site.wait(1)


@pytest.mark.parametrize("is_found_silent", [False, True])
def test_a_reading_from_an_old_disk_does_not_undo_what_was_heard_since(site, is_found_silent):
    job = site.run(TRAIN, 0)
    tick(site, 100)
    if is_found_silent:
        site.do(commands.Detached(0, (0,)))
        tick(site, 50)
    seen = TaskStatus(job, 1, LOST, ran_s=20, ended_ago_s=80, ended_unseen=True)
    report(site, seen, incarnation="new")
    assert charged_s(site, job) == 100


def test_a_true_reading_stands_though_outages_in_a_row_put_off_the_silence(site):
    job = site.run(TRAIN, 0)
    tick(site, 100)
    for _ in range(3):
        site.wait(HOUR_S)
        tick(site, 5)
    site.outage(60)
    seen = TaskStatus(job, 1, LOST, ran_s=95, ended_ago_s=3 * HOUR_S + 80, ended_unseen=True)
    report(site, seen, incarnation="new")
    assert charged_s(site, job) == 95


def test_a_task_that_ran_on_behind_a_cut_pays_for_that_though_its_server_was_fenced(site):
    job = site.run(TRAIN, 0)
    site.wait(100)
    site.do(commands.Detached(0, (0,)))
    site.wait(200)
    site.fence(0)
    report(site, TaskStatus(job, 1, LOST, ran_s=290, ended_unseen=True), incarnation="new")
    assert paid_by_its_user_s(site) == 290
