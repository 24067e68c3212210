"""A node's log has a traceback only for a fault of its own."""

import asyncio
import gc
import logging
import select
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import uvloop

from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.node_logs import start_logging
from hocket.site.tls import client_context, server_context
from tests.agent.rig import make_site


@pytest.fixture(autouse=True)
def node_log(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(logging, "basicConfig", lambda **_: None)
    monkeypatch.setattr(logging.getLogger("asyncio"), "filters", [])
    start_logging("replica-0")


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "site")


@pytest.fixture
def caller(site: Site) -> Iterator[socket.socket]:
    """A socket at whose other end a replica answers the handshake."""
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        own = socket.create_connection(listener.getsockname())
        (other := listener.accept()[0]).settimeout(60)
        threads.submit(server_context(site, 0).wrap_socket, other, server_side=True)
        yield own


def test_a_call_that_is_given_up_as_its_handshake_ends_leaves_no_traceback(
    site: Site, caller: socket.socket, caplog: pytest.LogCaptureFixture
) -> None:
    transports = list[asyncio.BaseTransport]()

    class Link(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            transports.append(transport)

    def give_up_and_stall(call: asyncio.Task[object]) -> None:
        call.cancel()
        select.select([caller], [], [], 60)

    async def dial() -> None:
        loop, tls = asyncio.get_running_loop(), client_context(site, Identity.replica(0))
        call = loop.create_task(
            loop.create_connection(Link, sock=caller, ssl=tls, server_hostname="")
        )
        loop.call_soon(loop.call_soon, give_up_and_stall, call)
        await asyncio.wait([call])
        assert [each.is_closing() for each in transports] == [True], "so nothing is sent on it"

    uvloop.run(dial())
    assert not caplog.records


def test_a_call_that_is_given_up_as_the_other_end_hangs_up_leaves_no_traceback(
    site: Site, caplog: pytest.LogCaptureFixture
) -> None:
    async def dial(listener: socket.socket, turns: int) -> None:
        loop, tls = asyncio.get_running_loop(), client_context(site, Identity.replica(0))
        call = loop.create_task(
            loop.create_connection(asyncio.Protocol, *listener.getsockname(), ssl=tls)
        )
        for _ in range(turns):
            await asyncio.sleep(0)
        with listener.accept()[0] as other:
            other.shutdown(socket.SHUT_WR)
            call.cancel()
            await asyncio.wait([call])

    for turns in 1, 2, 3:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            uvloop.run(dial(listener, turns))
    gc.collect()
    assert not caplog.records


def test_other_errors_of_the_loop_are_logged(caplog: pytest.LogCaptureFixture) -> None:
    log = logging.getLogger("asyncio")
    log.error("Fatal error on SSL protocol", exc_info=RuntimeError("a protocol's own mistake"))
    log.error("Exception in callback", exc_info=RuntimeError("the handler is closed"))
    log.error("Future exception was never retrieved", exc_info=KeyError())
    assert len(caplog.records) == 3
