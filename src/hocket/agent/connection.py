"""One TLS connection from an agent to a replica or a relay."""

import asyncio
import math
import ssl
import time
from collections.abc import Callable
from typing import NamedTuple, cast

from hocket.model.bulky_specs import BulkySpecReceiver
from hocket.model.formats import AGENT_PROTOCOL, FormatMismatch
from hocket.model.frames import FrameError, FrameReader, frame
from hocket.model.messages import (
    MAX_TO_AGENT_BYTES,
    TO_AGENT,
    FromAgent,
    Homeless,
    RelayPass,
    ToAgent,
)
from hocket.model.peer_lists import PeerListReceiver
from hocket.model.relays import relays_of
from hocket.site import relay_passes
from hocket.site.config import Site
from hocket.site.identity import Identity, credential_of, identity_of
from hocket.site.tls import to_relay_context

MOST_UNSENT_BYTES = 16 << 20


class Busy(ConnectionError):
    pass


class Door(NamedTuple):
    """Where an agent can connect."""

    host: str
    port: int
    tls: ssl.SSLContext
    relay: Identity | None = None  # that must answer; none for a replica
    authorities: bytes = b""  # of the replicas, who sign a relay's passes

    def __str__(self) -> str:
        return f"the {'relay' if self.relay else 'replica'} at {self.host}:{self.port}"


def relay_doors(site: Site, server: int) -> list[Door]:
    if not (numbers := relays_of(server, site.relays)):
        return []
    tls = to_relay_context(site, Identity.server(server))
    authorities = site.ca_file.read_bytes()
    return [
        Door(site.relays[n].host, site.relays[n].port, tls, Identity.relay(n), authorities)
        for n in numbers
    ]


class Connection(asyncio.Protocol):
    def __init__(
        self,
        receive: Callable[["Connection", ToAgent], None],
        relay: Identity | None = None,
        authorities: bytes = b"",
    ) -> None:
        loop = asyncio.get_running_loop()
        self.closed: asyncio.Future[str] = loop.create_future()  # with the reason
        self.heard = False  # set by every byte that comes, and cleared by whoever watches
        self._greeted = asyncio.Event()
        self._receive = receive
        self._relay, self._authorities = relay, authorities
        self._passed_s = -math.inf  # the date of the relay's latest pass
        self._reader = FrameReader(TO_AGENT, MAX_TO_AGENT_BYTES)
        self._peer_lists = PeerListReceiver()
        self._specs = BulkySpecReceiver()
        self._transport: asyncio.Transport | None = None

    @property
    def has_a_pass(self) -> bool:
        """Or needs none."""
        return not self._relay or abs(time.time() - self._passed_s) <= relay_passes.VALID_S

    async def open(self, host: str, port: int, tls: ssl.SSLContext, patience_s: float) -> None:
        """Connects, and returns once the replica has sent something.

        One that is starting may not yet.

        The handshake gets only half the time. A whole site may be queueing at the one replica that
        was listening, when the others have come back meanwhile.
        """
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(patience_s):
            async with asyncio.timeout(patience_s / 2):
                try:
                    await loop.create_connection(lambda: self, host, port, ssl=tls)
                except ConnectionResetError as error:
                    raise Busy("it hung up before the handshake") from error
            await self._greeted.wait()
        if self.closed.done():
            raise ConnectionError(self.closed.result())

    def send(self, *messages: FromAgent) -> None:
        if self._transport is None or self.closed.done():
            return
        self._transport.write(b"".join(frame(message, AGENT_PROTOCOL) for message in messages))
        if self._transport.get_write_buffer_size() > MOST_UNSENT_BYTES:
            self.close("it reads nothing")

    def close(self, why: str, linger_s: float = 0.0) -> None:
        """While it lingers nothing is read or sent, and the other end does not know."""
        if not self.closed.done():
            self.closed.set_result(why)
            self._greeted.set()
            if self._transport and linger_s:
                asyncio.get_running_loop().call_later(linger_s, self._transport.abort)
            elif self._transport:
                self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.closed.done():
            self._transport.abort()
        elif self._relay and identity_of(transport.get_extra_info("peercert")) != self._relay:
            self.close(f"it is not {self._relay}")

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "it closed the connection"))

    def data_received(self, data: bytes) -> None:
        self.heard = True
        self._greeted.set()
        try:
            for message in self._specs.join(self._peer_lists.join(self._reader.feed(data))):
                if self.closed.done():
                    return
                if isinstance(message, RelayPass):
                    self._check(message)
                elif not (self.has_a_pass or isinstance(message, Homeless)):
                    self.close("it has no fresh pass, so it is revoked or a clock is wrong")
                else:
                    self._receive(self, message)
        except FrameError as error:
            self.close(f"it sent nonsense: {error}")
        except FormatMismatch as error:
            self.close(str(error))

    def _check(self, shown: RelayPass) -> None:
        relay = credential_of(
            self._transport.get_extra_info("peercert") if self._transport else None
        )
        if self._relay and relay and relay_passes.is_genuine(shown, relay, self._authorities):
            self._passed_s = shown.at_s
