"""The proxy pool: starts, watches and restarts a replica's proxies, which share its ports."""

import asyncio
import logging
import math
import socket
import sys
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import NamedTuple, NoReturn

from msgspec import json

from hocket.model.relays import Parcel
from hocket.scheduler.telemetry.polling import Collectors
from hocket.scheduler.timeouts import (
    PROXY_EXIT_S,
    PROXY_PING_S,
    PROXY_RESTART_S,
    RELAY_GAP_S,
    at_most,
)
from hocket.scheduler.transport import proxy
from hocket.scheduler.transport.mux import Admit, Mux, Notice, Opened, Port
from hocket.site.config import Site
from hocket.site.prctl import die_with_parent
from hocket.site.tls import server_context

SERVERS_FOR_TWO = 3000  # a third proxy comes at four times as many, a fourth at nine times
MOST_UNANSWERED = 20  # counted, not timed, since it may be the replica that was paused

logger = logging.getLogger(__name__)


class Entrance(NamedTuple):
    listener: socket.socket
    protocol: Callable[[], asyncio.Protocol]
    for_relays: Callable[[], asyncio.Protocol] | None = None


class ProxyPool:
    def __init__(
        self, site: Site, replica: int, entrances: Mapping[Port, Entrance], collectors: Collectors
    ) -> None:
        server_context(site, replica)  # so that a bad file stops the replica, and says why
        self._site = site
        self._replica = replica
        self._entrances = entrances
        self._collectors = collectors
        self._admitted: frozenset[Port] = frozenset({"agents"})
        self._muxes: dict[Mux, int] = {}  # each with its number of unanswered pings

    async def run(self, servers: int, started: Callable[[], Awaitable[object]]) -> None:
        """Runs the proxies.

        Until `started` returns they shake hands, and buffer what callers send.
        """
        async with asyncio.TaskGroup() as tasks:
            for number in range(1 + math.isqrt(servers // SERVERS_FOR_TWO)):
                tasks.create_task(self._keep_one(number, started))

    def admit(self, *ports: Port) -> None:
        """Callers at any other port are dropped from now on. At first only agents are let in."""
        self._admitted = frozenset(ports)
        for mux in self._muxes:
            mux.send(Admit(self._admitted))

    async def _keep_one(self, number: int, started: Callable[[], Awaitable[object]]) -> NoReturn:
        while True:
            near, far = socket.socketpair()
            with far:
                process = await self._spawn(number, far)
            try:
                await started()
                await self._converse(number, near)
                logger.error("Starting a new TLS proxy, because one died or hung.")
            finally:
                near.close()
                await _dismiss(process)
            await asyncio.sleep(PROXY_RESTART_S)

    async def _spawn(self, number: int, mux: socket.socket) -> asyncio.subprocess.Process:
        """Starts a proxy.

        It dies with the replica, or a stuck one would keep the ports from the next.
        """
        files = {port: entrance.listener.fileno() for port, entrance in self._entrances.items()}
        folder = str(self._site.folder)
        orders = proxy.ProxyConfig(
            folder, self._replica, number, mux.fileno(), files, self._admitted
        )
        command = sys.executable, "-P", "-m", proxy.__name__, json.encode(orders)
        return await asyncio.create_subprocess_exec(
            *command, pass_fds=[mux.fileno(), *files.values()], preexec_fn=die_with_parent
        )

    async def _converse(self, number: int, near: socket.socket) -> None:
        mux = Mux(self._hear)
        await asyncio.get_running_loop().connect_accepted_socket(lambda: mux, near.dup())
        self._muxes[mux] = 0
        self._collectors.proxies[number] = partial(mux.send, gap_s=RELAY_GAP_S)
        try:
            while not mux.ended.is_set() and self._muxes[mux] < MOST_UNANSWERED:
                self._muxes[mux] += 1
                mux.send(Admit(self._admitted))
                await at_most(PROXY_PING_S, mux.ended.wait())
        finally:
            del self._muxes[mux], self._collectors.proxies[number]
            mux.close()

    def _hear(self, mux: Mux, heard: Notice) -> None:
        if isinstance(heard, Opened):
            _, protocol, for_relays = self._entrances[heard.port]
            is_relay = heard.credential and heard.credential.identity.role == "relay"
            mux.open(heard, for_relays() if for_relays and is_relay else protocol())
        elif isinstance(heard, Parcel):
            self._collectors.carry(heard)
        else:
            self._muxes[mux] = 0


async def _dismiss(process: asyncio.subprocess.Process) -> None:
    """Waits for a proxy to pass on its last answers and exit, and kills it if it does not."""
    await at_most(PROXY_EXIT_S, process.wait())
    if process.returncode is None:
        process.kill()
        await process.wait()
