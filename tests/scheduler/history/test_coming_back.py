"""Records come back whenever some disk or backup still has them."""

import asyncio
import shutil
import sqlite3
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.cli.main import run
from hocket.model import api, routes
from hocket.model.errors import HocketError
from hocket.scheduler.api import history_pages, restored_history
from hocket.scheduler.core.recovery.restoring import begin_again
from hocket.scheduler.core.state.commands import GiveUpHistory, Refused, Restored
from hocket.scheduler.core.state.history_marks import Link, Mark, Reading
from hocket.scheduler.history import backup_file, copying, database, disk, keeper, records
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import DamagedFile, Span
from hocket.scheduler.replication.peers import Page
from tests.scheduler.core.driver import Driver
from tests.scheduler.history.test_answers import site, troubles
from tests.scheduler.history.test_damage import files, finish, overwrite, pages_of, written
from tests.waiting import eventually

__all__ = ["site"]


def lose_and_give_up(site):
    site.__exit__()
    for file in files(site):
        shutil.rmtree(file.parent, ignore_errors=True)  # SQLite may be deleting its journal too
        assert not file.exists()
    site.again().__enter__()
    eventually(lambda: all("no replica has" in each for each in troubles(site)))
    site.client().call(routes.GIVE_UP_HISTORY, api.Input())


@pytest.mark.parametrize("later", [0, 2], ids=["all", "some"])
def test_records_that_were_given_up_come_back_from_a_backup(site, monkeypatch, tmp_path, later):
    made = finish(site, monkeypatch, 3)
    (backup := tmp_path / "backup").write_bytes(bytes(4096 + 32))
    asyncio.run(copying.save(site.site, 0, Span.of(site.store.truth.ledger.history), backup))
    finish(site, monkeypatch, later)
    lose_and_give_up(site)
    made |= finish(site, monkeypatch, 1)

    lacking = asyncio.run(copying.restore(site.site, 0, backup, backup_file.extent(backup)))
    holes = site.store.truth.ledger.history.holes
    assert bool(lacking) == bool(later) and sum(n - it.serial for n, it in holes.items()) == later
    for replica in range(3):
        alice = site.client("alice", replica)
        assert all(alice.call(routes.SUBMIT, one).job == job for job, one in made.items())


def test_they_do_so_too_after_an_older_gap_was_given_up_for_good(site, monkeypatch, tmp_path):
    finish(site, monkeypatch, 1)
    lose_and_give_up(site)
    made = finish(site, monkeypatch, 3)
    (backup := tmp_path / "backup").write_bytes(bytes(4096 + 32))
    asyncio.run(copying.save(site.site, 0, Span.of(site.store.truth.ledger.history), backup))
    finish(site, monkeypatch, 1)
    monkeypatch.setattr(keeper, "HISTORY_QUOTA_S", 0.0)  # so holes are looked at before each store
    lose_and_give_up(site)
    finish(site, monkeypatch, 1)

    asyncio.run(copying.restore(site.site, 0, backup, backup_file.extent(backup)))
    for replica in range(3):
        assert all(site.client("alice", replica).status(job).job == job for job in made)


def test_a_give_up_that_lands_after_its_records_have_come_back_loses_none(site, monkeypatch):
    made = finish(site, monkeypatch, 3)
    late = GiveUpHistory(site.store.truth.ledger.history.head.link.serial, Link())
    monkeypatch.setattr(keeper.Keeper, "giving_up", AsyncMock(return_value=late))
    site.client().call(routes.GIVE_UP_HISTORY, api.Input())
    monkeypatch.setattr(keeper, "HISTORY_QUOTA_S", 0.0)
    eventually(lambda: not site.store.truth.ledger.history.holes)
    for replica in range(3):
        assert all(site.client("alice", replica).status(job).job == job for job in made)


def test_an_empty_file_is_no_backup(tmp_path):
    (backup := tmp_path / "backup").touch()
    with pytest.raises(HocketError, match="not a whole backup"):
        backup_file.check(backup)


def test_a_flipped_bit_in_the_schema_is_damage(tmp_path):
    file, _, _ = written(tmp_path, 1)
    overwrite(file, file.read_bytes().index(b"previous"), b"q")
    with closing(Database.open(file, "rwc")) as opened, pytest.raises(DamagedFile):
        opened.made()


