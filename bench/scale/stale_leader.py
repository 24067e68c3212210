"""A deposed leader that never learns it: the worst that a pause or a partition could make.

It reads the state once. From the moment that the file `go` exists, it offers the store the next
entry again and again, and tells every agent that calls what that old state wants of it.
"""

import asyncio
import math
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import uvloop

from hocket.lab.processes import is_alive
from hocket.lab.reaper import Reaper
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import Log, encode_entry
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.telemetry.polling import Collectors
from hocket.scheduler.timeouts import RETRY_S, until
from hocket.scheduler.transport.listening import bind
from hocket.scheduler.transport.proxy_pool import Entrance, ProxyPool
from hocket.site.config import Site, load_site
from hocket.site.tls import store_context
from hocket.store.client import Store
from hocket.store.gateway import Gateway, OutcomeUnknown

HOST = "127.0.0.2"
LOADING_S = 120.0


async def _read_state(log: Log) -> State:
    log_follower = LogFollower(log, lambda changes: None)
    serving = asyncio.create_task(log_follower.serve_barriers())
    await log_follower.barrier()
    serving.cancel()
    return log_follower.state


async def push(site: Site, port: int, folder: Path) -> None:
    gateway = Gateway(store_context(site, 0))
    log = Log(Store(gateway, [replica.store_url for replica in site.replicas]))
    state = await _read_state(log)
    (folder / "loaded").touch()
    await until((folder / "go").exists, math.inf)

    class Telling(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            identity = transport.get_extra_info("credential").identity
            assert isinstance(transport, asyncio.Transport)
            transport.write(frame(desired(state, identity.number), AGENT_PROTOCOL))

    unpolled = Collectors(Peers(0, 1, lambda *_: None), lambda _: None, lambda _: False)
    pool = ProxyPool(site, 0, {"agents": Entrance(bind(HOST, port), Telling)}, unpolled)
    telling = pool.run(len(state.servers), started=lambda: asyncio.sleep(0))
    await asyncio.gather(telling, _append(log, state.ledger))


async def _append(log: Log, ledger: Ledger) -> None:
    entry = encode_entry(
        ledger.epoch, ledger.position + 1, ledger.leader or 0, time.time(), ledger.uptime_s, []
    )
    while True:
        with suppress(OutcomeUnknown):
            if await log.append((ledger.epoch, ledger.position), ledger.epoch, entry):
                sys.exit("The store took an entry from a deposed leader.")
        await asyncio.sleep(RETRY_S)


class StaleLeader:
    """Its address is in every agent's list from the start, and refuses until it is unleashed."""

    def __init__(self, site: Site, folder: Path, reaper: Reaper) -> None:
        self.address = HOST, site.replicas[0].agent_port
        self._site = site
        self._folder = folder
        self._reaper = reaper
        self._process: psutil.Process | None = None

    @property
    def always_refused(self) -> bool:
        return self._process is not None and is_alive(self._process)

    async def read_state(self) -> None:
        self._folder.mkdir()
        arguments = map(str, (self._site.folder, self.address[1], self._folder))
        command = [sys.executable, "-m", __name__, *arguments]
        self._process = self._reaper.spawn(command, self._folder / "log")
        await until((self._folder / "loaded").exists, LOADING_S)

    def unleash(self) -> None:
        (self._folder / "go").touch()


if __name__ == "__main__":
    uvloop.run(push(load_site(Path(sys.argv[1])), int(sys.argv[2]), Path(sys.argv[3])))
