"""The agent's part in steps: passing requests on to a shim, and opening a job's own way to it."""

import asyncio
import errno
import ipaddress
import os
import select
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress

from msgspec import Raw, json

from hocket.agent.executor.shims import ShimHandle
from hocket.agent.shim.orders import STEPS, Json
from hocket.agent.timeouts import STEP_ANSWER_S
from hocket.model.api import Problem
from hocket.model.errors import HocketError
from hocket.model.messages import MAX_STEP_REPLY_BYTES, AskStep, Launch
from hocket.model.steps import PORT_OFFSET, ShimRequest, decode_reply, encode_problem

OpenSocket = Callable[[int, int, int], Awaitable[socket.socket]]  # in the network that jobs use


async def ask_shim(shim: ShimHandle | None, ask: AskStep) -> bytes:
    """A request for a job that a restore has forgotten has no key."""
    _, key = shim.submission if shim and not ask.key else (ask.user, ask.key)
    request = ShimRequest(ask.verb, ask.step, Raw(ask.body), ask.job, key, ask.user)
    return await _send(shim, request)


async def tell_of_lost_peers(shim: ShimHandle | None, launch: Launch) -> None:
    """If that fails, the shim only waits for them as for any that are silent."""
    body = Raw(json.encode({"node_ranks": list(launch.settled_peers)}))
    await _send(shim, ShimRequest("lost", "peer", body, launch.job, launch.key, launch.user))


async def exchange_stop_orders(shim: ShimHandle, job: str, wanted: Json) -> Json | Problem:
    user, key = shim.submission
    request = ShimRequest("stop", "stop", Raw(json.encode(wanted)), job, key, user)
    return decode_reply(await _send(shim, request), dict)


async def _send(shim: ShimHandle | None, request: ShimRequest) -> bytes:
    try:
        connection = _connect(shim)
    except OSError:
        return encode_problem(Problem("unavailable", "the job is not running on that server"))
    with suppress(OSError, ValueError):
        reader, writer = await asyncio.open_unix_connection(
            sock=connection, limit=MAX_STEP_REPLY_BYTES - 1
        )
        try:
            async with asyncio.timeout(STEP_ANSWER_S):
                writer.write(json.encode(request) + b"\n")
                return await reader.readline()
        finally:
            writer.transport.abort()
    return encode_problem(Problem("unknown", "the job's shim does not answer"))


def _connect(shim: ShimHandle | None) -> socket.socket:
    if shim is None:
        raise ProcessLookupError
    with ExitStack() as always, ExitStack() as on_failure:
        always.callback(os.close, file := os.open(f"/proc/{shim.pid}/fd/{STEPS}", os.O_PATH))
        if _has_ended(shim.process):  # and so its id may be another's
            raise ProcessLookupError
        connection = on_failure.enter_context(socket.socket(socket.AF_UNIX))
        connection.setblocking(False)
        connection.connect(f"/proc/self/fd/{file}")
        on_failure.pop_all()
        return connection


def _has_ended(process: int) -> bool:
    poll = select.poll()
    poll.register(process, select.POLLIN)
    return bool(poll.poll(0))


async def listen_for_steps(launch: Launch, open_socket: OpenSocket) -> socket.socket | None:
    """The socket at which a job's other shims and its own processes reach this task's shim.

    A Unix socket is bound later, once the task has its /dev/shm.
    """
    if not launch.step_secret:
        return None
    if not launch.is_reached_from_afar:  # it has neighbours, who could take a port or flood it
        return socket.socket(socket.AF_UNIX)
    peer = launch.peers[launch.node_rank]
    port = peer.port + PORT_OFFSET
    family, host, other_family = _where_to_listen(peer.address)
    try:
        try:
            return _listen(await open_socket(family, socket.SOCK_STREAM, 0), host, port)
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                raise
        return _listen(await open_socket(other_family, socket.SOCK_STREAM, 0), "", port)
    except (OSError, OverflowError) as error:
        raise HocketError(f"cannot listen for steps at {peer.address}:{port}: {error}") from None


def _where_to_listen(address: str) -> tuple[int, str, int]:
    """A family and a host, and a family on all of whose addresses to listen if that fails.

    An address may be translated on the way here. A name says nothing of where other servers will
    connect, since here it may mean loopback. So it gets every address, of IPv6 too if there is any.
    """
    try:
        family = socket.AF_INET if ipaddress.ip_address(address).version == 4 else socket.AF_INET6
    except ValueError:
        return socket.AF_INET6, "", socket.AF_INET
    return family, address, family


def _listen(listener: socket.socket, host: str, port: int) -> socket.socket:
    with ExitStack() as on_failure:
        on_failure.enter_context(listener)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)  # since shims keep it
        if listener.family == socket.AF_INET6:
            listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        listener.bind((host, port))
        listener.listen(socket.SOMAXCONN)
        listener.setblocking(True)
        on_failure.pop_all()
        return listener
