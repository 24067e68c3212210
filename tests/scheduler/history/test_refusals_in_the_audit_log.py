"""The audit log does not show a refused request as one that took effect."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from hocket.client import Refused
from hocket.model import routes, steps
from hocket.model.api import Problem
from hocket.model.job_signals import SignalJob
from hocket.model.messages import AskStep, Desired, StepReply, TaskStatus
from hocket.model.spec import JobSpec
from tests.scheduler.history.test_audit import audited
from tests.waiting import eventually


def test_a_signal_that_reached_nobody_is_shown_as_refused(served, monkeypatch):
    monkeypatch.setattr("hocket.scheduler.agents.sessions.STEP_S", 1e6)
    admin, agent = served.client(), served.agent(0)
    job = served.client("alice").submit(JobSpec(("train",), 8, workdir="/")).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1))
    eventually(lambda: admin.status(job).state == "running")
    with ThreadPoolExecutor() as pool:
        signal = SignalJob(attempt=1, signal="SIGHUP", key="once")
        answer = pool.submit(admin.call, routes.SIGNAL, signal, job=job)
        refusal = steps.encode_problem(Problem("conflict", steps.ENDING))
        agent.send(StepReply(agent.expect(AskStep).request, refusal))
        with pytest.raises(Refused, match=steps.ENDING):
            answer.result()
    changes = audited(admin)
    assert steps.ENDING in changes[-1].answer


def test_a_refused_retry_says_nothing_of_the_try_before_it(served, monkeypatch):
    monkeypatch.setattr("hocket.scheduler.agents.sessions.STEP_S", 1e6)
    admin, agent = served.client(), served.agent(0)
    job = served.client("alice").submit(JobSpec(("train",), 8, workdir="/")).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1))
    eventually(lambda: admin.status(job).state == "running")
    with ThreadPoolExecutor() as pool:
        signal = SignalJob(attempt=1, signal="SIGHUP", key="once")
        answer = pool.submit(admin.call, routes.SIGNAL, signal, job=job)
        for problem in Problem("unknown", "it does not answer"), Problem("conflict", steps.ENDING):
            agent.send(StepReply(agent.expect(AskStep).request, steps.encode_problem(problem)))
        assert steps.ENDING in str(answer.exception())
    assert "refused" not in audited(admin)[-1].answer
