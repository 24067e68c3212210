"""The planner goes on starting jobs while its last starts go into the log."""

import asyncio
from contextlib import closing

import pytest

from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.model.planning import FlowsMeasured, JobMeasured, Start
from hocket.scheduler.planning import driver
from hocket.scheduler.planning.driver import CALLS_A_ROUND
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerFailed
from hocket.scheduler.timeouts import FACTS_FRESH_S, PLANNER_TICK_S
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import LimitedWorld

JOBS = 48


def burst(monkeypatch, call_s=0.0, dies_at=None):
    """For each call that started jobs, how many earlier starts the log still lacked."""
    with closing(LimitedWorld(seed=0)) as world:
        site, ahead, started = Site(world), [], set()
        node = site.nodes[site.state.ledger.leader]

        async def play(round_):
            if call_s:
                await asyncio.sleep(call_s)
            if round_.decide_at_s and len(ahead) == dies_at:
                ahead.append(None)
                node._planner = PlannerHost("hocket")
                raise PlannerFailed("it died")
            reply = node._planner.play(round_)
            if starts := {each.job for each in reply.decisions if isinstance(each, Start)}:
                assert started.isdisjoint(starts)
                ahead.append(len(started & node.replica.state.by_state["queued"].keys()))
                started.update(starts)
            return reply

        monkeypatch.setattr(node.replica.planning, "_exchange", play)
        site.wait(2.0)
        for number in range(JOBS):
            site.submit(f"key{number}", 1)
        site.wait(10.0)
        assert [job.attempt for job in site.state.placed()] == [1] * JOBS
        return ahead


def test_it_gets_ahead_of_the_log_by_a_few_calls(monkeypatch):
    assert burst(monkeypatch)[: CALLS_A_ROUND + 1] == [0, 8, 16, 24, 0]


def test_a_slow_one_hears_the_news_before_each_call(monkeypatch):
    assert not any(burst(monkeypatch, call_s=FACTS_FRESH_S + 0.01))


@pytest.mark.parametrize("dies_at", [1, 3])
def test_one_that_dies_meanwhile_starts_no_job_twice(monkeypatch, dies_at):
    assert None in burst(monkeypatch, dies_at=dies_at)


def test_a_backlog_of_measurements_holds_up_no_start(monkeypatch):
    with closing(LimitedWorld(seed=0)) as world:
        site, heard = Site(world), []
        node = site.nodes[site.state.ledger.leader]

        async def play(round_):
            if measured := sum(isinstance(fact, JobMeasured) for fact in round_.facts):
                heard.append((measured, round_.decide_at_s is not None))
            return node._planner.play(round_)

        monkeypatch.setattr(driver, "MEASURED_A_ROUND", 10)
        monkeypatch.setattr(node.replica.planning, "_exchange", play)
        for number in range(JOBS):
            site.submit(f"key{number}", 1)
        site.wait(10.0)
        heard.clear()
        for job in node.replica.state.placed():
            report = Report(10, 250.0, 8.0, 150.0, 150.0, 5e9)
            node.replica.planning.measured(
                job, Measurement(job.id, 1, job.version, report, 0), None
            )
        site.wait(1.5 * PLANNER_TICK_S)
        assert heard == [(10, True)] * 4 + [(8, True)]


def test_a_backlog_of_flows_is_told_before_any_loops(monkeypatch):
    """Without its flows, a job's profile is learned afresh, and its rivals are unknown."""
    with closing(LimitedWorld(seed=0)) as world:
        site, heard = Site(world), []
        node = site.nodes[site.state.ledger.leader]
        planning = node.replica.planning

        async def play(round_):
            heard.extend(type(it) for it in round_.facts if type(it) in told)
            return node._planner.play(round_)

        site.submit("key", 1)
        site.wait(10.0)
        (job,) = node.replica.state.placed()
        backlog, told = [[FlowsMeasured(job.id, ())]] * 3, [FlowsMeasured] * 3 + [JobMeasured]
        monkeypatch.setattr(driver, "MEASURED_A_ROUND", 1)
        monkeypatch.setattr(planning, "_exchange", play)
        monkeypatch.setattr(planning._flows, "take_news", lambda: backlog.pop() if backlog else [])
        report = Report(10, 250.0, 8.0, 150.0, 150.0, 5e9)
        planning.measured(job, Measurement(job.id, 1, job.version, report, 0), None)
        site.wait(1.5 * PLANNER_TICK_S)
        assert heard == told
