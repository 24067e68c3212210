"""No job that revoked credentials submitted starts until an operator releases it."""

import itertools

import pytest

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import agenda
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, elements
from tests.scheduler.core.driver import OK, Driver

OLD_MS, NEW_MS = 100, 101
REVOKE = commands.Revoke({"user-bob": OLD_MS})
_keys = itertools.count()


@pytest.fixture
def site():
    return Driver()


def submit(site, accelerators=8, issued_ms=OLD_MS, as_user=True, **fields):
    spec, key = JobSpec(("train",), accelerators, **fields), f"key{next(_keys)}"
    return site.do(commands.Submit("bob", key, spec, as_user, issued_ms=issued_ms)).job


def assert_held(site, *jobs):
    for job in jobs:
        site.place(job, 3)
        shown = elements.shown(site.state, job)
        assert shown.state == "held" and "revoked" in shown.reason
    assert not site.busy_slots[3]


def test_waiting_jobs_are_held_and_others_are_untouched(site):
    queued, array = submit(site), submit(site, array="0-299")
    others = submit(site, issued_ms=NEW_MS), submit(site, as_user=False)
    site.do(REVOKE)
    raced, raced_array = submit(site), submit(site, array="0-1")
    assert not site.state.ledger.agenda and set(site.state.by_state["queued"]) == set(others)
    assert_held(site, queued, raced, f"{array}_0", f"{array}_299", f"{raced_array}_0")


def test_a_running_job_goes_on_but_nothing_follows_it(site):
    first, failing = submit(site), submit(site, restarts=1)
    array = submit(site, array="0-1%1", restarts=1)
    dependent = submit(site, dependency=f"afterok:{first}")
    running = first, failing, f"{array}_0"
    for server, job in enumerate(running):
        site.place(job, server)
        site.report(server, job)
    site.do(REVOKE)
    assert {site.state_of(job) for job in running} == {"running"}
    for server, job in enumerate(running):
        site.report(server, job, OK if job == first else Exit("exited", 1))
    assert site.state_of(first) == "succeeded"
    assert_held(site, failing, dependent, f"{array}_0", f"{array}_1")


@pytest.mark.parametrize("steps", [0, agenda.STEPS_AN_ENTRY])
def test_nothing_starts_whether_or_not_the_agenda_has_reached_it(site, monkeypatch, steps):
    gang, queued, array = submit(site, 16), submit(site), submit(site, array="0-9")
    site.place(gang, 0, 1)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", steps)
    site.do(REVOKE)
    site.ready(gang, 0, 1)
    assert_held(site, gang, queued, f"{array}_0", f"{array}_1")
    assert not any(site.busy_slots)


def test_a_start_that_its_server_has_not_taken_up_is_withdrawn(site):
    site.place(job := submit(site), 0)
    site.do(REVOKE)
    site.report(0, job, Exit("unstarted"))
    assert_held(site, job)


def test_one_entry_holds_only_so_many(site, monkeypatch):
    jobs = [submit(site) for _ in range(12)]
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 10)
    site.do(REVOKE)
    assert 0 < site.state.count("held") <= 10
    for _ in range(2):
        site.do()
    assert site.state.count("held") == len(jobs)


@pytest.mark.parametrize(("fields", "suffix"), [({}, ""), ({"array": "0-1"}, "_0")])
def test_only_an_operator_releases_it_and_only_until_the_next_revocation(site, fields, suffix):
    job = submit(site, hold=True, **fields)
    site.do(REVOKE, commands.Release(job, "bob", True, NEW_MS))
    assert site.refusal(commands.Release(job, "bob", True, NEW_MS)) == "forbidden"
    site.do(commands.Revoke({"operator-eve": OLD_MS}))
    assert site.refusal(commands.Release(job, "eve", False, OLD_MS)) == "unauthenticated"
    site.do(commands.Release(job, "admin"), REVOKE)
    assert site.state_of(job + suffix) == "queued"
    site.do(commands.Revoke({"user-bob": NEW_MS}))
    assert_held(site, job + suffix)
    site.do(commands.Release(job, "admin"))
    site.place(job + suffix, 0)
    assert site.state_of(job + suffix) == "starting"


def test_ending_the_hold_of_a_restore_does_not_end_that_of_a_revocation(site):
    old, new = submit(site), submit(site, issued_ms=NEW_MS)
    site.do(commands.Restored(int(site.now_s)), REVOKE)
    for server in range(4):
        site.report(server, boot="again", replaces=site.state.servers[server].incarnation)
    site.do(commands.TrustMachines())
    site.do(commands.Release(old, "admin"), commands.Release(new, "admin"))
    assert site.state_of(new) == "queued"
    assert_held(site, old)


@pytest.mark.parametrize(("after_s", "state"), [(-5, "queued"), (5, "held")])
def test_a_job_whose_credentials_were_not_recorded_goes_by_its_date(site, after_s, state):
    job = submit(site, issued_ms=None)
    site.do(commands.Revoke({"user-bob": int(1000 * (site.now_s + after_s))}))
    assert site.state_of(job) == state


@pytest.mark.parametrize("had_begun", [True, False])
def test_a_gang_that_was_told_to_start_runs_on_or_is_held_but_does_not_fail(site, had_begun):
    site.place(job := submit(site, 16), 0, 1)
    site.ready(job, 0, 1)
    site.do(REVOKE)
    for server in 0, 1:
        [launch] = desired(site.state, server).launches
        assert launch.stop and not launch.must_end
    for server in 0, 1:
        site.report(server, job, None if had_begun else Exit("unstarted"))
    assert site.state_of(job) == ("running" if had_begun else "held")


def test_a_script_does_not_begin_though_its_other_servers_have(site):
    site.place(job := submit(site, 16, process_per="job"), 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job)
    site.do(REVOKE)
    assert desired(site.state, 0).launches[0].stop
    site.report(0, job, Exit("unstarted"))
    site.report(1, job, OK)
    assert_held(site, job)


def test_the_servers_of_its_running_elements_hear_that_an_array_is_approved(site):
    array = submit(site, array="0-1%1", restarts=1)
    site.place(f"{array}_0", 0)
    site.report(0, f"{array}_0")
    site.do(REVOKE)
    before = desired(site.state, 0).launches
    site.do(commands.Release(array, "admin"))
    assert desired(site.state, 0).launches != before and 0 in site.state.changes.servers
