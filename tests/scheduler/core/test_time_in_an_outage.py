"""The uptime stands still while all replicas are down, but time limits and the calendar go on."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.commands import Detached, Entry
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_calendar import maintenance

TRAIN = JobSpec(("train",), 8, time_limit_s=10_000)
SAVED = replace(OK, save="in_time", checkpoint_changed=True, ran_s=6000)


@pytest.mark.parametrize(("seconds", "is_called_off"), [(1000, False), (20_010, True)])
def test_a_launch_that_is_now_too_late_is_called_off_in_the_first_entry(
    site, seconds, is_called_off
):
    site.do(maintenance(20_000))
    site.place(site.submit(TRAIN), 0)
    site.outage(seconds, is_missed=True)
    [launch] = desired(site.state, 0).launches
    assert launch.stop == is_called_off and not launch.must_end


@known_bug("a clock that is set right looks like an outage that the uptime has missed")
def test_a_launch_is_not_late_because_the_slow_clock_that_placed_it_is_set_right(site):
    site.do(maintenance(20_000))
    site.place(site.submit(TRAIN), 0)
    site.clock_error_s += 15_000
    site.wait(1)
    [launch] = desired(site.state, 0).launches
    with the_bug():
        assert not launch.stop


def test_but_not_because_the_leader_s_clock_has_jumped_ahead_of_another(site):
    site.do(maintenance(20_000))
    site.place(site.submit(TRAIN), 0)
    position, date_s = site.state.ledger.position + 1, site.now_s + 20_010
    apply(site.state, Entry(site.epoch, position, 0, date_s, (), site.now_s, (-20_010.0,)))
    [launch] = desired(site.state, 0).launches
    assert not launch.stop


@pytest.mark.parametrize("end", [SAVED, Exit("lost")])
def test_it_counts_towards_a_limit_that_runs_on_in_the_next_attempt(site, end):
    job = site.run(replace(TRAIN, stoppable=True, checkpoint="/run", save_limit_s=10), 0)
    site.outage(6000, is_missed=True)
    site.say(0, job, ran_s=6000)
    if end.save:
        site.requeue(job)
    site.report(0, job, end)
    assert (site.state_of(job), site.state.jobs[job].time_left_s) == ("queued", 4010)


@pytest.mark.parametrize("when", ["silent", "fenced", "saving"])
def test_but_not_once_the_attempt_has_halted(site, when):
    spec = replace(TRAIN, accelerators=16, stoppable=True, checkpoint="/run", save_limit_s=10)
    job, end = site.run(spec, 0, 1), Exit("exited", 143, cut_short="told")
    site.outage(1000, is_missed=True)
    for server in 0, 1:
        site.say(server, job, ran_s=1000)
    if when == "saving":
        site.requeue(job)
        end = Exit("exited", 0, save="in_time", checkpoint_changed=True, ran_s=1000)
        site.say(1, job, exit=end)
    else:
        site.fence(1) if when == "fenced" else site.do(Detached(0, (1,)))
    site.wait(1)
    site.outage(5000, is_missed=True)
    site.say(0, job, ran_s=6001, exit=end)
    if when == "silent":
        site.fence(1)
    assert (site.state_of(job), site.state.jobs[job].time_left_s) == ("queued", 9010)


@pytest.mark.parametrize("had_begun", [True, False])
def test_the_calendar_counts_it_unless_the_job_still_awaited_a_server(site, had_begun):
    site.place(job := site.submit(replace(TRAIN, accelerators=16)), 0, 1)
    for server in range(1 + had_begun):
        site.report(server, job)
    site.outage(6000, is_missed=True)
    site.say(1, job, ran_s=6000 * had_begun)
    site.say(0, job, ran_s=6000)
    site.do(maintenance(12_000))
    assert in_the_way(site.state, site.state.ledger.calendar[0]) == [job] * (not had_begun)
