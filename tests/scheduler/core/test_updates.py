"""Holds and updates of a waiting job."""

import pytest

from hocket.model.api import Acknowledgement
from hocket.model.job_control import JobUpdate
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Standing, Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import (
    Cancel,
    Command,
    Decided,
    PutOnHold,
    Release,
    Restored,
    Submit,
    Update,
)
from tests.scheduler.core.driver import WHOLE, Driver

HOUR = JobSpec(("train",), 8, time_limit_s=3600)


def update(change: JobUpdate) -> list[Command]:
    return [Update("1", "alice", change)]


@pytest.mark.parametrize(
    ("asked", "keeps_age", "keeps_promise"),
    [
        (update(JobUpdate(name="new")), True, True),
        (update(JobUpdate(time_limit_s=60)), True, True),
        (update(JobUpdate(priority=-1)), True, False),
        (update(JobUpdate(priority=1)), False, False),
        (update(JobUpdate(time_limit_s=7200)), False, False),
        ([PutOnHold("1", "alice"), Release("1", "alice")], False, False),
    ],
)
def test_what_a_change_costs_and_that_a_start_decided_before_it_is_dropped(
    site: Driver, asked: list[Command], keeps_age: bool, keeps_promise: bool
) -> None:
    job, ledger = site.submit(HOUR), site.state.ledger
    site.decide(Standing(job, first_s=0.0, latest_start_s=100.0))
    submitted_s, seen = ledger.uptime_s, ledger.position
    site.now_s += 50
    site.do(*asked)
    changed, facts = site.state.jobs[job], site.news()
    assert changed.request.submit_s == (submitted_s if keeps_age else ledger.uptime_s)
    assert (changed.standing is not None) == keeps_promise
    assert keeps_promise or [view.standing for view in facts] == [None]
    start = Start(job, Placement((0,), WHOLE), Plan(), None)
    site.do(Decided(ledger.generation, start, seen))
    assert site.state_of(job) == ("starting" if keeps_promise else "queued")
    site.do(Decided(ledger.generation, start, ledger.position))
    assert site.state_of(job) == "starting"


def test_a_job_that_has_started_is_neither_updated_nor_held(site: Driver) -> None:
    site.place(job := site.submit(HOUR), 0)
    assert site.refusal(Update(job, "alice", JobUpdate(priority=-1))) == "conflict"
    assert site.refusal(PutOnHold(job, "alice")) == "conflict"


def test_an_update_keeps_to_the_priority_limit_and_to_the_key(site: Driver) -> None:
    job = site.submit(HOUR, "key")
    assert site.refusal(Update(job, "alice", JobUpdate(priority=1), limited=True)) == "forbidden"
    site.do(*update(JobUpdate(priority=1)), *update(JobUpdate(name="new", time_limit_s=60)))
    assert site.do(Submit("alice", "key", HOUR)) == Acknowledgement(job, duplicate=True)


def test_an_update_of_an_array_reaches_every_waiting_element(site: Driver) -> None:
    site.submit(JobSpec(("train",), 8, array="0-999"))
    site.place("1_0", 0)
    site.do(*update(JobUpdate(priority=-3)), Update("1_900", "alice", JobUpdate(priority=-9)))
    jobs = [elements.shown(site.state, f"1_{index}") for index in (0, 1, 900, 999)]
    assert [job.spec.priority for job in jobs] == [0, -3, -9, -3]


@pytest.mark.parametrize("by_others", [PutOnHold("1", "admin"), Restored(1_800_000_000)])
def test_a_user_releases_only_their_own_hold(site: Driver, by_others: Command) -> None:
    job = site.submit(JobSpec(("train",), hold=True))
    site.do(by_others)
    assert site.refusal(Release(job, "alice", by_user=True)) is None
    assert site.refusal(Release(job, "alice", by_user=True)) == "forbidden"
    assert site.state_of(job) == "held"


def test_a_job_held_after_a_restore_by_its_user_is_cancelled_at_once(site: Driver) -> None:
    site.do(Restored(int(site.now_s)))
    job = site.submit(JobSpec(("train",), hold=True))
    site.do(Cancel(job, "alice"))
    assert site.state_of(job) == "cancelled"
