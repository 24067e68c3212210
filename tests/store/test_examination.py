"""Only a disk's contents can condemn it. A program that fails says nothing about the disk."""

import asyncio
import errno
import random
import shutil
import tempfile
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.model.formats import FormatMismatch
from hocket.store import layout
from hocket.store.client import Delete, Put
from hocket.store.layout import Damaged
from hocket.store.managed import database, process, seed
from hocket.store.managed.disk import DATABASE, MemberDisk
from hocket.store.managed.examination import examine_member
from hocket.store.programs import Programs, find_programs
from tests.store.members import running_members
from tests.store.wreck import AHEAD, append, disk_of, entry, wrecked

BROKEN = {
    "a missing library": "echo 'error while loading shared libraries' >&2; exit 127",
    "words of damage": "echo 'panic: crc mismatch, invalid page type' >&2; exit 2",
    "too old": "echo 'invalid downgrade; server version is lower' >&2; exit 1",
    "no answer": "exit 0",
    "nonsense": "printf '\\377\\377'",
    "a signal": "kill -SEGV $$",
}


def make_seed(member, life, folder):
    scratch = Path(tempfile.mkdtemp(dir=folder))
    try:
        asyncio.run(seed.seed_from_member(scratch, member, life, life.generation + 1, False))
    finally:
        shutil.rmtree(scratch)


def stopped_disk(folder):
    async def story():
        async with wrecked(folder) as wreck:
            return disk_of(wreck.members, AHEAD)

    return asyncio.run(story())


def test_no_failure_of_a_program_condemns_a_sound_disk(tmp_path):
    disk, real = stopped_disk(tmp_path), find_programs()
    for broken in "etcd", "etcdctl":
        for kind, script in BROKEN.items():
            shutil.copytree(real.etcd.parent, folder := tmp_path / f"{broken} {kind}")
            (folder / broken).write_text(f"#!/bin/sh\n{script}\n")
            programs = Programs(folder / "etcd", real.version)
            with (
                patch.object(seed, "find_programs", return_value=programs),
                patch.object(process, "find_programs", return_value=programs),
                pytest.raises(HocketError, match="shows no damage") as raised,
            ):
                make_seed(disk.current(), disk.life(), tmp_path)
            assert not isinstance(raised.value, Damaged)
            shutil.rmtree(folder)


def test_damage_that_stops_etcd_is_found_without_it(tmp_path):
    """Or else the store would wait for a person."""
    disk, chance, found = stopped_disk(tmp_path), random.Random(0), 0
    sound = (file := disk.current() / DATABASE).read_bytes()
    places = [at for at, byte in enumerate(sound) if byte]
    for _ in range(30):
        at, harmed = chance.choice(places), bytearray(sound)
        if chance.random() < 0.5:
            harmed[at] ^= 1 << chance.randrange(8)
        else:
            harmed[at - at % 512 : at - at % 512 + 512] = chance.randbytes(512)
        file.write_bytes(harmed)
        try:
            make_seed(disk.current(), disk.life(), tmp_path)
        except Damaged:
            found += 1
    assert found >= 5


def test_a_disk_that_is_killed_at_work_shows_no_damage(tmp_path):
    """It has deleted keys, values of many pages, a tree with branches, and snapshots of its own."""

    async def churn(members, writer):
        for number in range(30):
            key = b"other/%d/%d" % (writer, number % 7)
            size = 100_000 if writer == number else 300
            await members.insist(Delete(key) if number % 3 == 2 else Put(key, bytes(size)))

    async def story():
        async with running_members(tmp_path, count=1) as members:
            await append(members, range(1, 200))
            await asyncio.gather(*(churn(members, writer) for writer in range(180)))
            await members.kill(0)
            return disk_of(members, 0)

    disk = asyncio.run(story())
    examine_member(disk.current(), disk.life().mark)
    assert database.applied_index(disk.current() / DATABASE) > 5000


def test_a_later_releases_disk_is_not_damaged(tmp_path):
    async def story():
        async with running_members(tmp_path, count=1) as members:
            key = layout.entry_key(1)
            await members.insist(Put(key, later := layout.seal(key, b"\x63" + entry(1)[1:])))
            while later not in (disk_of(members, 0).current() / DATABASE).read_bytes():  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            return disk_of(members, 0)

    disk = asyncio.run(story())
    with pytest.raises(FormatMismatch):
        make_seed(disk.current(), disk.life(), tmp_path)


@pytest.mark.parametrize("code", [errno.EACCES, errno.EPERM, errno.ESTALE, errno.ETIMEDOUT])
def test_a_disk_that_may_not_be_read_is_not_damaged(tmp_path, code):
    (tmp_path / "member-000000001").mkdir()
    with patch.object(Path, "open", side_effect=OSError(code, "no")), pytest.raises(OSError):
        MemberDisk(tmp_path).position()
