"""A process that is many servers: real agents, each with its own certificate and connection."""

import asyncio
import gc
import logging
import random
import ssl
import sys
import time
from functools import lru_cache
from ipaddress import IPv4Address
from pathlib import Path

import uvloop
from msgspec import Struct, json

from bench.scale.fake_jobs import FakeMeter, FakeRunner
from bench.scale.records import Audited, Entered, Left, Recorder
from hocket.agent.agent import Agent
from hocket.agent.connection import Connection, Door
from hocket.model import peer_lists
from hocket.model.messages import PING_EVERY_S
from hocket.model.relays import relays_of
from hocket.site.config import Site, load_site
from hocket.site.identity import Identity
from hocket.site.tls import client_context

FIRST_PORT = 29_500


class Orders(Struct):
    site: str
    records: str
    servers: list[int]
    replicas: list[tuple[str, int]]


class RecordedAgent(Agent):
    def __init__(
        self,
        site: Site,
        server: int,
        replicas: list[tuple[str, int]],
        tls: ssl.SSLContext,
        recorder: Recorder,
    ) -> None:
        self.server, self._recorder = server, recorder
        self.runner = runner = FakeRunner(server, recorder)
        relays = {n: site.relays[n] for n in relays_of(server, site.relays)}
        super().__init__(
            replicas,
            tls,
            str(IPv4Address("127.1.0.0") + server),
            FIRST_PORT,
            runner,
            lambda audit: recorder.write(Audited(time.time(), server, audit)),
            network=runner,
            use=FakeMeter(runner),
            relays=[
                Door(it.host, it.port, tls, Identity.relay(n), _read(site.ca_file))
                for n, it in relays.items()
            ],
        )

    async def boot(self) -> None:
        await asyncio.sleep(random.uniform(0, PING_EVERY_S))
        await self.run()

    async def _converse(self, connection: Connection) -> str:
        self._recorder.write(Entered(time.time(), self.server, str(connection._relay or "")))
        why = await super()._converse(connection)
        self._recorder.write(Left(time.time(), self.server))
        return why


_read = lru_cache(Path.read_bytes)


def agents_context(site: Site, server: int) -> ssl.SSLContext:
    tls = client_context(site, Identity.server(server))
    if site.relays:
        tls.load_verify_locations(site.callers_ca_file)  # a second context would take memory
    return tls


def share_a_process() -> None:
    gc.set_threshold(100_000)  # real agents do not all pause at once
    peer_lists.unpack = lru_cache(peer_lists.unpack)  # nor do they unpack one after another


async def serve(orders: Orders) -> None:
    site, recorder = load_site(Path(orders.site)), Recorder(Path(orders.records))
    agents = [
        RecordedAgent(site, server, orders.replicas, agents_context(site, server), recorder)
        for server in orders.servers
    ]
    await asyncio.gather(recorder.keep_flushed(), *(agent.boot() for agent in agents))


if __name__ == "__main__":
    share_a_process()
    logging.basicConfig(format="%(created).3f %(message)s")
    uvloop.run(serve(json.decode(sys.argv[1], type=Orders)))
