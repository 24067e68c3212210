"""A relay between agents and replicas, which can hold a message back or play an old one again.

It ends TLS on both sides with the site's own credentials. As on TCP, nothing overtakes a message
that is held, and it arrives when it is let go, even if its sender has died meanwhile. An old
message is played on a new connection, as a replica that is far behind would send it.
"""

import asyncio
import threading
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

from hocket.model.bulky_specs import BulkySpecReceiver
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import FROM_AGENT, TO_AGENT, Desired, FromAgent, Telemetry, ToAgent
from hocket.site.config import Site
from hocket.site.identity import Identity, identity_of
from hocket.site.tls import client_context, server_context

FIRST_PORT = 7000
LOOK_AGAIN_S = 0.05
REMEMBERED = 2000


class Passage(NamedTuple):
    server: int
    replica: int
    to_agent: bool
    message: ToAgent | FromAgent | None  # none: a new connection


Hold = Callable[[Passage], bool]


class Tap:
    def __init__(self, site: Site) -> None:
        self.holds: list[Hold] = []
        self.held: deque[Passage] = deque(maxlen=REMEMBERED)
        self.sent: dict[int, deque[Desired]] = defaultdict(lambda: deque(maxlen=REMEMBERED))
        self.loses_telemetry = False
        self._site = site
        self._context_of = cache(lambda server: client_context(site, Identity.server(server)))
        self._replays: dict[int, deque[Desired]] = defaultdict(deque)
        self._agents: dict[int, asyncio.StreamWriter] = {}
        self._waiting: set[asyncio.StreamWriter] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.new_event_loop()
        self._listeners = [self._listen(replica) for replica in range(len(site.replicas))]
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def replay(self, message: Desired) -> None:
        self._replays[message.server].append(message)
        if agent := self._agents.get(message.server):
            self._loop.call_soon_threadsafe(agent.transport.abort)

    def renew_credentials(self) -> None:
        self._context_of.cache_clear()

    def lose_held(self) -> None:
        """Break the connections on which a message waits, so that it never arrives."""
        for writer in list(self._waiting):
            self._loop.call_soon_threadsafe(writer.transport.abort)

    def heal(self) -> None:
        self.holds, self.loses_telemetry = [], False
        self.held.clear()
        self._replays.clear()

    def _listen(self, replica: int) -> asyncio.Server:
        def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._tasks.add(task := asyncio.create_task(self._serve(replica, reader, writer)))
            task.add_done_callback(self._tasks.discard)

        context = server_context(self._site, replica)
        listening = asyncio.start_server(serve, "127.0.0.1", FIRST_PORT + replica, ssl=context)
        return self._loop.run_until_complete(listening)

    async def _serve(
        self, replica: int, from_agent: asyncio.StreamReader, to_agent: asyncio.StreamWriter
    ) -> None:
        identity = identity_of(to_agent.get_extra_info("peercert"))
        assert identity
        server, address = identity.number, self._site.replicas[replica]
        self._agents[server] = to_agent
        up, down = (Passage(server, replica, way, None) for way in (False, True))
        with suppress(OSError):
            if self._replays[server]:
                to_agent.write(frame(self._replays[server].popleft(), AGENT_PROTOCOL))
                await asyncio.sleep(4 * LOOK_AGAIN_S)
            elif await self._admit(up, to_agent):
                from_replica, to_replica = await asyncio.open_connection(
                    address.host, address.agent_port, ssl=self._context_of(server)
                )
                await asyncio.gather(
                    self._pump(up, FROM_AGENT, from_agent, to_replica),
                    self._pump(down, TO_AGENT, from_replica, to_agent),
                )
        to_agent.transport.abort()

    async def _admit(self, opening: Passage, to_agent: asyncio.StreamWriter) -> bool:
        await self._wait_for_leave(opening, to_agent)
        return not to_agent.is_closing()

    async def _pump(
        self, way: Passage, decoder: Any, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        specs = BulkySpecReceiver()  # so that an order which is replayed is whole
        with suppress(OSError, EOFError):
            while True:
                header = await reader.readexactly(4)
                body = await reader.readexactly(int.from_bytes(header))
                message = decoder.decode(body)
                message = next(specs.join(iter([message])), message)
                if isinstance(message, Desired):
                    self.sent[way.server].append(message)
                await self._wait_for_leave(way._replace(message=message), writer)
                lost = self.loses_telemetry and isinstance(message, Telemetry)
                if not (lost or writer.is_closing()):
                    writer.write(header + body)
        await self._wait_for_leave(way, writer)
        writer.close()

    async def _wait_for_leave(self, passage: Passage, writer: asyncio.StreamWriter) -> None:
        if any(hold(passage) for hold in self.holds):
            self.held.append(passage)
            self._waiting.add(writer)
        while any(hold(passage) for hold in self.holds):  # noqa: ASYNC110 (another thread's)
            await asyncio.sleep(LOOK_AGAIN_S)
        self._waiting.discard(writer)
