"""What a node logs of aiohttp's errors."""

import asyncio
import logging
import time

import pytest
from aiohttp import web

from hocket.site.node_logs import start_logging

SHUTDOWN_S = 1.0


@pytest.mark.parametrize("fails", [False, True])
def test_a_request_that_ends_just_as_its_server_gives_up_on_it_is_no_error(
    capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch, fails: bool
) -> None:
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "setLevel", lambda _: None)
    monkeypatch.setattr(logging.getLogger("asyncio"), "filters", [])
    start_logging("replica-0")
    begun, may_end = asyncio.Event(), asyncio.Event()

    async def handle(_: web.Request) -> web.Response:
        begun.set()
        await may_end.wait()
        if fails:
            raise asyncio.InvalidStateError("of our own")
        return web.Response()

    async def story() -> bytes:
        app = web.Application()
        app.router.add_get("/", handle)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=SHUTDOWN_S)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        reader, writer = await asyncio.open_connection(*runner.addresses[0])
        writer.write(b"GET / HTTP/1.1\r\nHost: here\r\n\r\n")
        await begun.wait()
        closing = asyncio.create_task(runner.cleanup())
        for _ in range(20):
            await asyncio.sleep(0)
        time.sleep(1.1 * SHUTDOWN_S)  # noqa: ASYNC251
        asyncio.get_running_loop().call_soon(may_end.set)  # in one turn with the timeout
        await closing
        answer = await reader.read()
        writer.close()
        return answer

    assert asyncio.run(story()).split()[1] == (b"500" if fails else b"200")
    logged = capsys.readouterr().err.splitlines()
    assert ["of our own" in line for line in logged] == [True] * fails
