"""One limit on each caller, on every route."""

import asyncio
import resource
import socket
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from aiohttp import web

from hocket import web as dashboard
from hocket.scheduler.api import server, shares
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.transport.rate_limiter import MOST_OF_ONE_IDENTITY
from hocket.site.authenticator import revoke
from hocket.site.authority import issue
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.scheduler.served import Served, request
from tests.waiting import DEADLINE_S, eventually

MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def test_every_route_passes_the_same_limit(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    apps: list[web.Application] = []

    def mount(app: web.Application) -> None:
        apps.append(app)
        dashboard.mount(app)

    with Served(tmp_path, 1, mount) as served:
        monkeypatch.setattr(shares, "OVER_LIMIT_WAIT_S", 0.001)
        table = [
            (it.method, it.resource.canonical) for it in apps[0].router.routes() if it.resource
        ]
        assert {("GET", "/metrics"), ("GET", "/openapi.json"), ("GET", "/")} < set(table)
        bob = served.http(Identity("user", "bob"))
        for who in Identity("user", "alice"), None:
            caller = served.http(who)
            with patch.object(shares, "UNMEASURED_S", 3600.0):
                request(caller, "GET", "/nowhere")
            for method, path in [*table, ("GET", "/nowhere"), ("PATCH", "/v1/jobs")]:
                path = path.replace("{", "").replace("}", "")
                is_refused = bool(who) or path not in ("/healthz", "/readyz")  # see `test_floods`
                assert (request(caller, method, path)[0] == 429) == is_refused, (method, path)
        eventually(lambda: request(bob, "GET", "/metrics")[0] == 200)
    assert set(table) >= {tuple(label.split()) for label in server.SURVEYS}


def test_processor_time_is_charged_to_its_caller_and_waiting_is_not(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    used_s = [0.0]
    monkeypatch.setattr(time, "thread_time", lambda: used_s[0])
    monkeypatch.setattr(shares, "OVER_LIMIT_WAIT_S", 0.01)

    async def compute() -> None:
        await asyncio.sleep(0)
        used_s[0] += 3600.0

    async def wait() -> None:
        for _ in range(5):
            await asyncio.sleep(0)

    async def play() -> None:
        limit = shares.Shares()
        first: dict[str, Callable[[], Awaitable[None]]] = {"bob": wait, "alice": compute}
        await asyncio.gather(*(limit.serve(who, "plain", work) for who, work in first.items()))
        await limit.serve("bob", "plain", wait)
        with pytest.raises(Refused, match="alice has sent too many"):
            await limit.serve("alice", "plain", wait)

    asyncio.run(play())


@pytest.mark.parametrize(("kind", "room"), [("survey", 1), ("bulky", 2), ("plain", 64)])
@pytest.mark.parametrize("store_answers", [True, False])
def test_a_caller_is_not_blamed_for_requests_that_the_replica_is_slow_with(
    monkeypatch: pytest.MonkeyPatch, kind: shares.Kind, room: int, store_answers: bool
) -> None:
    monkeypatch.setattr(shares, "OVER_LIMIT_WAIT_S", 0.001)
    monkeypatch.setattr(shares._Share, "charge", lambda *_: None)

    def check_store() -> None:
        if not store_answers:
            raise Refused("unavailable", "no quorum")

    async def play() -> None:
        limit, done = shares.Shares(check_store), asyncio.Event()
        earlier = asyncio.gather(*(limit.serve("alice", kind, done.wait) for _ in range(room)))
        await asyncio.sleep(0)
        with pytest.raises(Refused, match="busy with alice's" if store_answers else "no quorum"):
            await limit.serve("alice", kind, done.wait)
        done.set()
        await earlier

    asyncio.run(play())


@pytest.mark.parametrize(("preempted_s", "charged_s"), [(0.05, 0.05), (60.0, shares.BURST_S)])
def test_time_without_a_processor_is_charged_too_but_not_a_long_pause(
    monkeypatch: pytest.MonkeyPatch, preempted_s: float, charged_s: float
) -> None:
    moments_s, charges_s = iter([0.0, preempted_s]), list[float]()
    clocks = SimpleNamespace(monotonic=lambda: next(moments_s), thread_time=lambda: 0.0)
    monkeypatch.setattr(shares, "time", clocks)
    monkeypatch.setattr(shares._Share, "charge", lambda _, used_s: charges_s.append(used_s))

    async def work() -> None:
        pass

    asyncio.run(shares.Shares().serve("alice", "plain", work))
    assert charges_s == [shares.UNMEASURED_S, charged_s]


def test_a_revoked_certificate_uses_none_of_its_replacements_share(tmp_path: Path) -> None:
    alice = Identity("user", "alice")
    resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))
    with Served(tmp_path, 1) as served:
        thief, stolen = served.http(alice), client_context(served.site, alice)
        revoke(served.site, [alice])
        eventually(lambda: request(thief, "GET", "/metrics")[0] == 401)
        issue(served.site, [alice])
        owner = served.http(alice)
        assert request(owner, "GET", "/metrics")[0] == 200

        address = served.site.replicas[0].host, served.site.replicas[0].api_port
        for _ in range(MOST_OF_ONE_IDENTITY):
            served.stack.enter_context(stolen.wrap_socket(socket.create_connection(address)))
        thief.close()
        with patch.object(shares, "UNMEASURED_S", 3600.0):
            assert request(thief, "GET", "/metrics")[0] == 429
        assert request(owner, "GET", "/metrics")[0] == 200


def test_a_submission_that_is_in_the_log_is_answered_though_its_user_is_over_the_limit(monkeypatch):
    used_s = [0.0]
    clocks = SimpleNamespace(monotonic=lambda: used_s[0], thread_time=lambda: used_s[0])
    monkeypatch.setattr(shares, "time", clocks)

    async def submit() -> str:
        used_s[0] += 3600.0
        await asyncio.sleep(0)
        return "acknowledged"

    async def play() -> str:
        kind = server._kind(server.SUBMITS, request)
        async with asyncio.timeout(DEADLINE_S):
            return await shares.Shares().serve("alice", kind, submit)

    request = SimpleNamespace(content_length=500, content=SimpleNamespace(is_eof=lambda: True))
    assert asyncio.run(play()) == "acknowledged"


def test_requests_that_were_let_in_together_do_not_all_run_before_one_is_charged(monkeypatch):
    used_s, ran = [0.0], []
    clocks = SimpleNamespace(monotonic=lambda: used_s[0], thread_time=lambda: used_s[0])
    monkeypatch.setattr(shares, "time", clocks)

    async def play() -> None:
        limit, log_is_read = shares.Shares(), asyncio.Event()

        async def work(who: str) -> None:
            try:
                await log_is_read.wait()
                used_s[0] += 3600.0
                ran.append(who)
            except asyncio.CancelledError:
                ran.append("cancelled")
                raise

        callers = ["alice"] * 3 + ["bob"]
        *alices, bobs = (
            asyncio.create_task(limit.serve(who, "plain", partial(work, who))) for who in callers
        )
        await asyncio.sleep(0)
        log_is_read.set()
        await bobs
        assert ran == ["alice", "bob"]
        for request_ in alices:
            request_.cancel()
        await asyncio.wait(alices)
        assert ran[2:] == ["cancelled"] * 2

    asyncio.run(play())
