"""What a waiting job has earned is kept in its record, for every planner that comes to know it."""

import pytest

from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.planning import Standing
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import START_S, Driver, briefing
from tests.scheduler.invariants import loaded


def first_in_the_queue(site: Driver) -> Standing:
    job = site.submit(JobSpec(("train",), 8, restarts=1))
    site.decide(standing := Standing(job, START_S, START_S, START_S + 3600))
    return standing


def test_a_new_planner_is_told_the_standing_with_the_job(site: Driver) -> None:
    standing = first_in_the_queue(site)
    (queued,) = briefing(loaded(snapshot.encode(site.state)))
    assert queued.waiting.number == int(standing.job)
    assert queued.standing == standing


def test_a_job_that_is_handed_back_keeps_its_standing(site: Driver) -> None:
    standing = first_in_the_queue(site)
    site.do(commands.Detached(0, (0,)))
    site.place(standing.job, 0)
    assert site.view(standing.job).standing == standing


def test_a_job_that_is_withdrawn_before_it_ran_keeps_its_standing(site: Driver) -> None:
    standing = first_in_the_queue(site)
    site.place(standing.job, 0)
    site.report(0, problem="its disk is full")
    site.do(commands.AbortGang(standing.job, 1))
    site.report(0, standing.job, Exit("unstarted"))
    assert site.view(standing.job).standing == standing


@pytest.mark.parametrize("end", [None, Exit("spawn_failed")])
def test_a_job_that_has_had_its_turn_has_no_standing(site: Driver, end: Exit | None) -> None:
    standing = first_in_the_queue(site)
    site.place(standing.job, 0)
    site.decide(standing)  # late
    site.report(0, standing.job, end)
    assert site.state.jobs[standing.job].standing is None


def test_a_new_maximum_delay_takes_no_new_planner(site: Driver) -> None:
    ledger, generation = site.state.ledger, site.state.ledger.generation
    for _ in range(2):
        site.do(commands.SetMaxDelay(60.0))
    assert (ledger.cluster.max_delay_s, ledger.generation) == (60.0, generation)


def test_a_promise_is_logged_though_an_extension_came_before_it(site) -> None:
    """The starts of its round are, and a promise that counted those would add the delay again."""
    running = site.run(JobSpec(("train",), 8, time_limit_s=600.0), 0)
    standing = Standing(site.submit(JobSpec(("train",), 32)), None, START_S, START_S + 3600)
    generation, seen = site.state.ledger.generation, site.state.ledger.position
    site.do(commands.Update(running, "alice", JobUpdate(time_limit_s=900.0), limited=False))
    site.do(commands.Decided(generation, standing, seen))
    assert site.state.jobs[standing.job].standing == standing
