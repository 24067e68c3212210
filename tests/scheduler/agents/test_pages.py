"""After a restore, servers take turns to tell of their ends."""

import asyncio
from unittest.mock import Mock

from hocket.model.cluster import Cluster
from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.agents.reporter import PAGES_AT_ONCE
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver


def test_only_a_few_pages_are_on_their_way_at_once_and_all_get_there():
    site, pending = Driver(Cluster.regular(2, 6)), []
    site.do(commands.Restored(int(site.now_s)))

    def propose(command, within_s):
        pending.append((command, answer := asyncio.Future()))
        return answer

    async def play():
        follower = Mock(state=site.state, failure="")
        sessions = Sessions(0, follower, Mock(propose=propose), Mock(), Mock(), Mock())
        for number, server in enumerate(site.state.servers):
            ended = (TaskStatus("9", 1, OK),)
            status = Status("new", server.incarnation, server.address, 9000, ended=ended)
            sessions.receive(sessions.open(number, Mock()), status)
        while pending:
            assert len(pending) == min(PAGES_AT_ONCE, len(site.state.unheard))
            command, answer = pending.pop(0)
            answer.set_result(site.do(command))
            await asyncio.sleep(0)

    asyncio.run(play())
    assert not site.state.unheard
