from typing import get_args

from hocket.model.api import FINISHED, JobState
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts.transitions import ENDINGS, OVERRIDES, TRANSITIONS
from hocket.scheduler.core.state.attempt import StopCause
from tests.scheduler.core.driver import Driver


def test_the_tables_cover_every_state_and_cause_and_nothing_follows_an_end() -> None:
    assert set(TRANSITIONS) == set(get_args(JobState))
    assert set(ENDINGS) - {None} == set(get_args(StopCause))
    assert {state for state, moves in TRANSITIONS.items() if not moves} == FINISHED


def test_a_cancellation_overrides_every_other_cause_and_is_never_overridden() -> None:
    assert OVERRIDES["cancellation"] == set(get_args(StopCause)) - {"cancellation"}
    assert not any("cancellation" in earlier for earlier in OVERRIDES.values())


def test_restarts_are_counted_until_none_is_left(site: Driver) -> None:
    job = site.submit(JobSpec(("train",), 8, restarts=2))
    seen = []
    for attempt in (1, 2, 3):
        site.place(job, 0)
        site.report(0, job, Exit("exited", 1), attempt=attempt)
        seen.append((site.state_of(job), site.state.jobs[job].restarts_used))
    assert seen == [("queued", 1), ("queued", 2), ("failed", 2)]
