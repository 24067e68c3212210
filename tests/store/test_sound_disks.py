"""A sound disk is not called damaged: beside one that was rolled back, that would lose writes."""

import asyncio
import errno
import os
import signal
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.store.client import Put
from hocket.store.layout import Damaged
from hocket.store.managed import disk_watch, seed, wal
from hocket.store.managed.disk import MemberDisk
from hocket.store.managed.process import Etcd, run_tool
from tests.store.members import DEADLINE_S, Members, running_members
from tests.store.wreck import disk_of

A, B, C = range(3)


def log_of(members: Members, member: int) -> Path:
    return max(members.disk(member).glob("store/member-*/etcd/member/wal"))


def cut_at_the_last_frame(file: Path) -> None:
    os.truncate(file, max(record.end for record in wal._records(file)))


@pytest.mark.parametrize("trouble", ["slow disk", "etcd killed", "tool killed", "no memory"])
@patch.object(disk_watch, "FIRST_ABSENCE_S", 1.0)
def test_a_passing_trouble_does_not_condemn_the_only_true_copy(
    tmp_path: Path, trouble: str
) -> None:
    etcdctl, struck = seed.etcdctl, list[Path]()

    async def fail_once(folder: Path, *arguments: str | bytes | Path) -> bytes:
        if struck or arguments[0] != "put" or not folder.is_relative_to(tmp_path / f"disk{A}"):
            return await etcdctl(folder, *arguments)
        struck.append(folder)
        script = "kill -9 $$"
        if trouble == "slow disk":
            script = "echo 'Error: etcdserver: request timed out' >&2; exit 1"
        elif trouble == "no memory":
            script = "printf 'fatal error: runtime: out of memory\\n\\ta trace\\n' >&2; exit 2"
        elif trouble == "etcd killed":
            os.kill(Etcd.find(folder)[0].pid, signal.SIGKILL)
            raise HocketError("etcdctl failed: Error: rpc error: desc = transport is closing")
        return await run_tool(Path("/bin/sh"), "-c", script, cwd=folder)

    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(0)
            old = members.copy_disk(B)
            await members.kill(C)
            await members.write(1)
            await members.kill(A, B)
            members.swap_disk(B, old)
            with patch.object(seed, "etcdctl", fail_once):
                await members.start(A, B, C)
                assert await members.written() == [0, 1]
            assert struck

    asyncio.run(story())


def test_a_lack_of_descriptors_is_no_damage(tmp_path: Path) -> None:
    (tmp_path / "member-000000001").mkdir()
    lack = OSError(errno.EMFILE, "Too many open files")
    with patch.object(Path, "open", side_effect=lack), pytest.raises(OSError, match="Too many"):
        MemberDisk(tmp_path).position()


def test_a_power_cut_between_two_files_of_the_log_is_told_from_a_missing_file(
    tmp_path: Path,
) -> None:
    """Members with the same entries begin their next files at the same moment."""

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            log = log_of(members, A)
            async with asyncio.timeout(DEADLINE_S):
                while len(list(log.glob("*.wal"))) < 2 or not (log / "1.tmp").exists():
                    await members.insist(Put(b"filler", bytes(2**20)))
            await members.kill(A)
            max(log.glob("*.wal")).rename(next_file := tmp_path / "next")
            with pytest.raises(Damaged, match="cut short"):
                disk_of(members, A).position()
            next_file.rename(log / "0.tmp")
            assert disk_of(members, A).position()

    asyncio.run(story())


def test_a_power_cut_while_etcd_opens_a_new_seed_is_no_damage(tmp_path: Path) -> None:
    """It cuts the file at its last frame, and only then gives it its full size again."""

    async def story() -> None:
        await seed.seed_from_nothing(tmp_path, 1)
        await seed.unpack(tmp_path / "seed.db", tmp_path, {})

    asyncio.run(story())
    log = tmp_path / "etcd/member/wal"
    end = wal.verified_end(log)
    cut_at_the_last_frame(max(log.glob("*.wal")))
    assert wal.verified_end(log) == end
