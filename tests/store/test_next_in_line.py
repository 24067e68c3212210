"""At a cold start, a second disk is made into a seed while the first is, and not after it."""

import asyncio
from pathlib import Path
from typing import Any
from unittest.mock import patch

from hocket.store.managed import seed
from hocket.store.managed.process import Etcd
from tests.store.members import DEADLINE_S
from tests.store.wreck import AHEAD, BEHIND, STALE, contents, wrecked


def owner(scratch: Path) -> int:
    return int(scratch.parents[2].name.removeprefix("disk"))


def test_the_next_seed_is_ready_when_the_first_disk_proves_damaged(tmp_path: Path) -> None:
    make, begun = seed.seed_from_member, list[int]()

    async def story() -> None:
        next_is_ready = asyncio.Event()

        async def make_the_first_last(scratch: Path, *arguments: Any) -> None:
            begun.append(owner(scratch))
            if owner(scratch) == AHEAD:
                await next_is_ready.wait()
            await make(scratch, *arguments)
            next_is_ready.set()

        async with wrecked(tmp_path) as wreck:
            wreck.damage(AHEAD, "database", "one bit wrong")
            with patch.object(seed, "seed_from_member", make_the_first_last):
                await wreck.members.start(*wreck.members.all)
                assert await contents(wreck.members) == wreck.acknowledged
            assert sorted(begun) == [AHEAD, BEHIND]

    asyncio.run(story())


def test_a_seed_that_is_made_ahead_is_checked_like_any_other(tmp_path: Path) -> None:
    async def story() -> None:
        async with wrecked(tmp_path) as wreck:
            members = wreck.members
            for member in AHEAD, BEHIND:
                wreck.damage(member, "database", "one bit wrong")
            before = list(map(wreck.digest, members.all))
            await members.start(*members.all)
            await members.until_saying(STALE, "on replica 1, the store's log has a wrong checksum")
            assert list(map(wreck.digest, members.all)) == before

    asyncio.run(story())


def test_a_seed_that_is_not_needed_holds_nothing_up_and_leaves_no_process(tmp_path: Path) -> None:
    etcdctl = seed.etcdctl

    async def story() -> None:
        next_has_hung = asyncio.Event()

        async def hang_the_next(folder: Path, *arguments: Any) -> bytes:
            if owner(folder.parent) == BEHIND:
                next_has_hung.set()
                await asyncio.Event().wait()
            await next_has_hung.wait()
            return await etcdctl(folder, *arguments)

        async with wrecked(tmp_path) as wreck, asyncio.timeout(2 * DEADLINE_S):
            members = wreck.members
            with patch.object(seed, "etcdctl", hang_the_next):
                await members.start(*members.all)
                await members.until_voting(*members.all)
            assert len(Etcd.find(members.disk(BEHIND))) == 1

    asyncio.run(story())
