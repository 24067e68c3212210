"""A backup's snapshot is written a few chunks at a time."""

import asyncio
from functools import partial
from itertools import count
from random import Random
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from hocket.model.errors import HocketError
from hocket.model.formats import STATE
from hocket.model.spec import JobSpec
from hocket.scheduler import backup
from hocket.scheduler.core.state.snapshot import CHUNK_BYTES, encode
from hocket.scheduler.core.state.voids import Void
from hocket.scheduler.history import backup_file
from hocket.scheduler.replication.log import decode_entry
from hocket.store import layout
from hocket.store.managed import seed
from hocket.store.managed.seed import VALUES_A_WRITE, with_lone_etcd
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_digest import digest


def test_a_state_that_does_not_compress_is_saved_whole(tmp_path):
    job = (site := Driver()).submit(JobSpec(("train",)))
    noise = Random(0).randbytes(2 * VALUES_A_WRITE * CHUNK_BYTES)
    site.state.put_job(replace(site.state.jobs[job], earlier_servers=noise))
    file = tmp_path / "backup"
    with patch.object(backup, "_replay", AsyncMock(return_value=site.state)):
        asyncio.run(with_lone_etcd(tmp_path, None, partial(backup._replace_the_log, file)))
    assert digest(asyncio.run(with_lone_etcd(tmp_path, file, backup._replay))) == digest(site.state)


def test_etcds_own_tools_restore_a_backup_that_has_a_history(tmp_path):
    (site := Driver()).submit(JobSpec(("train",)))
    file, pages = tmp_path / "backup", [Random(0).randbytes(size) for size in (70_001, 3)]
    with patch.object(backup, "_replay", AsyncMock(return_value=site.state)):
        asyncio.run(with_lone_etcd(tmp_path, None, partial(backup._replace_the_log, file)))
    plain = file.read_bytes()
    assert backup_file.extent(file) is None
    with backup_file.appending(file) as history:
        for page in pages:
            history.add(page)
    assert digest(asyncio.run(with_lone_etcd(tmp_path, file, backup._replay))) == digest(site.state)
    extent = backup_file.extent(file)
    assert list(backup_file.pages(file, extent)) == pages
    backup_file.copy_the_store(file, extent, tmp_path / "store")
    assert (tmp_path / "store").read_bytes() == plain


def test_a_backup_alone_gives_away_no_token_of_a_job_s_environment(tmp_path):
    (site := Driver()).submit(JobSpec(("train",), login_env={"TOKEN": "alice's secret"}))
    file = tmp_path / "backup"
    with patch.object(backup, "_replay", AsyncMock(return_value=site.state)):
        asyncio.run(with_lone_etcd(tmp_path, None, partial(backup._replace_the_log, file)))
    found = b"".join(encode(asyncio.run(with_lone_etcd(tmp_path, file, backup._replay))))
    assert b"alice's secret" not in found


def test_a_backup_leaves_out_an_entry_that_was_voided(tmp_path):
    (site := Driver()).submit(JobSpec(("train",)), "sound")
    site.submit(JobSpec(("train",)), "fatal")
    fatal = decode_entry(site.entries[-1])
    void = replace(fatal, position=fatal.position + 1, proposals=(), void=Void("a bug", ()))
    keys = map(layout.entry_key, count(1))
    entries = zip(keys, [*site.entries, STATE.encode(void)], strict=False)

    async def replay(folder):
        await seed.etcdctl(folder, "alarm", "list")  # which waits for it to listen
        await seed.write(folder, ((key, layout.seal(key, entry)) for key, entry in entries))
        return await backup._replay(folder)

    state = asyncio.run(with_lone_etcd(tmp_path, None, replay))
    assert [job.key for job in state.jobs.values()] == ["sound"]
    assert (state.ledger.position, state.ledger.voids) == (void.position, 1)


def test_a_replay_that_goes_wrong_once_makes_no_wrong_backup(tmp_path):
    (site := Driver()).submit(JobSpec(("train",)))
    entries = zip(map(layout.entry_key, count(1)), site.entries, strict=False)
    apply, errors = backup.apply, [1]

    def apply_with_bad_memory(state, entry):
        apply(state, entry)
        state.ledger.next_job += errors.pop() if errors and state.jobs else 0

    async def replay(folder):
        await seed.etcdctl(folder, "alarm", "list")
        await seed.write(folder, ((key, layout.seal(key, entry)) for key, entry in entries))
        await backup._replace_the_log(tmp_path / "backup", folder)

    is_refused = pytest.raises(HocketError, match="two replays")
    with patch.object(backup, "apply", apply_with_bad_memory), is_refused:
        asyncio.run(with_lone_etcd(tmp_path, None, replay))
    assert not (tmp_path / "backup").exists()
