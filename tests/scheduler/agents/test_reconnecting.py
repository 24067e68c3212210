"""An agent's second connection, while the replica still has its first."""

import asyncio
from unittest.mock import Mock

from hocket.model.spec import JobSpec
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.servers.presence import desired
from tests.scheduler.core.driver import Driver


def test_it_gets_an_order_that_was_given_before_the_first_had_ended() -> None:
    site, connection = Driver(), Mock()
    sessions = Sessions(0, Mock(state=site.state, failure=""), Mock(), Mock(), Mock(), Mock())

    async def story() -> None:
        first = sessions.open(0, Mock())
        assert first and sessions.open(0, connection)
        site.run(JobSpec(("train",), 8), 0)
        sessions.changed(None)
        sessions.close(first)

    asyncio.run(story())
    assert desired(site.state, 0).launches
    connection.send.assert_called_with(desired(site.state, 0))
