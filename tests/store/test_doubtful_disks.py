"""Zeros in a log's last write are a crash's, or a lost sector. The store does not guess which."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.store.client import Put, Range
from hocket.store.layout import Damaged
from hocket.store.managed import rules, wal
from hocket.store.managed.process import Etcd
from hocket.store.managed.rules import Order, Position, Seed, Stop, Stopped, decide
from hocket.store.operator import operate
from tests.known_bugs import known_bug, the_bug
from tests.store.members import Members, running_members
from tests.store.test_rules import promised, stopped, why
from tests.store.test_sound_disks import log_of
from tests.store.wreck import disk_of

A, B, C = range(3)
SECTOR, PAGE = 512, 4096
VALUE = b"v" * 3 * PAGE


def doubtful(index: int, generation: int = 1) -> Stopped:
    return Stopped(Stop("doubtful", 0, Position(generation, 1, index), doubt="it has zeros"))


async def write_last_without(members: Members, *left_out: int) -> tuple[Path, int]:
    """Cuts the power after a write, before A's database has it.

    Returns A's log, and the start of a page within that write.
    """
    await members.stop_replica(*members.all)
    if left_out:
        await members.make_leader(A)
        await members.kill(*left_out)
    async with Etcd(members.pid(A)).paused():
        before = database_of(members, A).read_bytes()
    await members.insist(Put(b"last", VALUE))
    await members.kill(*members.all)
    database_of(members, A).write_bytes(before)
    file = max(log_of(members, A).glob("*.wal"))
    end = max(record.end for record in wal._records(file) if VALUE in record.data)
    overwrite(file, end, bytes(8 * PAGE))  # whatever etcd wrote of its own accord before the cut
    return file, (file.read_bytes().rindex(VALUE) // PAGE + 1) * PAGE


def database_of(members: Members, member: int) -> Path:
    return log_of(members, member).with_name("snap") / "db"


def overwrite(file: Path, at: int, data: bytes) -> None:
    with file.open("r+b") as opened:
        opened.seek(at)
        opened.write(data)


@patch.object(rules, "LEADERLESS_S", 0.0)
def test_a_sector_of_zeros_in_the_last_acknowledged_write_loses_nothing(tmp_path: Path) -> None:
    async def story() -> None:
        async with (
            running_members(tmp_path, trust_disks=True) as members,
            operate(members.site, B) as operator,
        ):
            file, page = await write_last_without(members, B)
            overwrite(file, page, bytes(SECTOR))
            await members.start(A, B)
            await members.until_saying(B, "on replica 0, its log has a sector of zeros")
            with pytest.raises(HocketError, match=r"on replica 0, its log.*store recover"):
                await operator.vouch()
            await members.start(C)
            assert (await members.insist(Range(b"last"))).ranges[0][0].value == VALUE

    asyncio.run(story())


def test_only_a_log_that_ends_with_a_page_passes_for_a_power_cut(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            file, page = await write_last_without(members)
            whole = wal.verified_end(file.parent)
            write = file.read_bytes()[page : page + 8 * PAGE]
            for at in 0, SECTOR, PAGE - SECTOR:
                for lost_bytes in SECTOR, PAGE, len(write) - at:
                    overwrite(file, page, write)
                    overwrite(file, page + at, bytes(lost_bytes))
                    is_a_power_cut = at % PAGE == 0 and not any(write[at + lost_bytes :])
                    end = wal.verified_end(file.parent)
                    assert end.index < whole.index
                    assert bool(end.doubt) != is_a_power_cut, (at, lost_bytes)

    asyncio.run(story())


@patch.object(rules, "LEADERLESS_S", 0.0)
def test_a_write_that_a_power_cut_tore_makes_nobody_wait(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, trust_disks=True) as members:
            await members.write(1)
            file, page = await write_last_without(members, B)
            overwrite(file, page, bytes(8 * PAGE))
            await members.start(A, B)
            assert await members.written() == [1]

    asyncio.run(story())


@known_bug("log and database are just as they were before the write")
def test_the_loss_of_the_last_pages_of_an_acknowledged_write_is_noticed(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            file, page = await write_last_without(members)
            overwrite(file, page, bytes(8 * PAGE))
            try:
                with the_bug():
                    assert disk_of(members, A).examine()[1]
            except Damaged:
                return

    asyncio.run(story())


def test_a_doubtful_disk_is_no_part_of_a_trusted_majority() -> None:
    for third in None, stopped(None):
        view = promised([doubtful(9), stopped(5), third])
        for me in A, B:
            assert "on replica 0, it has zeros" in why(decide(me, view, 99, trust_disks=True))
    assert "on replica 0" in why(decide(B, [doubtful(9), rules.Running(1), None], 99, True))


def test_a_doubtful_disk_holds_nothing_up_if_the_others_prove_enough() -> None:
    for view in (
        [doubtful(9), doubtful(5), doubtful(5)],
        [doubtful(9), stopped(5), stopped(5), stopped(5), None],
        [stopped(5), doubtful(9, generation=0), None],
    ):
        assert decide(A, promised(view), 99, True) == Seed("disk", may_have_lost=False)


def test_going_on_from_a_doubtful_disk_counts_as_a_recovery() -> None:
    view = promised([doubtful(9), stopped(5, Order("recover", frozenset({C}))), None])
    assert decide(A, view, 99, True) == Seed("disk", may_have_lost=True)
