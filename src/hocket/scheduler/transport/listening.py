"""Accepting connections in batches.

The event loop's own servers accept one connection a turn. A process that is busy has long turns, so
it would let in only tens of callers a second just when thousands are waiting. They would give up
and call again, and it would never recover.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from hocket.scheduler.timeouts import OUT_OF_FILES_S
from hocket.scheduler.transport.guarded_tls import GuardedTls
from hocket.site.own_name import listening_host

BACKLOG = 4096
ACCEPTS_A_TURN = 16  # with many more, those who are already in wait too long for their answers
LOOKS_A_TURN = 256  # more, so that a caller who is not wanted learns that without queueing

logger = logging.getLogger(__name__)


def bind(host: str, port: int) -> socket.socket:
    host = listening_host(host)
    family, *_ = min(socket.getaddrinfo(host, port))
    listener = socket.create_server((host, port), family=family, backlog=BACKLOG)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return listener


async def listen(
    listener: socket.socket, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol | None]
) -> NoReturn:
    """Until cancelled. A caller for whom there is no protocol is dropped, with no handshake."""
    loop = asyncio.get_running_loop()
    arriving: set[asyncio.Task[None]] = set()
    waiting = deque[tuple[socket.socket, asyncio.Protocol]]()  # for their handshakes

    async def connect(caller: socket.socket, above: asyncio.Protocol) -> None:
        with suppress(OSError):
            await loop.connect_accepted_socket(lambda: GuardedTls(tls, above), caller)

    def take(caller: socket.socket) -> None:
        if above := protocol():
            waiting.append((caller, above))
        else:
            caller.close()

    listener.setblocking(False)
    while True:
        for _ in range(min(len(waiting), ACCEPTS_A_TURN)):
            arriving.add(task := loop.create_task(connect(*waiting.popleft())))
            task.add_done_callback(arriving.discard)
        try:
            await asyncio.sleep(0)
            if not waiting:
                take((await loop.sock_accept(listener))[0])
            for _ in range(min(LOOKS_A_TURN, BACKLOG - len(waiting))):
                take(listener.accept()[0])
        except BlockingIOError:
            pass
        except OSError as error:
            logger.warning("Cannot take a connection at %s: %s.", listener.getsockname(), error)
            await asyncio.sleep(OUT_OF_FILES_S)
