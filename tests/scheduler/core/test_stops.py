"""Stops for a checkpoint: who may be stopped, and each way in which one can end."""

import pytest
from msgspec.structs import replace

from hocket.model.api import StopSettings
from hocket.model.messages import Exit
from hocket.model.planning import (
    RoomKept,
    Stop,
)
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts.checkpoints import shown_stops
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.leaving import is_sure_to_save
from tests.scheduler.core.driver import OK, START_S, Driver, briefing

STOPPABLE = JobSpec(("train",), 16, stoppable=True, checkpoint="/run")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)
FAILED = Exit("exited", 1, save="failed", fault="it exited with code 1", output="No space left")


def stopped(site: Driver, spec: JobSpec = STOPPABLE) -> str:
    """A job on servers 0 and 1 that the planner stops after 2,000 s."""
    job = site.run(spec, 0, 1)
    site.wait(2000)
    site.decide(Stop(job, "room", "9"))
    site.agree(job)
    return job


def test_a_stopped_job_saves_and_runs_again_without_a_restart(site: Driver) -> None:
    job = stopped(site)
    assert (site.view(job).placed.stopping_s, site.view(job).placed.saving) == (site.now_s, True)
    (launch,) = desired(site.state, 0).launches
    assert launch.stop and launch.save
    site.now_s += 30
    site.report(0, job, SAVED)
    site.place(job, 2, 3)
    assert (site.state_of(job), site.busy_slots) == ("stopping", [0, 8, 0, 0])
    site.report(1, job, SAVED)
    (queued,) = site.news()
    assert (queued.ended.how, queued.ended.at_s) == ("saved", site.now_s) and queued.waiting
    assert (queued.request.submit_s, queued.request.ran_s) == (START_S, 2000)
    site.now_s += 5
    site.place(job, 2, 3)
    record = site.state.jobs[job]
    assert (record.attempt, record.restarts_used) == (2, 0)
    (stop,) = record.stops
    assert "job 9" in stop.reason
    assert (stop.outcome, stop.took_s, stop.accelerator_s, stop.waited_s) == ("saved", 30, 480, 5)
    spent = site.state.ledger.accounts["alice"].spent["default"]
    assert (spent.stops, spent.stop_accelerator_s) == (1, 480)


@pytest.mark.parametrize("obstacle", ["unmarked", "young", "switched off", "ending"])
def test_any_other_stop_is_refused_and_the_planner_is_put_right(
    site: Driver, obstacle: str
) -> None:
    job = site.run(JobSpec(("train",), 16) if obstacle == "unmarked" else STOPPABLE, 0, 1)
    site.wait(100 if obstacle == "young" else 2000)
    site.do(commands.SetStops(StopSettings(on=obstacle != "switched off")))
    if obstacle == "ending":
        site.report(0, job, OK)
    site.decide(Stop(job, "placement"))
    assert site.state_of(job) == "running"
    adopted = site.view(job)
    assert adopted.placed.stopping_s is None
    assert adopted.request.stoppable == (obstacle in ("young", "ending"))


@pytest.mark.parametrize(
    ("second", "state", "stoppable"),
    [
        (OK, "succeeded", True),
        (SAVED, "queued", True),
        (Exit("lost"), "queued", True),
        (Exit("exited", 137, save="too_late"), "queued", False),
        (FAILED, "queued", False),
        (Exit("exited", 1), "queued", False),
        (Exit("unstarted"), "queued", True),
        (replace(SAVED, cause="time_limit"), "failed", True),
    ],
)
def test_a_job_has_succeeded_only_if_the_signal_reached_none_of_it(
    site: Driver, second: Exit, state: str, stoppable: bool
) -> None:
    job = stopped(site)
    site.report(0, job, OK)
    site.report(1, job, second)
    may_stop = is_sure_to_save(site.state.ledger, site.state.jobs[job])
    assert (site.state_of(job), may_stop) == (state, stoppable)
    assert (site.news()[0].ended.how == "finished") == (second == OK)


def test_a_cancellation_overrides_a_stop_and_cuts_the_saving_short(site: Driver) -> None:
    job = stopped(site)
    site.do(commands.Cancel(job, "alice"))
    assert not desired(site.state, 0).launches[0].save
    for server in 0, 1:
        site.report(server, job, SAVED)
    assert site.state_of(job) == "cancelled"


def test_a_time_limit_runs_on_across_stops_with_an_allowance_for_loading(site: Driver) -> None:
    job = stopped(site, replace(STOPPABLE, time_limit_s=5000, save_limit_s=100))
    for server in 0, 1:
        site.report(server, job, SAVED)
    site.place(job, 0, 1)
    assert desired(site.state, 0).launches[0].spec.time_limit_s == 3100


