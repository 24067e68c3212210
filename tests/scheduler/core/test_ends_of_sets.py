"""A set ends as one, and a part that only serves steps lasts as long as its script."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, queue_dates
from tests.scheduler.core.driver import OK, WHOLE, Driver
from tests.scheduler.core.test_sets import (
    CRASH,
    ONE,
    SCRIPT,
    TOLD,
    place,
    running,
    states,
    submission,
)

OUT_OF_TIME = Exit("time_limit")
HOUR, MINUTE = (replace(SCRIPT, time_limit_s=it) for it in (3600.0, 60.0))


def store(site):
    link = replace(site.state.ledger.history.head.link, serial=history.last_serial(site.state))
    site.do(commands.Stored(link))


def listed(site):
    """The parts of which the script is told. With none, it keeps the list that it has."""
    (launch,) = desired(site.state, 0).launches
    return [part.index for part in launch.parts]


@pytest.mark.parametrize("is_of_the_set", [False, True])
def test_one_command_cancels_several_parts_and_says_whether_it_meant_the_set(is_of_the_set):
    site = running(ONE, ONE, ONE)
    site.report(0, "1", OK)
    site.do(commands.Cancel("1", "alice", None, ("2", "3"), is_of_the_set))
    marks = [(it.cancelled, it.backoff.cancelled_with_its_set) for it in site.state.jobs.values()]
    assert marks == [(False, False), *[(True, is_of_the_set)] * 2]


@pytest.mark.parametrize("is_first_gone", [False, True])
@pytest.mark.parametrize("asked", [(JobUpdate(time_limit_s=90.0), None), (JobUpdate(), 30.0)])
def test_its_number_reaches_its_parts_though_the_first_is_in_the_history(is_first_gone, asked):
    site = running(*[replace(ONE, time_limit_s=60.0)] * 3)
    site.report(0, "1", OK)
    if is_first_gone:
        store(site)
    assert ("1" not in site.state.jobs) == is_first_gone
    site.do(commands.Update("1", "admin", asked[0], longer_by_s=asked[1]))
    assert [site.state.jobs[it].spec.time_limit_s for it in "23"] == [90.0] * 2


def test_a_name_takes_no_other_change_away_from_the_later_parts():
    (site := Driver()).do(submission(ONE, ONE))
    update = commands.Update("1", "alice", JobUpdate(time_limit_s=90.0, name="new"))
    assert site.refusal(update) == "conflict"
    assert not site.refusal(replace(update, is_of_one_part=True))
    assert not site.refusal(replace(update, change=JobUpdate(name="newer")))


def test_a_release_says_that_another_part_is_still_held():
    (site := Driver()).submit(ONE)
    site.do(submission(replace(ONE, dependency="afterok:1"), ONE, key="set"))
    site.do(commands.PutOnHold("3", "alice"))
    assert "but 2+0 is held" in site.do(commands.Release("2", "alice", by_user=True)).message


def test_a_release_by_its_number_reaches_them_too():
    site = running(*[replace(ONE, restarts=1)] * 2)
    site.report(0, "1", OK)
    site.report(1, "2", CRASH)
    site.do(commands.PutOnHold("2", "alice"))
    store(site)
    site.do(commands.Release("1", "alice", by_user=True))
    assert states(site) == ["queued"]


@pytest.mark.parametrize("limit", [HOUR, MINUTE])
@pytest.mark.parametrize("is_script_first", [False, True])
def test_a_part_that_ran_out_of_time_returns_with_its_script(limit, is_script_first):
    site = running(HOUR, limit)
    ends = [(1, "2", OUT_OF_TIME), (0, "1", replace(OUT_OF_TIME, requeue=True))]
    for end in ends[:: -1 if is_script_first else 1]:
        site.report(*end)
    site.wait(600)
    assert states(site) == ["queued"] * 2
    place(site, (0,), (1,))
    assert states(site) == ["starting"] * 2


@pytest.mark.parametrize(("end", "state"), [(OK, "succeeded"), (CRASH, "failed")])
def test_or_else_gives_up_its_servers_and_fails_as_the_script_ends(end, state):
    site = running(HOUR, MINUTE)
    site.wait(60)
    site.report(1, "2", OUT_OF_TIME)
    assert states(site) == ["running", "held"] and not site.busy_slots[1]
    site.wait(600)
    site.report(0, "1", end)
    script, part = site.state.jobs.values()
    assert states(site) == [state, "failed"] and part.stop_cause == "time_limit"
    assert part.finished_s < script.finished_s - 500


def test_it_is_then_shown_with_its_run_and_not_as_having_waited():
    (site := Driver()).do(submission(HOUR, replace(MINUTE, accelerators=16)))
    place(site, (0,), (1, 2))
    for _ in "standing by", "begun":
        site.ready("1", 0)
        site.ready("2", 1, 2)
    for after_s, server, job in (60, 1, "2"), (2, 2, "2"), (5, 0, "1"):
        site.wait(after_s)
        site.report(server, job, OUT_OF_TIME)
    assert site.state_of("2") == "failed" and not queue_dates.requeued_s(site.state.jobs["2"])


def test_the_script_is_told_only_of_a_part_that_it_is_to_outlive():
    site = running(HOUR, MINUTE, HOUR, HOUR)
    site.report(1, "2", OUT_OF_TIME)
    assert listed(site) == [0, 2, 3]
    site.wait(3560)  # the script began a little later, so it can still be extended
    site.report(2, "3", OUT_OF_TIME)
    assert listed(site) == []
    site.do(commands.Update("1", "admin", JobUpdate(time_limit_s=7200.0), is_of_one_part=True))
    assert listed(site) == [0, 3]
    site.do(commands.Cancel("1", "alice"))
    site.report(3, "4", TOLD)
    assert listed(site) == []


def test_so_it_is_of_one_that_missed_an_extension_or_was_given_it_too_late():
    site = running(MINUTE, MINUTE, MINUTE)
    site.do(commands.Update("1", "admin", JobUpdate(time_limit_s=3600.0)))
    site.wait(60)
    site.report(1, "2", OUT_OF_TIME)
    assert listed(site) == [0, 2]


def _anything(site, random):
    """One event, for one part of a set of three. Each part keeps to the server of its index."""
    server = random.randrange(3)
    job = site.state.jobs[name := str(server + 1)]
    report = partial(site.report, server, name, attempt=job.attempt)
    going_on = [it for it in site.state.jobs.values() if not (it.is_finished or it.cancelled)]
    if going_on and all(it.state == "queued" for it in going_on):
        site.wait(600)
        starts = [
            Start(it.id, Placement((int(it.id) - 1,), WHOLE), Plan(), None) for it in going_on
        ]
        site.decide(replace(starts[0], others=tuple(starts[1:])))
    elif random.random() < 0.15:
        change = commands.Update(name, "admin", JobUpdate(time_limit_s=7200.0), is_of_one_part=True)
        kinds = commands.Cancel, commands.Requeue, commands.PutOnHold, *[commands.Release] * 2
        site.do(random.choice([change, *(kind(name, "admin") for kind in kinds)]))
    elif job.state == "stopping":
        report(Exit("unstarted") if job.latest.standby else TOLD)
    elif job.state == "starting":
        site.ready(name, server) if job.latest.standby else report()
    elif job.state == "running" and random.random() < 0.4:
        requeued = replace(OUT_OF_TIME, requeue=True)
        ends = [OUT_OF_TIME] * 4 if server else [OK, OUT_OF_TIME, requeued, requeued]
        report(random.choice([*ends, CRASH]))


def test_in_any_order_a_script_runs_with_all_its_parts_and_none_outlasts_it():
    returns = 0
    for random in map(Random, range(150)):
        site = running(*(replace(random.choice([HOUR, MINUTE]), restarts=1) for _ in range(3)))
        for _ in range(60):
            was_held = "held" in states(site)
            _anything(site, random)
            script, *others = site.state.jobs.values()
            if script.is_finished:
                assert all(it.is_finished or it.state == "stopping" for it in others)
            elif not (script.cancelled or script.set_end):
                assert all(it.cancelled or not it.is_finished for it in others)
            if script.state == "queued":
                assert all(it.holds for it in others if it.state == "held")
                returns += was_held and "held" not in states(site)
    assert returns > 10
