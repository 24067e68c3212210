"""A new time limit holds, or the answer says that it may not."""

import asyncio
import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.scheduler.api.time_limits import check_is_safe, once_taken
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_calendar import HOUR_S, SAVING, SHORT, limit
from tests.scheduler.core.test_evictions import SAVED
from tests.scheduler.core.test_sets import CRASH, SCRIPT, TOLD, running

KILLED = Exit("time_limit", 143)


@pytest.mark.parametrize(
    ("spec", "end", "ran_s", "state"),
    [
        (replace(SHORT, restarts=1), KILLED, 600, "queued"),
        (replace(SAVING, time_limit_s=600), replace(SAVED, cause="time_limit"), 600, "queued"),
        (replace(SHORT, restarts=1), KILLED, HOUR_S, "failed"),
        (SHORT, KILLED, 600, "failed"),
    ],
)
def test_a_job_that_missed_its_extension_runs_again_if_it_may(site, spec, end, ran_s, state):
    site.do(limit(job := site.run(spec, 0), HOUR_S))
    site.wait(2 * HOUR_S)
    site.report(0, job, replace(end, ran_s=ran_s))
    seen = site.state.jobs[job]
    assert (seen.state, seen.restarts_used) == (state, 0)
    assert seen.time_left_s >= HOUR_S - 600


@pytest.mark.parametrize(
    ("ran_s", "end", "state"),
    [(600, TOLD, "queued"), (600, OK, "succeeded"), (HOUR_S, OK, "succeeded")],
)
def test_so_does_a_script_whose_idle_server_left_at_the_old_limit(site, ran_s, end, state):
    spec = replace(SCRIPT, accelerators=16, time_limit_s=600, restarts=1)
    site.do(limit(job := site.run(spec, 0, 1), HOUR_S))
    site.wait(ran_s)
    site.report(1, job, replace(OK, ran_s=ran_s))
    assert site.state_of(job) == ("running" if ran_s == HOUR_S else "stopping")
    site.report(0, job, end)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == (state, 0)


@pytest.mark.parametrize("end", [TOLD, SAVED, OK, CRASH])
@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("spec", [SHORT, SAVING])
def test_no_script_waits_for_such_a_server(site, spec, restarts, end):
    spec = replace(spec, batch=SCRIPT.batch, accelerators=16, time_limit_s=600, restarts=restarts)
    site.do(limit(job := site.run(spec, 0, 1), HOUR_S))
    site.wait(600)
    site.report(1, job, replace(OK, ran_s=600))
    assert site.state_of(job) == "stopping"
    site.report(0, job, end)
    unfinished = "queued" if restarts or spec.stoppable else "failed"
    assert site.state_of(job) == ("succeeded" if end is OK else unfinished)


def test_the_answer_names_a_server_that_has_not_taken_the_limit(site):
    done = site.do(limit(job := site.run(replace(SHORT, accelerators=16), 0, 1), HOUR_S))
    for server, caveat in enumerate(["But server1 did not confirm that", ""]):
        site.say(server, job, limit_version=desired(site.state, server).launches[0].limit_version)
        answer = asyncio.run(once_taken(SimpleNamespace(state=site.state), [job], done, -math.inf))
        assert answer.message.removeprefix(done.message).partition(",")[0].strip() == caveat


@pytest.mark.parametrize("is_silent_first", [False, True])
@pytest.mark.parametrize("server", [0, 1])
def test_also_a_silent_one_of_any_part_whenever_it_fell_silent(server, is_silent_first):
    site = running(*[replace(SHORT, accelerators=8)] * 2)
    changes = [limit("1", HOUR_S), commands.Detached(0, (server,))]
    (done,) = filter(None, map(site.do, changes[:: -1 if is_silent_first else 1]))
    (launch,) = desired(site.state, 1 - server).launches
    site.say(1 - server, launch.job, limit_version=launch.limit_version)
    answer = asyncio.run(once_taken(SimpleNamespace(state=site.state), ["1", "2"], done, math.inf))
    assert f"But server{server} did not confirm that" in answer.message


@pytest.mark.parametrize("is_taken", [False, True])
def test_it_is_not_acknowledged_while_the_old_limit_could_end_the_job_for_good(site, is_taken):
    def code():
        try:
            check_is_safe(site.state, [job], done)
        except commands.Refused as refusal:
            return refusal.problem.code
        return "done"

    done = site.do(limit(job := site.run(SHORT, 0), HOUR_S))
    assert code() == "unknown"
    if is_taken:
        site.say(0, job, limit_version=desired(site.state, 0).launches[0].limit_version)
    else:
        site.wait(600)
        site.report(0, job, replace(KILLED, ran_s=600))
        assert site.state_of(job) == "failed"
    assert code() == ("done" if is_taken else "unknown")


@pytest.mark.parametrize(
    ("changes", "is_safe"),
    [
        ([2 * HOUR_S, HOUR_S], False),
        ([2 * HOUR_S, HOUR_S, 900], False),
        ([300, "taken", 500, 400], False),
        (["restore", 500], False),
        ([500], False),
        ([500, 400, "taken"], True),
        ([2 * HOUR_S, HOUR_S, "taken"], True),
    ],
)
def test_a_shorter_limit_is_in_doubt_too_until_its_server_has_it(site, changes, is_safe):
    job = site.run(SHORT, 0)
    for change in changes:
        if change == "taken":
            site.say(0, job, limit_version=desired(site.state, 0).launches[0].limit_version)
        elif change == "restore":
            site.do(commands.Restored(int(site.now_s)))
        else:
            done = site.do(limit(job, change))
    with nullcontext() if is_safe else pytest.raises(commands.Refused):
        check_is_safe(site.state, [job], done)


def test_a_job_on_standby_needs_no_confirmation(site):
    site.place(job := site.submit(SHORT), 0)
    done = site.do(limit(job, HOUR_S))
    assert asyncio.run(once_taken(SimpleNamespace(state=site.state), [job], done, math.inf)) == done
    check_is_safe(site.state, [job], done)


def test_a_late_launch_can_be_extended(site):
    site.place(job := site.submit(SHORT), 0)
    site.do(commands.Detached(0, (0,)))
    site.wait(600)
    site.report(0, job)
    assert site.refusal(limit(job, HOUR_S)) is None


@pytest.mark.parametrize("by_dates_s", [600, 9000, -9000])
def test_an_outage_counts_towards_the_limit_and_the_usage(site, by_dates_s):
    job = site.run(replace(SHORT, accelerators=16), 0, 1)
    site.clock_error_s = by_dates_s
    for server in 0, 1:
        site.say(server, job, ran_s=600)
    assert site.refusal(limit(job, HOUR_S)) == "conflict"
    for server in 0, 1:
        site.report(server, job, OK)
    site.wait(5)
    ledger = site.state.ledger
    assert ledger.accounts["alice"].spent["default"].accelerator_s == 16 * 600
    assert [use.decayed_s for use in ledger.fair_share.uses.values()] == [16 * 600]


def test_a_restored_job_is_sent_even_the_limit_that_the_backup_has(site):
    job = site.run(SHORT, 0)
    site.do(commands.Restored(int(site.now_s)), limit(job, SHORT.time_limit_s))
    assert desired(site.state, 0).launches[0].limit_version >= site.state.ledger.first_version
