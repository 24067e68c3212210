"""After a restore, servers take turns to tell of their ends."""

import asyncio
from unittest.mock import Mock

import pytest

from hocket.model.cluster import Cluster
from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver


@pytest.mark.parametrize(("ends", "at_once"), [(32, 4), (1, 66)])
def test_only_so_many_ends_are_on_their_way_at_once_and_all_get_there(ends, at_once):
    site, pending = Driver(Cluster.regular(10, 8)), []
    site.do(commands.Restored(int(site.now_s)))

    def propose(command, within_s):
        pending.append((command, answer := asyncio.Future()))
        return answer

    async def play():
        follower = Mock(state=site.state, failure="")
        sessions = Sessions(0, follower, Mock(propose=propose), Mock(), Mock(), Mock())
        for number, server in enumerate(site.state.servers):
            ended = tuple(TaskStatus(str(9 + each), 1, OK) for each in range(ends))
            status = Status("new", server.incarnation, server.address, 9000, ended=ended)
            sessions.receive(sessions.open(number, Mock()), status)
        while pending:
            assert len(pending) == min(at_once, len(site.state.unheard))
            command, answer = pending.pop(0)
            answer.set_result(site.do(command))
            await asyncio.sleep(0)

    asyncio.run(play())
    assert not site.state.unheard
