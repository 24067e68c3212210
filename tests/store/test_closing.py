"""A replica that is told to stop does so."""

import asyncio
import contextlib
import io
import ssl
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from hocket.store.gateway import Gateway, Nothing
from hocket.store.managed import peers
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.rules import Order
from hocket.store.managed.supervisor import Supervisor
from tests.store.members import Members

HOUR_S = 3600.0


class JumpingLoop(asyncio.SelectorEventLoop):
    ahead_s = 0.0

    def time(self) -> float:
        return super().time() + self.ahead_s


@pytest.mark.parametrize("kind", ["call", "report", "order", "backup"])
def test_a_request_that_is_cancelled_just_as_it_times_out_is_cancelled(
    kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(peers, "SUPERVISOR_S", HOUR_S)
    monkeypatch.setattr(peers, "SEED_QUIET_S", HOUR_S)
    loop = JumpingLoop()

    async def is_cancelled() -> bool:
        asked, over = asyncio.Event(), asyncio.Event()

        async def never_answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await reader.readuntil(b"\r\n\r\n")
            asked.set()
            await over.wait()
            writer.close()

        gateway = Gateway(ssl.create_default_context())
        async with await asyncio.start_server(never_answer, "127.0.0.1") as server, gateway.session:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            others = peers.Supervisors(gateway.session, Mock(replicas=[]))
            monkeypatch.setattr(others, "_urls", [url])

            async def ask() -> None:
                if kind == "call":
                    await gateway.call(url, "kv/range", {}, Nothing, HOUR_S)
                elif kind == "report":
                    await others.report(0)
                elif kind == "order":
                    await others.give(0, Order("create"))
                else:
                    await others.give_backup(0, Order("restore"), io.BytesIO(b"backup"))

            asking = asyncio.create_task(ask())
            await asked.wait()
            loop.call_later(20 * HOUR_S, asking.cancel)
            loop.ahead_s = 21 * HOUR_S  # so that both timers fire in one turn, as after a pause
            await asyncio.wait([asking])
            over.set()
        return asking.cancelled()

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        assert runner.run(is_cancelled())


def test_a_store_closes_though_its_supervisor_loses_a_cancellation(tmp_path: Path) -> None:
    async def has_closed() -> bool:
        began, over = asyncio.Event(), asyncio.Event()

        async def run(_: Supervisor) -> None:
            with contextlib.suppress(asyncio.CancelledError):
                began.set()
                await over.wait()
            await over.wait()

        members = Members(tmp_path, 1, QUOTA_BYTES, trust_disks=False)
        async with members.gateway.session:
            with patch.object(Supervisor, "run", run):
                await members.start(0)
                await began.wait()
            closing = asyncio.create_task(members.stop_replica(0))
            done, _ = await asyncio.wait([closing], timeout=60)
            over.set()
            await closing
        return bool(done)

    assert asyncio.run(has_closed())
