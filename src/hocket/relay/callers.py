"""Those who call a relay: agents, and other relays with telemetry."""

import asyncio
import logging
from collections import OrderedDict

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader
from hocket.model.messages import FROM_AGENT, MAX_FROM_AGENT_BYTES, FromAgent
from hocket.model.relays import Parcel
from hocket.relay.agents import Held
from hocket.relay.relay import Relay
from hocket.scheduler.agents.relay_messages import FROM_RELAY, MAX_BATCH_BYTES, Answers, Hail, Up
from hocket.scheduler.timeouts import RELAY_SILENT_S, now_s
from hocket.scheduler.transport.framed import MOST_UNSENT_TO_AGENT_BYTES, Framed
from hocket.scheduler.transport.rate_limiter import RateLimiter
from hocket.site.identity import Credential, credential_of

logger = logging.getLogger(__name__)

MOST_HANDSHAKES = 256  # under way; they take a relay under half a second


class FromAnAgent(Framed[FromAgent]):
    def __init__(self, relay: Relay) -> None:
        reader = FrameReader(FROM_AGENT, MAX_FROM_AGENT_BYTES)
        super().__init__(AGENT_PROTOCOL, reader, MOST_UNSENT_TO_AGENT_BYTES)
        self._relay = relay
        self._held: Held | None = None

    def opened(self, credential: Credential) -> bool:
        if credential.identity.role == "server" and self._relay.takes_agents:
            self._held = self._relay.agents.open(self, credential)
        return self._held is not None

    def received(self, message: FromAgent) -> None:
        assert self._held
        self._relay.from_agent(self._held, message)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self._held:
            self._relay.agents.close(self._held)
            self._held = None  # or both would wait for a full collection


class FromARelay(Framed[list[Up]]):
    def __init__(self, relay: Relay) -> None:
        super().__init__(AGENT_PROTOCOL, FrameReader(FROM_RELAY, MAX_BATCH_BYTES), MAX_BATCH_BYTES)
        self._relay = relay
        self._credential: Credential

    def opened(self, credential: Credential) -> bool:
        self._credential = credential
        return True

    def received(self, message: list[Up]) -> None:
        if not self._relay.trusts(self._credential):
            self.close()
            return
        for item in message:
            if isinstance(item, Parcel):
                self._relay.collector.receive(item)
            elif isinstance(item, Hail):
                self.send(Answers([]))


class Caller(asyncio.Protocol, asyncio.Transport):
    """Becomes one of those, by its certificate. An agent has the same rate limit as at a proxy."""

    def __init__(self, doorway: "Doorway") -> None:
        self._doorway, self._relay, self._limiters = doorway, doorway.relay, doorway.limiters
        self._limiter: RateLimiter | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._doorway.shaking.pop(self, None)
        credential = credential_of(transport.get_extra_info("peercert"))
        assert credential and isinstance(transport, asyncio.Transport)
        self._transport, is_relay = transport, credential.identity.role == "relay"
        self._above = FromARelay(self._relay) if is_relay else FromAnAgent(self._relay)
        if not is_relay:
            self._limiter = self._limiters.setdefault(credential, RateLimiter(credential.identity))
            self._limiter.join(transport, self)
        self._above.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        if self._limiter:
            self._limiter.pass_on(self._transport, data)
        else:
            self._above.data_received(data)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Takes what the rate limiter lets through."""
        self._above.data_received(bytes(data))

    def connection_lost(self, exc: Exception | None) -> None:
        if self._limiter:
            self._limiter.leave(self._transport)
        self._above.connection_lost(exc)


class Doorway:
    """Turns callers away at once while too many handshakes are under way.

    They then call again in a moment. If they queued, they would give up before their turn, and
    avoid this relay, which would meanwhile shake hands with callers that have left. Agents take
    that for a sign of a live relay, so any other refusal comes only after the handshake.
    """

    def __init__(self, relay: Relay) -> None:
        self.relay = relay
        self.limiters: dict[Credential, RateLimiter] = {}
        self.shaking = OrderedDict[Caller, float]()  # since when

    def welcome(self) -> Caller | None:
        while self.shaking and next(iter(self.shaking.values())) < now_s() - RELAY_SILENT_S:
            self.shaking.popitem(last=False)
        if len(self.shaking) >= MOST_HANDSHAKES:
            return None
        self.shaking[caller := Caller(self)] = now_s()
        return caller
