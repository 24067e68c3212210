"""A stop is first proposed, and a job that cannot be stopped safely runs on unharmed."""

import pytest
from msgspec.structs import replace

from hocket.model.api import StopSettings
from hocket.model.job_control import JobUpdate
from hocket.model.messages import PROPOSAL_SLACK_S, Exit
from hocket.model.planning import (
    RoomKept,
    Stop,
)
from hocket.scheduler.core.attempts import hangs, stop_proposals
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_stops import SAVED, STOPPABLE, leave
from tests.scheduler.invariants import loaded

WHY = "driver.py may not be the trainer; name it with --trainer"


def asked(site, spec=STOPPABLE):
    job = site.run(spec, 0, 1)
    site.wait(2000)
    site.decide(Stop(job, "placement"))
    return job


def orders(site):
    launches = (launch for server in (0, 1) for launch in desired(site.state, server).launches)
    return {(launch.proposed_stop, launch.stop, launch.save) for launch in launches}


def watch(site, seconds):
    watchdog = Watchdog()
    for _ in range(seconds):
        site.now_s += 1
        site.do(*watchdog.overdue(site.state, (), site.now_s))


def told(site):
    """Of each job that the planner hears of: since when it stops, if it saves, and if it may."""
    return [(it.placed.stopping_s, it.placed.saving, it.request.stoppable) for it in site.news()]


def test_a_stop_is_ordered_only_once_every_task_has_prepared(site):
    job, asked_s = asked(site), site.now_s
    assert told(site) == [(asked_s, True, True)]
    assert site.state.changes.servers == {0, 1}
    site.now_s += 20
    for _ in range(2):
        site.say(0, job, answered_stop=1)
    site.state = loaded(snapshot.encode(site.state))
    assert site.view(job).placed.stopping_s == asked_s
    assert (site.state_of(job), orders(site)) == ("running", {(1, False, False)})
    site.say(1, job, answered_stop=1)
    assert site.state.changes.servers == {0, 1}
    site.say(0, job, answered_stop=1, declined="too late")
    assert (site.state_of(job), orders(site)) == ("stopping", {(0, True, True)})
    leave(site, job, SAVED, SAVED)
    assert [(stop.outcome, stop.took_s) for stop in site.state.jobs[job].stops] == [("saved", 20)]


@pytest.mark.parametrize("server", [0, 1], ids=["after preparing", "at once"])
def test_a_decline_costs_nothing_and_frees_what_the_planner_had_kept(site, server):
    job = asked(site, replace(STOPPABLE, time_limit_s=9000))
    site.decide(RoomKept(job, (2, 3)))
    site.say(0, job, answered_stop=1)
    site.say(server, job, answered_stop=1, declined=WHY)
    changes, record = site.state.changes, site.state.jobs[job]
    assert told(site) == [(None, False, False)] and not site.view(job).room
    assert (changes.servers, orders(site)) == ({0, 1}, {(0, False, False)})
    (stop,) = record.stops
    assert (stop.outcome, stop.accelerator_s) == ("declined", 0)
    assert stop.cost.endswith(f"on server{server}, {WHY}")
    assert (record.state, record.attempt, record.time_left_s) == ("running", 1, 9000)
    spent = site.state.ledger.accounts["alice"].spent["default"]
    assert (spent.stops, spent.declined_stops, site.state.ledger.failed_saves) == (0, 1, {})
    leave(site, job, OK, OK)
    assert site.state_of(job) == "succeeded"


def test_no_answer_to_a_declined_stop_counts_for_the_next(site):
    job = asked(site)
    site.say(0, job, answered_stop=1)
    site.say(1, job, answered_stop=1, declined=WHY)
    site.do(commands.Requeue(job, "alice"))
    assert site.refusal(commands.Requeue(job, "alice")) == "conflict"
    site.say(1, job, answered_stop=1, declined=WHY)
    site.say(0, job, answered_stop=1)
    site.say(1, job, answered_stop=2)
    assert orders(site) == {(2, False, False)}
    site.say(0, job, answered_stop=2)
    leave(site, job, SAVED, SAVED)
    record = site.state.jobs[job]
    assert [stop.outcome for stop in record.stops] == ["declined", "saved"]
    assert record.request.stops == 1