@pytest.mark.parametrize("name", ["blocks", "readings_by_date"])
def test_a_flipped_bit_in_a_date_shortens_no_answer(tmp_path, name):
    file, span, jobs = written(tmp_path, 3)
    at_s = jobs[0].submitted_s
    readings = [Reading(at_s + 0.5 + hour, 0.0, {}) for hour in range(3)]
    with closing(Database.open(file, "rwc")) as opened, opened.transaction():
        for reading in readings:
            opened.put([record := records.after(span.head, reading)], {})
            span = span._replace(head=record.envelope.link)
    whole, (page,) = file.read_bytes(), pages_of(file, name)
    for at in range(page + 4096 - 48, page + 4096):
        file.write_bytes(whole)
        overwrite(file, at, bytes([whole[at] ^ 0x80]))
        with closing(Database.open(file, "ro")) as opened, suppress(*keeper._FAULTS):
            queries = Queries(opened, span)
            assert len(queries.jobs(api.JobQuery(since_s=at_s), [], [])) == 3
            dates_s = queries.dates_of_readings()
            assert [*dates_s.values()] == [reading.at_s for reading in readings]
            assert [*map(queries.reading, dates_s)] == readings


def test_every_upsert_names_its_target():
    upserts = [text for text in vars(database).values() if "DO UPDATE" in str(text)]
    assert upserts
    assert all("ON CONFLICT (" in text for text in upserts)


def test_an_sqlite_that_is_too_old_is_named_at_the_start(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 22, 0))
    with pytest.raises(HocketError, match="SQLite"):
        disk.Disk(tmp_path)


def test_a_restore_may_hang_up_on_a_slow_replica():
    request = Mock(clone=lambda **_: Mock(read=AsyncMock(side_effect=ConnectionAbortedError)))
    with pytest.raises(Refused):
        asyncio.run(history_pages.serve(Mock(), request))


def test_another_site_s_records_fill_no_gap(tmp_path):
    file, span, jobs = written(tmp_path, 6)
    link, foreign = Link(), []
    for job in jobs[:4]:
        foreign.append(records.after(link, replace(job, user="mallory")))
        link = foreign[-1].envelope.link
    with closing(Database.open(file, "rwc")) as opened, opened.transaction():
        first, own = (records.envelope_of(opened.sealed(each)).link for each in (1, 2))
        for serial in 3, 4, 5:
            opened.set_aside(serial)
        opened.take(Page([one.sealed for one in foreign[::-1]], {}), span)
        assert opened.rest_before(5, [first, span.head]) == own


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_nor_do_those_that_a_restore_may_have_forgotten(tmp_path, is_confirmed):
    file, span, _ = written(tmp_path, 6)
    with closing(Database.open(file, "rwc")) as opened:
        at_backup, later = (records.envelope_of(opened.sealed(each)).link for each in (2, 4))
        ledger = (restored := Driver()).state.ledger
        ledger.history = replace(ledger.history, days=(Mark(at_backup),), readings={})
        begin_again(restored.state, Restored(int(restored.now_s)))
        known = [at_backup, *[later] * is_confirmed, Link(9, 0)]
        rest = opened.rest_before(9, known, ledger.history.forks)
        assert rest == (span.head if is_confirmed else at_backup)


def test_a_backup_that_meets_a_gap_keeps_the_records_after_it(site, monkeypatch, tmp_path):
    monkeypatch.setattr(copying, "HISTORY_COPY_S", 0.0)
    finish(site, monkeypatch, 3)
    span = Span.of(site.store.truth.ledger.history)
    site.__exit__()
    for file in files(site):
        with closing(Database.open(file, "rwc")) as opened, opened.transaction():
            opened.set_aside(span.head.serial - 2)
    site.again().__enter__()
    (backup := tmp_path / "backup").write_bytes(bytes(4096 + 32))
    with pytest.raises(HocketError, match="lacks record"):
        asyncio.run(copying.save(site.site, 0, span, backup))
    backup_file.check(backup)
    (page,) = backup_file.pages(backup, backup_file.extent(backup))
    assert len(msgpack.decode(page, type=Page).records) == 2


def test_a_backup_onto_a_folder_is_refused_at_once(tmp_path, capsys):
    assert run(["store", "backup", str(tmp_path), f"--site={tmp_path}"]) == 1
    assert "is a folder" in capsys.readouterr().err


def test_a_damaged_copy_of_a_restored_backup_ends_no_replica(tmp_path, caplog):
    (backup := tmp_path / "backup").write_bytes(bytes(4096 + 32))
    with backup_file.appending(backup) as pages:
        pages.add(b"page")
    overwrite(backup, 4096, b"\xff")
    asyncio.run(restored_history._take(Mock(), backup))
    assert "restore-history" in caplog.text
