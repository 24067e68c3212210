"""A server that its relay may be keeping silent is not switched off."""

import asyncio
import math
from unittest.mock import AsyncMock, Mock

import pytest

from hocket.agent.timeouts import BUSY_BORNE_S, BUSY_RETRY_S
from hocket.model.formats import AGENT_PROTOCOL, Format
from hocket.model.frames import frame
from hocket.model.messages import REPLICA_SILENT_S
from hocket.model.relays import RelayAddress
from hocket.scheduler.agents import fencing, relays
from hocket.scheduler.timeouts import PAST_A_RELAY_S
from hocket.scheduler.transport import relay_link
from hocket.site.identity import Identity
from hocket.site.power import Power
from tests.scheduler.agents.test_power_commands import with_silent


@pytest.fixture
def clock(monkeypatch):
    clock = Mock(return_value=1000.0)
    for module in fencing, relays, relay_link:
        monkeypatch.setattr(module, "now_s", clock)
    return clock


def one_relay(home):
    """It serves only server 0."""
    return relays.Relays([RelayAddress("here", last_server=0)], Mock(home_of=home), Mock())


def is_tried(known, silent_s, clock):
    site, tasks = with_silent(0), Mock(create_task=Mock(side_effect=lambda work: work.close()))
    silences, peers = Mock(lasted_s=lambda _: silent_s), Mock(me=0, replicas=1)
    power = Power(("any",), silent_s=12)
    leader = fencing.Fencing(power, peers, silences, AsyncMock(), tasks, None, known.may_hide_for_s)
    for _ in range(2):
        leader.sweep(site.state, leading=True)
        clock.return_value += 6
    return tasks.create_task.called


@pytest.mark.parametrize(
    ("home", "silent_s", "expected"), [(0, 12, True), (None, 29, False), (None, 30, True)]
)
def test_its_agent_gets_time_to_give_up_on_a_relay_with_no_home(clock, home, silent_s, expected):
    assert BUSY_BORNE_S + 2 * BUSY_RETRY_S + 2 * REPLICA_SILENT_S < PAST_A_RELAY_S
    (known := one_relay(lambda _: home)).tend(is_ready=True)
    assert is_tried(known, silent_s, clock) == expected
    assert known.may_hide_for_s(1) == 0


@pytest.mark.parametrize("version", [*range(4, AGENT_PROTOCOL.version), AGENT_PROTOCOL.version + 1])
def test_no_silence_counts_while_its_relay_calls_from_another_release(clock, version):
    async def call():
        replica = Mock(relays=known, collectors=Mock(relays={}))
        transport = Mock(get_extra_info=lambda _: Mock(identity=Identity.relay(0)))
        (link := relay_link.RelayLink(replica, Mock())).connection_made(transport)
        link.data_received(frame([], Format(version, "")))
        assert link.closed

    known = one_relay(lambda _: None)
    asyncio.run(call())
    assert known.may_hide_for_s(0) == math.inf and not is_tried(known, 1e6, clock)
    clock.return_value += PAST_A_RELAY_S
    assert is_tried(known, 1e6, clock)
