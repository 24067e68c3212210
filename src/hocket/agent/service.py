"""Puts a real server's agent together, and runs it until it is told to end."""

import asyncio
import logging
import signal
import socket
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.accounts import Accounts
from hocket.agent.agent import Agent
from hocket.agent.disk import AuditFile, Disk
from hocket.agent.keepers import server_marks
from hocket.agent.orders import Host
from hocket.agent.routes import Routes
from hocket.agent.runner import ProcessRunner
from hocket.model.errors import HocketError
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Settings:
    site: Site
    server: int
    data_folder: Path
    audit_file: Path
    address: str
    first_port: int
    accounts: Mapping[str, str] | None  # by user, where the names differ; none for a single user
    launcher: Sequence[str] = ()
    route_hook: Sequence[str] = ()


async def serve(settings: Settings) -> None:
    site, identity = settings.site, Identity.server(settings.server)
    tls = client_context(site, identity)
    marks = server_marks(site, settings.server)
    _check_kernel()
    if settings.accounts is None:
        accounts = None
        log.warning("Single-user: every job runs under this agent's account, and can act as it.")
    else:
        accounts = Accounts(site.credentials_file(identity), settings.accounts)
    host = Host(Disk(settings.data_folder), accounts, settings.launcher)
    with _only_agent(settings.server, marks):
        host.disk.create()
        audit = AuditFile(settings.audit_file, settings.server)
        async with asyncio.TaskGroup() as tasks:
            routes = Routes(settings.route_hook)
            tasks.create_task(routes.run())
            runner = ProcessRunner(host, marks, routes, tasks)
            replicas = [(replica.host, replica.agent_port) for replica in site.replicas]
            agent = Agent(
                replicas, tls, settings.address, settings.first_port, runner, audit.append
            )
            await agent.run()


async def serve_until_signalled(settings: Settings) -> None:
    serving = asyncio.create_task(serve(settings))
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    with suppress(asyncio.CancelledError):
        await serving
    log.info("Ended on a signal. The jobs run on, and the next agent will adopt them.")


def _check_kernel() -> None:
    if not Path("/proc/thread-self/children").exists():
        raise HocketError("the agent needs Linux 5.4 or later, built with CONFIG_PROC_CHILDREN")


def _only_agent(server: int, marks: range) -> socket.socket:
    """A lock that needs no disk. A paused agent still holds it, and a dead one does not."""
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0hocket-agent-{marks.start:x}")
    except OSError:
        lock.close()
        raise HocketError(f"an agent of server {server} is already running here") from None
    return lock