def test_a_silent_server_declines(site):
    job = asked(site)
    site.do(commands.Detached(0, (1,)))
    watch(site, 14)
    assert not site.state.jobs[job].stops
    watch(site, 4)
    assert site.state.jobs[job].stops[0].fault.startswith("server1 did not answer")
    assert (site.state_of(job), orders(site)) == ("running", {(0, False, False)})


@pytest.mark.parametrize("answers", [False, True])
def test_so_does_one_that_is_not_ready_before_the_others_go_back_to_work(site, answers):
    job = asked(site)
    site.say(0, job, answered_stop=1)
    site.wait(STOPPABLE.save_limit_s + PROPOSAL_SLACK_S)
    site.say(1, job, answered_stop=1) if answers else watch(site, 2)
    (stop,) = site.state.jobs[job].stops
    assert stop.outcome == "declined" and "server1" in stop.fault and "--save-limit" in stop.fault


@pytest.mark.parametrize(
    "event",
    [
        lambda site, job: site.report(1, job, Exit("exited", 1)),
        lambda site, job: site.fence(1),
        lambda site, job: site.say(1, job, held=True),
    ],
    ids=["crash", "lost server", "time limit or shutdown"],
)
def test_a_job_that_must_end_anyway_cannot_decline_and_uses_no_restart(site, event):
    event(site, job := asked(site))
    assert 0 in site.state.changes.servers
    site.say(0, job, answered_stop=1, declined=WHY)
    assert orders(site) == {(0, True, True)}
    leave(site, job, SAVED, SAVED)
    assert site.state_of(job) == "queued"


def test_a_gang_that_is_moved_off_a_server_that_cannot_start_it_runs_again(site):
    site.place(job := site.submit(STOPPABLE), 0, 1)
    site.ready(job, 0, 1)
    site.report(0, job)
    site.report(1, problem="its disk is full")
    site.do(commands.Drain(1, "disk"), commands.MoveJobs(1))
    watch(site, 20)
    leave(site, job, Exit("exited", 143, cut_short="told"), Exit("unstarted"))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


def test_nor_can_one_that_is_cancelled(site):
    site.do(commands.Cancel(job := asked(site), "alice"))
    assert told(site) == [(site.now_s, False, True)]
    site.say(0, job, answered_stop=1, declined=WHY)
    assert (orders(site), site.state.jobs[job].stops) == ({(0, True, False)}, ())


@pytest.mark.parametrize(("why", "state"), [(WHY, "running"), ("", "stopping")])
def test_a_task_that_finishes_leaves_the_choice_to_the_others(site, why, state):
    site.report(1, job := asked(site), OK)
    site.say(0, job, answered_stop=1, declined=why)
    assert site.state_of(job) == state


def test_the_planner_completes_no_stop_once_stops_are_switched_off(site):
    site.say(0, job := asked(site), answered_stop=1)
    site.do(commands.SetStops(StopSettings(on=False)))
    site.say(1, job, answered_stop=1)
    assert (site.state_of(job), orders(site)) == ("running", {(0, False, False)})
    assert "switched stops off" in site.state.jobs[job].stops[0].cost


@pytest.mark.parametrize("by", ["requeue", "drain"])
def test_but_a_stop_that_a_person_wants_goes_on(site, by):
    if by == "requeue":
        site.do(commands.Requeue(job := site.run(STOPPABLE, 0, 1), "alice"))
    else:
        job = asked(site)
        site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    site.do(commands.SetStops(StopSettings(on=False)))
    site.agree(job)
    assert site.state_of(job) == "stopping"


