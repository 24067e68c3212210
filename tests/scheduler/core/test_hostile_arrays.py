"""What one user could once do to the others, or to the replicas, with arrays."""

import pytest
from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission, pacing
from hocket.scheduler.core.jobs.arrays import MOST_QUEUED
from hocket.scheduler.core.state import elements, snapshot
from hocket.scheduler.core.state.commands import Cancel, PutOnHold, Release, Submit, Update
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_arrays import queued, sweep

WEEK_S = 7 * 86_400


def with_all_records(site: Driver, spec: JobSpec) -> str:
    """As if its user had named each element in a dependency."""
    array = site.submit(spec)
    make_all(site, array)
    return array


def make_all(site: Driver, array: str) -> None:
    for index in site.state.jobs[array].progress.unmade:
        elements.find(site.state, f"{array}_{index}")


def snapshot_bytes(site: Driver) -> int:
    return sum(map(len, snapshot.encode(site.state)))


def test_an_array_leaves_as_much_room_as_it_takes(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 6_000_000)
    for length in range(32_000, 0, -1000):
        site.do(Submit("mallory", "key", replace(sweep("1-9999"), env={"A": "x" * length})))
    assert admission.ACTIVE_BYTES / 4 < site.state.active_bytes <= admission.ACTIVE_BYTES / 2


def test_updates_do_not_make_an_array_larger_than_it_was_counted(site: Driver) -> None:
    array = site.submit(sweep("1-100"))
    for letter in range(50):
        site.wait(1)
        site.do(Update(array, "alice", JobUpdate(name=chr(0x1F600 + letter) * 256)))
    assert snapshot_bytes(site) < 1.5 * site.state.active_bytes


def test_a_dependency_that_is_repeated_takes_room_all_the_same(site: Driver) -> None:
    site.submit(JobSpec(("train",)))
    site.submit(replace(sweep("1-100"), dependency="afterok:1" + ":1" * 4000))
    make_all(site, "2")
    assert snapshot_bytes(site) < site.state.active_bytes


def test_large_arrays_are_not_all_cancelled_in_one_entry(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(pacing, "JOBS_A_SECOND", 200)
    some = [with_all_records(site, sweep("1-500")) for _ in range(3)]
    site.do(*(Cancel(array, "alice") for array in some))
    assert site.state.count("cancelled") == 500
    site.wait(2)
    assert site.refusal(Cancel(some[1], "alice")) is None


def test_one_failed_dependency_does_not_end_many_large_arrays_in_one_entry(site: Driver) -> None:
    first = site.submit(JobSpec(("train",)))
    for _ in range(3):
        with_all_records(site, replace(sweep("1-500"), dependency=f"afterok:{first}"))
    site.do(Cancel(first, "alice"))
    assert site.state.count("cancelled") == 501
    for _ in range(3):
        site.do()
    assert site.state.active_bytes == 0


def test_a_user_who_is_slowed_down_does_not_keep_an_operator_off(site: Driver) -> None:
    array = site.submit(sweep("0-999"))
    while site.refusal(PutOnHold(array, "alice")) is None:
        site.do(Release(array, "alice"))
    assert site.refusal(Update(array, "admin", JobUpdate(priority=-1))) is None
    assert site.refusal(PutOnHold(array, "admin")) is None
    assert site.refusal(Cancel(array, "admin", "held")) is None


def test_elements_cannot_be_parked_behind_some_of_a_low_priority(site: Driver) -> None:
    site.submit(sweep("0-999"))
    site.do(*(Update(job, "alice", JobUpdate(priority=-9)) for job in queued(site)))
    priorities = [job.spec.priority for job in site.state.by_state["queued"].values()]
    assert priorities.count(0) == MOST_QUEUED


def test_an_element_gathers_no_age_while_one_that_is_then_held_takes_its_turn(site: Driver) -> None:
    site.submit(sweep("0-9%1"))
    site.do(Update("1_0", "alice", JobUpdate(priority=-9)))
    site.wait(WEEK_S)
    site.do(PutOnHold("1_0", "alice"))
    assert site.state.jobs["1_1"].request.submit_s == site.state.ledger.uptime_s
