"""`hocket timing off` ends a job's holds at once, even while best-fit stands in for the planner."""

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan
from hocket.model.spec import JobSpec
from hocket.scheduler.core import backlog
from hocket.scheduler.core.attempts import turns
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.queueing.site import DAY_S, Conduct, Site

TIMED = Plan(Turns(500.0, 20.0, 50.0))


def test_a_job_loses_its_turns_with_no_decision_of_a_planner():
    site = Driver()
    job = site.run(JobSpec(("train",), 16), 0, 2)
    site.decide(Replan(job, Plan(Turns(500.0, 20.0, 50.0)), None))
    assert site.state.jobs[job].plan.turns
    assert site.refusal(commands.SwitchTiming(None, on=False)) is None
    assert not site.state.jobs[job].plan.turns


@pytest.mark.parametrize("is_of_all", [False, True])
def test_a_decision_that_was_on_its_way_gives_none_back(is_of_all):
    site = Driver()
    job = site.run(JobSpec(("train",), 16), 0, 2)
    site.decide(Replan(job, TIMED, None))
    version = site.state.jobs[job].version
    site.do(commands.SwitchTiming(None if is_of_all else job, on=False))
    assert site.state.changes.servers >= {0, 2}
    site.decide(Replan(job, TIMED, None))
    assert (site.state.jobs[job].plan, site.state.jobs[job].version) == (Plan(), version + 1)


def test_many_jobs_are_freed_over_several_entries(monkeypatch):
    monkeypatch.setattr(turns, "TASKS_AN_ENTRY", 2)
    site = Driver()
    jobs = [site.run(JobSpec(("train",), 16), first, first + 2) for first in (0, 1)]
    for job in jobs:
        site.decide(Replan(job, TIMED, None))
    site.do(commands.SwitchTiming(None, on=False))
    assert len(site.state.timed) == 1 and backlog.is_due(site.state)
    site.do()
    assert not any(site.state.jobs[job].plan.turns for job in jobs)
    assert not backlog.is_due(site.state)


@pytest.mark.parametrize("is_of_all", [False, True])
def test_turns_come_back_though_the_planner_never_saw_timing_off(is_of_all):
    site = Site(Cluster.regular(3, 2, oversubscription=2))
    spec = JobSpec(("train",), 24, pattern="ring", declared=Profile(500.0, 0.4, 400.0))
    jobs = [site.submit(spec, Conduct(DAY_S)) for _ in range(2)]
    site.run(1800)
    assert site.state.timed == set(jobs)
    site.do(*(commands.SwitchTiming(None if is_of_all else jobs[0], on) for on in (False, True)))
    assert jobs[0] not in site.state.timed
    site.run(60)
    assert site.state.timed == set(jobs)
