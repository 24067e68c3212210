"""A process that is many servers: real agents, each with its own certificate and connection."""

import asyncio
import gc
import logging
import random
import sys
import time
from collections.abc import Callable
from functools import lru_cache
from ipaddress import IPv4Address
from pathlib import Path

import uvloop
from msgspec import Struct, json

from bench.scale.fake_jobs import FakeMeter, FakeRunner
from bench.scale.records import Audited, Left, Recorder
from hocket.agent.agent import Agent
from hocket.agent.connection import Connection, Door
from hocket.model import peer_lists
from hocket.model.messages import PING_EVERY_S
from hocket.model.relays import relays_of
from hocket.site.config import load_site
from hocket.site.identity import Identity
from hocket.site.tls import client_context

FIRST_PORT = 29_500


class Orders(Struct):
    site: str
    records: str
    servers: list[int]
    replicas: list[tuple[str, int]]


class RecordedAgent(Agent):
    left: Callable[[], None]

    async def _converse(self, connection: Connection) -> str:
        why = await super()._converse(connection)
        self.left()
        return why


async def serve(orders: Orders) -> None:
    site, recorder = load_site(Path(orders.site)), Recorder(Path(orders.records))
    authorities = site.ca_file.read_bytes()

    def make(server: int) -> Agent:
        runner = FakeRunner(server, recorder)
        tls = client_context(site, Identity.server(server))
        if relays := {n: site.relays[n] for n in relays_of(server, site.relays)}:
            tls.load_verify_locations(site.callers_ca_file)  # a second context would take memory
        agent = RecordedAgent(
            orders.replicas,
            tls,
            str(IPv4Address("127.1.0.0") + server),
            FIRST_PORT,
            runner,
            lambda audit: recorder.write(Audited(time.time(), server, audit)),
            network=runner,
            use=FakeMeter(runner),
            relays=[
                Door(it.host, it.port, tls, Identity.relay(n), authorities)
                for n, it in relays.items()
            ],
        )
        agent.left = lambda: recorder.write(Left(time.time(), server))
        return agent

    async def boot(agent: Agent) -> None:
        await asyncio.sleep(random.uniform(0, PING_EVERY_S))
        await agent.run()

    await asyncio.gather(recorder.keep_flushed(), *map(boot, map(make, orders.servers)))


if __name__ == "__main__":
    gc.set_threshold(100_000)  # real agents do not all pause at once
    peer_lists.unpack = lru_cache(peer_lists.unpack)  # nor do they unpack one after another
    logging.basicConfig(format="%(created).3f %(message)s")
    uvloop.run(serve(json.decode(sys.argv[1], type=Orders)))
