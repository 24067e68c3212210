"""A leader that is only slow, as under a flood, is given longer than one that is silent."""

import asyncio
from unittest.mock import Mock

import pytest

from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.peers import Greeting, Peers
from hocket.scheduler.timeouts import now_s
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import FOUR_SERVERS, Driver

GREETS_ALIKE = known_bug("for 5 s its greeting is that of a slow one")


@pytest.mark.parametrize(
    ("leader", "still_s", "stands"),
    [
        ("silent", 1.6, True),
        ("restarted", 1.6, True),
        ("slow", 1.6, False),
        ("slow", 3.6, True),
        pytest.param("cut off from the store", 1.6, True, marks=GREETS_ALIKE),
    ],
)
def test_when_a_follower_stands(
    leader: str, still_s: float, stands: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def reason() -> str | None:
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: 100.0)
        follower, peers = Mock(state=Driver().state), Peers(1, 3, Mock())
        follower.advanced_s = now_s() - still_s
        if leader != "silent":
            peers.greeted(0, Greeting(1, (1, 2), (1, 2), {}, ready=leader != "restarted"))
        return Leadership(FOUR_SERVERS, Mock(), follower, peers, Mock())._reason_to_stand()

    found = asyncio.run(reason())
    with the_bug():
        assert bool(found) == stands
