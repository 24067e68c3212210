import asyncio
from unittest.mock import patch

import pytest

from hocket.model.errors import HocketError
from hocket.store.layout import Damaged
from hocket.store.managed import process, seed
from hocket.store.programs import Programs
from tests.store.members import running_members

TOO_OLD = "invalid downgrade; server version is lower than determined cluster version"


@pytest.mark.parametrize(("words", "is_damage"), [(TOO_OLD, False), ("crc mismatch", True)])
def test_a_disk_is_not_blamed_for_an_etcd_that_is_too_old(tmp_path, words, is_damage):
    with pytest.raises(HocketError, match=words) as raised, seed._blaming_the_data(tmp_path):
        raise HocketError(f"etcd could not read it: {words}")
    assert isinstance(raised.value, Damaged) == is_damage


def test_a_member_whose_etcd_cannot_join_says_why(tmp_path):
    (old := tmp_path / "etcd").write_text("#!/bin/sh\necho incompatible with the cluster; exit 1")
    old.chmod(0o755)

    async def story():
        async with running_members(tmp_path) as members:
            await members.kill(2)
            members.swap_disk(2, None)
            with patch.object(process, "find_programs", lambda: Programs(old, (3, 4, 23))):
                await members.start(2)
                await members.until_saying(2, "incompatible with the cluster")

    asyncio.run(story())
