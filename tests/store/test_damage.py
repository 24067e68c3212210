"""One member's files are damaged in turn, and the store starts from cold. Nothing is lost."""

import asyncio
import itertools
import re
from collections.abc import Iterable
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.store.client import Store
from hocket.store.managed.rules import Stopped, View, leading
from hocket.store.operator import operate
from tests.store.wreck import AHEAD, BEHIND, FILES, HARMS, STALE, Harm, contents, wrecked


@patch("hocket.store.managed.rules.LEADERLESS_S", 1.0)
def start_from_cold(
    folder: Path, victim: int, trust_disks: bool, cases: Iterable[tuple[str, Harm]]
) -> None:
    """Where the disks are trusted, the only sound copy of the later entries comes last."""

    def has_made_up_its_mind(view: View) -> bool:
        status = view[victim]
        return bool(leading(view) or (isinstance(status, Stopped) and status.stop.damage))

    async def story() -> None:
        async with wrecked(folder, trust_disks) as wreck:
            members = wreck.members
            for files, harm in cases:
                await wreck.put_back()
                wreck.damage(victim, files, harm)
                await members.start(victim, STALE)
                if trust_disks:
                    await members.until(has_made_up_its_mind)
                await members.start(AHEAD + BEHIND - victim)
                assert await contents(members) == wreck.acknowledged, (files, harm)

    asyncio.run(story())


def test_an_emptied_database_does_not_empty_the_store(tmp_path: Path) -> None:
    start_from_cold(tmp_path, AHEAD, False, [("database and snap", "emptied")])


def test_a_wrong_bit_is_not_copied_to_the_others(tmp_path: Path) -> None:
    start_from_cold(tmp_path, AHEAD, False, [("database", "one bit wrong")])


def test_a_damaged_log_does_not_count_towards_a_majority(tmp_path: Path) -> None:
    start_from_cold(tmp_path, BEHIND, True, [("log", "one bit wrong"), ("log", "missing")])


def test_a_database_that_skips_a_part_of_its_log_is_not_believed(tmp_path: Path) -> None:
    """It is whole in itself, but wrong about how much of the log it has applied."""

    def raise_index(found: re.Match[bytes]) -> bytes:
        return found[1] + (int.from_bytes(found[2]) + 8).to_bytes(8)

    async def story() -> None:
        async with wrecked(tmp_path) as wreck:
            members = wreck.members
            earlier, victim = (
                max(members.disk(n).glob("store/member-*/**/db")) for n in (STALE, AHEAD)
            )
            pattern = re.compile(rb"(consistent_index)(\0{6}..)", re.DOTALL)
            victim.write_bytes(pattern.sub(raise_index, earlier.read_bytes()))
            await members.start(*members.all)
            assert await contents(members) == wreck.acknowledged

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("victim", [AHEAD, BEHIND], ids=["ahead", "behind"])
def test_each_file_is_damaged_in_each_way(tmp_path: Path, victim: int) -> None:
    start_from_cold(tmp_path, victim, False, itertools.product(FILES, HARMS))


def test_with_two_damaged_disks_the_store_names_them_and_destroys_nothing(tmp_path: Path) -> None:
    async def story() -> None:
        async with wrecked(tmp_path) as wreck, operate(wreck.members.site) as operator:
            members = wreck.members
            wreck.damage(AHEAD, "database", "one bit wrong")
            wreck.damage(STALE, "log", "cut short")
            before = list(map(wreck.digest, members.all))
            await members.start(*members.all)
            await members.until_saying(BEHIND, "on replica 0, the store's log has a wrong checksum")
            await members.until_saying(BEHIND, "on replica 2, its log is cut short")
            with pytest.raises(HocketError, match="has a store already"):
                await operator.create()
            assert list(map(wreck.digest, members.all)) == before
            await operator.recover(frozenset())
            members.store = members.new_client()
            assert await contents(members) == wreck.acknowledged

    asyncio.run(story())


def test_a_backup_is_taken_from_a_sound_member_or_not_at_all(tmp_path: Path) -> None:
    async def story() -> None:
        async with wrecked(tmp_path) as wreck, operate(wreck.members.site) as operator:
            members, backup = wreck.members, tmp_path / "backup"
            await members.start(*members.all)
            await members.until_voting(*members.all)
            wreck.damage(AHEAD, "database", "one bit wrong")
            await operator.copy_store(backup)
            assert all(value in backup.read_bytes() for value in wreck.acknowledged.values())
            for member in BEHIND, STALE:
                wreck.damage(member, "database", "one bit wrong")
            with pytest.raises(HocketError, match=r"no backup was saved.*wrong checksum"):
                await operator.copy_store(backup)

    asyncio.run(story())


@patch("hocket.store.managed.disk_watch.FIRST_ABSENCE_S", 1.0)
def test_a_member_that_rejoins_takes_no_damaged_copy(tmp_path: Path) -> None:
    async def story() -> None:
        async with wrecked(tmp_path) as wreck:
            members = wreck.members
            await members.start(*members.all)
            await members.until_voting(*members.all)
            await members.kill(STALE)
            await members.make_leader(AHEAD)
            wreck.damage(AHEAD, "database", "one bit wrong")
            await members.start(STALE)
            await members.until_voting(STALE)
            members.store = Store(members.gateway, [members.site.store_urls[STALE]])
            assert await contents(members) == wreck.acknowledged

    asyncio.run(story())


def test_with_no_sound_log_the_operator_recovers_from_a_database(tmp_path: Path) -> None:
    async def story() -> None:
        async with wrecked(tmp_path) as wreck, operate(wreck.members.site, BEHIND) as operator:
            members = wreck.members
            for member in members.all:
                wreck.damage(member, "log", "cut short")
            await members.start(*members.all)
            await members.until_saying(BEHIND, "on a damaged replica's machine")
            await operator.recover(frozenset())
            members.store = members.new_client()
            assert await contents(members) == wreck.acknowledged
            assert members.store.restored_s

    asyncio.run(story())
