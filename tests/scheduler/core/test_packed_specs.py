from unittest.mock import Mock

import pytest

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.packed_specs import KEPT_UNPACKED, LARGEST_JOB_BYTES
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import contents, loaded


def is_packed(site: Driver, job: str) -> bool:
    return isinstance(site.state.jobs[job].stored_spec, bytes)


def test_queued_jobs_read_back_as_submitted_or_updated_and_are_unpacked_to_run(
    site: Driver,
) -> None:
    specs = [JobSpec(("train", str(n)), 8, env={"SEED": str(n)}) for n in range(3 * KEPT_UNPACKED)]
    first, second, *_ = jobs = list(map(site.submit, specs))
    assert [site.state.jobs[job].spec for job in jobs] == specs
    site.do(commands.Update(second, "alice", JobUpdate(name="renamed")))
    site.place(first, 0)
    assert [job for job in jobs if not is_packed(site, job)] == [first]
    copy = loaded(snapshot.encode(site.state))
    assert contents(copy) == contents(site.state)
    assert (copy.jobs[first].spec, copy.jobs[second].spec.name) == (specs[0], "renamed")


def test_a_large_spec_is_not_packed_so_that_no_list_of_jobs_takes_long(site: Driver) -> None:
    assert not is_packed(site, site.submit(JobSpec(("train", "x" * LARGEST_JOB_BYTES))))


@pytest.mark.parametrize("jobs", [30, 300])
def test_loading_a_queue_unpacks_no_spec(site: Driver, monkeypatch, jobs: int) -> None:
    for number in range(jobs):
        site.submit(JobSpec(("train", str(number)), pool="default" if number % 3 else None))
    chunks = list(snapshot.encode(site.state))
    monkeypatch.setattr("hocket.scheduler.core.state.job.unpack", unpack := Mock())
    assert loaded(chunks).queued_for == {"default": 2 * jobs // 3, None: jobs // 3}
    assert not unpack.called
