"""Sets in the state machine: no part begins alone, and what one part's end does to the others."""

import pytest
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.batch import Batch
from hocket.model.cluster import Cluster
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.parts import Part, packed
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Standing, Start
from hocket.model.pool import Pool
from hocket.model.spec import Interactive, JobSpec
from hocket.scheduler.core.attempts import transitions
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, WHOLE, Driver

ONE, TWO = JobSpec(("train",), 8), JobSpec(("train",), 16)
SCRIPT = replace(ONE, batch=Batch("#!/bin/sh\nsrun train\n"))
CRASH, TOLD = Exit("exited", 3, rank=0), Exit("exited", 143, cut_short="told")


def submission(*specs, fail_apart=False, key="key"):
    first, *others = (
        replace(spec, part=Part(index, len(specs), fail_apart)) for index, spec in enumerate(specs)
    )
    return commands.Submit("alice", key, first, parts=tuple(others))


def place(site, *places):
    starts = [Start(str(n), Placement(at, WHOLE), Plan(), None) for n, at in enumerate(places, 1)]
    site.decide(replace(starts[0], others=tuple(starts[1:])))


def running(*specs, fail_apart=False):
    """Each part has one server, in order."""
    (site := Driver()).do(submission(*specs, fail_apart=fail_apart))
    place(site, *((n,) for n in range(len(specs))))
    for act in lambda n: site.ready(str(n + 1), n), lambda n: site.report(n, str(n + 1)):
        list(map(act, range(len(specs))))
    assert set(states(site)) == {"running"}
    return site


def states(site):
    return [job.state for job in site.state.jobs.values()]


def may_begin(site):
    launches = (it for n in range(4) for it in desired(site.state, n).launches)
    return {launch.job for launch in launches if not launch.standby}


def test_no_part_begins_until_every_task_of_every_part_is_ready():
    (site := Driver()).do(submission(TWO, ONE))
    place(site, (0, 1), (2,))
    site.ready("1", 0)
    site.ready("2", 2)
    assert states(site) == ["starting"] * 2 and not may_begin(site)
    site.ready("1", 1)
    assert may_begin(site) == {"1", "2"}
    assert site.state.changes.servers == {0, 1, 2}


@pytest.mark.parametrize("places", [[(0,)], [(0,), (0,)], [(0,), (9,)], [(0,), (1,), (2,)]])
def test_a_decision_that_does_not_place_all_parts_places_none(places):
    (site := Driver()).do(submission(ONE, ONE))
    place(site, *places)
    assert states(site) == ["queued"] * 2 and not any(site.busy_slots)


@pytest.mark.parametrize("fail_apart", [False, True])
def test_a_server_that_is_lost_before_the_start_withdraws_them_all(fail_apart):
    (site := Driver()).do(submission(ONE, ONE, fail_apart=fail_apart))
    place(site, (0,), (1,))
    site.ready("1", 0)
    site.fence(1)
    assert states(site) == ["queued"] * 2 and not any(site.busy_slots)
    site.place("1", 0)
    assert states(site) == ["queued"] * 2


def test_a_set_waits_on_standby_for_the_borrowers_of_any_part():
    (site := Driver()).do(submission(ONE, ONE))
    borrower = site.run(replace(ONE, borrow=True), 1)
    place(site, (0,), (1,))
    site.ready("1", 0)
    assert site.state.jobs["2"].claim and may_begin(site) == {borrower}
    site.report(1, borrower, TOLD)
    site.ready("2", 1)
    assert may_begin(site) == {"1", "2"}


def test_a_quota_must_hold_all_parts():
    (site := Driver()).do(commands.SetQuota("default", 8))
    assert "cannot start until an operator raises" in site.do(submission(ONE, ONE)).notice
    place(site, (0,), (1,))
    assert states(site) == ["queued"] * 2


