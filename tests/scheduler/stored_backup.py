"""Writes the backup that `test_formats.py` must always be able to read.

Run it as a module once for each format, when that is released, and never again.
"""

import asyncio
import lzma
import tempfile
from pathlib import Path

from hocket.model.formats import STATE
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.replication.log import ENTRIES_SPARED, Log, Manifest
from hocket.store.layout import seal_chunk
from hocket.store.operator import operate
from tests.scheduler.core.driver import OK, Driver
from tests.store.members import running_members

FOLDER = Path(__file__).with_name("backups")
TURNS = Turns(500.0, 20.0, 50.0)


def use(site: Driver, server: int) -> None:
    """Leaves four jobs: one succeeded, one cancelled, one running and one queued."""
    site.report(server, site.run(JobSpec(("true",), 8), server), OK)
    site.do(commands.Cancel(site.submit(JobSpec(("false",)), user="bob"), "bob"))
    running = site.run(JobSpec(("train", "--fast"), 16, env={"SEED": "7"}), server, server + 1)
    site.decide(Replan(running, Plan(TURNS), None))
    site.submit(JobSpec(("wait",), 32, restarts=2, time_limit_s=3600.0))


async def write(folder: Path) -> Path:
    """Half of the jobs are in a snapshot, and half in the log that follows it."""
    site = Driver()
    use(site, 0)
    for _ in range(ENTRIES_SPARED):
        site.do()
    position, chunks = len(site.entries), list(snapshot.encode(site.state))
    use(site, 2)
    async with running_members(folder, count=1) as members, operate(members.site) as operator:
        log = Log(members.store)
        for last, entry in enumerate(site.entries):
            assert await log.append((site.epoch, last), site.epoch, entry)
        assert await log.begin_snapshot(Manifest(), position)
        for number, chunk in enumerate(chunks):
            assert await log.put_chunk(position, number, seal_chunk(chunk))
        assert await log.publish_snapshot(Manifest(position, len(chunks), sum(map(len, chunks))))
        await operator.copy_store(folder / "backup")
    return folder / "backup"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        backup = asyncio.run(write(Path(scratch))).read_bytes()
    (FOLDER / f"format-{STATE.version}.db.xz").write_bytes(lzma.compress(backup))
