"""A process that is thousands of servers: real agents, which reach their relays through trunks.

An agent that falls back to a replica makes a real connection. The fleet makes a file beside its
records when it is ready, and boots at SIGUSR1. At SIGTERM it saves its agents there, and a later
fleet takes them up.
"""

import asyncio
import copyreg
import gc
import itertools
import logging
import math
import pickle
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any, NoReturn

import uvloop
from msgspec import json

from bench.peak.trunks import Certificate, ToRelay, address_of, certificate_in
from bench.scale.fleet import Orders, RecordedAgent, agents_context, share_a_process
from bench.scale.records import Recorder
from hocket.agent.core.events import Disconnected
from hocket.site.authority import issue
from hocket.site.config import Site, load_site
from hocket.site.identity import Identity

READY, SAVED = ".ready", ".agents"
REDIAL_S = 0.1
# A fleet makes its agents' handshakes one by one. With more, they would all stand still.
REAL_HANDSHAKES_PER_S = 50
REFUSAL_S = 1.0  # or in an outage the agents' tries would take every core from the replicas
TICK_S = 0.04


class Badge:
    """It stands where an agent has its TLS context, which takes milliseconds to make."""

    def __init__(self, site: Site, server: int) -> None:
        self.certificate = certificate_in(site.credentials_file(Identity.server(server)))
        self._site, self._server = site, server

    @cached_property
    def context(self) -> Any:
        return agents_context(self._site, self._server)


class Network(uvloop.Loop):
    def __init__(self) -> None:
        super().__init__()
        self._relays: dict[int, tuple[ToRelay, Certificate]] = {}  # by port
        self.replica_ports: set[int] = set()
        self._next_handshake_s = 0.0
        self._sleepers: dict[int, list[asyncio.Future[None]]] = {}  # by tick

    def alarm(self, after_s: float) -> asyncio.Future[None]:
        """Agents that wake together, and share a timer, cost half as much."""
        tick, alarm = math.ceil((self.time() + after_s) / TICK_S), self.create_future()
        if tick not in self._sleepers:
            self._sleepers[tick] = []
            self.call_at(tick * TICK_S, self._wake, tick)
        self._sleepers[tick].append(alarm)
        return alarm

    def _wake(self, tick: int) -> None:
        for alarm in self._sleepers.pop(tick):
            _ring(alarm)

    async def wait(self, futures: list[asyncio.Future[str]], timeout: float) -> None:  # noqa: ASYNC109
        """For `asyncio.wait`, as an agent uses it."""
        (closed,), alarm = futures, self.alarm(timeout)
        closed.add_done_callback(ring := partial(_ring, alarm))
        await alarm
        closed.remove_done_callback(ring)

    async def keep_a_trunk(self, port: int, relay: Certificate) -> NoReturn:
        while True:
            with suppress(ConnectionError), socket.socket(socket.AF_UNIX) as own:
                own.connect(address_of(port))  # uvloop cannot call an abstract address
                _, trunk = await self.create_unix_connection(ToRelay, sock=own.dup())
                self._relays[port] = trunk, relay
                await trunk.is_lost.wait()
                del self._relays[port]
            await asyncio.sleep(REDIAL_S)

    async def create_connection(  # type: ignore[override]
        self, make: Callable[[], asyncio.Protocol], host: str, port: int, ssl: Badge | None = None
    ) -> Any:
        """A call with no badge only asks whether the kernel answers, as a refusal does."""
        if not ssl:
            raise ConnectionRefusedError
        refusal_s = self.time() + REFUSAL_S
        try:
            if port in self._relays:
                (trunk, relay), protocol = self._relays[port], make()
                return await trunk.call(protocol, ssl.certificate | {"relay": relay}), protocol
            if port in self.replica_ports and self.time() > self._next_handshake_s:
                self._next_handshake_s = self.time() + 1 / REAL_HANDSHAKES_PER_S
                return await super().create_connection(make, host, port, ssl=ssl.context)
            raise ConnectionRefusedError
        except ConnectionError:
            await self.alarm(refusal_s - self.time())
            raise


def _ring(alarm: asyncio.Future[None], _: object = None) -> None:
    if not alarm.done():
        alarm.set_result(None)


def _make(site: Site, orders: Orders, recorder: Recorder, saved: Path) -> list[RecordedAgent]:
    identities = map(Identity.server, orders.servers)
    issue(site, [each for each in identities if not site.credentials_file(each).exists()])
    agents = [
        RecordedAgent(site, server, orders.replicas, Badge(site, server), recorder)  # type: ignore[arg-type]
        for server in orders.servers
    ]
    if saved.exists():
        for agent, kept in zip(agents, pickle.loads(saved.read_bytes()), strict=True):
            agent.state, agent._reporting, tasks = kept
            agent.runner.tasks.update(tasks)
    return agents


def _save(agents: list[RecordedAgent], saved: Path) -> None:
    copyreg.pickle(itertools.count, lambda count: (itertools.count, (next(count),)))
    for agent in agents:
        agent.state.handle(Disconnected())
    saved.write_bytes(pickle.dumps([(it.state, it._reporting, it.runner.tasks) for it in agents]))


async def serve(orders: Orders) -> None:
    site, records = load_site(Path(orders.site)), Path(orders.records)
    network, recorder = asyncio.get_running_loop(), Recorder(records)
    assert isinstance(network, Network)
    asyncio.wait = network.wait  # type: ignore[assignment]
    network.replica_ports = {port for _, port in orders.replicas}
    boot, end = asyncio.Event(), asyncio.Event()
    network.add_signal_handler(signal.SIGUSR1, boot.set)
    network.add_signal_handler(signal.SIGTERM, end.set)
    gc.disable()
    agents = _make(site, orders, recorder, records.with_suffix(SAVED))
    gc.freeze()
    gc.enable()
    trunks = (
        network.keep_a_trunk(it.port, certificate_in(site.credentials_file(Identity.relay(n))))
        for n, it in enumerate(site.relays)
    )
    async with asyncio.TaskGroup() as group:
        tasks = list(map(group.create_task, [recorder.keep_flushed(), *trunks]))
        records.with_suffix(READY).touch()
        await boot.wait()
        tasks += (group.create_task(agent.boot()) for agent in agents)
        await end.wait()
        _save(agents, records.with_suffix(SAVED))
        recorder.flush()
        signal.raise_signal(signal.SIGKILL)  # an orderly end takes seconds


if __name__ == "__main__":
    share_a_process()
    logging.disable(logging.WARNING)
    with asyncio.Runner(loop_factory=Network) as runner:
        runner.run(serve(json.decode(sys.argv[1], type=Orders)))
