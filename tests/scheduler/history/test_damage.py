"""Damage to a history's file costs only the records that it hits, and gives no wrong answer."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec import json
from msgspec.structs import replace

from hocket.client import Refused
from hocket.model import api, routes
from hocket.model.batch import LOST_SCRIPT, Batch
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.backup import restore_history
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.state.commands import Cancel
from hocket.scheduler.core.state.history_marks import Link, Reading
from hocket.scheduler.history import backup_file, copying, disk, keeper, records, summaries
from hocket.scheduler.history.database import CHECKED_A_STEP, Database, sealed_scripts
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span
from tests.scheduler.core.driver import Driver
from tests.scheduler.history.test_answers import HELD, SCRIPT, site, store_all, troubles
from tests.scheduler.served import request
from tests.waiting import eventually

__all__ = ["site"]

PAGE_BYTES = 4096


def written(folder, count, script=""):
    """Returns the file, its span and its jobs."""
    driver, link, made = Driver(), Link(), []
    for number in range(count):
        job = driver.submit(JobSpec(("train",)), f"key-{number:04}")
        driver.do(Cancel(job, "alice"))
        made.append(records.after(link, driver.state.jobs[job], script))
        link = made[-1].envelope.link
    database = Database.open(file := folder / disk.FILE, "rwc").made()
    with closing(database), database.transaction():
        database.put(made, sealed_scripts({script: b"echo"}))
    return file, Span(link, 0, {}), [one.content for one in made]


def pages_of(file, name):
    with closing(sqlite3.connect(file)) as sql:
        query = "SELECT pageno FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path"
        return [PAGE_BYTES * (number - 1) for (number,) in sql.execute(query, [name])]


def overwrite(file, offset, data):
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(data)


@pytest.mark.parametrize("name", ["by_key", "by_number", "by_user", "jobs", "records"])
def test_a_flipped_bit_never_hides_a_job_or_its_key(tmp_path, name):
    file, span, jobs = written(tmp_path, 30)
    whole, random, pages = file.read_bytes(), Random(name), pages_of(file, name)
    used = [at for page in pages for at in range(page, page + PAGE_BYTES) if whole[at]]
    for at in random.sample(used, 100):
        file.write_bytes(whole)
        overwrite(file, at, bytes([whole[at] ^ 1 << random.randrange(8)]))
        with closing(Database.open(file, "ro")) as database:
            queries = Queries(database, span)
            for job in jobs:
                with suppress(*keeper._FAULTS):
                    assert queries.made_by(job.user, job.key).id == job.id
                with suppress(*keeper._FAULTS):
                    assert queries.job(job.id).key == job.key


@pytest.mark.parametrize("name", ["by_user", "by_name", "jobs"])
def test_reading_back_finds_a_row_that_has_changed(tmp_path, name):
    file, span, jobs = written(tmp_path, 3)
    (page,) = pages_of(file, name)
    text = b"alice" if name == "by_user" else jobs[0].spec.name.encode() or b"\x03"
    overwrite(file, file.read_bytes().rindex(text, page, page + PAGE_BYTES), b"\xff")

    async def mend(folder):
        try:
            await folder.write(lambda database: database.check(0))
        except keeper._FAULTS as error:
            assert keeper.is_corruption(error)
            await folder.set_aside()
        while await folder.salvage(span):
            pass
        return await folder.write(lambda it: it.sql.execute("PRAGMA integrity_check").fetchall())

    with closing(disk.Disk(tmp_path)) as folder:
        assert asyncio.run(mend(folder)) == [("ok",)]
    with closing(Database.open(file, "ro")) as database:
        assert len(Queries(database, span).jobs(api.JobQuery(user="alice"), [], [])) == 3


def test_reading_back_skips_no_job_among_many_readings(tmp_path):
    file, span, (job,) = written(tmp_path, 1)
    link, made = span.head, []
    for number in range(2, 4 * CHECKED_A_STEP + 1):
        content = replace(job, id=str(number)) if number % 2 else Reading(number, number, {})
        made.append(records.after(link, content))
        link = made[-1].envelope.link
    with closing(Database.open(file, "rwc")) as database, database.transaction():
        database.put(made, {})
        steps = range(0, link.serial + 1, CHECKED_A_STEP)
        assert list(map(database.check, steps)) == [*steps[1:], 0]


def listed(database, span):
    return Queries(database, span).jobs(api.JobQuery(user="alice"), [], [])[::-1]


@pytest.mark.parametrize(
    "harm",
    [
        "DELETE FROM summaries",
        "UPDATE summaries SET summary = 7",
        "UPDATE summaries SET summary = substr(summary, 1, 30)",
        "UPDATE summaries SET summary = (SELECT summary FROM summaries WHERE serial = 1)",
    ],
)
def test_the_record_stands_in_for_a_bad_summary_until_that_is_mended(tmp_path, harm):
    file, span, jobs = written(tmp_path, 3)
    sound = list(map(summaries.bare, jobs))
    with closing(Database.open(file, "rwc")) as database:
        with patch.object(database, "put") as put:
            database.check(0)
        assert listed(database, span) == sound and not put.called
        database.sql.execute(f"{harm} WHERE serial = 2")
        assert listed(database, span) == [sound[0], Queries(database, span).job("2"), sound[2]]
        database.check(0)
        assert listed(database, span) == sound


def test_a_summary_is_replaced_with_its_record_and_expires_with_it(tmp_path):
    file, _, (job,) = written(tmp_path, 1)
    other = records.after(Link(), replace(job, state="failed"))
    with closing(Database.open(file, "rwc")) as database:
        database.put([records.after(Link(), replace(job, user="bob"))], {})
        database.put([other], {})
        assert [one.state for one in listed(database, Span(other.envelope.link, 0, {}))] == [
            "failed"
        ]
        database.expire(1)
        assert not database.sql.execute("SELECT * FROM summaries").fetchall()


def test_a_damaged_script_costs_only_its_text(tmp_path):
    file, span, _ = written(tmp_path, 2, "#script")
    with closing(Database.open(file, "rwc")) as database:
        database.sql.execute("UPDATE scripts SET sealed = substr(sealed, 2)")
        assert Queries(database, span).job("1").state == "cancelled"


def test_nor_does_a_bad_page_of_scripts_cost_their_jobs(tmp_path):
    file, span, _ = written(tmp_path, 2, "#script")
    overwrite(file, *pages_of(file, "scripts"), b"?" * PAGE_BYTES)

    async def mend(folder):
        await folder.set_aside()
        while await folder.salvage(span):
            pass
        return await folder.write(lambda it: (it.lacking(span), it.lacking_script()))

    with closing(disk.Disk(tmp_path)) as folder:
        assert asyncio.run(mend(folder)) == (None, "#script")


def test_giving_up_adopts_no_records_that_are_known_to_be_anothers(tmp_path):
    file, span, _ = written(tmp_path, 5)
    with closing(Database.open(file, "ro")) as database:
        own, others = records.envelope_of(database.sealed(2)).link, Link(4, 0)
        assert database.rest_before(9, [own, Link(8, 0)]) == span.head
        assert database.rest_before(9, [own, others]) == own
        assert database.rest_before(9, [others]) == Link()


def finish(site, monkeypatch, count):
    """Returns their submissions, by job, once they are in the history."""
    alice, made = site.client("alice"), {}
    for _ in range(count):
        submission = api.Submission(new_key(), JobSpec(("x",), **HELD))
        made[job := alice.call(routes.SUBMIT, submission).job] = submission
        alice.cancel(job)
    store_all(site, monkeypatch)
    return made


def files(site):
    return [site.data_folder(n) / "history" / disk.FILE for n in range(len(site.site.replicas))]


@pytest.mark.parametrize(
    ("site", "name"), [(1, "by_number"), (1, "jobs"), (3, "records")], indirect=["site"]
)
def test_a_bad_page_on_every_disk_loses_nothing_that_can_be_read(site, monkeypatch, name):
    made = finish(site, monkeypatch, 40)
    eventually(lambda: all(site.client("alice", n).jobs().jobs for n in range(len(files(site)))))
    site.__exit__()
    for number, file in enumerate(files(site)):
        with closing(sqlite3.connect(file)) as sql:
            sql.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        overwrite(file, pages_of(file, name)[number], b"?" * PAGE_BYTES)
    site.again().__enter__()
    for replica in range(len(files(site))):
        alice = site.client("alice", replica)
        assert all(alice.status(job).state == "cancelled" for job in made)
        assert all(alice.call(routes.SUBMIT, one).job == job for job, one in made.items())


@pytest.mark.parametrize("site", [1, 3], indirect=True)
def test_a_record_that_all_have_lost_does_not_stop_the_history(site, monkeypatch):
    _, lost, newer = finish(site, monkeypatch, 3)
    eventually(lambda: all(site.client("alice", n).jobs().jobs for n in range(len(files(site)))))
    site.__exit__()
    for file in files(site):
        with closing(sqlite3.connect(file)) as sql, sql:
            sql.execute("UPDATE records SET sealed = substr(sealed, 2) WHERE serial = 3")
    site.again().__enter__()
    eventually(lambda: all("3 to 3, which no replica has" in each for each in troubles(site)))

    monkeypatch.setattr(keeper, "RECENT_BYTES", 0)
    ((later, submission),) = finish(site, monkeypatch, 1).items()
    alice = site.client("alice")
    assert {alice.status(job).state for job in (newer, later)} == {"cancelled"}
    assert alice.call(routes.SUBMIT, submission).job == later
    assert alice.submit(JobSpec(("x",), dependency=f"afterany:{newer}:{later}", **HELD))
    connection = site.http(site.site.person("alice"))
    assert request(connection, "GET", f"/v1/jobs/{lost}")[0] == 503
    unused = replace(submission, key=submission.key.replace(".", ".unused", 1))
    assert request(connection, "POST", "/v1/jobs", json.encode(unused))[0] == 503

    assert "without 1 of" in site.client().call(routes.GIVE_UP_HISTORY, api.Input()).message
    assert len(alice.jobs(api.JobQuery(state="finished")).jobs) == 3


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_flood_that_cannot_be_stored_keeps_out_only_its_user(site, monkeypatch):
    monkeypatch.setattr(disk, "SPARED_BYTES", 2**62)
    monkeypatch.setattr(keeper, "MOST_JOB_BYTES", 30_000)
    connection, spec = site.http(site.site.person("alice")), JobSpec(("x",), **HELD)
    while True:
        body = json.encode(api.Submission(new_key(), spec))
        status, answer = request(connection, "POST", "/v1/jobs", body)
        if status != 200:
            break
        site.client("alice").cancel(json.decode(answer)["job"])
    assert b"hocket doctor" in answer
    assert request(site.http(site.site.person("bob")), "POST", "/v1/jobs", body)[0] == 200


def test_a_script_is_lost_only_with_its_last_copy_and_the_answer_says_so(
    site, monkeypatch, tmp_path
):
    def on_disk(replica, query):
        with closing(sqlite3.connect(files(site)[replica], timeout=60)) as sql, sql:
            return sql.execute(query).fetchall()

    def sizes():
        return [on_disk(n, "SELECT length(sealed) FROM scripts") for n in range(3)]

    def damage(*replicas):
        site.__exit__()
        for replica in replicas:
            on_disk(replica, "UPDATE scripts SET sealed = substr(sealed, 2)")
        site.again().__enter__()

    def shown(replica):
        detail = site.client("alice", replica).status(job)
        return detail.state, detail.spec.batch.script, detail.lost_script

    def save(name, lost_scripts=0):
        (backup := tmp_path / name).write_bytes(bytes(4096 + 32))
        span = Span.of(site.store.truth.ledger.history)
        assert asyncio.run(copying.save(site.site, 0, span, backup)) == lost_scripts
        return backup

    submission = api.Submission(new_key(), JobSpec(("x",), batch=Batch(SCRIPT), **HELD))
    site.client("alice").cancel(job := site.client("alice").call(routes.SUBMIT, submission).job)
    store_all(site, monkeypatch)
    eventually(lambda: all(sizes()))
    sound = sizes()
    with monkeypatch.context() as patch:
        patch.setattr(Database, "check", lambda self, after: 0)
        damage(0, 1)
        assert shown(0) == ("cancelled", SCRIPT, False)
        backup = save("backup")
    eventually(lambda: sizes() == sound)

    damage(0, 1, 2)
    eventually(lambda: sizes() == [[(0,)]] * 3 and not any(troubles(site)))
    assert shown(1) == ("cancelled", LOST_SCRIPT, True)
    assert site.client("alice").call(routes.SUBMIT, submission).job == job
    with pytest.raises(HocketError, match="still lacks a job's script"):
        asyncio.run(restore_history(SimpleNamespace(site=site.site, me=0), save("later", 1)))
    asyncio.run(copying.restore(site.site, 0, backup, backup_file.extent(backup)))
    eventually(lambda: sizes() == sound)
    assert shown(2) == ("cancelled", SCRIPT, False)


def test_a_flood_leaves_room_for_others_and_loses_no_accepted_job(site, monkeypatch):
    monkeypatch.setattr(keeper, "HISTORY_QUOTA_S", 0.0)
    monkeypatch.setattr(disk, "LEAST_QUOTA_BYTES", 0)
    site.client("bob").cancel(site.client("bob").submit(spec := JobSpec(("x",), **HELD)).job)
    (first, submission), *_ = finish(site, monkeypatch, 8).items()
    accepted = site.client("alice").submit(spec).job
    with monkeypatch.context() as patch:
        patch.setattr(disk.shutil, "disk_usage", lambda _: SimpleNamespace(free=333))
        eventually(lambda: site.client().cluster().over_history_quota == ["alice"])
        with pytest.raises(Refused, match="nearly filled the replicas' disks"):
            site.client("alice").submit(spec)
        assert site.client("alice").call(routes.SUBMIT, submission).job == first
        site.client("bob").cancel(site.client("bob").submit(spec).job)
        site.client("alice").cancel(accepted)
        store_all(site, monkeypatch)
        for job in first, accepted:
            assert {site.client("alice", n).status(job).state for n in range(3)} == {"cancelled"}
    eventually(lambda: not site.client().cluster().over_history_quota)
    assert site.client("alice").submit(spec)


def test_a_share_counts_a_record_once_and_until_it_expires(tmp_path):
    file, span, _ = written(tmp_path, 3, "#script")
    with closing(Database.open(file, "rwc")) as database:
        (before,) = database.sql.execute("SELECT bytes FROM shares").fetchone()
        envelope = records.envelope_of(sealed := database.sealed(2))
        database.put([records.Record(envelope, sealed, envelope.content())], {})
        assert (database.users_over(before - 1), database.users_over(before)) == (("alice",), ())
        database.expire(span.head.serial)
        assert not database.users_over(0)


def test_a_lone_user_may_fill_most_of_a_disk_and_room_in_the_file_is_free(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "LEAST_QUOTA_BYTES", 0)
    monkeypatch.setattr(disk, "SPARED_BYTES", 0)
    monkeypatch.setattr(disk.shutil, "disk_usage", lambda _: usage)
    folder, usage = disk.Disk(tmp_path), SimpleNamespace()
    folder.file, *_ = written(tmp_path, 3, "#script")
    with closing(Database.open(folder.file, "rwc")) as database:
        (held,) = database.sql.execute("SELECT bytes FROM shares").fetchone()
        for usage.free, over in (held // 8, ()), (held // 10, ("alice",)):
            assert folder.users_over_quota(database) == over
        database.sql.execute("INSERT INTO damaged VALUES (1, zeroblob(100000))")
        database.sql.execute("DELETE FROM damaged")
        assert not folder.users_over_quota(database)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_records_expire_on_a_full_disk_and_new_ones_take_their_room(site, monkeypatch):
    alice, script = site.client("alice"), SCRIPT + Random(0).randbytes(30_000).hex()
    alice.cancel(alice.submit(JobSpec(("x",), batch=Batch(script), **HELD)).job)
    monkeypatch.setattr(history, "MARKS", 10**12)
    store_all(site, monkeypatch)
    finish(site, monkeypatch, 1)  # since the last mark to expire is not yet deleted

    monkeypatch.setattr(disk, "SPARED_BYTES", 10_000)
    monkeypatch.setattr(disk.shutil, "disk_usage", lambda _: SimpleNamespace(free=9_999))
    eventually(lambda: "MB free" in troubles(site)[0])
    monkeypatch.setattr(history, "KEPT_S", 1.0)
    finish(site, monkeypatch, 1)
    eventually(lambda: not any(troubles(site)))
