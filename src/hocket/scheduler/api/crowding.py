"""A bound on open connections, so that no caller can use up a replica's files or memory."""

import asyncio
import logging
from collections import defaultdict

from aiohttp import web

from hocket.site.identity import Identity

MOST_OF_A_PERSON = 2048
MOST_WITHOUT_CERTIFICATE = 512  # browsers, probes and strangers, all together
SWEEP_S = 1.0

logger = logging.getLogger(__name__)


async def thin_crowds(server: web.Server) -> None:
    """The oldest go first, so that idle connections cannot keep a newcomer out."""
    while True:
        await asyncio.sleep(SWEEP_S)
        handlers = server.connections
        if len(handlers) <= MOST_WITHOUT_CERTIFICATE:
            continue
        crowds: dict[Identity | None, list[asyncio.Transport]] = defaultdict(list)
        for transport in filter(None, (handler.transport for handler in handlers)):
            credential = transport.get_extra_info("credential")
            crowds[credential and credential.identity].append(transport)
        for who, crowd in crowds.items():
            if excess := crowd[: -(MOST_OF_A_PERSON if who else MOST_WITHOUT_CERTIFICATE)]:
                logger.warning("Closing %d connections of %s.", len(excess), who or "strangers")
            for transport in excess:
                transport.abort()
