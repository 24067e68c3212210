"""A log whose last pages read as zeros looks whole. The database beside it shows that it is not."""

import asyncio
import random
from pathlib import Path
from unittest.mock import patch

from hocket.store.client import Put, Range
from hocket.store.managed import database, rules, seed, wal
from hocket.store.managed.disk import DATABASE
from hocket.store.managed.rules import Stopped, View, leading
from hocket.store.operator import operate
from tests.store.members import DEADLINE_S, Members, running_members
from tests.store.test_doubtful_disks import PAGE, database_of, overwrite
from tests.store.test_sound_disks import log_of
from tests.store.wreck import append, contents, disk_of

A, B, C = range(3)
EARLY, LAST = b"e" * 3 * PAGE, b"the last write"


async def lose_last_pages(members: Members) -> None:
    """Once A's database has a last write, cuts the power and zeroes A's log from within `EARLY`."""
    await members.insist(Put(b"last", LAST))
    async with asyncio.timeout(DEADLINE_S):
        while b"later" not in database_of(members, A).read_bytes():
            if LAST in database_of(members, A).read_bytes():  # so that this save comes after that
                await members.insist(Put(b"later", b""))
            await asyncio.sleep(0.05)
    await members.kill(*members.all)
    file = max(log_of(members, A).glob("*.wal"))
    page = (file.read_bytes().index(EARLY) // PAGE + 1) * PAGE
    overwrite(file, page, bytes(file.stat().st_size - page))
    assert not wal.verified_end(file.parent).doubt


def has_judged_a(view: View) -> bool:
    return bool(leading(view) or (isinstance(mine := view[A], Stopped) and mine.stop.damage))


@patch.object(rules, "LEADERLESS_S", 0.0)
def test_a_log_that_ends_before_its_database_is_no_part_of_a_trusted_majority(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, trust_disks=True) as members:
            await members.stop_replica(*members.all)
            await members.make_leader(B)
            await members.insist(Put(b"early", EARLY))
            await members.make_leader(A)
            await members.kill(B)
            await lose_last_pages(members)
            await members.start(A, B)
            await members.until(has_judged_a)
            await members.start(C)
            (found,) = (await members.insist(Range(b"last"))).ranges
            assert [item.value for item in found] == [LAST]

    asyncio.run(story())


def test_an_only_disk_with_such_a_log_is_named_and_recovered_from_its_database(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await members.insist(Put(b"early", EARLY))
            await append(members, range(1, 20))
            acknowledged = await contents(members)
            await lose_last_pages(members)
            await members.start(A)
            await members.until_saying(A, "its database has applied")
            await operator.recover(frozenset())
            members.store = members.new_client()
            assert await contents(members) == acknowledged

    asyncio.run(story())


def test_a_sound_database_is_never_ahead_of_its_log(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, asyncio.timeout(DEADLINE_S):
            await members.write(*range(300))
            logged = disk_of(members, A).index_so_far()
            while database.applied_index(database_of(members, A)) < logged:
                await members.write(0)
            await members.kill(A)
            assert disk_of(members, A).position()
        (folder := tmp_path / "seed").mkdir()
        await seed.unpack(max(members.disk(A).glob("store/member-*/seed.db")), folder, {})
        end = wal.verified_end(folder / "etcd/member/wal")
        assert database.applied_index(folder / DATABASE) <= end.index

    asyncio.run(story())


def test_a_database_that_cannot_be_read_proves_nothing(tmp_path: Path) -> None:
    file = tmp_path / "seed.db"
    assert database.applied_index(file) == 0
    asyncio.run(seed.seed_from_nothing(tmp_path, 1))
    sound, chance = file.read_bytes(), random.Random(0)
    index = database.applied_index(file)
    assert index > 0
    for at in range(0, len(sound), 512):
        for harmed in sound[:at], sound[:at] + bytes(512) + sound[at + 512 :]:
            file.write_bytes(harmed)
            assert database.applied_index(file) <= index
        file.write_bytes(sound[: at + 10] + chance.randbytes(100) + sound[at + 110 :])
        database.applied_index(file)
