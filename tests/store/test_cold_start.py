"""What a start after a blackout costs."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.store.managed import seed
from hocket.store.managed.disk import Life, MemberDisk
from hocket.store.managed.seed_making import Recipe, SeedMaking
from tests.known_bugs import known_bug, the_bug
from tests.store.members import running_members


@known_bug("one disk always replaces the others")
def test_sound_disks_serve_without_waiting_for_a_copy_of_the_store(tmp_path: Path) -> None:
    """The copy takes a time that grows with the store and the load, and no deadline bounds it."""

    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(1)
            await members.kill(0, 1, 2)
            with patch.object(seed, "seed_from_member", wraps=seed.seed_from_member) as copy:
                await members.start(0, 1, 2)
                await members.until_voting(0, 1, 2)
            with the_bug():
                assert not copy.called

    asyncio.run(story())


@pytest.mark.parametrize("late_one_is_ahead", [False, True])
def test_a_seed_is_made_while_the_last_replica_is_awaited(
    tmp_path: Path, late_one_is_ahead: bool
) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(1)
            old = members.copy_disk(1)
            await members.kill(0)
            await members.write(2)
            await members.kill(1, 2)
            members.swap_disk(1, old)
            early, late = (0, 2) if late_one_is_ahead else (2, 0)
            with patch.object(seed, "seed_from_member", wraps=seed.seed_from_member) as making:
                await members.start(early, 1)
                await members.until(lambda _: making.called)
                await members.start(late)
                assert await members.written() == [1, 2]
            by_the_furthest = [
                call
                for call in making.call_args_list
                if call.args[0].is_relative_to(members.disk(2))
            ]
            assert len(by_the_furthest) == 1

    asyncio.run(story())


@pytest.mark.parametrize(
    ("failure", "stamp", "made"), [(None, "same", 1), (None, "other", 2), (OSError, "same", 2)]
)
def test_an_early_seed_is_made_anew_if_it_failed_or_the_disk_changed(
    tmp_path, failure, stamp, made
):
    async def story():
        making = SeedMaking(MemberDisk(tmp_path))
        recipe = Recipe("same", tmp_path, Life(1, "url"), 2, False)
        await making.begin_ahead(recipe)
        await asyncio.sleep(0)
        await making.make(recipe._replace(stamp=stamp))

    with patch.object(seed, "seed_from_member", side_effect=[failure, None]) as from_member:
        asyncio.run(story())
    assert from_member.call_count == made


def test_or_if_the_disk_was_away_meanwhile(tmp_path):
    async def story():
        async with running_members(tmp_path) as members:
            await members.write(1)
            old = members.copy_disk(1)
            await members.write(2)
            await members.kill(0)
            await members.write(3)
            await members.kill(1, 2)
            members.swap_disk(1, old)
            with patch.object(seed, "seed_from_member", wraps=seed.seed_from_member) as making:
                await members.start(1, 2)
                await members.until(lambda _: making.called)
                scratch, member = making.call_args.args[:2]
                away = member.rename(tmp_path / "away")
                with patch.object(MemberDisk, "check_stay") as reading:
                    await members.until(lambda _: reading.called)
                away.rename(member)
                await members.start(0)
                assert await members.written() == [1, 2, 3]
            assert any(c.args[1] == member and c.args[0] != scratch for c in making.call_args_list)

    asyncio.run(story())
