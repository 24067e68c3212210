"""A replica that is told to stop does so."""

import asyncio
import contextlib
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.supervisor import Supervisor
from tests.store.members import Members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is cancelled only once")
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
            done, _ = await asyncio.wait([closing], timeout=10)
            over.set()
            await closing
        return bool(done)

    assert asyncio.run(has_closed())
