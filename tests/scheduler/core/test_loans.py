"""Borrowers, their evictions, and the claims of the jobs that evict them."""

import pytest
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.batch import Batch
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.plan import Plan, Turns
from hocket.model.planning import JobView, Replan, Stop
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import loans
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_calendar import OURS, keep_up, maintenance, paper
from tests.scheduler.invariants import loaded

OWNER = JobSpec(("train",), 8)
BORROWER = replace(OWNER, borrow=True, grace_s=30)
SAVER = replace(BORROWER, stoppable=True, checkpoint="/run")
ENDED = Exit("exited", 143, cut_short="told")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)


def evicting(site, borrower=BORROWER, owner=OWNER):
    """A borrower on server 0, and an owner that has just been placed there."""
    lent = site.run(borrower, 0)
    site.wait(100)
    site.place(job := site.submit(owner), 0)
    return lent, job


def spent(site):
    return site.state.ledger.accounts["alice"].spent["default"]


def test_an_owner_starts_in_the_entry_in_which_its_borrower_is_gone(site):
    lent, owner = evicting(site)
    assert (site.state_of(lent), site.state_of(owner)) == ("stopping", "queued")
    assert [(it.job, it.stop) for it in desired(site.state, 0).launches] == [(lent, True)]
    assert site.view(owner).placed.started_s == site.now_s + 30
    site.report(0, lent, ENDED)
    assert (site.state_of(lent), site.state_of(owner)) == ("queued", "starting")
    assert [(it.job, it.ended and it.ended.how) for it in site.news()] == [
        (lent, "evicted"),
        (owner, None),
    ]
    assert site.state.jobs[lent].restarts_used == 0
    assert (spent(site).evictions, spent(site).evicted_s, spent(site).borrowed_s) == (1, 800, 800)


def test_a_stoppable_borrower_saves_within_its_grace_and_is_not_asked(site):
    lent, _ = evicting(site, SAVER)
    (launch,) = desired(site.state, 0).launches
    assert launch.save and not launch.proposed_stop and launch.spec.time_to_save_s == 30
    site.report(0, lent, SAVED)
    assert site.state.jobs[lent].stops[-1].outcome == "saved"
    assert (spent(site).evictions, spent(site).evicted_s) == (1, 0)


@pytest.mark.parametrize("end", [ENDED, Exit("exited", 0)])
def test_one_that_answers_by_requeueing_itself_was_evicted_all_the_same(site, end):
    lent, _ = evicting(site, replace(BORROWER, batch=Batch("srun train", requeue=True)))
    place_s = site.state.jobs[lent].queued_uptime_s
    site.report(0, lent, replace(end, requeue=True))
    assert (site.state_of(lent), site.state.jobs[lent].queued_uptime_s) == ("queued", place_s)
    assert spent(site).evictions == 1


def test_a_borrower_that_had_finished_succeeds(site):
    lent, owner = evicting(site)
    site.report(0, lent, Exit("exited", 0))
    assert (site.state_of(lent), site.state_of(owner)) == ("succeeded", "starting")
    assert spent(site).evictions == 0


@pytest.mark.parametrize("running, new", [(OWNER, OWNER), (OWNER, BORROWER), (BORROWER, BORROWER)])
def test_only_an_owner_evicts_and_only_a_borrower(site, running, new):
    first, second = evicting(site, running, new)
    assert site.state_of(first) == "running" and site.view(second).waiting


def test_only_the_borrowers_on_its_slots_leave(site):
    small = replace(BORROWER, accelerators=2)
    for slots in (0, 1), (2, 3):
        site.place(job := site.submit(small), 0, slots=slots)
        site.ready(job, 0)
    site.place(site.submit(replace(OWNER, accelerators=2)), 0, slots=(3, 4))
    assert [site.state_of(job) for job in "123"] == ["starting", "stopping", "queued"]


def test_a_borrower_on_standby_is_withdrawn_at_once(site):
    site.place(lent := site.submit(replace(BORROWER, accelerators=16)), 0, 1)
    site.place(owner := site.submit(OWNER), 1)
    assert (site.state_of(lent), site.state_of(owner)) == ("queued", "starting")


@pytest.mark.parametrize("spec", [OWNER, BORROWER])
def test_nobody_else_gets_the_idle_servers_of_a_claim(site, spec):
    site.run(BORROWER, 0)
    site.place(site.submit(replace(OWNER, accelerators=16)), 0, 1)
    site.place(other := site.submit(spec), 1)
    assert site.view(other).waiting


def test_loans_and_quotas_are_counted_apart_and_a_claim_counts(site):
    site.do(commands.SetQuota("default", 8), commands.SetBorrowLimit("default", 16))
    for server in 0, 1, 2:
        site.place(job := site.submit(BORROWER), server)
        site.ready(job, server)
    for server in 0, 1:
        site.place(site.submit(OWNER), server)
    assert [site.state_of(job) for job in "123"] == ["stopping", "starting", "queued"]
    assert site.state.jobs["4"].claim and not site.state.jobs["5"].claim


