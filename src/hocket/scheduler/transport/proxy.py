"""What runs in a proxy's process. It ends when its replica closes the mux, or dies.

For telemetry it is a relay, whose parcels all go through its replica.
"""

import asyncio
import gc
import itertools
import signal
import socket
import sys
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import cast

import uvloop
from msgspec import Struct, json

from hocket.model.relays import Parcel
from hocket.scheduler.telemetry.collector import Collector
from hocket.scheduler.telemetry.inlet import Inlet
from hocket.scheduler.timeouts import PROXY_BATCH_S, RELAY_GAP_S
from hocket.scheduler.transport.listening import listen
from hocket.scheduler.transport.mux import Admit, Mux, Notice, Opened, Port, Shares
from hocket.scheduler.transport.rate_limiter import RateLimiter
from hocket.scheduler.transport.sieve import Sieve
from hocket.site.config import load_site
from hocket.site.identity import Credential, Identity, credential_of
from hocket.site.node_logs import start_logging
from hocket.site.tls import server_context

MOST_BACKLOG_BYTES = 16 << 20  # beyond this the replica is stuck, and new callers are dropped


class ProxyConfig(Struct, frozen=True):
    site: str
    replica: int
    number: int
    mux_file: int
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
    def __init__(
        self,
        mux: Mux,
        number: int,
        port: Port,
        limiter_of: Callable[[Credential | None], RateLimiter],
        collector: Collector,
        inlets: dict[int, Inlet],
    ) -> None:
        self._mux, self._number, self._port, self._limiter_of = mux, number, port, limiter_of
        self._collector, self._inlets = collector, inlets

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._own = cast(asyncio.Transport, transport)
        credential = credential_of(transport.get_extra_info("peercert"))
        opened = Opened(self._number, self._port, credential)
        self._mux.send(opened)
        self._other = self._mux.open(opened, _Splice(self._own), PROXY_BATCH_S[self._port])
        self._limiter = self._limiter_of(credential)
        onward: asyncio.Transport = self._other
        if credential and credential.identity.role == "server" and self._port == "agents":
            inlet = self._inlets[self._number] = self._collector.inlet(credential.identity.number)
            onward = Sieve(credential.identity, onward, inlet)
        self._limiter.join(self._own, onward)

    def data_received(self, data: bytes) -> None:
        self._limiter.pass_on(self._own, data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._limiter.leave(self._own)
        self._inlets.pop(self._number, None)
        super().connection_lost(exc)


def _new_limiter(credential: Credential | None) -> RateLimiter:
    return RateLimiter(credential.identity if credential else None)


async def serve(orders: ProxyConfig) -> None:
    site, loop = load_site(Path(orders.site)), asyncio.get_running_loop()
    admitted, numbers, limiter_of = orders.admitted, itertools.count(), cache(_new_limiter)

    def hear(_: Mux, notice: Notice) -> None:
        nonlocal admitted
        match notice:
            case Parcel():
                collector.receive(notice)
            case Shares(stream, by_job) if stream in inlets:
                inlets[stream].admit(by_job)
            case Admit():
                admitted = notice.ports
                mux.send(notice)

    def welcome(port: Port) -> _Caller | None:
        if port in admitted and mux.backlog_bytes < MOST_BACKLOG_BYTES:
            return _Caller(mux, next(numbers), port, limiter_of, collector, inlets)
        return None

    mux, inlets = Mux(hear), dict[int, Inlet]()
    holder, send = None if orders.number else orders.replica, partial(mux.send, gap_s=RELAY_GAP_S)
    collector = Collector(holder, len(site.relays), len(site.replicas), send, loop.time)
    await loop.connect_accepted_socket(lambda: mux, socket.socket(fileno=orders.mux_file))
    async with asyncio.TaskGroup() as tasks:
        listening = []
        for port, file in orders.listener_files.items():
            tls = server_context(site, orders.replica, browsers=port == "people")
            work = listen(socket.socket(fileno=file), tls, partial(welcome, port))
            listening.append(tasks.create_task(work))
        await mux.ended.wait()
        for task in listening:
            task.cancel()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    given = json.decode(sys.argv[1], type=ProxyConfig)
    start_logging(Identity.replica(given.replica))
    uvloop.run(serve(given))