def test_a_job_that_saves_is_partly_released_only_if_one_of_its_servers_is_silent(
    site: Driver,
) -> None:
    job, watchdog = stopped(site), Watchdog()
    site.report(0, job, SAVED)
    assert not any(watchdog.overdue(site.state, [], now_s) for now_s in range(5))
    site.do(commands.Detached(0, (1,)))
    assert any(watchdog.overdue(site.state, [], now_s) for now_s in range(5, 10))


@pytest.mark.parametrize("end", [SAVED, None])
def test_a_stop_that_a_restore_forgot_is_neither_a_success_nor_a_failure(
    site: Driver, end: Exit | None
) -> None:
    job = site.run(replace(STOPPABLE, accelerators=8), 0)
    site.do(commands.Restored(int(START_S) + 60))
    void = desired(site.state, 0).incarnation
    site.report(0, job if end else None, end, boot="again", replaces=void)
    assert site.state_of(job) == "held"


def test_room_is_kept_for_the_next_planner_until_the_job_starts(site: Driver) -> None:
    job = site.submit(STOPPABLE)
    site.decide(RoomKept(job, (2, 3)))
    assert site.view(job).room == (2, 3)
    site.place(job, 2, 3)
    site.decide(RoomKept(job, (0, 1)))
    assert not site.view(job).room


def test_room_that_a_refused_stop_will_never_empty_is_given_up(site: Driver) -> None:
    young, urgent = site.run(STOPPABLE, 0, 1), site.submit(JobSpec(("x",), 32))
    site.decide(RoomKept(urgent, (0, 1, 2, 3)))
    site.decide(Stop(young, "priority", urgent))
    assert [(view.job, view.room) for view in site.news()] == [(urgent, ())]


def test_an_operator_moves_only_stoppable_jobs_and_only_off_a_drained_server(site: Driver) -> None:
    moving, staying = (site.submit(JobSpec(("x",), stoppable=flag)) for flag in (True, False))
    site.place(moving, 0, slots=(0,))
    site.place(staying, 0, slots=(1,))
    assert site.refusal(commands.MoveJobs(0)) == "conflict"
    site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    for job in moving, staying:
        site.agree(job)
    assert (site.state_of(moving), site.state_of(staying)) == ("stopping", "starting")


def leave(site: Driver, job: str, *ends: Exit) -> None:
    record = site.state.jobs[job]
    for server, end in zip(record.placement.servers, ends, strict=True):
        site.report(server, job, end, attempt=record.attempt)


def test_after_a_failed_save_no_job_of_the_recipe_is_stopped_until_one_has_saved(
    site: Driver,
) -> None:
    alike = site.run(STOPPABLE, 2, 3)
    waiting, unlike = site.submit(STOPPABLE), site.submit(replace(STOPPABLE, recipe="other"))
    job = stopped(site)
    leave(site, job, FAILED, Exit("exited", 137, save="too_late"))
    (stop,) = site.state.jobs[job].stops
    assert (stop.outcome, stop.output) == ("failed", "No space left")
    assert stop.fault == "on server0, it exited with code 1"
    told = {view.job: view.request.stoppable for view in site.news()}
    assert told == {job: False, alike: False, waiting: False}

    loader = snapshot.Loader()
    for chunk in snapshot.encode(site.state):
        loader.feed(chunk)
    known = [view.request for view in briefing(loader.finish())]
    assert [request.name for request in known if request.stoppable] == [unlike]
    site.decide(Stop(alike, "placement"))
    assert site.state_of(alike) == "running"

    site.requeue(alike)
    leave(site, alike, SAVED, SAVED)
    assert site.view(job) in site.news() and site.view(job).request.stoppable
    assert not site.state.ledger.failed_saves


@pytest.mark.parametrize("excuse", ["cancelled", "lost"])
def test_a_save_that_was_cut_short_is_not_held_against_the_recipe(
    site: Driver, excuse: str
) -> None:
    job = stopped(site)
    if excuse == "cancelled":
        site.do(commands.Cancel(job, "alice"))
    leave(site, job, FAILED, Exit("lost") if excuse == "lost" else FAILED)
    assert not site.state.ledger.failed_saves


def test_a_stop_that_lost_a_server_says_what_became_of_the_others(site: Driver) -> None:
    job = stopped(site)
    leave(site, job, replace(FAILED, fault="it was killed unwarned"), Exit("lost"))
    stop = site.state.jobs[job].stops[-1]
    assert (stop.outcome, stop.fault) == ("lost", "on server0, it was killed unwarned")


def test_tasks_do_not_wait_to_save_for_one_that_never_started(site: Driver) -> None:
    job = stopped(site)
    site.report(0, job, Exit("unstarted"))
    assert 1 in site.state.changes.servers and not desired(site.state, 1).launches[0].save


