"""The scale benchmark's records reach the checkers in a form in which they can fail."""

from dataclasses import replace
from typing import Any

import pytest

from bench.scale import verdict
from bench.scale.records import Audited, Began, Ended, Left, Planned, Record
from bench.scale.users import Call
from bench.scale.verdict import judge
from hocket.agent.core.events import Audit, AuditedLaunch
from hocket.model import api, routes
from hocket.model.plan import Plan, Turns
from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.faults import records as checked

SPEC = JobSpec(("train",))
SUBMITTED = Call(
    routes.SUBMIT, "alice", api.Submission("key", SPEC), "", 1.0, 1.0, 2.0,
    api.Acknowledgement("1", duplicate=False),
)  # fmt: skip
FOUND = checked.Call("find", "key", 8.0, 9.0, job="1", seen=checked.Seen("running"))


def accepted(at_s: float, epoch: int, job: str = "1") -> Audited:
    launch = AuditedLaunch(job, 1, 1, None, stop=False)
    return Audited(at_s, 0, Audit("accept", "boot", epoch, 5, (launch,)))


def began(at_s: float, job: str = "1", key: str = "key") -> Began:
    return Began(at_s, 0, job, 1, key, 0, (0,), (0,))


RUNNING: list[Record] = [accepted(3.0, epoch=2), began(4.0), Planned(4.0, 0, "1", 1, 1, Plan())]


def test_a_sound_run_passes_and_a_lost_job_does_not() -> None:
    assert judge([SUBMITTED], [FOUND], RUNNING) == []
    assert judge([SUBMITTED], [], RUNNING)[0].startswith("P1")


@pytest.mark.parametrize("ran", [True, False])
def test_a_finished_job_may_be_forgotten_only_once_the_history_is_full(
    ran: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lost_after(others: int, user: str = "alice") -> bool:
        job = summary(
            State(), Job("1", "alice", "key", SPEC, 0, 1.0, True, state="cancelled", cancelled=True)
        )
        cancel = Call(routes.CANCEL, "alice", api.Input(), "1", 4.0, 4.0, 5.0, job)
        seen = [*RUNNING, Ended(5.0, 0, "1", 1, 0)] if ran else []
        made: list[Call[Any]] = [SUBMITTED] if ran else [SUBMITTED, cancel]
        for other in map(str, range(2, 2 + others)):
            given, answer = api.Submission(other, SPEC), api.Acknowledgement(other, False)
            made.append(replace(SUBMITTED, user=user, given=given, answer=answer))
            seen += Began(6.0, 1, other, 1, other, 0, (1,), ()), Ended(7.0, 1, other, 1, 0)
        broken = judge(made, [], seen)
        return any(sentence.startswith("P1: job 1 ") for sentence in broken)

    monkeypatch.setattr(verdict, "REMEMBERED_JOBS", 3)
    assert lost_after(2)
    assert not lost_after(3)
    assert lost_after(9, user="mallory")


def test_a_busy_user_keeps_the_history_that_the_others_leave_unused(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(verdict, "REMEMBERED_JOBS", 100)
    assert verdict._share([1, 9, 50, 500]) == 45


@pytest.mark.parametrize(
    ("promise", "then"),
    [
        ("P2", [Ended(5.0, 0, "1", 1, 0), began(6.0)]),
        ("P3", [accepted(5.0, 2, job="2"), began(6.0, job="2", key="other")]),
        ("P4", [accepted(5.0, epoch=1)]),
        ("P5", [Planned(5.0, 0, "1", 1, 1, Plan(Turns(400.0, 0.0, 40.0)))]),
    ],
)
def test_a_broken_promise_is_named(promise: str, then: list[Record]) -> None:
    assert {line.split(":")[0] for line in judge([SUBMITTED], [FOUND], RUNNING + then)} == {promise}


@pytest.mark.parametrize(
    ("left", "is_told_to_start", "has_begun", "is_sound"),
    [
        ([Left(3.5, 1)], False, False, True),
        ([], False, False, False),
        ([Left(3.5, 2)], False, False, False),
        ([Left(9.0, 1)], False, False, False),
        ([Left(3.5, 1)], True, False, False),
        ([Left(3.5, 1)], True, True, False),
    ],
)
def test_an_attempt_is_free_only_if_one_of_its_agents_went_away_while_it_was_on_standby(
    left, is_told_to_start, has_begun, is_sound
):
    gang = api.Submission("key", JobSpec(("train",), 16))
    first = AuditedLaunch("1", 1, 1, None, stop=False, standby=not is_told_to_start)
    second, seen = AuditedLaunch("1", 2, 2, None, stop=False), [*left]
    for server in 0, 1:
        seen.append(Audited(3.0, server, Audit("accept", "boot", 2, 5, (first,))))
        if has_begun:
            seen.append(Began(3.1, server, "1", 1, "key", server, (0, 1), (0,)))
            seen.append(Ended(3.2, server, "1", 1, 0))
        seen.append(Audited(4.0, server, Audit("accept", "boot", 2, 6, (second,))))
        seen.append(Began(5.0, server, "1", 2, "key", server, (0, 1), (0,)))
    broken = [] if is_sound else ["P2: job 1, attempt 2, ran, though its user allowed 1"]
    assert judge([replace(SUBMITTED, given=gang)], [FOUND], seen) == broken


def test_a_lost_connection_excuses_no_attempt_that_ran():
    seen = []
    for attempt in 1, 2, 3:
        at_s, launch = 2.0 * attempt, AuditedLaunch("1", attempt, attempt, None, stop=False)
        seen.append(Audited(at_s, 0, Audit("accept", "boot", 2, attempt, (launch,))))
        seen += Began(at_s, 0, "1", attempt, "key", 0, (0,), (0,)), Left(at_s + 0.5, 0)
        seen.append(Ended(at_s + 1.0, 0, "1", attempt, 1))
    given = api.Submission("key", JobSpec(("train",), restarts=1))
    broken = judge([replace(SUBMITTED, given=given)], [FOUND], seen)
    assert broken == ["P2: job 1, attempt 3, ran, though its user allowed 2"]