def test_a_claim_outlives_its_leader_and_takes_a_new_plan(site):
    lent, owner = evicting(site)
    site.state, site.epoch = loaded(snapshot.encode(site.state)), site.epoch + 1
    site.wait(1)
    site.decide(Replan(owner, plan := Plan(Turns(400.0, 0.0, 40.0)), None))
    site.report(0, lent, ENDED)
    assert (site.state_of(owner), site.state.jobs[owner].plan) == ("starting", plan)


def test_a_silent_server_ends_a_claim_unless_its_agent_comes_straight_back(site):
    lent, owner = evicting(site)
    site.do(commands.Detached(0, (0,)))
    site.report(0, lent)
    site.wait(loans.SILENCE_S)
    assert site.state.jobs[owner].claim
    site.do(commands.Detached(0, (0,)))
    site.wait(loans.SILENCE_S)
    assert site.view(owner).waiting and not +site.state.held_by


def test_an_owner_does_not_wait_for_its_borrowers_other_servers(site):
    lent = site.run(replace(BORROWER, accelerators=16), 0, 1)
    site.do(commands.Detached(0, (1,)))
    site.place(owner := site.submit(OWNER), 0)
    site.report(0, lent, ENDED)
    assert (site.state_of(lent), site.state_of(owner)) == ("stopping", "starting")


def test_an_owner_avoids_a_borrower_that_cannot_be_killed(site):
    _, owner = evicting(site)
    site.wait(30 + loans.OVERDUE_S)
    assert site.view(owner).waiting.avoid == (0,)


@pytest.mark.parametrize(
    "command",
    [
        commands.Cancel("2", "alice"),
        commands.PutOnHold("2", "alice"),
        commands.Update("2", "alice", JobUpdate(time_limit_s=7200)),
        commands.Drain(0, "fan"),
        commands.SetQuota("default", 0),
    ],
    ids=lambda command: type(command).__name__,
)
def test_an_owner_that_may_no_longer_start_there_does_not(site, command):
    lent, _ = evicting(site, owner=replace(OWNER, time_limit_s=60))
    assert not isinstance(site.do(command), Problem)
    site.report(0, lent, ENDED)
    assert not any(site.state.placed()) and not site.state.claims_on


def test_a_job_that_keeps_crashing_evicts_ever_less_often(site):
    owner, evicted_s = site.submit(replace(OWNER, restarts=9)), []
    site.place(lent := site.submit(BORROWER, user="bob"), 0)
    for _ in range(100):
        site.ready(lent, 0)
        while site.view(owner).waiting:  # it is handed back once, to avoid where it failed
            site.place(owner, 0)
        if site.state_of(lent) == "stopping":
            evicted_s.append(site.now_s)
            site.report(0, lent, ENDED, attempt=len(evicted_s))
            site.report(0, owner, Exit("exited", 1), attempt=len(evicted_s))
            site.place(lent, 0)
        site.wait(5)
    assert [at_s - evicted_s[0] for at_s in evicted_s] == [0, 5, 65, 305]
    site.wait(loans.LOOK_AGAIN_S)
    site.place(owner, 1)
    assert site.state_of(owner) == "starting"


def test_a_borrower_uses_a_reservation_until_one_of_its_jobs_comes(site):
    site.do(paper(count=4))
    lent = site.run(SAVER, 0)
    keep_up(site, 600)
    assert site.state_of(lent) == "running" and not site.state.asked_to_stop
    site.place(site.submit(OURS), 0)
    assert site.state_of(lent) == "stopping"


def test_a_borrower_leaves_before_maintenance_and_stays_out(site):
    site.do(maintenance())
    lent = site.run(BORROWER, 0)
    keep_up(site, 3500)
    assert site.state_of(lent) == "running"
    keep_up(site, 60)
    site.report(0, lent, ENDED)
    site.place(lent, 0)
    assert site.state_of(lent) == "queued"


def test_a_drain_or_the_planner_may_evict_any_borrower(site):
    jobs = site.run(BORROWER, 0), site.run(BORROWER, 1)
    site.do(commands.Drain(0, "fan"), commands.MoveJobs(0))
    site.decide(Stop(jobs[1], "placement"))
    assert [site.state.jobs[job].stop_cause for job in jobs] == ["eviction"] * 2


def test_a_restore_ends_a_claim_and_holds_the_evicted_borrower(site):
    lent, owner = evicting(site)
    site.do(commands.Restored(2_000_000_000))
    site.report(0, lent, ENDED, boot="again", replaces=desired(site.state, 0).incarnation)
    assert (site.state_of(lent), site.view(owner)) == ("held", JobView(owner))
    assert not site.state.claims_on