def test_a_named_checkpoint_must_change_in_every_stop_as_seen_by_any_task(site: Driver) -> None:
    job, unchanged = stopped(site), replace(SAVED, checkpoint_changed=False)
    leave(site, job, SAVED, unchanged)
    site.place(job, 0, 1)
    site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    site.agree(job)
    leave(site, job, unchanged, unchanged)
    assert [stop.outcome for stop in site.state.jobs[job].stops] == ["saved", "failed"]


@pytest.mark.parametrize("checkpoint", [None, "run", "/dev/shm/run"])
def test_without_a_checkpoint_that_lasts_no_stop_is_saved_or_planned(
    site: Driver, checkpoint: str | None
) -> None:
    job = stopped(site, spec := replace(STOPPABLE, checkpoint=checkpoint))
    assert site.state_of(job) == "running"
    site.requeue(job)
    leave(site, job, SAVED, SAVED)
    assert (site.state_of(job), site.state.jobs[job].stops[0].outcome) == ("queued", "unconfirmed")
    job = site.run(replace(spec, time_limit_s=1000, requeue_at_limit=True), 2, 3)
    site.wait(1020)
    leave(site, job, AT_LIMIT, AT_LIMIT)  # only format 1 accepted that job, and it is renewed
    assert (site.state_of(job), site.state.jobs[job].stops[0].outcome) == ("queued", "unconfirmed")


def test_a_drain_does_not_move_a_job_whose_last_save_failed(site: Driver) -> None:
    job = stopped(site)
    leave(site, job, FAILED, FAILED)
    site.place(job, 0, 1)
    site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    site.agree(job)
    assert site.state_of(job) == "starting"


def test_only_a_running_stoppable_job_is_requeued(site: Driver) -> None:
    for job in site.run(JobSpec(("x",), 8), 0), site.submit(STOPPABLE):
        assert site.refusal(commands.Requeue(job, "alice")) == "conflict"


AT_LIMIT = replace(SAVED, cause="time_limit")


@pytest.mark.parametrize(
    ("first", "second", "state"),
    [
        (AT_LIMIT, SAVED, "queued"),
        (OK, AT_LIMIT, "queued"),
        (OK, OK, "succeeded"),
        (AT_LIMIT, FAILED, "failed"),
        (Exit("exited", 1), AT_LIMIT, "failed"),
    ],
)
def test_a_job_is_requeued_at_its_time_limit_only_if_it_saved(
    site: Driver, first: Exit, second: Exit, state: str
) -> None:
    job = site.run(replace(STOPPABLE, time_limit_s=1000, requeue_at_limit=True), 0, 1)
    site.wait(1020)
    leave(site, job, first, second)
    assert site.state_of(job) == state
    if state == "queued":
        record = site.state.jobs[job]
        request = record.request
        assert (request.submit_s, request.time_limit_s, request.ran_s) == (site.now_s, 1000, 0)
        assert (record.restarts_used, record.stops[0].took_s) == (0, 20)


def test_a_site_can_cap_how_long_a_job_may_take_to_leave(site: Driver) -> None:
    site.do(commands.SetStops(StopSettings(most_save_limit_s=120, most_grace_s=30)))
    for spec in STOPPABLE, JobSpec(("x",), grace_s=31):
        assert site.refusal(commands.Submit("alice", "key", spec, limited=True)) == "forbidden"
    site.submit(JobSpec(("x",), grace_s=30))
    site.submit(replace(STOPPABLE, save_limit_s=120))


def orders(site: Driver, server: int) -> tuple[bool, bool]:
    (launch,) = desired(site.state, server).launches
    return launch.save, not launch.all_held


@pytest.mark.parametrize("other", ["held", "gone"])
def test_no_server_signals_until_each_holds_its_wrappers_or_is_gone(
    site: Driver, other: str
) -> None:
    job = stopped(site)
    site.say(0, job, held=True)
    assert orders(site, 0) == orders(site, 1) == (True, True)
    if other == "held":
        site.say(1, job, held=True)
    else:
        site.report(1, job, Exit("lost"))
    assert 0 in site.state.changes.servers and orders(site, 0) == (True, False)


def test_a_task_that_holds_at_its_time_limit_has_the_others_hold_and_save(site: Driver) -> None:
    job = site.run(replace(STOPPABLE, time_limit_s=1000, requeue_at_limit=True), 0, 1)
    site.wait(1000)
    site.say(0, job, held=True)
    assert 1 in site.state.changes.servers and orders(site, 1) == (True, True)
    site.say(1, job, held=True)
    assert orders(site, 0) == (True, False)
    site.report(1, job, SAVED)
    site.report(0, job, AT_LIMIT)
    (stop,) = site.state.jobs[job].stops
    assert (site.state_of(job), stop.outcome) == ("queued", "saved") and "limit" in stop.reason


