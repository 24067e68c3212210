"""A replica that cannot read the store stays up, so that a backup can be restored."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
import uvloop

from hocket.model.formats import STATE
from hocket.scheduler.replication.log import Log
from hocket.scheduler.service import ReplicaSettings, serve_until_signalled
from hocket.store.gateway import OutcomeUnknown
from hocket.store.operator import operate
from tests.store.members import DEADLINE_S, running_members


@pytest.mark.parametrize(
    "entry", [b"\x63of a later release", STATE.encode((1, 1, "no leader"))], ids=["later", "wrong"]
)
def test_a_backup_is_restored_over_a_log_that_the_replica_cannot_read(
    tmp_path: Path, entry: bytes, caplog: pytest.LogCaptureFixture
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.copy_store(tmp_path / "backup")
            async with asyncio.timeout(DEADLINE_S):
                while not await head(Log(members.store)):
                    with suppress(OutcomeUnknown):
                        await Log(members.store).append((0, 0), 1, entry)
            await members.stop_replica(0)
            disk = members.disk(0)
            settings = ReplicaSettings(members.site, 0, disk, "best-fit", True, lambda _: None)
            async with asyncio.timeout(DEADLINE_S), asyncio.TaskGroup() as tasks:
                tasks.create_task(serve_until_signalled(settings))
                while "hocket store restore BACKUP" not in caplog.text:  # noqa: ASYNC110
                    await asyncio.sleep(0.05)
                await operator.restore(tmp_path / "backup", frozenset())
                log = Log(members.new_client())
                while await head(log) <= 1:  # noqa: ASYNC110 (until a leader has written)
                    await asyncio.sleep(0.05)
                os.kill(os.getpid(), signal.SIGTERM)

    uvloop.run(story())


async def head(log: Log) -> int:
    try:
        return await log.head()
    except OutcomeUnknown:
        return 0
