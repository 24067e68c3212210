"""An earlier release's history opens whole, from its file and from a backup.

Each `format-*.site.xz` is from a lab of that release, which ran jobs of several kinds. It has a
backup, the file of the history, and what the release showed of both. Never make one anew.
"""

import asyncio
import lzma
from contextlib import closing

import pytest
from msgspec import msgpack

from hocket.model.api import JobQuery
from hocket.scheduler import backup
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import backup_file, summaries
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span, envelope_of
from hocket.scheduler.replication.peers import Page
from hocket.store.managed.seed import with_lone_etcd
from tests.scheduler import stored_backup
from tests.scheduler.upgrade import recordings


def site_of(version):
    file = recordings.FOLDER / f"format-{version}.site.xz"
    return msgpack.decode(lzma.decompress(file.read_bytes()))


@pytest.mark.parametrize("version", [7, 8])
def test_a_backup_shows_what_it_showed_then(tmp_path, version):
    data, _, shown = site_of(version)
    (file := tmp_path / "backup").write_bytes(data)
    backup_file.check(file)
    state = asyncio.run(with_lone_etcd(tmp_path, file, backup._replay))
    pages = backup_file.pages(file, backup_file.extent(file))
    history = [sealed for page in pages for sealed in msgpack.decode(page, type=Page).records]
    assert len(history) == state.ledger.history.head.link.serial > 0
    recording = recordings.Recording(str(version), b"", [], history[::-1], shown)
    assert not recordings.changes(state, recording)


@pytest.mark.parametrize("version", [6, 7, 8])
def test_the_file_is_sound_and_finds_every_job(tmp_path, version):
    of_0_3 = lzma.decompress((stored_backup.FOLDER / "format-6.history.db.xz").read_bytes())
    (file := tmp_path / "history.db").write_bytes(of_0_3 if version == 6 else site_of(version)[1])
    with closing(Database.open(file, "rwc").made()) as database:
        rows = database.sql.execute("SELECT sealed FROM records ORDER BY serial")
        envelopes = [envelope_of(sealed) for (sealed,) in rows]
        assert {it.body[0] for it in envelopes} == {version}
        span = Span(envelopes[-1].link, 0, {})
        assert not database.lacking(span)
        jobs, queries = [it.content() for it in envelopes if it.is_job], Queries(database, span)
        assert [queries.job(job.id).key for job in jobs] == [job.key for job in jobs]

        def listed():
            found = queries.jobs(JobQuery(user="alice", since_s=0.0, limit=1000), [], [])
            return [summaries.to_keep(it) if isinstance(it, Job) else it for it in found]

        before = listed()
        assert len(before) == sum(job.user == "alice" and not job.is_element for job in jobs) > 0
        assert database.check(0) and listed() == before  # so no summary had anything to mend
