"""Taking connections, many at a time.

The event loop's own servers accept one connection a turn. A replica that is busy has long turns, so
it would let in only tens of callers a second just when thousands are waiting. They would give up
and call again, and it would never recover.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from hocket.scheduler.threaded_tls import ThreadedTls

BACKLOG = 4096
ACCEPTS_A_TURN = 16  # with many more, turns grow so long that the leader cannot commit
OUT_OF_FILES_S = 0.1

logger = logging.getLogger(__name__)


async def listen(
    host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
) -> NoReturn:
    """Until cancelled, which leaves open the connections that have been made."""
    loop = asyncio.get_running_loop()
    family, *_ = min(await loop.getaddrinfo(host, port))
    arriving: set[asyncio.Task[None]] = set()

    async def connect(caller: socket.socket) -> None:
        with suppress(OSError):
            await loop.connect_accepted_socket(lambda: ThreadedTls(tls, protocol()), caller)

    def take(caller: socket.socket) -> None:
        task = loop.create_task(connect(caller))
        arriving.add(task)
        task.add_done_callback(arriving.discard)

    with socket.create_server((host, port), family=family, backlog=BACKLOG) as listener:
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while True:
            try:
                take((await loop.sock_accept(listener))[0])
                for _ in range(ACCEPTS_A_TURN):
                    take(listener.accept()[0])
            except BlockingIOError:
                pass
            except OSError as error:
                logger.warning("Cannot take a connection on port %d: %s.", port, error)
                await asyncio.sleep(OUT_OF_FILES_S)
