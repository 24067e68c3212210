"""What release 0.3 stored opens whole, and its entries do what they did.

That release's `tests.scheduler.generated.site` wrote the logs. Never make them anew.
"""

import lzma
from contextlib import closing
from functools import cache

import pytest
from msgspec import Struct, msgpack
from msgspec.structs import replace

from hocket.model.api import JobQuery
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span, envelope_of
from hocket.scheduler.upgrade.entries import decode_entry
from tests.scheduler.core.test_digest import digest
from tests.scheduler.generated.site import GeneratedSite, gist
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.upgrade import replay

LOGS = 20


@cache
def stored():
    fields, logs = msgpack.decode(lzma.decompress((FOLDER / "format-6.logs.xz").read_bytes()))
    return set(fields), logs


def differences(found, expected, place):
    """In the fields that format 6 had."""
    if found == expected:
        return
    if isinstance(expected, Struct) and isinstance(found, Struct):
        for name in expected.__struct_fields__:
            if f"{type(expected).__name__}.{name}" in stored()[0]:
                yield from differences(
                    getattr(found, name), getattr(expected, name), (*place, name)
                )
    elif isinstance(expected, dict) and found.keys() == expected.keys():
        for key in expected:
            yield from differences(found[key], expected[key], (*place, key))
    elif isinstance(expected, tuple | list) and found and len(found) == len(expected):
        for number, pair in enumerate(zip(found, expected, strict=True)):
            yield from differences(*pair, (*place, number))
    else:
        yield place, found, expected


def records(state):
    """Specs are unpacked, since the sign of a zero in one depended on the writer's past."""
    jobs = {job.id: replace(job, stored_spec=job.spec) for job in state.jobs.values()}
    return state.ledger, state.servers, jobs, list(state.finished)


@pytest.mark.parametrize("number", range(LOGS))
def test_a_stored_log_gives_the_same_answers_and_states(number):
    """If this fails, a rule has changed: see `scheduler/upgrade/format_6`."""
    _, entries, answers, snapshots, _ = stored()[1][number]
    states = [State(), State()]  # the second begins anew at each snapshot
    for entry, told in zip(map(decode_entry, entries), answers, strict=True):
        for state in states:
            assert gist(apply(state, entry).results.get(1)) == told, entry
        if old := snapshots.get(entry.position):
            truth = replay.migrated(old)
            for state in states:
                assert not list(differences(records(state), records(truth), (entry.position,)))
            states[1] = truth


@pytest.mark.parametrize("number", range(LOGS))
def test_today_s_rules_take_over_and_replicas_agree(number):
    """One replica replays the old log's end, and the other loads a snapshot that the first made."""
    seed, entries, _, snapshots, _ = stored()[1][number]
    position = sorted(snapshots)[number % (len(snapshots) - 1)]
    state = replay.migrated(snapshots[position])
    for data in entries[position : position + 50]:
        apply(state, entry := decode_entry(data))
    twin = loaded(snapshot.encode(state))
    site = GeneratedSite(seed).going_on_from(state, entries[: entry.position], entry)
    for data in site.play(entry.position + 200).entries[entry.position :]:
        apply(twin, decode_entry(data))
    validate(state)
    assert digest(twin) == digest(state)


def holds(new, old):
    if isinstance(old, dict):
        return all(key in new and holds(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) >= len(old) and all(map(holds, new, old))
    return new == old


def test_every_record_of_its_history_opens_whole():
    envelopes = [envelope_of(sealed) for *_, history in stored()[1] for sealed in history]
    assert {each.is_job for each in envelopes} == {False, True}
    for each in envelopes:
        old, new = msgpack.decode(each.body[1:]), msgpack.decode(msgpack.encode(each.content()))
        assert holds(new, old["jobs"][0] if each.is_job else old)


def test_the_file_of_its_history_is_sound_and_finds_every_job(tmp_path):
    file = tmp_path / "history.db"
    file.write_bytes(lzma.decompress((FOLDER / "format-6.history.db.xz").read_bytes()))
    envelopes = list(map(envelope_of, max((log[-1] for log in stored()[1]), key=len)))
    jobs, span = [it.content() for it in envelopes if it.is_job], Span(envelopes[-1].link, 0, {})
    with closing(Database.open(file, "rwc").made()) as database:
        queries = Queries(database, span)
        assert not database.lacking(span)
        assert [queries.job(job.id) for job in jobs] == jobs
        listed = queries.jobs(JobQuery(user="alice", since_s=0.0, limit=1000), [], [])
        assert len(listed) == sum(job.user == "alice" and not job.is_element for job in jobs) > 0
        assert database.check(0)
