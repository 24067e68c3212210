"""What runs in a porter's process. It ends when its replica closes the trunk, or dies."""

import asyncio
import gc
import itertools
import signal
import socket
import sys
from functools import partial
from pathlib import Path
from typing import cast

import uvloop
from msgspec import Struct, json

from hocket.scheduler.porters.listening import listen
from hocket.scheduler.porters.tunnels import Admit, Opened, Port, Trunk
from hocket.site.config import load_site
from hocket.site.identity import credential_of
from hocket.site.tls import server_context

MOST_BACKLOG_BYTES = 16 << 20  # beyond it the replica is stuck, and new callers had better move on


class Orders(Struct, frozen=True):
    site: str
    replica: int
    trunk_file: int
    listener_files: dict[Port, int]
    admitted: frozenset[Port]


class _Splice(asyncio.Protocol):
    """Passes what its own transport receives to another, no faster than that one takes it."""

    def __init__(self, other: asyncio.Transport) -> None:
        self._other = other

    def data_received(self, data: bytes) -> None:
        self._other.write(data)

    def pause_writing(self) -> None:
        self._other.pause_reading()

    def resume_writing(self) -> None:
        self._other.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        if exc:
            self._other.abort()
        else:
            self._other.close()


class _Caller(_Splice):
    def __init__(self, trunk: Trunk, number: int, port: Port) -> None:
        self._trunk, self._number, self._port = trunk, number, port

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        credential = credential_of(transport.get_extra_info("peercert"))
        opened = Opened(self._number, self._port, credential)
        self._trunk.send(opened)
        self._other = self._trunk.open(opened, _Splice(cast(asyncio.Transport, transport)))


async def serve(orders: Orders) -> None:
    site, loop = load_site(Path(orders.site)), asyncio.get_running_loop()
    admitted, numbers = orders.admitted, itertools.count()

    def hear(_: Trunk, order: Opened | Admit) -> None:
        nonlocal admitted
        assert isinstance(order, Admit)
        admitted = order.ports

    def welcome(port: Port) -> _Caller | None:
        if port in admitted and trunk.backlog_bytes < MOST_BACKLOG_BYTES:
            return _Caller(trunk, next(numbers), port)
        return None

    trunk = Trunk(hear)
    await loop.connect_accepted_socket(lambda: trunk, socket.socket(fileno=orders.trunk_file))
    async with asyncio.TaskGroup() as tasks:
        listening = []
        for port, file in orders.listener_files.items():
            tls = server_context(site, orders.replica, browsers=port == "people")
            work = listen(socket.socket(fileno=file), tls, partial(welcome, port))
            listening.append(tasks.create_task(work))
        await trunk.ended.wait()
        for task in listening:
            task.cancel()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    uvloop.run(serve(json.decode(sys.argv[1], type=Orders)))
