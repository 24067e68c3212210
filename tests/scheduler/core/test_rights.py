"""A job starts only if its user could submit it now."""

import pytest
from msgspec.structs import replace

from hocket.model.parts import Part
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver

VISION = JobSpec(("train",), 8, tenant="vision")
PLAIN = JobSpec(("train",), 8)
BORROWER = replace(PLAIN, borrow=True)
BOTH, ONLY_BOB = (commands.SetMembers("vision", it) for it in (("alice", "bob"), ("bob",)))


@pytest.fixture
def team(site: Driver) -> Driver:
    site.do(BOTH)
    return site


@pytest.mark.parametrize(
    "spec", [VISION, replace(VISION, borrow=True), replace(VISION, array="0-299")]
)
def test_a_former_member_s_jobs_are_held_until_she_is_a_member_again(team: Driver, spec) -> None:
    job, his = team.submit(spec), team.submit(VISION, user="bob")
    answer = team.do(ONLY_BOB)
    assert team.state_of(job) == "held" and set(team.state.by_state["queued"]) == {his}
    assert "waiting jobs" in answer.message
    assert team.state.jobs[job].reason == "alice may no longer use the tenant vision"
    assert team.refusal(commands.Release(job, "admin"))
    team.do(BOTH)
    team.wait(1)
    assert team.state_of(job) == "queued" and len(team.state.by_state["queued"]) > 1


@pytest.mark.parametrize("steps", [0, 400])
@pytest.mark.parametrize("is_placed", [False, True])
def test_no_start_slips_past_a_long_agenda(team: Driver, monkeypatch, steps, is_placed) -> None:
    job = team.submit(VISION)
    if is_placed:
        team.place(job, 0)
    monkeypatch.setattr("hocket.scheduler.core.jobs.agenda.STEPS_AN_ENTRY", steps)
    team.do(ONLY_BOB)
    team.place(job, 0)
    team.ready(job, 0)
    assert team.state_of(job) == "held" and not desired(team.state, 0).launches


def test_a_running_job_goes_on_but_does_not_start_again(team: Driver) -> None:
    job = team.run(replace(VISION, restarts=1), 0)
    team.do(ONLY_BOB)
    assert team.state_of(job) == "running"
    team.report(0, job, replace(OK, code=1))
    assert team.state_of(job) == "held"


def test_joining_a_tenant_takes_nothing_from_earlier_jobs(site: Driver) -> None:
    plain = replace(VISION, tenant="default", restarts=1)
    running, waiting = site.run(plain, 0), site.submit(plain)
    site.do(BOTH)
    site.report(0, running, replace(OK, code=1))
    assert site.state_of(running) == site.state_of(waiting) == "queued"


def test_a_set_is_held_and_freed_as_a_whole(team: Driver) -> None:
    first, second = (replace(VISION, part=Part(n, 2)) for n in range(2))
    team.do(commands.Submit("alice", "key", first, parts=(second,)), ONLY_BOB)
    assert [team.state_of(job) for job in "12"] == ["held", "held"]
    team.do(BOTH)
    assert [team.state_of(job) for job in "12"] == ["queued", "queued"]


def test_an_open_tenant_that_gets_members_is_closed_to_the_waiting_jobs_of_others(site) -> None:
    job = site.submit(VISION)
    site.do(ONLY_BOB)
    assert site.state_of(job) == "held"


@pytest.mark.parametrize("opening", [commands.SetQuota, commands.SetBorrowLimit])
def test_a_closed_default_tenant_lends_nothing_unless_it_has_a_limit_on_loans(site, opening):
    job = site.submit(BORROWER)
    site.do(commands.SetQuota("default", 0))
    assert site.refusal(commands.Submit("bob", "key", BORROWER)) == "forbidden"
    assert site.state_of(job) == "held"
    site.do(opening("default", 8))
    assert site.state_of(job) == site.state_of(site.submit(BORROWER)) == "queued"
