"""A fault dates from when its server went away, and not from when that was proven."""

import pytest
from msgspec.structs import replace

from hocket.agent.core import events
from hocket.agent.core.state import AgentState
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts.hardware import MOST_SOON
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_evictions import SAVED

HOUR_S = 3600.0
SAVING = JobSpec(("train",), 8, stoppable=True, checkpoint="/run")


def fence(site, server):
    site.fence(server)


def reboot(site, server):
    known = site.state.servers[server].incarnation
    site.report(server, boot=f"{known}.again", replaces=known)


@pytest.mark.parametrize("prove", [fence, reboot])
@pytest.mark.parametrize(("died_s", "state"), [(60, "queued"), (HOUR_S + 1, "failed")])
def test_a_server_that_died_before_the_time_limit_is_the_cause(site, prove, died_s, state):
    job = site.run(JobSpec(("train",), 16, time_limit_s=HOUR_S, restarts=1), 0, 1)
    site.wait(died_s)
    site.do(commands.Detached(0, (1,)))
    site.wait(HOUR_S + 20 - died_s)
    site.report(0, job, Exit("time_limit", 143, failed_s=HOUR_S))
    site.wait(HOUR_S)
    prove(site, 1)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == (state, 0)


def test_so_is_one_that_no_peer_ever_saw_and_that_was_found_silent_just_before_it(site):
    job = site.run(JobSpec(("train",), 16, time_limit_s=8, restarts=1), 0, 1)
    site.wait(7)
    site.do(commands.Detached(0, (1,)))
    site.wait(2)
    site.report(0, job, Exit("time_limit", 143, failed_s=8))
    site.fence(1)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


@pytest.mark.parametrize("prove", [fence, reboot])
def test_dead_time_is_not_taken_off_the_limit(site, prove):
    job = site.run(replace(SAVING, time_limit_s=10 * HOUR_S), 0)
    site.wait(HOUR_S)
    site.do(commands.Detached(0, (0,)))
    site.wait(30 * HOUR_S)
    prove(site, 0)
    seen = site.state.jobs[job]
    assert seen.time_left_s == 9 * HOUR_S + SAVING.save_limit_s
    assert (seen.ran_s, seen.backoff.soon_faults) == (HOUR_S, 1)


def test_faults_are_not_in_a_row_if_the_job_saved_between_them(site):
    job = site.submit(SAVING)

    def begin():
        site.wait(600)
        site.place(job, 0)
        site.say(0, job)

    for _ in range(MOST_SOON + 2):
        begin()
        reboot(site, 0)
        assert (site.state_of(job), site.state.jobs[job].backoff.wait_s) == ("queued", 1)
        begin()
        site.requeue(job)
        boot, attempt = site.state.servers[0].incarnation, site.state.jobs[job].attempt
        site.report(0, job, SAVED, boot=boot, attempt=attempt)


CRASH = events.TaskGone(events.TaskId("1", 1), Exit("exited", 1, rank=0))


def as_its_agent_tells(site, *news, checks_health=False):
    """What becomes of job 1, after these events on its server."""
    agent = AgentState("boot", "host0", 9000, checks_health=checks_health)
    orders = replace(desired(site.state, 0), incarnation=agent.incarnation)
    for event in orders, events.HealthChecked(""), events.TaskStarted(CRASH.task), *news:
        agent.handle(event)
    agent.handle(events.Disconnected())
    site.do(commands.Reported(0, 0, replace(agent.handle(orders)[-1], incarnation="boot")))
    return site.state_of("1")


@pytest.mark.parametrize(
    ("unready", "failure", "state"),
    [
        (events.Unready("the disk is full"), "Xid 79", "queued"),
        (events.Unready("a GPU is gone", lacks_a_gpu=True), "", "queued"),
        (events.Unready("the disk is full"), "", "failed"),
    ],
)
def test_a_failed_check_counts_whatever_else_is_wrong(site, unready, failure, state):
    site.run(SAVING, 0)
    news = unready, CRASH, events.HealthChecked(failure)
    assert as_its_agent_tells(site, *news, checks_health=True) == state