def test_a_part_that_fails_fails_the_others_but_takes_no_success_away():
    site = running(ONE, ONE, ONE, ONE)
    site.report(3, "4", OK)
    assert states(site) == ["running"] * 3 + ["succeeded"]
    site.report(1, "2", CRASH)
    site.report(0, "1", TOLD)
    site.report(2, "3", OK)
    assert states(site) == ["failed", "failed", "succeeded", "succeeded"]
    assert site.state.jobs["1"].reason == "part 1+1 of its set failed"


def test_with_restarts_they_start_again_together_without_those_that_have_succeeded():
    site = running(*[replace(ONE, restarts=1)] * 3)
    site.report(2, "3", OK)
    site.report(1, "2", CRASH)
    site.report(0, "1", TOLD)
    site.wait(2)
    assert states(site) == ["queued", "queued", "succeeded"]
    assert [job.restarts_used for job in site.state.jobs.values()] == [0, 1, 0]
    site.place("1", 0)
    assert states(site)[0] == "queued"
    place(site, (0,), (1,))
    assert states(site)[:2] == ["starting"] * 2


def test_a_part_that_cannot_start_after_all_runs_no_other_twice():
    (site := Driver()).do(submission(ONE, ONE))
    place(site, (0,), (1,))
    site.ready("1", 0)
    site.ready("2", 1)
    site.report(0, "1")
    site.report(1, "2", Exit("unstarted"))
    site.report(0, "1", TOLD)
    assert states(site) == ["failed", "cancelled"]


def test_a_part_that_fails_apart_restarts_alone_on_its_sound_servers():
    spec = replace(TWO, restarts=1, name="group")
    (site := Driver()).do(submission(spec, replace(spec, accelerators=8), fail_apart=True))
    place(site, (0, 1), (2,))
    site.ready("1", 0, 1)
    site.ready("2", 2)
    for server, job in (0, "1"), (1, "1"), (2, "2"):
        site.say(server, job, looped=True)
    site.fence(0)
    site.report(1, "1", TOLD)
    site.wait(2)
    assert states(site) == ["queued", "running"]
    assert site.view("1").room == (0, 1) and not site.view("1").together
    site.place("1", 3, 1)
    assert site.state.changes.relisted == {"2"}
    (launch,) = desired(site.state, 2).launches
    assert launch.attempt == 1 and not launch.stop
    assert [it.peers[0].address for it in launch.parts] == ["host3", "host2"]


@pytest.mark.parametrize(("end", "state"), [(OK, "succeeded"), (CRASH, "failed")])
def test_the_parts_that_serve_a_script_end_as_it_does(end, state):
    site = running(SCRIPT, SCRIPT)
    site.report(0, "1", end)
    site.report(1, "2", TOLD)
    assert states(site) == [state] * 2


def test_a_requeued_script_brings_its_parts_back():
    site = running(SCRIPT, SCRIPT)
    site.do(commands.Requeue("1", "alice"))
    site.report(1, "2", TOLD)
    site.report(0, "1", TOLD)
    assert states(site) == ["queued"] * 2


@pytest.mark.parametrize(("spec", "apart"), [(ONE, False), (ONE, True), (SCRIPT, False)])
def test_a_running_part_is_cancelled_alone_unless_it_has_the_script(spec, apart):
    site = running(spec, spec, spec, fail_apart=apart)
    site.do(commands.Cancel("2", "alice"))
    assert states(site) == ["running", "stopping", "running"]
    site.do(commands.Cancel("1", "alice"))
    assert [job.cancelled for job in site.state.jobs.values()] == [True, True, spec is SCRIPT]


def test_a_waiting_set_is_cancelled_whole():
    (site := Driver()).do(submission(ONE, ONE, fail_apart=True))
    site.do(commands.Cancel("2", "alice"))
    assert states(site) == ["cancelled"] * 2


@pytest.mark.parametrize("only", ["queued", "held", "pending"])
def test_a_set_with_a_held_part_is_not_cancelled_as_queued(only):
    (site := Driver()).do(submission(replace(ONE, hold=True), ONE))
    site.do(commands.Cancel("2", "alice", only))
    assert states(site) == (["held", "queued"] if only == "queued" else ["cancelled"] * 2)


