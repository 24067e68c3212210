"""How a backup gets the history, and a restore gives it back. Only a replica's credentials may."""

from aiohttp import web
from msgspec import DecodeError, msgpack

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history.copying import READ_PATH
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import MAX_PEER_BYTES, Page, Wanted


async def serve(replica: Replica, request: web.Request) -> web.Response:
    body = await request.clone(client_max_size=MAX_PEER_BYTES).read()
    try:
        if request.path == READ_PATH:
            answer: object = await replica.history.page(msgpack.decode(body, type=Wanted))
        else:
            await replica.read()
            answer = await replica.history.take(msgpack.decode(body, type=Page))
    except DecodeError as error:
        raise Refused("malformed", str(error)) from None
    return web.Response(body=msgpack.encode(answer))
