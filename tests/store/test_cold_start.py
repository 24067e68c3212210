"""What a start after a blackout costs."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.store.managed import seed
from tests.store.members import running_members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one disk always replaces the others")
def test_sound_disks_serve_without_waiting_for_a_copy_of_the_store(tmp_path: Path) -> None:
    """The copy takes a time that grows with the store and the load, and no deadline bounds it."""

    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(1)
            await members.kill(0, 1, 2)
            with patch.object(seed, "seed_from_member", wraps=seed.seed_from_member) as copy:
                await members.start(0, 1, 2)
                await members.until_voting(0, 1, 2)
            assert not copy.called

    asyncio.run(story())
