"""The making of a seed from this member's disk, which may begin before the member is chosen.

Damage to a database shows only once a seed has been made of it and read back. So that disks are not
tried in turn, the member that is next in line makes its own seed meanwhile, for the generation that
would follow. And while a majority waits for the rest, its furthest member begins. Such a seed is
checked like any other, and is used only if it is the very one that the member is later asked for.
"""

import asyncio
import shutil
from pathlib import Path
from typing import NamedTuple

from hocket.store.layout import Damaged
from hocket.store.managed import seed
from hocket.store.managed.disk import DATA, Life, MemberDisk
from hocket.store.managed.disk_watch import LEAST_ROOM_BYTES

COPIES = 4  # of a member's data: more than the making of a seed ever holds at once


class Recipe(NamedTuple):
    stamp: object  # of the disk
    member: Path
    life: Life
    generation: int
    is_restore: bool


class SeedMaking:
    """It works in the scratch folder, so it must be dropped before that is used or cleared."""

    def __init__(self, disk: MemberDisk) -> None:
        self._disk = disk
        self._ahead: tuple[Recipe, asyncio.Task[Path]] | None = None

    async def begin_ahead(self, recipe: Recipe) -> None:
        """Does nothing if room is short, since a member whose disk fills up counts as missing."""
        if self._ahead and self._ahead[0] == recipe:
            return
        await self.drop()
        if await asyncio.to_thread(_has_room, recipe.member):
            scratch = await asyncio.to_thread(self._disk.new_scratch)
            self._ahead = recipe, asyncio.create_task(self._make(recipe, scratch))

    async def make(self, recipe: Recipe) -> Path:
        """Returns a scratch folder with the seed. Raises as `seed_from_member` does."""
        if self._ahead and self._ahead[0] == recipe and not _had_trouble(self._ahead[1]):
            await asyncio.wait([self._ahead[1]])
            (_, making), self._ahead = self._ahead, None
            return making.result()
        await self.drop()
        return await self._make(recipe, await asyncio.to_thread(self._disk.new_scratch))

    async def drop(self) -> None:
        if self._ahead:
            (_, making), self._ahead = self._ahead, None
            making.cancel()
            await asyncio.gather(making, return_exceptions=True)

    async def _make(self, recipe: Recipe, scratch: Path) -> Path:
        await seed.seed_from_member(
            scratch, recipe.member, recipe.life, recipe.generation, recipe.is_restore
        )
        return scratch


def _had_trouble(making: asyncio.Task[Path]) -> bool:
    """Whether it has failed through no fault of the data. That may have been hours ago."""
    return making.done() and not isinstance(making.exception(), Damaged | None)


def _has_room(member: Path) -> bool:
    try:
        size_bytes = sum(file.stat().st_size for file in (member / DATA).rglob("*"))
        return shutil.disk_usage(member).free > COPIES * size_bytes + LEAST_ROOM_BYTES
    except OSError:
        return False
