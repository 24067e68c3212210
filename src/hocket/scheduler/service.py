"""A replica as a process: its sockets, its store and its planner."""

import asyncio
import logging
import math
import secrets
import signal
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from aiohttp import web

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.scheduler.api.calls import Services
from hocket.scheduler.api.crowding import thin_crowds
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.api.server import make_runner
from hocket.scheduler.connections import AgentConnection, Mesh
from hocket.scheduler.core.commands import HandOver, Refused
from hocket.scheduler.listening import listen
from hocket.scheduler.log import Keys, Log
from hocket.scheduler.peers import Peers
from hocket.scheduler.planner_process import PlannerProcess
from hocket.scheduler.replica import Replica
from hocket.scheduler.store.client import StoreReplaced
from hocket.scheduler.store.opening import open_store
from hocket.scheduler.timeouts import ELECTION_S, until
from hocket.site.cluster_file import load_cluster
from hocket.site.config import Site
from hocket.site.door import Door
from hocket.site.identity import Identity
from hocket.site.tls import client_context, peer_context, server_context

logger = logging.getLogger(__name__)

STARTING_S = 5.0


@dataclass(frozen=True)
class Settings:
    site: Site
    replica: int
    data_folder: Path
    policy: Policy
    keep_store: bool
    mount: Callable[[web.Application], None]  # adds the dashboard


async def serve_until_signalled(settings: Settings) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    site, folder = settings.site, settings.data_folder
    cluster = load_cluster(site.cluster_file)
    async with open_store(site, settings.replica, folder, keep_member=settings.keep_store) as store:
        while not stop.is_set():
            try:
                await serve(settings, cluster, store, stop)
            except ExceptionGroup as group:
                if not isinstance(cause := _first_cause(group), StoreReplaced):
                    raise cause from None
                logger.warning("Forgetting everything, because the store was restored.")
                store.restored_s = None


def _first_cause(error: Exception) -> Exception:
    return _first_cause(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


async def serve(settings: Settings, cluster: Cluster, store: Keys, stop: asyncio.Event) -> None:
    site, me = settings.site, settings.replica
    planner, mesh = PlannerProcess(settings.policy), Mesh()
    peers = Peers(me, len(site.replicas), mesh.send)
    replica = Replica(cluster, Log(store), peers, planner.play, time.time, secrets.randbits(61))
    mesh.deliver = replica.receive
    context = client_context(site, Identity.replica(me))
    async with AsyncExitStack() as stack:
        stack.push_async_callback(planner.close)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        stack.callback(tasks.create_task(replica.run()).cancel)
        for peer in site.replicas[:me]:
            stack.callback(tasks.create_task(mesh.dial(peer.host, peer.peer_port, context)).cancel)
        stack.callback(mesh.close)
        stack.callback(replica.sessions.close_all)
        await _listen(settings, replica, mesh, tasks, stack)
        logger.info("Replica %d will listen at %s.", me, site.replicas[me].api_url)
        await stop.wait()
        await _hand_over(replica)


async def _listen(
    settings: Settings,
    replica: Replica,
    mesh: Mesh,
    tasks: asyncio.TaskGroup,
    stack: AsyncExitStack,
) -> None:
    site, me = settings.site, settings.replica
    address = site.replicas[me]
    door = Door(site)
    runner = make_runner(Services(replica, settings.policy, door, LinkLoads()), settings.mount)
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    assert runner.server
    stack.callback(asyncio.create_task(thin_crowds(runner.server)).cancel)
    for_people, for_nodes = server_context(site, me, browsers=True), server_context(site, me)

    async def admit_agents() -> None:
        """Only while ready: handshakes with agents that are then sent away delay getting ready."""
        agents = partial(AgentConnection, replica, door)
        while True:
            await until(lambda: replica.ready, math.inf)
            with ExitStack() as while_ready:
                listening = listen(address.host, address.agent_port, for_nodes, agents)
                while_ready.callback(tasks.create_task(listening).cancel)
                await until(lambda: not replica.ready, math.inf)

    async def admit_people(protocol: web.Server) -> None:
        """They too wait for a start that goes well. After one that does not, they are told why."""
        await until(lambda: replica.ready, STARTING_S)
        await listen(address.host, address.api_port, for_people, protocol)

    for work in (
        listen(address.host, address.peer_port, peer_context(site, me), mesh.connection),
        admit_agents(),
        admit_people(runner.server),
    ):
        stack.callback(tasks.create_task(work).cancel)


async def _hand_over(replica: Replica) -> None:
    """A leader that is asked to stop spares the others the wait for an election."""
    successor = next(filter(replica.peers.reaches, replica.peers.others), None)
    if replica.leadership.leading and successor is not None:
        logger.info("Handing over to replica %d, because this one is stopping.", successor)
        with suppress(Refused, TimeoutError):
            async with asyncio.timeout(ELECTION_S):
                await replica.write(HandOver(successor))
                await until(lambda: not replica.leadership.leading, ELECTION_S)
