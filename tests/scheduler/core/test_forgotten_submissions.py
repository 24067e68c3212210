"""A job that a restore forgot comes back whole, so a stop or an eviction does not fail it."""

import os

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.model.batch import Batch
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import calendar, commands
from hocket.scheduler.core.state.tickets import MOST_KEEPERS
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_adoption import CRASH

LONG = {"command": ("train", "x" * 5000), "env": {"A": "b"}, "login_env": {"TOKEN": "secret"}}
STOPPABLE = JobSpec(**LONG, accelerators=8, stoppable=True, checkpoint="/saves", name="same")
BORROWER = JobSpec(**LONG, accelerators=8, borrow=True)
SCRIPT = JobSpec(**LONG, accelerators=16, borrow=True, batch=Batch("#!/bin/sh\ntrain"))


@pytest.fixture
def site():
    return Site()


def make_it_leave(site, job):
    found = site.state.jobs[job]
    if found.spec.borrow:
        server = found.placement.servers[0]
        site.do(commands.Drain(server, "to evict"), commands.MoveJobs(server))
        site.settle()
        site.do(commands.Drain(server, None))
    else:
        site.do(commands.Requeue(job, "alice"))
    site.settle()
    assert not site.state.jobs[job].is_placed


def released_spec(site, job, *servers):
    site.do(commands.Release(job, "admin"))
    site.launch(job, *servers)
    assert site.state_of(job) == "running"
    return desired(site.state, servers[0]).launches[0].spec


def stopped_and_forgotten(site, spec=STOPPABLE, key=None, away=()):
    backup = site.back_up()
    make_it_leave(site, job := site.start(spec, 0, key=key))
    site.restore(backup, away)
    return job


