"""How a backup gets the history, and a restore gives it back. Only a replica's credentials may."""

from collections.abc import Iterator
from contextlib import contextmanager

from aiohttp import web
from msgspec import DecodeError, msgpack

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history.copying import READ_PATH
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import MAX_PEER_BYTES, Page, Wanted


async def serve(replica: Replica, request: web.Request) -> web.Response:
    with _well_formed():
        body = await request.clone(client_max_size=MAX_PEER_BYTES).read()
        if request.path == READ_PATH:
            answer: object = await replica.history.page(msgpack.decode(body, type=Wanted))
        else:
            answer = await take(replica, body)
    return web.Response(body=msgpack.encode(answer))


async def take(replica: Replica, page: bytes) -> Wanted | None:
    """Returns what the history then still lacks."""
    await replica.read()
    with _well_formed():
        return await replica.history.take(msgpack.decode(page, type=Page))


@contextmanager
def _well_formed() -> Iterator[None]:
    try:
        yield
    except (DecodeError, ConnectionError) as error:  # a restore hangs up once most have it all
        raise Refused("malformed", str(error)) from None
