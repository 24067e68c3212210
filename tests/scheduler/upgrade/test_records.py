"""The records of formats 7 and 8 open whole. If this fails, extend `scheduler/upgrade/records`."""

import json
from itertools import product
from pathlib import Path

import pytest
from msgspec import msgpack

from hocket.model.frames import HEADER_BYTES
from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.history.records import envelope_of
from hocket.scheduler.upgrade import migration, records
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.upgrade import fields, recordings

HELD_IN_USAGE = "/usage/rows/held_accelerators:", "/recent usage/rows/held_accelerators:"
SHARES = 6


def test_the_migration_names_every_field_that_is_no_longer_stored_as_it_was():
    """Even one that no recording has. A kind that is gone needs only the field that held it."""
    then = json.loads((recordings.FOLDER / "format-8.fields.json").read_text())
    now, kinds = fields.described(), fields.kinds()
    steps = "".join(file.read_text() for file in Path(records.__file__).parent.glob("*.py"))

    def is_kept(old, new):
        has_its_value = new and (old["default"] in ("required", new["default"]))
        return has_its_value and new["place"] == old["place"] and {*old["words"]} <= {*new["words"]}

    def is_named(key):
        name = key.partition(".")[2]
        return any(form in steps for form in (f'"{name}"', f"{name}=", f"`{key}`"))

    changed = [key for key, old in then.items() if not is_kept(old, now.get(key))]
    assert not [key for key in changed if key.partition(".")[0] in kinds and not is_named(key)]


def ignored(given, kept, path=""):
    """The fields that decoding has passed over."""
    if isinstance(kept, dict):
        for key in kept:
            yield from ignored(given[key], kept[key], path)
    elif isinstance(kept, list | tuple):
        for one, other in zip(given, kept, strict=True):
            yield from ignored(one, other, path)
    elif names := getattr(kept, "__struct_encode_fields__", None):
        values = dict(zip(names, (getattr(kept, it) for it in kept.__struct_fields__), strict=True))
        if isinstance(given, list):
            assert len(given) <= len(names), f"{path} is too long"
            given = dict(zip(names, given, strict=False))
        for name, value in given.items():
            if name in values:
                yield from ignored(value, values[name], f"{path}/{name}")
            elif name != kept.__struct_config__.tag_field:
                yield f"{path}/{name}"


@pytest.mark.parametrize("share", range(SHARES))
def test_nothing_is_dropped_unless_the_migration_drops_it(share):
    for recording in recordings.states(share, SHARES):
        for piece in filter(None, migration.snapshot(recording.snapshot)):
            part = piece[HEADER_BYTES + 1 :]
            assert not {*ignored(msgpack.decode(part), msgpack.decode(part, type=snapshot.Part))}
        for envelope in map(envelope_of, recording.history):
            given = msgpack.decode(migration.history_record(envelope.body)[1:])
            assert not {
                *ignored(given["jobs"][0] if envelope.is_job else given, envelope.content())
            }


@pytest.mark.parametrize("share", range(SHARES))
def test_users_see_what_that_release_showed_them(share):
    """For a change that is meant, see `CHANGED_VIEWS`."""
    for recording in recordings.states(share, SHARES):
        validate(state := recordings.migrated(recording))
        assert digest(loaded(snapshot.encode(state))) == digest(state)
        wrong = recordings.changes(state, recording)
        if state.orphans and not recording.is_of_0_5:  # they have no tickets, so are no longer jobs
            names = {job for own in state.orphans.values() for job in own}
            names |= {job.partition("_")[0] for job in names}
            of_orphans = *(f"/jobs/{it}{end}" for it in names for end in ":/"), *HELD_IN_USAGE
            wrong = [line for line in wrong if not line.startswith(of_orphans)]
        lacked = (it.partition("/status/")[2].partition(":")[0] for it in wrong)
        may_return = filter(state.may_come_back, lacked)
        put_off = {f"/status/{it}: 'unavailable', where it showed 'not_found'" for it in may_return}
        wrong = [line for line in wrong if line not in put_off]
        assert not wrong, f"{recording.name}: {len(wrong)} differ\n" + "\n".join(wrong[:12])


@pytest.mark.parametrize("share", range(SHARES))
def test_today_s_rules_see_every_attempt_to_its_end(share):
    """Also after a restore. The driver checks the invariants after each entry."""
    for recording, is_restored in product(recordings.states(share, SHARES), (False, True)):
        site = Driver()
        state = site.state = recordings.migrated(recording)
        ledger, placed = state.ledger, {job.id: job.attempt for job in state.placed()}
        site.epoch, site.now_s = ledger.epoch + 1, ledger.uptime_s
        site.clock_error_s, site._turns = ledger.at_s - ledger.uptime_s, {}
        site.do(*[commands.Restored(int(ledger.at_s) + 1)] * is_restored)
        for end in None, OK:
            site.wait(60)
            for number, server in enumerate(state.servers):
                tasks = tuple(TaskStatus(task.job, task.attempt, end) for task in server.tasks)
                status = Status("upgraded", server.incarnation, "host", 9000, tasks)
                site.do(commands.Reported(number, 0, status, issued_ms=server.issued_ms))
        site.wait(10 * 86_400)
        left = [job for job in state.placed() if placed.get(job.id) == job.attempt]
        assert not left, recording.name
        assert digest(loaded(snapshot.encode(state))) == digest(state)
