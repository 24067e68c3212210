"""How long an agent stays away when its relays and a replica fail together."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock, call

import pytest

from hocket.agent import agent as module
from hocket.agent import relay_search
from hocket.agent.agent import Agent
from hocket.agent.connection import Busy, Connection, Door
from hocket.agent.timeouts import BUSY_BORNE_S, BUSY_RETRY_S, LONGEST_ANSWER_S
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import AGENT_SILENT_S, PING_EVERY_S, DoorFound, Homeless, NewEpoch
from hocket.scheduler.timeouts import PEER_SILENT_S, RELAY_LOST_S
from hocket.site.identity import Identity
from tests.faults.schedules.fencing import SHORT_SILENCE_S


class Arrived(Exception):
    pass


@pytest.mark.parametrize("replica_waits", [0.5, 1.0], ids=["dead", "paused behind its proxy"])
def test_it_reaches_a_sound_replica_before_it_could_be_switched_off(monkeypatch, replica_waits):
    """All three are lost at 0 s. Each wait is the longest that chance allows."""
    waits_s, tried = [], []
    share_of_patience = {"relay0": 0.5, "relay1": 0.5, "lost": replica_waits}

    async def pause(seconds):
        waits_s.append(seconds)

    async def open_(connection, host, port, tls, patience_s):
        tried.append(host)
        if host == "sound":
            raise Arrived
        if len(tried) > 1:
            await pause(share_of_patience[host] * patience_s)
            raise TimeoutError

    monkeypatch.setattr(Connection, "open", open_)
    monkeypatch.setattr(module, "OwnCuts", Mock())
    monkeypatch.setattr(Agent, "_converse", lambda *_: pause(PING_EVERY_S + LONGEST_ANSWER_S))
    monkeypatch.setattr(module, "time", Mock(monotonic=lambda: sum(waits_s)))
    monkeypatch.setattr(asyncio, "sleep", pause)
    monkeypatch.setattr(random, "uniform", max)
    monkeypatch.setattr(random, "sample", lambda items, _: items)
    relays = [Door(f"relay{n}", 1, Mock(), Identity.relay(n)) for n in range(2)]
    agent = Agent([("lost", 1), ("sound", 1)], Mock(), "here", 9000, Mock(), Mock(), relays=relays)
    with pytest.raises(Arrived):
        asyncio.run(agent._stay_connected())
    assert sum(waits_s) < PEER_SILENT_S + RELAY_LOST_S + SHORT_SILENCE_S, tried


def test_it_stays_where_it_is_until_a_relay_that_it_prefers_greets_it(monkeypatch):
    """The first is mute ten times. The second answers all along, but passes on no orders."""
    tried, stays = [], []

    async def open_(connection, host, port, tls, patience_s):
        tried.append(host)
        if host == "relay0" and tried.count(host) <= 10:
            raise TimeoutError
        is_a_try = connection is not agent._connection
        if host == "relay1" and not is_a_try:
            raise ConnectionError
        if host == "relay0" and not is_a_try:
            raise Arrived
        if host == "relay0":
            connection._receive(connection, Mock())

    async def converse(_, connection):
        stays.append(await connection.closed)

    monkeypatch.setattr(Connection, "open", open_)
    monkeypatch.setattr(module, "OwnCuts", Mock())
    monkeypatch.setattr(Agent, "_converse", converse)
    monkeypatch.setattr(relay_search, "TRY_RELAY_S", 0.0)
    monkeypatch.setattr(relay_search, "LONGEST_CONNECT_S", 0.01)
    relays = [Door(f"relay{n}", 1, Mock(), Identity.relay(n)) for n in range(2)]
    agent = Agent([("replica", 1)], Mock(), "here", 9000, Mock(), Mock(), relays=relays)
    with pytest.raises(Arrived):
        asyncio.run(agent._stay_connected())
    assert stays == ["the relay at relay0:1 answers"]
    assert tried.count("replica") == 1 and tried[-2:] == ["relay0", "relay0"]


def test_it_hangs_up_where_it_was_only_after_the_log_has_had_time_to_follow_its_move(monkeypatch):
    monkeypatch.setattr(module, "first_to_greet", AsyncMock())
    agent = Agent([("replica", 1)], Mock(), "here", 9000, Mock(), Mock())

    async def move():
        loop, heard = asyncio.get_running_loop(), []
        loop.time = lambda: 0.0
        connection = Connection(lambda _, message: heard.append(message))
        connection.connection_made(transport := Mock())
        await agent._leave_for_a_relay(connection, [])
        assert connection.closed.done()
        connection.close("the agent is done with it")
        connection.data_received(frame(NewEpoch(2), AGENT_PROTOCOL))
        connection.send(DoorFound())
        for now_s, calls in (AGENT_SILENT_S - 0.1, []), (AGENT_SILENT_S, [call.abort()]):
            loop.time = lambda now_s=now_s: now_s
            for _ in range(2):
                await asyncio.sleep(0)
            assert not heard and transport.method_calls == calls

    asyncio.run(move())


def at_the_first_relay(monkeypatch, open_door):
    async def open_(connection, host, port, tls, patience_s):
        connection._receive(connection, Mock() if host == open_door else Homeless())

    monkeypatch.setattr(Connection, "open", open_)
    monkeypatch.setattr(relay_search, "LONGEST_CONNECT_S", 0.01)
    relays = [Door(f"relay{n}", 1, Mock(), Identity.relay(n)) for n in range(2)]
    agent = Agent(
        [("dead", 1), ("replica", 1)], Mock(), "here", 9000, Mock(), Mock(), relays=relays
    )
    agent._door = relays[0]
    return agent


@pytest.mark.parametrize("is_scout", [False, True])
@pytest.mark.parametrize("open_door", ["replica", "relay0", "relay1", ""])
def test_a_scout_tells_its_relay_of_another_door(monkeypatch, is_scout, open_door):
    agent, own = at_the_first_relay(monkeypatch, open_door), Mock()

    async def hear():
        async with agent._group:
            agent._receive(own, Homeless(is_scout))

    asyncio.run(hear())
    finds = is_scout and open_door in ("replica", "relay1")
    assert [each.args for each in own.send.mock_calls] == [(DoorFound(),)] * finds
    assert not own.close.called


@pytest.mark.parametrize("has_a_pass", [False, True])
@pytest.mark.parametrize("open_door", ["replica", ""])
def test_it_leaves_a_relay_with_no_pass_at_its_first_look_whatever_that_says(
    monkeypatch, has_a_pass, open_door
):
    monkeypatch.setattr(module, "TRY_REPLICA_S", 0.0)
    own = Mock(has_a_pass=has_a_pass)
    own.closed.done.side_effect = False, True
    asyncio.run(at_the_first_relay(monkeypatch, open_door)._leave_without_a_pass(own))
    assert own.close.called == (bool(open_door) and not has_a_pass)


def test_it_keeps_calling_relays_that_are_busy_but_not_for_ever(monkeypatch):
    waits_s = []

    async def pause(seconds):
        waits_s.append(seconds)

    async def open_(connection, host, port, tls, patience_s):
        raise Arrived if host == "replica" else Busy

    monkeypatch.setattr(Connection, "open", open_)
    monkeypatch.setattr(module, "time", Mock(monotonic=lambda: sum(waits_s)))
    monkeypatch.setattr(asyncio, "sleep", pause)
    monkeypatch.setattr(random, "uniform", max)
    relays = [Door(f"relay{n}", 1, Mock(), Identity.relay(n)) for n in range(2)]
    agent = Agent([("replica", 1)], Mock(), "here", 9000, Mock(), Mock(), relays=relays)
    with pytest.raises(Arrived):
        asyncio.run(agent._stay_connected())
    assert BUSY_BORNE_S <= sum(waits_s) <= BUSY_BORNE_S + 2 * BUSY_RETRY_S
    assert agent._better_than(relays[1]) == [] and agent._better_than(agent._replicas[0]) == relays
