"""The servers of a job's early attempts."""

import pytest
from msgspec.structs import replace

from hocket.model.plan import Placement
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import earlier_servers
from tests.scheduler.core.driver import Driver


def test_the_oldest_places_are_forgotten_and_none_is_mistaken(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(earlier_servers, "MOST_BYTES", 16)
    job = first = site.state.jobs[site.submit(JobSpec(("true",), 8))]
    for attempt, server in {1: 0, 2: 1, 3: 1, 4: 1, 6: 1, 7: 2}.items():
        job = replace(job, earlier=((attempt, Placement((server,), (0,))),))
        job = replace(earlier_servers.with_oldest_noted(site.state, job), earlier=())
    found = [earlier_servers.servers_of(job, attempt) for attempt in range(1, 9)]
    assert found == [None, (1,), (1,), (1,), None, (1,), (2,), None]
    assert job.size_bytes == first.size_bytes + 16