def test_a_hold_on_any_part_keeps_the_set_and_costs_it_its_promise():
    (site := Driver()).do(submission(ONE, ONE))
    site.decide(Standing("1", None, site.now_s, site.now_s + 60))
    site.do(commands.PutOnHold("2", "alice"))
    place(site, (0,), (1,))
    assert states(site) == ["queued", "held"] and not site.state.firsts
    site.do(commands.Release("1", "alice", by_user=True))
    assert states(site) == ["queued"] * 2


def test_the_release_of_a_part_that_is_not_held_names_the_part_that_is():
    (site := Driver()).do(submission(replace(ONE, hold=True), ONE))
    told = site.do(commands.Release("2", "alice", by_user=True)).message
    assert "job 1+1 is not held, but part 1+0 of its set is" in told
    assert "`hocket release 1+0`" in told and states(site) == ["held", "queued"]


def test_the_release_of_a_set_that_awaits_another_job_advises_no_release():
    (site := Driver()).submit(ONE)
    site.do(submission(replace(ONE, dependency="afterok:1"), ONE, key="set"))
    told = site.do(commands.Release("3", "alice", by_user=True)).message
    assert "part 2+0 of its set is, because it waits" in told and "hocket release" not in told


def test_a_dependency_that_is_never_met_cancels_all_parts():
    (site := Driver()).submit(ONE)
    site.do(submission(replace(ONE, dependency="afterok:1"), ONE, key="set"))
    site.do(commands.Cancel("1", "alice"))
    assert states(site) == ["cancelled"] * 3


def test_an_update_reaches_all_parts_unless_it_names_one():
    (site := Driver()).do(submission(ONE, ONE))
    site.do(commands.Update("1", "alice", JobUpdate(time_limit_s=60.0)))
    site.do(commands.Update("1", "alice", JobUpdate(priority=-1), is_of_one_part=True))
    terms = [(job.spec.time_limit_s, job.spec.priority) for job in site.state.jobs.values()]
    assert terms == [(60.0, -1), (60.0, 0)]


def test_after_a_restore_a_set_is_released_whole():
    (site := Driver()).do(submission(ONE, ONE))
    site.do(commands.Restored(int(site.now_s), epoch=site.epoch))
    for server in range(4):
        site.fence(server)
    assert states(site) == ["held"] * 2
    site.do(commands.Release("2", "admin"))
    assert states(site) == ["queued"] * 2


def test_each_part_is_held_for_a_key_in_doubt_and_is_released_for_one_run():
    (site := Driver()).do(commands.Restored(int(site.now_s), epoch=site.epoch))
    first = site.do(submission(*[replace(ONE, restarts=2)] * 2, fail_apart=True)).job
    assert [job.holds for job in site.state.jobs.values()] == [("restore",)] * 2
    for server in range(4):
        site.fence(server)
    site.do(commands.Release(first, "admin"))
    assert [(it.state, it.restarts_used) for it in site.state.jobs.values()] == [("queued", 2)] * 2


def test_one_key_makes_one_set():
    (site := Driver()).do(submission(ONE, ONE))
    assert site.do(submission(ONE, ONE)).duplicate
    for other in submission(ONE, TWO), submission(ONE, ONE, ONE):
        assert site.refusal(other) == "conflict"
    assert len(site.state.jobs) == 2


@pytest.mark.parametrize(
    ("other", "words"),
    [
        (replace(TWO, min_accelerators=8), "a range of sizes"),
        (replace(ONE, stoppable=True), "--stoppable"),
        (replace(ONE, borrow=True), "--borrow"),
        (replace(ONE, array="0-1"), "--array"),
        (replace(ONE, interactive=Interactive()), "a terminal"),
        (replace(ONE, hold=True), "in its first part"),
        (replace(ONE, tenant="other"), "one tenant"),
        (replace(ONE, restarts=1), "the same restarts"),
        (replace(ONE, exclude="server0"), "the same --exclude"),
        (SCRIPT, "a batch script, or none"),
        (replace(ONE, accelerators=32), "the set needs 40 accelerators and the cluster has 32"),
        (replace(ONE, pool="none"), "there is no pool"),
    ],
)
def test_what_a_set_cannot_have_is_refused_by_name(other, words):
    refusal = (site := Driver()).do(submission(ONE, other))
    assert isinstance(refusal, Problem) and words in refusal.message
    assert not site.state.jobs and site.state.ledger.next_job == 1


