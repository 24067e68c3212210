import asyncio
from unittest.mock import patch

from hocket.store.managed import process
from hocket.store.programs import Programs
from tests.store.members import running_members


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
