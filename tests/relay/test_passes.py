"""An agent takes orders from a relay only while a replica vouches for it."""

import asyncio
import time
from contextlib import suppress

import pytest

from hocket.agent.connection import Connection
from hocket.model.cluster import Cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import Desired, Homeless
from hocket.model.relays import RelayAddress
from hocket.site.authority import issue, issued_ms
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Credential, Identity
from hocket.site.relay_passes import VALID_S, Signer
from hocket.site.tls import relay_context, to_relay_context
from tests.known_bugs import known_bug, the_bug

RELAY, REPLICA, SERVER = Identity.relay(0), Identity.replica(0), Identity.server(0)
ORDERS = Desired(1, 1, 0, "")


@pytest.mark.parametrize(
    ("signer", "age_s", "later_ms", "obeyed"),
    [
        pytest.param(REPLICA, 0, 0, [ORDERS], id="fresh"),
        pytest.param(None, 0, 0, [], id="none"),
        pytest.param(REPLICA, VALID_S + 1, 0, [], id="from before its revocation"),
        pytest.param(RELAY, 0, 0, [], id="signed by itself"),
        pytest.param(REPLICA, 0, 1, [], id="its successor's"),
    ],
)
def test_orders_need_a_pass(tmp_path, signer, age_s, later_ms, obeyed):
    assert orders_heard(tmp_path, signer, age_s, later_ms) == obeyed


def test_a_relay_needs_no_pass_to_say_that_it_has_no_home(tmp_path):
    assert orders_heard(tmp_path, REPLICA, VALID_S + 1, 0, Homeless()) == [Homeless()]


@known_bug("an agent learns of a revocation only as the relay's last pass runs out")
def test_a_relay_whose_passes_are_no_longer_renewed_is_not_obeyed(tmp_path, monkeypatch):
    now_s = time.time()
    monkeypatch.setattr(time, "time", lambda: now_s)
    heard = orders_heard(tmp_path, REPLICA, VALID_S - 5, 0)
    with the_bug():
        assert not heard


def orders_heard(tmp_path, signer, age_s, later_ms, *first):
    relays = [RelayAddress("127.0.0.1")]
    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(1), relays=relays)
    issue(site, [RELAY, SERVER])
    credential = Credential(RELAY, issued_ms(site.credentials_file(RELAY)) + later_ms, 0)
    heard = []

    def order(_, writer):
        if signer:
            shown = Signer(site.credentials_file(signer)).sign(credential, time.time() - age_s)
            writer.write(frame(shown, AGENT_PROTOCOL))
        writer.writelines(frame(message, AGENT_PROTOCOL) for message in (*first, ORDERS))
        writer.close()

    async def call():
        serving = asyncio.start_server(order, "127.0.0.1", 0, ssl=relay_context(site, 0))
        async with await serving as relay:
            line = Connection(lambda _, it: heard.append(it), RELAY, site.ca_file.read_bytes())
            with suppress(ConnectionError):
                await line.open(*relay.sockets[0].getsockname(), to_relay_context(site, SERVER), 60)
            await line.closed

    asyncio.run(call())
    return heard
