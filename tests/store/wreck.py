"""Three disks after a power cut, which can be put back again and again with one file damaged."""

import asyncio
import contextlib
import hashlib
import os
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

from hocket.model.formats import STATE
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.replication.log import Log
from hocket.store import layout
from hocket.store.client import Operation, Put, Range, Store
from hocket.store.gateway import OutcomeUnknown
from hocket.store.managed.disk import MemberDisk
from tests.store.members import DEADLINE_S, Members, running_members

Harm = Literal["emptied", "cut short", "one bit wrong", "missing"]
HARMS: tuple[Harm, ...] = "emptied", "cut short", "one bit wrong", "missing"
FILES = {
    "life": ["life.json"],
    "log": ["etcd/member/wal/*.wal"],
    "database": ["etcd/member/snap/db"],
    "snap": ["etcd/member/snap/*.snap"],
    "database and snap": ["etcd/member/snap/*"],
    "the rest": ["seed.db", "etcd.log", "../promised-*"],
}
AHEAD, BEHIND, STALE = range(3)  # the last lacks the later half of the entries
ENTRIES = 40
_TELLTALE = 30  # the entry in which a bit is changed


def entry(position: int) -> bytes:
    return STATE.encode(Entry(1, position, 0, at_s=position + 0.123456789))


async def append(members: Members, positions: range) -> None:
    async with asyncio.timeout(DEADLINE_S):
        for position in positions:
            while True:
                with contextlib.suppress(OutcomeUnknown):
                    await Log(members.store).append((1, position - 1), 1, entry(position))
                    break
                await asyncio.sleep(0.05)


async def contents(members: Members) -> dict[bytes, bytes]:
    (items,) = (await members.insist(Range(b"hocket/", b"hocket0"))).ranges
    return {item.key: item.value for item in items}


class Wreck:
    def __init__(self, members: Members, acknowledged: dict[bytes, bytes]) -> None:
        self.members, self.acknowledged = members, acknowledged
        for member in members.all:
            _copy(members.disk(member), self._image(member))

    async def put_back(self) -> None:
        await self.members.kill(*self.members.all)
        for member in self.members.all:
            shutil.rmtree(self.members.disk(member))
            _copy(self._image(member), self.members.disk(member))

    def damage(self, member: int, files: str, harm: Harm) -> None:
        folder = disk_of(self.members, member).current()
        assert folder
        found = [file for pattern in FILES[files] for file in folder.glob(pattern)]
        assert found
        for file in found:
            data = file.read_bytes()
            telltale = layout.seal(layout.entry_key(_TELLTALE), entry(_TELLTALE))
            at = data.find(telltale) + len(telltale) - 12 if telltale in data else len(data) // 2
            at = data.index(b",") - 1 if files == "life" else at  # in its generation
            if harm == "missing":
                file.unlink()
            elif harm != "one bit wrong":
                os.truncate(file, 0 if harm == "emptied" else at)
            elif data:
                copies = [one.end() - 12 for one in re.finditer(re.escape(telltale), data)]
                with file.open("r+b", buffering=0) as opened:  # etcd may be running on it
                    for place in copies or [at]:
                        os.pwrite(opened.fileno(), bytes([data[place] ^ 1]), place)

    def digest(self, member: int) -> dict[Path, bytes]:
        files = self.members.disk(member).glob("store/member-*/**/*")
        return {f: hashlib.md5(f.read_bytes()).digest() for f in files if f.is_file()}

    def _image(self, member: int) -> Path:
        return self.members.disk(member).with_name(f"image{member}")


def disk_of(members: Members, member: int) -> MemberDisk:
    return MemberDisk(members.disk(member) / "store")


@contextlib.asynccontextmanager
async def wrecked(folder: Path, trust_disks: bool = False) -> AsyncIterator[Wreck]:
    async with running_members(folder, trust_disks=trust_disks) as members:
        await append(members, range(1, ENTRIES // 2))
        await members.kill(*members.all)  # so that those are in the databases alone, and in no log
        await members.start(*members.all)
        await members.until_voting(*members.all)
        await members.stop_replica(*members.all)
        members.signal(STALE, signal.SIGKILL)
        await append(members, range(ENTRIES // 2, ENTRIES + 1))
        acknowledged = await contents(members)
        await _until_in_the_databases(members)
        await _get_ahead(members)
        await members.kill(*members.all)
        yield Wreck(members, acknowledged)


async def _until_in_the_databases(members: Members) -> None:
    """etcd writes its database a moment after its log."""
    async with asyncio.timeout(DEADLINE_S):
        for member in AHEAD, BEHIND:
            database = max(members.disk(member).glob("store/member-*/etcd/member/snap/db"))
            while entry(ENTRIES) not in database.read_bytes():  # noqa: ASYNC110
                await asyncio.sleep(0.05)


async def _get_ahead(members: Members) -> None:
    """Has one member log a write that no other does."""
    alone = Store(members.gateway, [members.site.store_urls[AHEAD]])
    alone.restored_s = 0
    write: list[Operation] = [Put(b"unacknowledged", b"")]
    async with asyncio.timeout(DEADLINE_S):
        while True:
            await members.make_leader(AHEAD)
            members.signal(BEHIND, signal.SIGSTOP)
            with contextlib.suppress(OutcomeUnknown):
                await alone.transact([], write)
            if disk_of(members, AHEAD).index_so_far() > disk_of(members, BEHIND).index_so_far():
                return
            members.signal(BEHIND, signal.SIGCONT)


def _copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
