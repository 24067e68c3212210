"""Looking for damage in a member's files, with no help from etcd or its tools.

A damaged disk counts as empty. If it was sound, and another was rolled back, acknowledged writes
are lost. And a program can fail, or answer wrongly, for a thousand reasons of its own. So when no
seed can be made of a disk, only what is found here condemns it. Otherwise the store waits.
"""

import re
from collections.abc import Iterator
from pathlib import Path

import google_crc32c
import msgspec
from msgspec import Struct

from hocket.model.formats import FormatMismatch
from hocket.store import layout
from hocket.store.layout import Damaged
from hocket.store.managed import contents, database, protobuf, wal
from hocket.store.managed.database import Database
from hocket.store.managed.disk import DATABASE, WAL

_REVISION = re.compile(rb"(\0.{7})_\0.{7}(t?)", re.DOTALL)  # the t marks a key's deletion


class _Member(Struct, rename={"peer_urls": "peerURLs"}):
    id: int
    peer_urls: list[str]


def examine_member(member: Path, generation: int | None) -> None:
    """Raises `Damaged`, or `FormatMismatch` for a later release's sound data."""
    term, index = wal.last_snapshot(member / WAL)
    file = member / DATABASE
    if index > database.applied_index(file):  # it was sent another, which etcd would take up
        sent = file.with_name(f"{index:016x}.snap.db")
        file = sent if sent.exists() else file
    examine_database(file, generation)
    if index > database.applied_index(file):
        raise Damaged("its database is older than the start of its log")
    if index:
        _examine_snapshot(file.with_name(f"{term:016x}-{index:016x}.snap"))


def examine_database(file: Path, generation: int | None) -> None:
    """With no `generation`, any will do. Raises as `examine_member` does."""
    inspection = contents.Inspection("the store's log")
    with database.opened(file) as opened:
        try:
            latest = _latest_values(opened)
            _examine_etcds_records(opened)
        except (IndexError, ValueError):
            raise Damaged("a record in its database cannot be read") from None
        for key, value in _in_order(opened, latest):
            try:
                inspection.feed(key, value)
            except FormatMismatch as mismatch:
                raise mismatch if layout.is_sealed(key, value) else Damaged(str(mismatch)) from None
    contents.check_mark(inspection.values, generation)
    inspection.finish()


def _latest_values(opened: Database) -> dict[bytes, tuple[int, int]]:
    """Where each key's latest record is, and its size."""
    latest: dict[bytes, tuple[int, int]] = {}
    for name, value, at in opened.items(b"key"):
        if not (found := _REVISION.fullmatch(name)):
            raise ValueError(name)
        revision, record = int.from_bytes(found[1]), protobuf.decode_whole(value)
        key = protobuf.text(record, 1)
        if found[2]:
            latest.pop(key, None)
        elif 0 < protobuf.whole_number(record, 2) <= protobuf.whole_number(record, 3) == revision:
            latest[key] = at, len(value)
        else:
            raise ValueError(name)
        if any(isinstance(one, bytes) != (field in (1, 5)) for field, one in record.items()):
            raise ValueError(name)
    return latest


def _in_order(
    opened: Database, latest: dict[bytes, tuple[int, int]]
) -> Iterator[tuple[bytes, bytes]]:
    for key in sorted(key for key in latest if key.startswith(contents.PREFIX)):
        yield key, protobuf.text(protobuf.decode(opened.read(*latest[key])), 5)


def _examine_etcds_records(opened: Database) -> None:
    for bucket in opened.buckets.keys() - {b"key"}:
        for key, value, _ in opened.items(bucket):
            if bucket == b"members":
                is_sound = msgspec.json.decode(value, type=_Member).id == int(key, 16)
            elif key == b"clusterVersion":
                is_sound = bool(re.fullmatch(rb"\d+\.\d+\.\d+", value))
            elif key in (b"scheduledCompactRev", b"finishedCompactRev"):
                is_sound = bool(_REVISION.fullmatch(value))
            elif key in (b"consistent_index", b"term", b"authRevision"):
                is_sound = len(value) == 8
            else:
                continue
            if not is_sound:
                raise ValueError(key)


def _examine_snapshot(file: Path) -> None:
    with wal.reading():
        data = file.read_bytes()
    try:
        record = protobuf.decode_whole(data)
    except (IndexError, ValueError):
        record = {}
    content = protobuf.text(record, 2)
    if not content or google_crc32c.value(content) != record.get(1):
        raise Damaged(f"its file {file.name} has a wrong checksum")