@pytest.mark.parametrize(
    ("spec", "leaves_first"),
    [(STOPPABLE, True), (BORROWER, True), (BORROWER, False), (SCRIPT, True), (SCRIPT, False)],
)
@pytest.mark.parametrize("restores", [1, 2])
def test_it_runs_again_as_it_was_submitted(site, spec, leaves_first, restores):
    backup, servers = site.back_up(), range(spec.accelerators // 8)
    job = site.start(spec, *servers)
    if leaves_first:
        make_it_leave(site, job)
    for _ in range(restores):
        site.restore(backup)
    if not leaves_first:
        make_it_leave(site, job)
    assert site.state_of(job) == "held"
    assert released_spec(site, job, *servers) == spec
    site.end(job)
    assert site.state_of(job) == "succeeded" and not site.state.logins.pieces


def test_its_release_is_good_for_one_run_however_often_it_is_forgotten(site):
    backup = site.back_up()
    make_it_leave(site, job := site.start(BORROWER, 0))
    site.restore(backup)
    released_spec(site, job, 1)
    make_it_leave(site, job)
    site.restore(backup)
    assert site.state_of(job) == "held"
    assert site.refusal(commands.Release(job, "admin")) == "conflict"


def test_an_element_is_whole_though_one_that_succeeded_was_heard_of_first(site):
    backup = site.back_up()
    array = site.start(spec := replace(SCRIPT, accelerators=8, array="0-2"))
    for index in 0, 1:
        site.launch(f"{array}_{index}", index)
    site.end(f"{array}_0")
    make_it_leave(site, f"{array}_1")
    site.restore(backup, away=[1])
    site.hear(1)
    assert released_spec(site, f"{array}_1", 2) == spec


def test_only_the_first_servers_of_a_wide_job_keep_it_and_any_of_them_will_do():
    site = Site(Cluster.regular(1, width := MOST_KEEPERS + 2))
    backup, spec = site.back_up(), replace(BORROWER, accelerators=8 * width)
    job = site.start(spec, *range(width))
    kept = [bool(desired(site.state, n).launches[0].submission) for n in range(width)]
    assert kept == [True] * MOST_KEEPERS + [False] * 2
    make_it_leave(site, job)
    site.restore(backup, away=range(MOST_KEEPERS))
    for number in range(1, MOST_KEEPERS):
        site.fence(number)
    site.hear(0)
    assert site.refusal(commands.Release(job, "admin")) is None


def test_a_server_full_of_the_largest_jobs_tells_of_them_all(site):
    backup = site.back_up()
    envs = ({"BIG": os.urandom(60_000).hex()} for _ in range(8))
    specs = [replace(BORROWER, accelerators=1, login_env=env) for env in envs]
    jobs = [site.start(spec, 0, slots=(slot,)) for slot, spec in enumerate(specs)]
    site.restore(backup)
    assert {site.state_of(job) for job in jobs} == {"running"}
    assert [launch.spec for launch in desired(site.state, 0).launches] == specs


def test_a_job_of_the_backup_is_not_told_again(site):
    site.start(BORROWER, 0)
    site.restore(site.back_up(), away=[0])
    site._exchange(0)
    assert not site.state.unheard


def test_a_server_keeps_no_clear_secret_and_nothing_of_a_job_that_succeeded(site):
    job = site.start(BORROWER, 0)
    assert b"secret" not in desired(site.state, 0).launches[0].submission != b""
    site.end(job)
    assert not site.agents[0].kept_ends.by_task[TaskId(job, 1)].submission


def test_one_that_left_on_a_signal_keeps_its_restart(site):
    backup = site.back_up()
    job = site.start(JobSpec(**LONG, accelerators=8, restarts=1), 0)
    site.end(job, Exit("exited", 0, signalled="SIGTERM"))
    assert site.state_of(job) == "queued"
    site.restore(backup)
    assert site.state_of(job) == "held"


def test_a_crash_with_no_restart_left_still_fails_it(site):
    backup = site.back_up()
    site.end(job := site.start(STOPPABLE, 0), CRASH)
    reason = site.state.jobs[job].reason
    site.restore(backup)
    assert (site.state_of(job), site.state.jobs[job].reason) == ("failed", reason)


@pytest.mark.parametrize("is_in_the_backup", [True, False])
def test_it_stays_in_its_reservation_if_the_backup_has_that(site, is_in_the_backup):
    backup = site.back_up()
    paper = NewReservation("paper", duration_s=9e4, servers="server0", users=("alice",))
    site.do(commands.Reserve(paper))
    backup = site.back_up() if is_in_the_backup else backup
    spec = replace(STOPPABLE, reservation="paper")
    make_it_leave(site, job := site.start(spec, 0))
    running = site.start(spec, 0)
    site.restore(backup)
    assert not calendar.ahead_of(site.state, site.state.jobs[running])
    site.do(commands.Release(job, "admin"))
    site.launch(job, 1)
    assert site.state_of(job) == ("queued" if is_in_the_backup else "running")


def test_a_release_does_not_lift_a_revocation_of_its_user(site):
    backup, issued_ms = site.back_up(), int(1000 * site.date_s)
    job = site.do(commands.Submit("alice", new_key(0), BORROWER, True, "", issued_ms)).job
    site.launch(job, 0)
    make_it_leave(site, job)
    site.restore(backup, away=[0])
    site.do(commands.Revoke({"user-alice": issued_ms}))
    site.hear(0)
    site.do(commands.Release(job, "admin"))
    assert site.state.jobs[job].holds == ("revocation",)


def test_its_key_is_answered_as_before(site):
    job = stopped_and_forgotten(site, key="chosen")
    assert site.submit(STOPPABLE, "chosen") == job


def test_it_is_not_released_if_its_key_has_made_another_job(site):
    job = stopped_and_forgotten(site, key="chosen", away=[0])
    again = site.submit(STOPPABLE, "chosen")
    site.hear(0)
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    assert site.refusal(commands.Release(again, "admin")) is None


@pytest.mark.parametrize("step", [1, -1])
def test_it_is_not_released_beside_a_singleton_that_does_not_wait_for_it(site, step):
    job = stopped_and_forgotten(site, away=[0])
    later = site.submit(
        replace(STOPPABLE, dependency="singleton"), new_key(site.state.ledger.restored_s)
    )
    site.hear(0)
    first, second = (job, later)[::step]
    assert site.refusal(commands.Release(first, "admin")) is None
    assert site.refusal(commands.Release(second, "admin")) == "conflict"
