"""What a fault of the hardware costs a job, and which attempts keep their servers."""

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import FAILED_CHECK, NOT_CHECKED_YET, Exit
from hocket.model.planning import RoomKept
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import hardware, rooms
from hocket.scheduler.core.attempts.lifecycle import LITTLE_TIME_S
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.leaving import is_sure_to_save

ONCE = JobSpec(("train",), 16)
RESTARTS = replace(ONCE, restarts=2)
SAVES = replace(ONCE, stoppable=True, checkpoint="/run", time_limit_s=10_000)
CRASH, KILLED = Exit("exited", 1, rank=0), Exit("exited", 143, cut_short="told")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)


def say_to_all(site, job, **news):
    for server in site.state.jobs[job].placement.servers:
        site.say(server, job, **news)


def again(site, job, *servers, looped=True):
    site.wait(max(0.0, site.state.jobs[job].backoff.until_s - site.now_s))
    site.place(job, *servers)
    say_to_all(site, job, looped=looped)


def looping(site, spec):
    again(site, job := site.submit(spec), 1, 0)
    return job


def end(site, job, first, problem=""):
    """The first server's task ends so, and the other's is then killed."""
    record = site.state.jobs[job]
    one, other = record.placement.servers
    site.report(one, job, first, attempt=record.attempt, problem=problem)
    site.say(other, job, exit=KILLED)
    return site.state.jobs[job]


@pytest.mark.parametrize("spec", [ONCE, RESTARTS, SAVES, replace(SAVES, requeue_at_limit=True)])
@pytest.mark.parametrize("how", ["fenced", "rebooted", "unhealthy"])
def test_a_fault_uses_no_restart_of_a_job_that_may_run_again(site, spec, how):
    job = looping(site, spec)
    if how == "fenced":
        site.fence(1)
    elif how == "rebooted":
        site.report(1, boot="new", replaces="boot")
    else:
        site.report(1, job, CRASH, problem=FAILED_CHECK + "a GPU is lost")
    site.say(0, job, exit=KILLED)
    record = site.state.jobs[job]
    expected = ("failed", ()) if spec is ONCE else ("queued", (1, 0))
    assert (record.state, record.room, record.restarts_used) == (*expected, 0)


@pytest.mark.parametrize("problem", ["", NOT_CHECKED_YET, "its disk is full"])
@pytest.mark.parametrize(("spec", "fate"), [(RESTARTS, ("queued", 1)), (SAVES, ("failed", 0))])
def test_a_job_s_own_crash_is_not_excused(site, problem, spec, fate):
    record = end(site, looping(site, spec), CRASH, problem)
    assert (record.state, record.restarts_used) == fate


@pytest.mark.parametrize(("lasts_s", "state"), [(700, "failed"), (50_000, "queued")])
def test_a_job_that_keeps_breaking_its_servers_is_not_excused_for_ever(site, lasts_s, state):
    job = site.submit(replace(SAVES, time_limit_s=None))
    for _ in range(hardware.MOST_SOON + 1):
        again(site, job, 1, 0)
        site.wait(lasts_s)
        end(site, job, CRASH, FAILED_CHECK + "a GPU is lost")
        site.report(1)
    assert (site.state_of(job), site.state.jobs[job].attempt) == (state, hardware.MOST_SOON + 1)


@pytest.mark.parametrize("restarts", [0, 3])
def test_a_limit_runs_on_across_a_fault_and_only_a_restart_renews_it_once(site, restarts):
    job = looping(site, replace(SAVES, restarts=restarts))
    site.wait(6000)
    assert end(site, job, Exit("lost")).time_left_s == 4000 + SAVES.save_limit_s
    while site.state_of(job) == "queued":
        again(site, job, 2, 3)
        site.wait(site.state.jobs[job].time_left_s)
        say_to_all(site, job, exit=replace(SAVED, cause="time_limit"))
    record, renewals = site.state.jobs[job], min(restarts, 1)
    assert (record.state, record.attempt, record.restarts_used) == (
        "failed",
        2 + renewals,
        renewals,
    )


@pytest.mark.parametrize(
    ("spec", "limit_s", "left_s"),
    [(RESTARTS, 10_000, 10_000), (SAVES, 10_000, LITTLE_TIME_S), (SAVES, 1000, 1000)],
)
def test_a_fault_just_before_the_limit_leaves_time_to_load(site, spec, limit_s, left_s):
    job = looping(site, replace(spec, time_limit_s=limit_s))
    site.wait(limit_s - 10)
    assert end(site, job, Exit("lost")).time_left_s == left_s


@pytest.mark.parametrize(("spec", "fate"), [(RESTARTS, ("queued", 1)), (SAVES, ("failed", 0))])
def test_a_script_that_forbids_requeues_gets_no_free_restart(site, spec, fate):
    job = looping(site, replace(spec, batch=Batch("#!/bin/sh", requeue=False)))
    record = end(site, job, Exit("lost"))
    assert (record.state, record.restarts_used) == fate


def test_a_job_that_outgrew_its_memory_is_not_excused_by_a_failed_check(site):
    outgrown = replace(CRASH, out_of_memory_gib=64.0)
    assert end(site, looping(site, SAVES), outgrown, FAILED_CHECK + "swapping").state == "failed"