def test_a_restore_drops_a_proposed_stop(site):
    asked(site)
    site.do(commands.Restored(int(site.now_s)))
    assert orders(site) == {(0, False, False)}


def test_the_planner_asks_ever_more_rarely(site):
    job, first_s = asked(site), site.state.ledger.cluster.min_run_s
    for number, pause_s in enumerate([first_s, 2 * first_s, 4 * first_s], start=1):
        site.say(0, job, answered_stop=number, declined=WHY)
        site.state = loaded(snapshot.encode(site.state))
        site.wait(pause_s - 1)
        site.decide(Stop(job, "placement"))
        assert orders(site) == {(0, False, False)}
        site.wait(1)
        assert told(site) == [(None, False, True)]
        site.decide(Stop(job, "placement"))


def test_the_planner_and_the_user_hear_of_an_objection_in_advance(site):
    job, heard = site.run(STOPPABLE, 0, 1), []
    for server, why in (1, WHY), (0, WHY), (0, ""), (1, None), (1, ""):
        site.say(server, job, objection=why)
        shown = stop_proposals.objection(site.state, site.state.jobs[job])
        heard.append(([fact.request.stoppable for fact in site.news()], shown[:10]))
    assert heard == [
        ([False], "on server1"),
        ([], "on server0"),
        ([], "on server1"),
        ([], "on server1"),
        ([True], ""),
    ]


def test_naming_the_trainer_reaches_the_servers_and_ends_the_pause(site):
    job = asked(site)
    site.say(0, job, answered_stop=1, declined=WHY)
    both = JobUpdate(name="other", trainer="train.py")
    assert site.refusal(commands.Update(job, "alice", both)) == "conflict"
    site.do(update := commands.Update(job, "alice", JobUpdate(trainer="train.py")))
    assert told(site) == [(None, False, True)]
    assert site.state.changes.servers == {0, 1}
    assert desired(site.state, 1).launches[0].spec.trainer == "train.py"
    assert site.submit(STOPPABLE, site.state.jobs[job].key) == job
    leave(site, job, OK, OK)
    assert site.refusal(update) == "conflict"


def test_an_arrays_trainer_is_that_of_its_running_and_waiting_elements(site):
    array = site.submit(replace(STOPPABLE, array="0-2"))
    site.place(f"{array}_0", 0, 1)
    site.do(commands.Update(array, "alice", JobUpdate(trainer="train.py")))
    assert [job.spec.trainer for job in site.state.jobs.values()] == ["train.py"] * 4


def test_a_job_that_was_parked_gets_time_to_loop_before_it_counts_as_hung(site):
    job = asked(site, replace(STOPPABLE, restart_if_hung=True, restarts=1))
    for server in 0, 1:
        site.say(server, job, stalled_s=200.0)
    site.do(restart := commands.RestartHung(job, 1))
    site.say(0, job, stalled_s=200.0, answered_stop=1, declined=WHY)
    site.do(restart)
    assert site.state_of(job) == "running"
    site.now_s += hangs.RESUMING_S
    site.do(restart)
    assert site.state.jobs[job].stop_cause == "hang"


def test_a_requeued_job_runs_again_though_it_had_failed_to_save_at_its_limit_unheard(site):
    job = site.run(replace(STOPPABLE, time_limit_s=600, requeue_at_limit=True), 0, 1)
    site.wait(601)
    site.do(commands.Requeue(job, "alice"))
    is_promised = bool(site.state.jobs[job].latest.proposal)
    leave(site, job, *[Exit("time_limit", save="too_late", ran_s=600.0)] * 2)
    assert site.state_of(job) == ("queued" if is_promised else "failed")


def test_a_job_whose_limit_cannot_be_renewed_is_promised_no_more_than_that_allows(site):
    job = site.run(replace(STOPPABLE, time_limit_s=600), 0, 1)
    site.wait(599)
    assert "or reaches its time limit first" in site.do(commands.Requeue(job, "alice")).message
