"""A job that the planner raises on costs no other job its plan."""

import asyncio

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Report
from hocket.model.planning import JobMeasured, Running, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning import planner_process
from hocket.scheduler.planning.planner_process import PlannerProcess, Round
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.planning.knowledge import briefed, play
from tests.scheduler.planning.test_loading import leading, until

# The real process, with a bug that Bob's jobs meet.
PLANTED_HOST = """
import runpy
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.queueing.kinds import Kinds

def planted(kind, name):
    sound = getattr(kind, name)

    def faulty(self, request, *more):
        if request.user == "bob" and {condition}:
            raise IndexError("planted")
        return sound(self, request, *more)

    setattr(kind, name, faulty)

planted({place})
runpy.run_module("hocket.scheduler.planning.planner_host", run_name="__main__")
"""


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    ("place", "condition", "runs"),
    [("Estimator, 'matrices'", "request.mesh", True), ("Kinds, 'add'", "True", False)],
    ids=["in a decision, by its mesh", "whenever it is told of it"],
)
def test_it_is_set_aside_and_says_so(tmp_path, monkeypatch, place, condition, runs):
    (tmp_path / "planted.py").write_text(PLANTED_HOST.format(place=place, condition=condition))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(planner_process, "HOST", "planted")
    monkeypatch.setattr("hocket.scheduler.planning.driver.LOADING_BORNE_S", 1e9)
    site, planner = Driver(Cluster.regular(8, 1)), PlannerProcess("hocket")
    spec = JobSpec(("train",), 16, mesh="pp=2")

    async def lead():
        try:
            async with leading(site, planner.play) as planning:
                await until(lambda: planning.takeover)  # so that best-fit places nothing
                jobs = []
                for user in "bob", "bob", "bob", "alice":
                    jobs.append(site.submit(spec, user=user))
                    planning.changed(site.state.changes)
                *bobs, other = jobs
                started = [other, *bobs * runs]
                await until(lambda: all(site.state_of(it) == "starting" for it in started))
                assert not planning._keeps_failing()
                return [await planning.explain(job) for job in (other, *bobs)]
        finally:
            await planner.close()

    of_the_other, *of_bobs = asyncio.run(lead())
    assert (of_the_other.traffic_source, of_the_other.set_aside) == ("declared", False)
    for why in of_bobs:
        assert isinstance(why, Running) and why.set_aside if runs else why == Waiting("set aside")


@pytest.mark.parametrize("borrow", [False, True])
@pytest.mark.parametrize("traffic", [{"mesh": "pp=4"}, {"mesh": "pp=2,dp=16"}, {}])
def test_the_last_tasks_of_a_job_are_only_slots(borrow, traffic):
    site = Driver(Cluster.regular(3, 2))
    job = site.run(JobSpec(("train",), 32, borrow=borrow, **traffic), 0, 1, 2, 3)
    site.report(1, job, OK)
    site.do(commands.PartialRelease(job, 1))
    other = site.submit(JobSpec(("train",), 24, borrow=True))
    host, _ = briefed(site.state)
    measured = JobMeasured(job, Report(100, 400.0, 1.0, 200.0, 190.0, 1e9))
    reply = play(host, Round(facts=[measured], decide_at_s=site.now_s, explain=job))
    starts = {it.job: it.placement.servers for it in reply.decisions if hasattr(it, "placement")}
    assert reply.explanation is None and {*starts[other]} == {1, 4, 5}