@pytest.mark.parametrize("spec", [RESTARTS, SAVES])
def test_a_release_after_a_restore_allows_one_run_whatever_the_hardware_does(site, spec):
    job = site.submit(spec)
    site.do(commands.Restored(int(site.now_s)))
    for server in range(4):
        site.report(server, replaces=site.state.servers[server].incarnation)
    assert site.refusal(commands.Release(job, "admin")) is None
    again(site, job, 1, 0)
    assert end(site, job, Exit("lost")).state == "failed"


@pytest.mark.parametrize("first", ["cancellation", "fault"])
def test_a_cancellation_beside_a_fault_is_final(site, first):
    job = looping(site, SAVES)
    steps = [lambda: site.do(commands.Cancel(job, "alice")), lambda: site.fence(1)]
    for step in steps if first == "cancellation" else reversed(steps):
        step()
    site.say(0, job, exit=KILLED)
    assert (site.state_of(job), site.state.jobs[job].room) == ("cancelled", ())


def test_a_job_that_keeps_crashing_soon_idles_its_servers_for_about_a_minute(site):
    job, idle_s = looping(site, replace(RESTARTS, restarts=100)), 0.0
    for _ in range(20):
        record = end(site, job, CRASH)
        idle_s += bool(record.room) * record.backoff.wait_s
        again(site, job, 1, 0)
    assert 30 < idle_s < 90


@pytest.mark.parametrize(("problem", "outcome"), [("", "failed"), (FAILED_CHECK + "ECC", "lost")])
def test_a_fault_during_a_save_is_not_held_against_the_recipe(site, problem, outcome):
    job = looping(site, SAVES)
    site.requeue(job)
    record = end(site, job, Exit("exited", 1, save="failed"), problem)
    assert record.stops[-1].outcome == outcome
    assert is_sure_to_save(site.state.ledger, record) == bool(problem)


def test_a_crash_is_tried_again_in_place_once(site):
    job = looping(site, RESTARTS)
    record = end(site, job, CRASH)
    assert (record.room, record.backoff.avoid) == ((1, 0), ())
    again(site, job, 1, 0)
    record = end(site, job, CRASH)
    assert (record.room, record.backoff.avoid) == ((1, 0), (1,))


@pytest.mark.parametrize(("first", "keeps"), [(CRASH, False), (Exit("lost"), True)])
def test_an_attempt_that_never_looped_can_only_hand_a_room_on(site, first, keeps):
    job = site.run(replace(RESTARTS, restarts=5), 1, 0)
    assert not end(site, job, first).room
    again(site, job, 2, 3)
    assert end(site, job, CRASH).room
    again(site, job, 2, 3, looped=False)
    assert bool(end(site, job, first).room) == keeps


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_job_that_saves_keeps_its_servers_only_to_leave_one_of_them(site, is_drained):
    job = looping(site, SAVES)
    site.do(commands.Drain(1, "repair" if is_drained else None))
    site.requeue(job)
    say_to_all(site, job, exit=SAVED)
    assert site.state.jobs[job].room == (1, 0) * is_drained


def test_no_room_names_a_server_twice(site):
    end(site, job := looping(site, RESTARTS), CRASH)
    site.decide(RoomKept(job, (2, 2), is_mended=True))
    assert not site.state.jobs[job].room


def test_kept_servers_expire_whatever_the_planner_does(site):
    end(site, job := looping(site, RESTARTS), CRASH)
    site.wait(rooms.KEEP_S - 1)
    site.decide(RoomKept(job, (2, 0), is_mended=True))
    assert site.state.jobs[job].room == (2, 0)
    site.wait(1)
    assert [(view.room, view.keeping) for view in site.news()] == [((), None)]
    site.decide(RoomKept(job, (3, 0), is_mended=True))
    assert not site.state.jobs[job].room


@pytest.mark.parametrize(("limit_s", "held_s"), [(None, rooms.KEEP_S), (100, 110)])
def test_idle_servers_wait_for_a_fence_for_a_while_and_within_the_limit(site, limit_s, held_s):
    def releases():
        (watchdog := Watchdog()).overdue(site.state, (), 0.0)
        return watchdog.overdue(site.state, (), 1.0)

    job = looping(site, replace(RESTARTS, time_limit_s=limit_s))
    site.do(commands.Detached(0, (1,)))
    site.say(0, job, exit=CRASH)
    site.wait(held_s - 1)
    kept = rooms.view(site.state, site.state.jobs[job])
    assert not releases() and (kept.ready, kept.missing, kept.left_s) == (1, ("server1",), 1)
    site.wait(1)
    site.do(*releases())
    site.fence(1)
    assert (site.state_of(job), site.state.jobs[job].room) == ("queued", ())


def test_a_restored_job_that_may_have_outlived_a_fault_is_held(site):
    job = looping(site, replace(RESTARTS, restarts=1))
    end(site, job, CRASH)
    again(site, job, 1, 0)
    site.do(commands.Restored(int(site.now_s)))
    for server in 0, 1:
        site.report(server, boot="new", replaces=site.state.servers[server].incarnation)
    assert (site.state_of(job), site.state.jobs[job].room) == ("held", ())


def test_a_room_and_an_avoidance_that_end_together_both_end(site):
    """A replica that loaded a snapshot would ring the second alarm, so all must."""
    site.report(1, job := looping(site, RESTARTS), Exit("lost"))
    site.wait(299)
    site.say(0, job, exit=KILLED)
    record = site.state.jobs[job]
    assert record.keeps_until_s == record.backoff.avoid_until_s > 0
    site.wait(1000)
    assert not site.state.jobs[job].alarm_s
