"""Puts a real server's agent together, and runs it until it is told to end."""

import asyncio
import logging
import os
import signal
import socket
import struct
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
    _lock_out_other_agents(settings.server, marks)
    if settings.accounts is None:
        accounts = None
        log.warning("Single-user: every job runs under this agent's account, and can act as it.")
    else:
        accounts = Accounts(site.credentials_file(identity), settings.accounts)
    host = Host(Disk(settings.data_folder), accounts, settings.launcher)
    host.disk.create()
    audit = AuditFile(settings.audit_file, settings.server)
    async with asyncio.TaskGroup() as tasks:
        routes = Routes(settings.route_hook)
        tasks.create_task(routes.run())
        runner = ProcessRunner(host, marks, routes, tasks)
        replicas = [(replica.host, replica.agent_port) for replica in site.replicas]
        agent = Agent(replicas, tls, settings.address, settings.first_port, runner, audit.append)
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


def _lock_out_other_agents(server: int, marks: range) -> None:
    """Needs no disk, and lasts as long as any thread of this process could still start a job.

    Any account can take its name, and a job that does so must not keep the agent from starting.
    """
    name = f"\0hocket-agent-{marks.start:x}"
    with socket.socket(socket.AF_UNIX) as lock:
        try:
            lock.bind(name)
            lock.listen(socket.SOMAXCONN)
            lock.detach()
        except OSError:
            if _account_holding(name) == os.geteuid():
                raise HocketError(f"an agent of server {server} is already running here") from None
            log.warning("Going on without the lock against a second agent; another account has it.")


def _account_holding(name: str) -> int | None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
        if probe.connect_ex(name):
            return None
        _, uid, _ = struct.unpack(
            "iII", probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        )
        return int(uid)
