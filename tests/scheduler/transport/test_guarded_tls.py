"""What a stranger can do to a replica beneath HTTP and the agent protocol."""

import asyncio
import ctypes
import importlib
import select
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from unittest.mock import Mock

import pytest

from hocket.scheduler.timeouts import until
from hocket.scheduler.transport import guarded_tls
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
    monkeypatch.setattr(guarded_tls, "HANDSHAKE_S", 1e6)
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


def converse(
    served: Served, who: Identity | None, say: Callable[[ssl.SSLObject], object], read_bytes: int
) -> tuple[bytes, bool]:
    """What got through, and whether the caller was cut off."""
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

    async def run() -> None:
        tls.connection_made(beneath)
        assert await until(shaken, DEADLINE_S)
        say(caller)
        while outgoing.pending:
            tls.data_received(outgoing.read(read_bytes))

    asyncio.run(run())
    delivered = b"".join(call.args[0] for call in above.data_received.call_args_list)
    return delivered, beneath.abort.called


@pytest.mark.parametrize(
    ("who", "record_bytes", "read_bytes", "cut_off"),
    [
        (None, 1, 250_000, True),
        (None, 1000, 250_000, False),
        (None, 1000, 3, False),
        (Identity("user", "alice"), 1, 250_000, True),
        (Identity.server(0), 1, 250_000, True),
        (Identity.replica(0), 1, 250_000, False),
    ],
)
def test_anyone_may_send_much_but_only_a_peer_in_crumbs(
    served: Served, who: Identity | None, record_bytes: int, read_bytes: int, cut_off: bool
) -> None:
    records = [bytes([n % 256]) * record_bytes for n in range(250_000 // (record_bytes + 22))]
    delivered, aborted = converse(served, who, lambda tls: [*map(tls.write, records)], read_bytes)
    assert aborted == cut_off
    assert (delivered != b"".join(records)) == cut_off


@pytest.mark.parametrize(("updates", "cut_off"), [(1, False), (10, True)])
def test_a_caller_may_update_its_key_but_not_over_and_over(
    served: Served, updates: int, cut_off: bool
) -> None:
    def say(caller: ssl.SSLObject) -> None:
        """Python cannot ask for an update, so this reaches into its object for OpenSSL's."""
        inner = vars(caller)["_sslobj"]
        openssl = ctypes.CDLL(importlib.import_module("_ssl").__dict__.get("__file__"))
        session = ctypes.c_void_p.from_address(id(inner) + object.__basicsize__ + 8)
        for _ in range(updates):
            assert openssl.SSL_key_update(session, 0) == openssl.SSL_do_handshake(session) == 1
        caller.write(b"hello")

    assert converse(served, None, say, 250_000) == (b"" if cut_off else b"hello", cut_off)
