"""A member whose disk is read-only, full or hung counts as missing."""

import asyncio
import errno
import os
import signal
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.store.gateway import Gateway
from hocket.store.managed import disk_watch, maintenance, seed
from hocket.store.managed.disk import MemberDisk
from hocket.store.managed.process import Etcd
from hocket.store.operator import Operator, operate
from tests.store.members import DEADLINE_S, running_members
from tests.store.wreck import AHEAD, contents, wrecked
from tests.waiting import eventually

A, B, C = range(3)


def refusal(number: int) -> OSError:
    return OSError(number, os.strerror(number))


async def until_failed(operator: Operator, member: int, words: str) -> None:
    async with asyncio.timeout(DEADLINE_S):
        while True:
            seen = (await operator.members())[member]
            if seen.state == "failed" and words in seen.note:
                return
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("voucher", ["site", "operator"])
@patch("hocket.store.managed.rules.LEADERLESS_S", 1.0)
@patch.object(disk_watch, "FIRST_ABSENCE_S", 10 * DEADLINE_S)
def test_two_sound_members_go_on_beside_a_read_only_one(tmp_path: Path, voucher: str) -> None:
    promise = MemberDisk.promise

    def refuse(disk: MemberDisk, generation: int) -> None:
        if disk.folder.parent.name == f"disk{C}":
            raise refusal(errno.EROFS)
        promise(disk, generation)

    async def story() -> None:
        async with (
            running_members(tmp_path, trust_disks=voucher == "site") as members,
            operate(members.site) as operator,
            operate(members.site, C) as on_the_failed_one,
        ):
            await members.write(1)
            await members.kill(A, B, C)
            with patch.object(MemberDisk, "promise", refuse):
                await members.start(C, A, B)
                if voucher == "operator":
                    await until_failed(operator, C, "Read-only file system")
                    with pytest.raises(HocketError, match="on another replica's machine"):
                        await on_the_failed_one.vouch()
                    await operator.vouch()
                assert await members.written() == [1]

    asyncio.run(story())


@patch("hocket.store.managed.rules.LEADERLESS_S", 1.0)
def test_a_member_with_no_room_for_the_seed_gives_way_to_the_next(tmp_path: Path) -> None:
    copy = seed._copy_member

    def refuse(member: Path, target: Path) -> object:
        if f"disk{AHEAD}" in member.parts:
            raise refusal(errno.ENOSPC)
        return copy(member, target)

    async def story() -> None:
        async with wrecked(tmp_path, trust_disks=True) as wreck:
            with patch.object(seed, "_copy_member", refuse):
                await wreck.members.start(*wreck.members.all)
                assert await contents(wreck.members) == wreck.acknowledged

    asyncio.run(story())


@patch("hocket.store.managed.rules.LEADERLESS_S", 1.0)
@patch.object(maintenance, "HUNG_S", 3.0)
@patch.object(disk_watch, "HUNG_S", 3.0)
def test_a_member_whose_disk_has_hung_passes_for_no_voter_and_blocks_nobody(tmp_path: Path) -> None:
    """Such an etcd answers with its last status, applies nothing, and cannot be ended."""
    ask_health, stop = maintenance.ask_health, Etcd.stop

    async def story() -> None:
        async with (
            running_members(tmp_path, trust_disks=True) as members,
            operate(members.site, B) as operator,
        ):
            await members.write(1)
            await members.until(lambda view: getattr(view[A], "led", False))
            url, pid = members.site.store_urls[A], members.pid(A)
            last = await ask_health(members.gateway, url)

            async def as_before(
                gateway: Gateway, endpoint: str, *within_s: float
            ) -> maintenance.MemberHealth:
                return last if endpoint == url else await ask_health(gateway, endpoint, *within_s)

            async def never_end(etcd: Etcd, grace_s: float = 0.0) -> None:
                await (asyncio.Event().wait() if etcd.pid == pid else stop(etcd, grace_s))

            with (
                patch.object(maintenance, "ask_health", as_before),
                patch.object(Etcd, "stop", never_end),
            ):
                members.signal(A, signal.SIGSTOP)
                await until_failed(operator, A, "as when a disk has hung")
                await members.write(2)
                await members.kill(B)
                await members.start(B)
                assert await members.written() == [1, 2]

    asyncio.run(story())


@patch.object(disk_watch, "HUNG_S", 0.1)
@patch.object(disk_watch, "DISK_PROBE_S", 0.01)
def test_the_watch_tells_of_each_fault_while_it_lasts(tmp_path: Path) -> None:
    watch, released = disk_watch.DiskWatch(tmp_path / "not" / "yet"), threading.Event()
    with patch("os.fsync", side_effect=lambda _: released.wait()):
        eventually(lambda: "does not finish writes" in watch.fault(True))
        released.set()
    with patch("os.fsync", side_effect=refusal(errno.EIO)):
        eventually(lambda: "takes no writes" in watch.fault(True))
    with patch.object(disk_watch, "LEAST_ROOM_BYTES", 2**60):
        eventually(lambda: "is full" in watch.fault(True))
    eventually(lambda: not watch.fault(True))
    assert not list(tmp_path.iterdir())


def test_a_disk_that_has_proved_only_slow_gets_longer(tmp_path: Path) -> None:
    """Otherwise each member in turn would count as missing while it wrote a large seed."""
    watch, clock = disk_watch.DiskWatch(tmp_path), SimpleNamespace(monotonic=lambda: 0.0)
    released = threading.Semaphore(0)

    def fault_at(now_s: float) -> str:
        clock.monotonic = lambda: now_s
        return watch.fault(False)

    def finish_the_probe() -> None:
        released.release()
        assert watch._probe
        watch._probe.join()

    with patch.object(disk_watch, "time", clock), patch("os.fsync", lambda _: released.acquire()):
        assert not fault_at(0) and fault_at(15)
        finish_the_probe()
        assert not fault_at(100) and not fault_at(115) and fault_at(140)
        finish_the_probe()
        watch.note_success()
        assert not fault_at(200) and fault_at(215)
        finish_the_probe()
