"""Turns a snapshot of format 8, or an earlier record of the history, into today's format."""

from collections.abc import Iterator
from typing import Any

from msgspec import msgpack

from hocket.model.formats import STATE
from hocket.model.frames import HEADER_BYTES, frame
from hocket.scheduler.core.state import logins
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.upgrade import old_history
from hocket.scheduler.upgrade.records import Record, Snapshot, environments, jobs, ledger, servers

_RECORDS_A_STEP = 100


def snapshot(data: bytes, keys: Keys = PUBLIC_KEYS) -> Iterator[bytes]:
    """Pieces for a `Loader`. Each takes little time to make, and many are empty."""
    whole = Snapshot()
    for part in _parts(data):
        _add(whole, part)
        yield b""
    ledger.migrate(whole)
    servers.migrate(whole)
    head = {"ledger": whole.ledger, "servers": whole.servers, "finished": whole.finished}
    yield _part("_Head", **head)
    yield _part("_Recipes", recipes=whole.recipes)
    yield _part("_Scripts", texts=list(whole.scripts.items()))
    digests = list(whole.logins)
    for first in range(0, len(digests), _RECORDS_A_STEP):
        pieces = {it: whole.logins.pop(it) for it in digests[first : first + _RECORDS_A_STEP]}
        yield _part("_Logins", pieces=list(logins.sealed(pieces, keys).items()))
    names = list(whole.jobs)
    for first in range(0, len(names), _RECORDS_A_STEP):
        some, pieces = [whole.jobs.pop(name) for name in names[first : first + _RECORDS_A_STEP]], {}
        for job in some:
            jobs.migrate(job)
            pieces |= environments.take_out(job, keys)
        yield _part("_Logins", pieces=list(pieces.items()))
        yield _part("Jobs", jobs=some)


def history_record(body: bytes) -> bytes:
    """A finished job or a reading. The history keeps each in the format of its day."""
    if body[0] not in STATE.earlier:
        return body
    record = msgpack.decode(body[1:])
    if "jobs" not in record:
        ledger.migrate_reading(record)
    for job in record.get("jobs", ()):
        if body[0] < 8:
            old_history.migrate(job, body[0])
        jobs.migrate(job)
    return STATE.encode(record)


def _parts(data: bytes) -> Iterator[Record]:
    rest = memoryview(data)
    while rest:
        end = HEADER_BYTES + int.from_bytes(rest[:HEADER_BYTES])
        yield msgpack.decode(rest[HEADER_BYTES + 1 : end])
        rest = rest[end:]


def _add(whole: Snapshot, part: Record) -> None:
    whole.ledger |= part.get("ledger", {})
    whole.finished += part.get("finished", ())
    whole.servers += part.get("servers", ())
    whole.recipes += part.get("recipes", ())
    whole.logins.update(part.get("pieces", ()))
    whole.scripts.update(part.get("texts", ()))
    whole.jobs.update((job["id"], job) for job in part.get("jobs", ()))


def _part(kind: str, **fields: Any) -> bytes:
    return frame({"type": kind, **fields}, STATE)
