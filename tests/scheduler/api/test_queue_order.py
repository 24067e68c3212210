"""Every replica names the same jobs as the longest in the queue."""

import asyncio
from unittest.mock import AsyncMock, Mock

from hocket.model import api
from hocket.model.spec import JobSpec
from hocket.scheduler.api.indexes import Indexes
from hocket.scheduler.api.job_lists import list_queue
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded


async def listed(state: State) -> list[str]:
    replica = Mock(state=state, read=AsyncMock(return_value=state))
    call = Mock(input=api.QueueQuery(), replica=replica, indexes=Indexes(replica))
    return [found.job for found in (await list_queue(call)).jobs]


def test_a_snapshot_does_not_change_who_has_waited_longest() -> None:
    site = Driver()
    released = site.submit(JobSpec(("train",), hold=True))
    array = site.submit(JobSpec(("train",), array="0-9"))
    plain = site.submit(JobSpec(("train",)))
    site.wait(5)
    site.do(commands.Release(released, "alice"))
    for state in site.state, loaded(snapshot.encode(site.state)):
        assert asyncio.run(listed(state)) == [array, plain, released]