def test_a_save_whose_exits_a_restore_forgot_is_not_shown_as_failed():
    site = Site()
    lent, site.away = site.start(SAVER, 0), {0}
    site.place(site.submit(OWNER), 0)
    backup, site.away = site.back_up(), set()
    site.settle()
    site.launch(lent, 1)
    site.restore(backup, away=[0])
    assert [stop.outcome for stop in site.state.jobs[lent].stops] == ["lost"]


def test_an_eviction_loses_only_what_followed_a_save_that_was_told_of(site):
    lent = site.run(BORROWER, 0)
    site.wait(100)
    site.say(0, lent, saved_run_s=70.0)
    site.place(site.submit(OWNER), 0)
    site.report(0, lent, ENDED)
    assert spent(site).evicted_s == 8 * 30


@pytest.mark.parametrize(("other", "lost_s"), [(ENDED, 0), (replace(ENDED, fault="a pipe"), 1600)])
def test_an_eviction_loses_nothing_that_the_library_saved_then(site, other, lost_s):
    lent = site.run(replace(BORROWER, accelerators=16), 0, 1)
    site.wait(100)
    site.place(site.submit(OWNER), 0)
    site.report(0, lent, replace(ENDED, saved_anyway=True))
    site.report(1, lent, other)
    assert (spent(site).evictions, spent(site).evicted_s) == (1, lost_s)


def test_borrowed_time_is_no_part_of_a_fair_share(site):
    site.run(BORROWER, 0)
    assert [pool for pool, _, _ in site.state.ledger.fair_share.uses] == ["default/loans"]


def test_a_borrower_may_not_keep_owners_waiting_for_long(site):
    assert site.refusal(commands.Submit("bob", "k", replace(BORROWER, grace_s=601))) == "forbidden"


@pytest.mark.parametrize("fields", [{"accelerators": 0}, {"reservation": "paper"}])
def test_what_cannot_borrow_is_refused(fields):
    with pytest.raises(ValueError, match="borrow"):
        JobSpec(("train",), borrow=True, **fields)


CRASH, LOST = Exit("exited", 1), Exit("lost")


@pytest.mark.parametrize(
    ("ends", "evicts"),
    [
        ([(5, CRASH), (5, CRASH)], False),
        ([(5, CRASH), (5, LOST), (5, CRASH)], False),
        ([(5, "requeue"), (5, "requeue")], False),
        ([(3600, CRASH), (5, CRASH)], True),
        ([(5, LOST), (5, LOST), (5, CRASH)], True),
        ([(5, CRASH), (3600, LOST), (5, CRASH)], True),
        ([(300, "requeue")] * 4, True),
        ([(300, "requeue"), (5, CRASH)], True),
    ],
)
def test_only_its_own_early_failures_make_an_owner_spare_borrowers(site, ends, evicts):
    lent = site.run(BORROWER, 0)
    owner = site.submit(replace(OWNER, restarts=9, batch=Batch("#!/bin/sh\ntrain")))
    for attempt, (ran_s, end) in enumerate(ends, 1):
        site.place(owner, server := 1 + attempt % 3)
        site.report(server, owner, attempt=attempt)
        site.wait(ran_s)
        if end == "requeue":
            site.do(commands.Requeue(owner, "alice"))
        site.report(server, owner, ENDED if end == "requeue" else end, attempt=attempt)
        assert site.state_of(owner) == "queued"
        site.wait(site.state.jobs[owner].backoff.wait_s)
    site.place(owner, 0)
    assert site.state_of(lent) == ("stopping" if evicts else "running")


def test_an_owner_does_not_wait_for_a_withdrawn_borrower_that_had_begun(site):
    site.place(lent := site.submit(BORROWER), 0)
    site.ready(lent, 0)
    site.report(0, problem="its disk is full")
    site.do(commands.AbortGang(lent, 1))
    site.report(0)
    site.place(owner := site.submit(OWNER), 0)
    assert site.state.jobs[owner].claim
    site.report(0, lent)
    assert site.state.jobs[lent].stop_cause == "eviction"
    site.report(0, lent, ENDED)
    assert site.state_of(owner) == "starting"


def test_an_array_moves_on_in_the_entry_in_which_an_element_s_claim_is_met(site, monkeypatch):
    monkeypatch.setattr(arrays, "MOST_QUEUED", 1)
    lent, array = site.run(BORROWER, 0), site.submit(replace(OWNER, array="0-1"))
    site.place(f"{array}_0", 0)
    site.report(0, lent, ENDED)
    assert site.state_of(f"{array}_0") == "starting"
    assert f"{array}_1" in site.state.by_state["queued"]
