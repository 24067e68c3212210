"""A member that has only stalled is not taken for one whose link is broken."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hocket.store.managed import rules, supervisor
from hocket.store.managed.gossip import Gossip, Heard
from hocket.store.managed.supervisor import Supervisor


@pytest.mark.parametrize(("polls", "is_blamed"), [(4, False), (30, True)])
def test_the_network_is_blamed_only_if_that_lasts(polls, is_blamed, monkeypatch) -> None:
    clock, member = Mock(), AsyncMock(_me=0, _promised=None, _gossip=Gossip())
    member._looked_s = member._leaderless_s = member._idle_s = member._relayed_s = 0.0
    member._site, member._say, member._drop_an_old_restore = Mock(replicas="abc"), Mock(), Mock()
    member._peers.gossip.return_value = Gossip({1: Heard(Mock()), 2: Heard(Mock(), through=(1,))})
    monkeypatch.setattr(supervisor, "time", clock)
    monkeypatch.setattr(rules, "decide", lambda *_: rules.Wait(rules.broken_links({2})))

    async def poll() -> None:
        for number in range(polls):
            clock.monotonic.return_value = number / 2
            await Supervisor._step(member, await Supervisor._look(member))

    asyncio.run(poll())
    assert member._say.called == is_blamed
