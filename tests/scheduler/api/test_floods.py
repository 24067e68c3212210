"""What one caller sends in bulk is held within that caller's own limits."""

import asyncio
import json
import selectors
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.api import server, shares
from hocket.scheduler.core import machine
from hocket.scheduler.core.state.commands import Command, Refused
from hocket.scheduler.replica import Replica
from hocket.site.identity import Identity
from tests.scheduler.served import Served, request
from tests.waiting import DEADLINE_S, eventually

ALICE, BOB = Identity("user", "alice"), Identity("user", "bob")


@pytest.mark.parametrize("expect", ["x", "\xff", "100-continue"])
def test_an_expect_header_passes_the_same_limit(served: Served, expect: str) -> None:
    stranger = served.http(None)
    assert request(stranger, "GET", "/healthz", Expect=expect)[0] == 200
    with patch.object(shares, "UNMEASURED_S", 3600.0):
        request(stranger, "GET", "/nowhere")
    with patch.object(shares, "OVER_LIMIT_WAIT_S", 0.001):
        for method, path in ("GET", "/metrics"), ("GET", "/nowhere"), ("PATCH", "/v1/jobs"):
            assert request(stranger, method, path, Expect=expect)[0] == 429


def test_one_stranger_s_flood_does_not_fail_another_s_probe(served: Served) -> None:
    with patch.object(shares, "UNMEASURED_S", 3600.0):
        request(served.http(None), "GET", "/nowhere")
    with patch.object(shares, "OVER_LIMIT_WAIT_S", 0.001):
        assert request(served.http(None), "GET", "/healthz")[0] == 200


@pytest.mark.parametrize("flooded", ["/nowhere", "/healthz"])
@pytest.mark.parametrize("headers", [{}, {"Expect": "x"}])
def test_probes_wait_only_for_each_other_and_are_then_answered(
    served: Served, monkeypatch: pytest.MonkeyPatch, flooded: str, headers: dict[str, str]
) -> None:
    serve, held_back = shares.Shares.serve, []

    async def watched(*given: Any) -> object:
        try:
            return await serve(*given)
        except Refused as refusal:
            held_back.append(refusal)
            raise

    with patch.object(shares, "UNMEASURED_S", 3600.0):
        request(served.http(None), "GET", flooded)
    monkeypatch.setattr(shares.Shares, "serve", watched)
    monkeypatch.setattr(shares, "OVER_LIMIT_WAIT_S", 0.001 if flooded == "/healthz" else DEADLINE_S)
    for method, path in ("HEAD", "/healthz"), ("GET", "/readyz"):
        status, body = request(served.http(None), method, path, None, **headers)
        assert status == 200 or b"out of touch" in body
    assert len(held_back) == (2 if flooded == "/healthz" else 0)


def test_a_caller_that_waits_to_send_its_body_is_told_to(served: Served) -> None:
    with served.connect(ALICE, served.site.replicas[0].api_port) as connection:
        head = "POST /v1/token HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\nExpect: 100-Continue"
        connection.sendall(f"{head}\r\n\r\n".encode())
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b"{}")
        assert connection.recv(100).startswith(b"HTTP/1.1 200")


def test_one_users_changes_push_out_no_idempotency_key_of_anothers(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(machine, "ANSWERS_KEPT", 6)
    alice, bob, held = served.client("alice"), served.client("bob"), JobSpec(("train",), hold=True)
    job, his = alice.submit(held).job, bob.submit(held).job

    def release() -> bool:
        headers = {"Idempotency-Key": "one-release"}
        path = f"/v1/jobs/{job}/release"
        return request(served.http(ALICE), "POST", path, b"{}", **headers)[0] == 200

    eventually(release)
    alice.hold(job)
    for number in range(10):
        bob.set_timing(bool(number % 2), his)
    eventually(release)
    assert alice.status(job).state == "held"
    assert sum(map(len, served.store.truth.ledger.answers.values())) == 6


def test_a_user_has_few_large_submissions_on_their_way_to_the_log(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or everybody's commands would wait behind them, while the leader paces the log."""
    in_service = most = 0

    async def write(_: Replica, command: Command) -> None:
        nonlocal in_service, most
        most = max(most, in_service := in_service + 1)
        await asyncio.sleep(0.3)
        in_service -= 1
        raise Refused("conflict", "no")

    monkeypatch.setattr(Replica, "write", write)
    body = json.dumps({"key": "key", "spec": {"command": ["x" * 30_000]}}).encode()
    with ThreadPoolExecutor(8) as pool:
        connections = [served.http(BOB) for _ in range(8)]
        list(pool.map(lambda each: request(each, "POST", "/v1/jobs", body), connections))
    assert 1 <= most <= 2


@pytest.mark.parametrize(("flooders", "least", "most"), [(1, 0.2, 0.3), (8, 0.45, 0.7)])
def test_all_who_flood_together_leave_the_log_its_part_of_the_thread(
    monkeypatch: pytest.MonkeyPatch, flooders: int, least: float, most: float
) -> None:
    """On a clock that only their requests and their waits move."""
    clock = SimpleNamespace(now_s=0.0, used_s=0.0)
    timers = SimpleNamespace(monotonic=lambda: clock.used_s, thread_time=lambda: clock.used_s)
    monkeypatch.setattr(shares, "time", timers)

    class Waitless(selectors.SelectSelector):
        def select(self, timeout: float | None = None) -> list[Any]:
            clock.now_s += timeout or 0.0
            return []

    async def work() -> None:
        clock.now_s, clock.used_s = clock.now_s + 0.002, clock.used_s + 0.002
        await asyncio.sleep(0)

    async def flood(limit: shares.Shares, caller: str) -> None:
        while clock.now_s < 20:
            with suppress(Refused):
                await limit.serve(caller, "plain", work)

    async def all_flood() -> None:
        limit = shares.Shares()
        await asyncio.gather(*(flood(limit, f"user{n}") for n in range(flooders)))

    with closing(asyncio.SelectorEventLoop(Waitless())) as loop:
        monkeypatch.setattr(loop, "time", lambda: clock.now_s)
        loop.run_until_complete(all_flood())
    assert least < clock.used_s / clock.now_s < most


def test_a_requests_time_runs_from_its_arrival_at_the_proxy(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The replica's clock is an hour further on when it gets to the request, as after a stall."""

    async def never(_: Replica) -> None:
        await asyncio.Future()

    monkeypatch.setattr(Replica, "read", never)
    monkeypatch.setattr(server, "REQUEST_S", 1800.0)
    later = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600)
    monkeypatch.setattr(server, "time", later)
    alice = served.http(ALICE)
    alice.timeout = DEADLINE_S
    assert request(alice, "GET", "/v1/cluster")[0] == 503
