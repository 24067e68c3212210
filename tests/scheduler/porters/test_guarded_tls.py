"""What a stranger can do to a replica beneath HTTP and the agent protocol."""

import asyncio
import select
import socket
import ssl
from contextlib import suppress
from unittest.mock import Mock

import pytest

from hocket.scheduler.porters import guarded_tls
from hocket.scheduler.timeouts import until
from hocket.site.identity import Identity
from hocket.site.tls import client_context, peer_context, server_context
from tests.scheduler.served import Served, request
from tests.waiting import DEADLINE_S, eventually

START_OF_A_HUGE_HELLO = b"\x16\x03\x01\x00\x04\x01\x02\x00\x00"


def call(served: Served, port: int) -> socket.socket:
    address = served.site.replicas[0].host, port
    return served.stack.enter_context(socket.create_connection(address, DEADLINE_S))


@pytest.mark.parametrize("sent", [b"", START_OF_A_HUGE_HELLO])
def test_unfinished_handshakes_are_bounded_and_keep_nobody_out(
    served: Served, monkeypatch: pytest.MonkeyPatch, sent: bytes
) -> None:
    monkeypatch.setattr(guarded_tls, "PATIENCE_S", 1e6)
    monkeypatch.setattr(guarded_tls, "MOST_AWAITED", 8)
    strangers = [call(served, served.site.replicas[0].peer_port) for _ in range(32)]
    for stranger in strangers:
        with suppress(ConnectionError):
            stranger.sendall(sent)
    eventually(lambda: len(select.select(strangers, [], [], 0)[0]) >= 32 - 8)
    assert request(served.http(None), "GET", "/healthz")[0] == 200


def test_tls_that_can_renegotiate_is_refused(served: Served) -> None:
    context = client_context(served.site, Identity("user", "alice"))
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        context.wrap_socket(call(served, served.site.replicas[0].api_port))


@pytest.mark.parametrize(
    ("who", "record_bytes", "cut_off"),
    [
        (None, 1, True),
        (None, 1000, False),
        (Identity("user", "alice"), 1, True),
        (Identity.server(0), 1, True),
        (Identity.replica(0), 1, False),
    ],
)
def test_anyone_may_send_much_but_only_a_peer_in_crumbs(
    served: Served, who: Identity | None, record_bytes: int, cut_off: bool
) -> None:
    context = ssl.create_default_context(cafile=served.site.ca_file)
    context.check_hostname = False
    if who:
        context = client_context(served.site, who)
    serving = server_context(served.site, 0, browsers=True)
    if who and who.role == "replica":
        serving = peer_context(served.site, 0)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller, above = context.wrap_bio(incoming, outgoing), Mock()
    beneath = Mock(write=incoming.write)
    beneath.is_closing = lambda: beneath.abort.called
    tls = guarded_tls.GuardedTls(serving, above)

    def shaken() -> object:
        with suppress(ssl.SSLWantReadError):
            caller.do_handshake()
        if outgoing.pending:
            tls.data_received(outgoing.read())
        return above.connection_made.called

    async def converse() -> None:
        tls.connection_made(beneath)
        assert await until(shaken, DEADLINE_S)
        for _ in range(records):
            caller.write(b"x" * record_bytes)
        tls.data_received(outgoing.read())

    records = 250_000 // (record_bytes + 22)
    asyncio.run(converse())
    assert beneath.abort.called == cut_off
    delivered_bytes = sum(len(call.args[0]) for call in above.data_received.call_args_list)
    assert (delivered_bytes < records * record_bytes) == cut_off
