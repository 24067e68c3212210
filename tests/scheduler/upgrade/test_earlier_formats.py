"""What releases 0.1 to 0.3 wrote opens whole, through the packed releases and the migration.

Each release made its own recordings, in `backups`. Never make them anew.
"""

import lzma
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import pytest
from msgspec import convert, msgpack

from hocket.model.frames import HEADER_BYTES
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.history.records import envelope_of
from hocket.scheduler.upgrade import migration, old_release
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.upgrade import recordings
from tests.scheduler.upgrade.test_records import ignored

HISTORIES = [(1, n) for n in range(12)] + [(5, n) for n in range(12)] + [(6, n) for n in range(20)]


class Opened(NamedTuple):
    snapshot: bytes  # of format 8
    answers: list[str | None]
    checksums: list[int | bool]


@cache
def read(name):
    return msgpack.decode(lzma.decompress((FOLDER / name).read_bytes()))


def opened(stretches, has_small_bounds=False, has_checksums=False):
    """Each stretch is a snapshot, and the entries that follow it."""
    request = stretches, has_small_bounds, has_checksums
    results = recordings.under(old_release.RELEASE_0_4, request, list[Opened])
    snapshots = recordings.in_format_8([it.snapshot for it in results])
    return [it._replace(snapshot=data) for it, data in zip(results, snapshots, strict=True)]


def migrated(result):
    pieces = list(filter(None, migration.snapshot(result.snapshot)))
    for part in (piece[HEADER_BYTES + 1 :] for piece in pieces):
        assert not {*ignored(msgpack.decode(part), msgpack.decode(part, type=snapshot.Part))}
    validate(state := loaded(pieces))
    return state


def gist(state):
    def of(job):
        fate = job.state, job.attempt, job.restarts_used, job.holds, job.exit_code, job.finished_s
        return job.user, job.key, job.spec, *fate, job.placement, job.plan, job.version

    servers = [(server.state, server.tasks) for server in state.servers]
    return state.ledger.next_job, servers, {job.id: of(job) for job in state.jobs.values()}


def as_written(data):
    """Each job's user, key and state, read with no release's code."""
    jobs = (job for part in migration._parts(data) for job in part.get("jobs", ()))
    return {job["id"]: (job["user"], job["key"], job.get("state", "queued")) for job in jobs}


@pytest.mark.parametrize(("version", "number"), HISTORIES)
def test_each_snapshot_opens_and_the_log_leads_to_it_with_the_same_answers(version, number):
    logs = read("format-6.logs.xz")[1] if version == 6 else read(f"format-{version}.histories.xz")
    seed, entries, answers, snapshots, *_ = logs[number]
    stops = sorted(snapshots)
    logs = [(snapshots.get(a, b""), entries[a:b]) for a, b in pairwise([0, *stops])]
    alone = [(snapshots[position], []) for position in stops]
    results = opened(logs + alone, has_small_bounds=version != 6 and seed % 2)
    replayed, alone = results[: len(logs)], results[len(logs) :]
    assert [it for result in replayed for it in result.answers] == answers[: stops[-1]]
    for position, by_log, by_snapshot in zip(stops, replayed, alone, strict=True):
        state = migrated(by_snapshot)
        jobs = {job.id: (job.user, job.key, job.state) for job in state.jobs.values()}
        assert jobs == as_written(snapshots[position])
        assert gist(migrated(by_log)) == gist(state), position


@pytest.mark.parametrize("share", range(3))
def test_each_entry_of_format_1_does_what_it_did(share):
    logs = read("format-1.logs.xz")[share::3]
    results = opened([(b"", entries) for entries, _ in logs], True, has_checksums=True)
    for (entries, checksums), result in zip(logs, results, strict=True):
        assert result.checksums[-len(checksums) :] == checksums
        state = migrated(result)
        assert state.jobs and state.ledger.position == len(entries)


def test_every_record_of_the_history_of_format_6_opens_whole():
    envelopes = [envelope_of(it) for *_, history in read("format-6.logs.xz")[1] for it in history]
    assert {each.is_job for each in envelopes} == {False, True}
    for each in envelopes:
        old, record = msgpack.decode(each.body[1:]), each.content()
        new = msgpack.decode(migration.history_record(each.body)[1:])
        assert not {*ignored(new["jobs"][0] if each.is_job else new, record)}
        if each.is_job:
            names = "id", "user", "key", "state", "submitted_s", "finished_s"
            assert all(getattr(record, name) == old["jobs"][0][name] for name in names)


def fate_after(pieces, end):
    state = loaded(pieces)
    (task,) = (task for server in state.servers for task in server.tasks)
    tasks.gone(state, task, end)
    job = state.jobs[task.job]
    return [job.state, job.restarts_used, [stop.outcome for stop in job.stops]]


@pytest.mark.parametrize("first_exit_in", ["the snapshot", "the log"])
def test_a_gang_that_is_upgraded_between_its_exits_has_no_fate_of_its_own(first_exit_in):
    """It ends as 0.2 ended it, or as it does if the upgrade comes before both exits."""
    cases = read("format-5.pairs.xz")
    in_the_log = first_exit_in == "the log"
    stretches = [(first, [entry]) if in_the_log else (then, []) for first, entry, then, _ in cases]
    befores = list(dict.fromkeys(case[0] for case in cases))
    results = opened(stretches + [(before, []) for before in befores])
    befores = dict(zip(befores, results[len(cases) :], strict=True))
    for (before, _, _, sequels), result in zip(cases, results, strict=False):
        (job,) = migrated(result).jobs.values()
        (first,) = (row for row in job.latest.rows if row.exit)
        between, state = list(migration.snapshot(result.snapshot)), migrated(befores[before])
        tasks.gone(state, state.servers[first.server].tasks[0], first.exit)
        today = list(snapshot.encode(state))
        for second, old_fate in sequels:
            end = convert(second, Exit)
            fate, ends = fate_after(between, end), (first.exit, end)
            is_a_loss = any(it.cause == "lost" or it.cut_short == "step_lost" for it in ends)
            if is_a_loss and old_fate[:2] == ["queued", 1] and fate[:2] == ["queued", 0]:
                old_fate = [*fate[:2], old_fate[2]]  # 0.2 took a restart for a lost server
            assert fate == old_fate or fate == fate_after(today, end), (first.exit, end)
