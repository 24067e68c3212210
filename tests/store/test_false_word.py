"""A missing replica that returns may prove that the disks which were vouched for lacked writes."""

import asyncio
import signal
from pathlib import Path

import pytest

from hocket.store.operator import operate
from tests.store.members import running_members
from tests.store.wreck import disk_of

A, B, C = range(3)


@pytest.mark.parametrize("is_true", [False, True])
def test_a_false_word_is_told_of_and_its_proof_is_kept(tmp_path: Path, is_true: bool) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(0)
            old = members.copy_disk(B)
            await members.stop_replica(A)
            members.signal(A, signal.SIGSTOP)
            await members.write(*range(1, 20))
            await members.kill(A, B, C)
            if not is_true:
                members.swap_disk(B, old)
            proof = disk_of(members, C).current()
            await members.start(A, B)
            await members.until_saying(A, "hocket store vouch")
            await operator.vouch()
            for _ in range(2):
                await members.kill(C)
                await members.start(C)
                await members.until_voting(A, B, C)
            assert disk_of(members, C).set_aside() == ([] if is_true else [proof])
            if not is_true:
                await members.until_saying(C, f"lacked committed writes, which {proof} holds")

    asyncio.run(story())


@pytest.mark.parametrize("returns", ["at a cold start", "after one"])
def test_a_false_word_is_told_of_however_late_its_proof_returns(
    tmp_path: Path, returns: str
) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(0)
            old = members.copy_disk(B)
            await members.kill(A)
            await members.write(*range(1, 20))
            await members.kill(B, C)
            members.swap_disk(B, old)
            proof = disk_of(members, C).current()
            for _ in range(1 if returns == "at a cold start" else 2):
                await members.kill(A, B)
                await members.start(A, B)
                await members.until_saying(A, "hocket store vouch")
                await operator.vouch()
                await members.until_voting(A, B)
            if returns == "at a cold start":
                await members.kill(A, B)
                await members.start(A, B)
            await members.start(C)
            await members.until_voting(A, B, C)
            assert disk_of(members, C).set_aside() == [proof]

    asyncio.run(story())
