"""`hocket timing off` ends a job's holds at once, even while best-fit stands in for the planner."""

from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver


@known_bug("it only sets a flag, and best-fit makes no new plans")
def test_a_job_loses_its_turns_with_no_decision_of_a_planner():
    site = Driver()
    job = site.run(JobSpec(("train",), 16), 0, 2)
    site.decide(Replan(job, Plan(Turns(500.0, 20.0, 50.0)), None))
    assert site.state.jobs[job].plan.turns
    assert site.refusal(commands.SwitchTiming(None, on=False)) is None
    with the_bug():
        assert not site.state.jobs[job].plan.turns