def test_parts_without_accelerators_must_fit_side_by_side():
    site = Driver(Cluster.regular(2, 2).with_pools([Pool("cpu", 0, 100.0, "", 64, 512.0)], [0] * 4))
    wide = JobSpec(("serve",), 0, servers=3, cores=40)
    assert site.refusal(submission(wide, replace(wide, servers=2))) == "impossible"
    assert site.do(
        submission(wide, replace(wide, servers=4, cores=24), replace(wide, servers=1))
    ).job


def test_a_part_is_not_taken_without_the_others():
    assert Driver().refusal(replace(submission(ONE, ONE), parts=())) == "malformed"


@pytest.mark.parametrize(
    ("sizes", "accelerators"), [([2, 4], 6), ([16, 2], 24), ([2, 16, 6, 8], 32), ([6, 6, 2], 16)]
)
def test_parts_lie_side_by_side_in_one_request(sizes, accelerators):
    packing = packed(sizes, 8)
    servers, slots = range(-(-accelerators // 8)), range(min(8, accelerators))
    places = [[(a, b) for a in servers[ranks] for b in slots[own]] for ranks, own in packing.places]
    assert packing.accelerators == accelerators and list(map(len, places)) == sizes
    assert len({place for own in places for place in own}) == sum(sizes)


def test_after_a_restore_a_part_is_released_though_another_has_succeeded():
    site = running(*[replace(ONE, restarts=1)] * 2)
    site.report(0, "1", OK)
    site.report(1, "2", CRASH)
    site.do(commands.Restored(int(site.now_s), epoch=site.epoch))
    for server in range(4):
        site.fence(server)
    assert states(site) == ["succeeded", "held"]
    site.do(commands.Release("2", "admin"))
    assert states(site) == ["succeeded", "queued"]


def test_no_part_begins_again_until_a_cancelled_one_is_gone():
    site = running(*[replace(ONE, restarts=1)] * 2)
    site.do(commands.Cancel("1", "alice"))
    site.report(1, "2", CRASH)
    site.wait(600)
    site.decide(Start("2", Placement((2,), WHOLE), Plan(), None))
    site.ready("2", 2)
    assert site.state.jobs["2"].state == "starting" and site.state.jobs["2"].latest.standby
    site.report(0, "1", TOLD)
    assert not site.state.jobs["2"].latest.standby


def test_a_part_that_is_already_stopping_gets_a_new_ticket_when_its_set_fails():
    site = running(ONE, ONE)
    transitions.stop(site.state, site.state.jobs["2"], "eviction", "its server is needed")
    before = desired(site.state, 1).launches[0].ticket
    site.report(0, "1", CRASH)
    assert site.state.jobs["2"].set_end == "fail"
    assert desired(site.state, 1).launches[0].ticket != before and 1 in site.state.changes.servers


@pytest.mark.parametrize("only", ["pending", "queued"])
@pytest.mark.parametrize("named", [("1", "2"), ("2",)], ids=["by its number", "by a filter"])
def test_a_cancellation_of_what_waits_does_not_tear_a_set_that_is_restarting(only, named):
    site = running(*[replace(ONE, restarts=1)] * 2)
    site.report(1, "2", CRASH)
    site.wait(2)
    site.do(commands.Cancel(named[0], "alice", only, named[1:], len(named) > 1))
    assert states(site) == ["stopping", "queued"]
    site.report(0, "1", TOLD)
    site.do(commands.Cancel(named[0], "alice", only, named[1:], len(named) > 1))
    assert states(site) == ["cancelled"] * 2