@pytest.mark.parametrize(("other", "outcome"), [(SAVED, "saved"), (OK, "unstarted")])
def test_a_script_that_only_ran_steps_is_no_evidence(
    site: Driver, other: Exit, outcome: str
) -> None:
    leave(site, job := stopped(site), replace(SAVED, save="no_trainer"), other)
    assert (site.state_of(job), site.state.jobs[job].stops[0].outcome) == ("queued", outcome)


@pytest.mark.parametrize("checkpoint", ["/run", None])
def test_a_stop_uses_up_the_time_that_the_job_ran(site: Driver, checkpoint: str | None) -> None:
    """Its agent started it 1,000 s late. Without a checkpoint, its save is unconfirmed."""
    job = site.run(replace(STOPPABLE, checkpoint=checkpoint, time_limit_s=3600.0), 0, 1)
    site.wait(2000)
    site.requeue(job)
    for server, ran_s in (0, 1000.0), (1, 1500.0):
        site.report(server, job, replace(SAVED, checkpoint_changed=bool(checkpoint), ran_s=ran_s))
    assert site.state.jobs[job].stops[-1].outcome == ("saved" if checkpoint else "unconfirmed")
    assert site.state.jobs[job].time_left_s == 3600 - 1000 + STOPPABLE.save_limit_s


@pytest.mark.parametrize(
    ("outcome", "end"),
    [
        ("failed", Exit("exited", 1, save="failed", ran_s=2000.0)),
        ("killed", Exit("exited", 137, save="too_late", ran_s=2000.0)),
        ("unstarted", replace(SAVED, checkpoint_changed=False, cut_short="step_refused")),
        ("lost", Exit("lost")),
    ],
)
def test_so_does_one_that_did_not_save(site: Driver, outcome: str, end: Exit) -> None:
    job = site.run(replace(STOPPABLE, accelerators=8, time_limit_s=3600.0), 0)
    site.wait(2000)
    site.requeue(job)
    site.report(0, job, end)
    stopped = site.state.jobs[job]
    assert (stopped.state, stopped.stops[-1].outcome, stopped.ran_s) == ("queued", outcome, 0.0)
    assert stopped.time_left_s == pytest.approx(3600 - 2000 + STOPPABLE.save_limit_s, abs=1)


def test_a_silence_that_is_long_over_gives_nothing_back(site: Driver) -> None:
    job = site.run(replace(STOPPABLE, accelerators=8, time_limit_s=3600.0), 0)
    site.wait(10)
    site.do(commands.Detached(0, (0,)))
    site.wait(1)
    site.report(0, job)
    site.wait(1989)
    site.requeue(job)
    site.report(0, job, Exit("lost"))
    assert site.state.jobs[job].time_left_s == 3600 - 2000 + STOPPABLE.save_limit_s


def test_but_not_the_time_for_which_its_server_was_dead(site: Driver) -> None:
    job = site.run(replace(STOPPABLE, accelerators=8, time_limit_s=3600.0), 0)
    site.wait(1000)
    site.do(commands.Detached(0, (0,)))
    site.wait(30_000)
    site.do(commands.Requeue(job, "alice"))
    site.fence(0)
    assert site.state.jobs[job].time_left_s == 3600 - 1000 + STOPPABLE.save_limit_s


def test_the_history_says_once_what_a_cancellation_left_out(site: Driver) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.do(commands.Cancel(job, "alice"))
    for server in 0, 1:
        site.report(server, job, Exit("exited", 137, cut_short="told", fault="a trap was not run"))
    (told,) = (event.what for event in site.state.jobs[job].history if "trap" in event.what)
    assert told == "did not end attempt 1 cleanly: on server0, a trap was not run"


def test_the_history_says_once_how_traps_went_on_each_server_that_differs():
    job = (site := Driver()).run(JobSpec(("train",), 24), 0, 1, 2)
    site.do(commands.Cancel(job, "alice"))
    for server, traps in enumerate(["ran cp (0)", "ran cp (0)", "ran cp (1)"]):
        site.report(server, job, Exit("exited", 143, cut_short="told", traps=traps))
    told = [it.what for it in site.state.jobs[job].history if "only --after-save" in it.what]
    assert [it.partition(": ")[2] for it in told] == [
        "on server0, ran cp (0)",
        "on server2, ran cp (1)",
    ]


def test_a_stop_that_is_under_way_is_not_called_finished():
    site = Driver()
    job = stopped(site)
    (stop,) = shown_stops(site.state, site.state.jobs[job])
    assert (stop.outcome, stop.took_s) == ("under_way", None)
