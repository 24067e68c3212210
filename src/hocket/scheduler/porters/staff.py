"""A replica's porters, from the replica's side. They share its listening sockets."""

import asyncio
import logging
import math
import socket
import sys
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple, NoReturn

from msgspec import json

from hocket.scheduler.porters import porter
from hocket.scheduler.porters.tunnels import Admit, Opened, Port, Trunk
from hocket.scheduler.timeouts import at_most
from hocket.site.config import Site
from hocket.site.kinship import die_with_parent
from hocket.site.tls import server_context

SERVERS_FOR_TWO = 3000  # a third porter comes at four times as many, a fourth at nine times
ASK_EVERY_S = 1.0
MOST_UNANSWERED = 20  # counted, not timed, since it may be the replica that was paused
RESTART_S = 0.1
FAREWELL_S = 1.0

logger = logging.getLogger(__name__)


class Entrance(NamedTuple):
    listener: socket.socket
    protocol: Callable[[], asyncio.Protocol]


class Staff:
    def __init__(self, site: Site, replica: int, entrances: Mapping[Port, Entrance]) -> None:
        server_context(site, replica)  # so that a bad file stops the replica, and says why
        self._site = site
        self._replica = replica
        self._entrances = entrances
        self._admitted: frozenset[Port] = frozenset({"agents"})
        self._trunks: dict[Trunk, int] = {}  # with the orders that it has not answered

    async def run(self, servers: int, started: Callable[[], Awaitable[object]]) -> None:
        """Until `started` returns, porters shake hands and keep whatever their callers say."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(1 + math.isqrt(servers // SERVERS_FOR_TWO)):
                tasks.create_task(self._keep_one(started))

    def admit(self, *ports: Port) -> None:
        """Callers at any other port are dropped from now on. At first only agents are let in."""
        self._admitted = frozenset(ports)
        for trunk in self._trunks:
            trunk.send(Admit(self._admitted))

    async def _keep_one(self, started: Callable[[], Awaitable[object]]) -> NoReturn:
        while True:
            near, far = socket.socketpair()
            with far:
                process = await self._spawn(far)
            try:
                await started()
                await self._converse(near)
                logger.error("Starting a new porter, because one died or hung.")
            finally:
                near.close()
                await _dismiss(process)
            await asyncio.sleep(RESTART_S)

    async def _spawn(self, trunk: socket.socket) -> asyncio.subprocess.Process:
        """It dies with the replica, or one that was stuck would keep the ports from the next."""
        files = {port: entrance.listener.fileno() for port, entrance in self._entrances.items()}
        folder = str(self._site.folder)
        orders = porter.Orders(folder, self._replica, trunk.fileno(), files, self._admitted)
        command = sys.executable, "-P", "-m", porter.__name__, json.encode(orders)
        return await asyncio.create_subprocess_exec(
            *command, pass_fds=[trunk.fileno(), *files.values()], preexec_fn=die_with_parent
        )

    async def _converse(self, near: socket.socket) -> None:
        trunk = Trunk(self._hear)
        await asyncio.get_running_loop().connect_accepted_socket(lambda: trunk, near.dup())
        self._trunks[trunk] = 0
        try:
            while not trunk.ended.is_set() and self._trunks[trunk] < MOST_UNANSWERED:
                self._trunks[trunk] += 1
                trunk.send(Admit(self._admitted))
                await at_most(ASK_EVERY_S, trunk.ended.wait())
        finally:
            del self._trunks[trunk]
            trunk.close()

    def _hear(self, trunk: Trunk, heard: Opened | Admit) -> None:
        if isinstance(heard, Opened):
            trunk.open(heard, self._entrances[heard.port].protocol())
        else:
            self._trunks[trunk] = 0


async def _dismiss(process: asyncio.subprocess.Process) -> None:
    """It passes on the last answers, and ends by itself."""
    await at_most(FAREWELL_S, process.wait())
    if process.returncode is None:
        process.kill()
        await process.wait()
