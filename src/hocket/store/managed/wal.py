"""Reading etcd's write-ahead log, to learn how far on a stopped member is, and to copy it.

The log is a row of files, each a row of frames: a length, then a protocol buffer that holds a
record's kind, its data, and a checksum of all the data so far. The format is the same from etcd
3.4 on. Each file is made at its full size, of zeros.

A crash may tear the last write, which was never acknowledged. Some of its sectors are then still
zeros, and no later write follows it. Any other frame that does not check out is damage.

But a sector that was lost from the last write, after it was acknowledged, leaves the same. The
kernel writes whole pages, so a crash nearly always leaves a log that is whole up to the end of a
page, with nothing after that. Such a file is just as it once was: if it had been synced since, the
disk was rolled back, which only its database may show. Any other torn tail is *doubtful*, and
`rules` says when that matters.
"""

import contextlib
import enum
import errno
import itertools
import re
import secrets
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from msgspec import Struct

from hocket.store.layout import Damaged
from hocket.store.managed import protobuf
from hocket.store.managed.protobuf import varint

Guards = dict[bytes, bytes | None]  # of a transaction: each key's value, or that it is absent

FILE_BYTES = 64_000_000
_SECTOR_BYTES = 512
_PAGE_BYTES = 4096  # or the file system's block, if that is less
_ENTRIES_KEPT = 20_000  # several times as many as etcd applies between its snapshots
_GUARD_BYTES = 340  # an entry begins with its numbers, and then its request's guards
# A file is missing, or its device or file system finds it corrupt.
_LOST_CONTENTS = errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EIO, errno.EBADMSG, errno.EUCLEAN
_FRAME_START = re.compile(rb"\0\0\0[\0\x81-\x87]\x08([\x02\x03])\x10")
_TWO_WRITES = re.compile(rb"\x02\x03+\x02")  # a write is some entries and then a state
# Every record is matched against these, which is several times faster than decoding it.
_NUMBER = rb"[\x80-\xff]{0,9}[\0-\x7f]"
_RECORD = re.compile(rb"\x08[\0-\x7f]\x10%s(?:\x1a%s)?" % (_NUMBER, _NUMBER))
_ENTRY = re.compile(rb"\x08[\0-\x02]\x10(?!\0|[\x80-\xff]{4}[\x10-\xff])%s\x18" % _NUMBER)
_STATE = re.compile(rb"\x08(?!\0)%s\x10%s\x18%s" % (_NUMBER, _NUMBER, _NUMBER))


class _Kind(enum.IntEnum):
    METADATA = 1  # fields: member, cluster
    ENTRY = 2  # fields: type, term, index, data
    STATE = 3  # fields: term, vote, commit index
    CHECKSUM = 4  # carries the checksum on from the file before
    SNAPSHOT = 5  # fields: index, term
    DOUBT = -1  # not etcd's: it follows the last record, and says why the tail is doubtful


class End(Struct, frozen=True):
    term: int
    index: int
    doubt: str  # why acknowledged writes may be missing after it


class _Record(NamedTuple):
    kind: int
    data: bytes
    checksum: int
    end: int  # of its frame, in the file


@contextlib.contextmanager
def reading() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _LOST_CONTENTS:  # such as a lack of memory, or of permission
            raise
        raise Damaged(f"it cannot be read: {error}") from None


def last_entry(folder: Path) -> tuple[int, int]:
    """The term and index at the end of a log that may still be growing. Nothing is verified."""
    snapshot = (0, 0)
    for file in sorted(folder.glob("*.wal"), reverse=True):
        entry = None
        for kind, data, _, _ in _records(file):
            if kind == _Kind.ENTRY:
                entry = data
            elif kind == _Kind.SNAPSHOT:
                snapshot = max(snapshot, _numbers(data, 2, 1))
        if entry is not None:
            return max(snapshot, _numbers(entry, 2, 3))
    return snapshot


def verified_end(folder: Path) -> End:
    """The end of the log, whether or not it is known to be committed."""
    snapshot, entry, doubt = (0, 0), b"", ""
    for kind, data in _verified(folder):
        if kind == _Kind.ENTRY:
            entry = data
        elif kind == _Kind.SNAPSHOT:
            snapshot = max(snapshot, _numbers(data, 2, 1))
        elif kind == _Kind.DOUBT:
            doubt = data.decode()
    return End(*max(snapshot, _numbers(entry, 2, 3)), doubt)


def last_snapshot(folder: Path) -> tuple[int, int]:
    """The term and index from which etcd would go on."""
    snapshots = (data for kind, data in _verified(folder) if kind == _Kind.SNAPSHOT)
    return max((_numbers(snapshot, 2, 1) for snapshot in snapshots), default=(0, 0))


def commit_index(folder: Path) -> int:
    """The last index that the log knows to be committed."""
    states = (data for kind, data in _verified(folder) if kind == _Kind.STATE)
    return max((_numbers(state, 1, 3)[1] for state in states), default=0)


def copy_committed(source: Path, target: Path) -> list[bytes]:
    """Copy a log for `etcd --force-new-cluster`, with every entry marked as committed.

    etcd would drop what lies past the commit index, which is saved lazily and so may be short of
    acknowledged writes. The copy also gets a new member's identity, because the old member may
    have been a learner, or removed, and could then not lead the new cluster.

    Returns how each of the latest requests begins.
    """
    requests: deque[tuple[int, bytes]] = deque(maxlen=_ENTRIES_KEPT)  # with their indexes

    def records() -> Iterator[tuple[int, bytes]]:
        yield _Kind.CHECKSUM, b""
        yield _Kind.METADATA, protobuf.encode({1: secrets.randbits(63), 2: secrets.randbits(63)})
        snapshot = last = (0, 0)
        for kind, data in _verified(source):
            if kind == _Kind.SNAPSHOT:
                snapshot = max(snapshot, _numbers(data, 2, 1))
                yield kind, data
            elif kind == _Kind.ENTRY:
                entry = protobuf.decode(data[:_GUARD_BYTES])
                last = protobuf.whole_number(entry, 2), protobuf.whole_number(entry, 3)
                while requests and requests[-1][0] >= last[1]:  # a later leader wrote over it
                    requests.pop()
                requests.append((last[1], protobuf.text(entry, 4)))
                yield kind, data
        term, index = max(snapshot, last)
        yield _Kind.STATE, protobuf.encode({1: term, 2: 0, 3: index})

    target.mkdir()
    with (target / f"{0:016x}-{0:016x}.wal").open("wb") as file:
        checksum = 0
        for kind, data in records():
            checksum = google_crc32c.extend(checksum, data)
            record = b"\x08%c\x10%s\x1a%s%s" % (kind, varint(checksum), varint(len(data)), data)
            padding = -len(record) % 8
            length = len(record) | ((0x80 | padding) << 56 if padding else 0)
            file.write(length.to_bytes(8, "little") + record + bytes(padding))
    return [request for _, request in requests]


def guards_with(value: bytes, requests: list[bytes]) -> list[Guards]:
    """The guards of the transactions that name a value, back to when the store was last full."""
    transaction, alarm = b"\x32", b"\x52"  # how each begins
    found: list[Guards] = []
    for request in requests:
        if request.startswith(alarm):
            found.clear()
        elif request.startswith(transaction) and value in request:
            found.append(guards := {})
            with contextlib.suppress(IndexError):
                for one in protobuf.repeated(next(protobuf.repeated(request, 6)), 1):
                    guard = protobuf.decode(one)
                    guards[protobuf.text(guard, 3)] = protobuf.text(guard, 7) or None
    return found


def _verified(folder: Path) -> Iterator[tuple[int, bytes]]:
    """Every record of the log. Raises `Damaged`, at the latest after the last."""
    with reading():
        found = folder.iterdir() if folder.exists() else ()  # `glob` would hide an error
        files = sorted(file for file in found if file.suffix == ".wal")
        if not files:
            raise Damaged("its log is missing")
        last: _Record | None = None
        for file in files:
            carried, count = last.checksum if last else None, 0
            for count, last in enumerate(_records(file), 1):
                follows = count > 1 or carried in (None, last.checksum)
                if not (follows and _is_in_place(last, count)):
                    raise Damaged(f"its log is damaged in or just before {file.name}")
                yield last.kind, last.data
            if count < 2:
                raise Damaged(f"its log is damaged at the start of {file.name}")
        assert last
        if doubt := _check_tail(files[-1], last):
            yield _Kind.DOUBT, doubt.encode()


def _is_in_place(record: _Record, count: int) -> bool:
    """The checksum does not cover a record's kind, so its place and its shape must fit that."""
    if count <= 2:
        return record.kind == (_Kind.CHECKSUM if count == 1 else _Kind.METADATA)
    if record.kind == _Kind.ENTRY:
        return bool(_ENTRY.match(record.data))
    if record.kind == _Kind.STATE:
        return bool(_STATE.fullmatch(record.data))
    return record.kind == _Kind.SNAPSHOT


def _check_tail(path: Path, last: _Record) -> str:
    """Raises `Damaged`, or says why the tail is doubtful, if it is."""
    size = path.stat().st_size
    if size == last.end and _was_trimmed_by_etcd(path, last):
        return ""
    if size < FILE_BYTES or size == last.end:
        raise Damaged(f"its log is cut short, at the end of {path.name}")
    with path.open("rb") as file:
        file.seek(last.end)
        tail = file.read()
    if tail == bytes(len(tail)):
        return ""
    later = b"".join(found[1] for found in _FRAME_START.finditer(tail))
    if _TWO_WRITES.search(later) or not _is_torn(tail, last):
        raise Damaged(f"its log is damaged at byte {last.end} of {path.name}")
    if _ends_with_a_page(tail, last, min(_PAGE_BYTES, path.stat().st_blksize)):
        return ""
    return f"its log has a sector of zeros in its last writes, after byte {last.end} of {path.name}"


def _ends_with_a_page(tail: bytes, last: _Record, page_bytes: int) -> bool:
    """Whether all that was written ends with a page, within the frame that `tail` begins with."""
    written = last.end + len(tail.rstrip(b"\0"))
    written += -written % _SECTOR_BYTES
    return written % page_bytes == 0 and written < last.end + 8 + int.from_bytes(tail[:7], "little")


def _was_trimmed_by_etcd(path: Path, last: _Record) -> bool:
    """Whether the last file may end with its last frame, and no more of the log be missing.

    etcd trims a seed's log for a moment when it opens it. It also trims a full file, and then
    renames a spare to be the next. The spares are called 0.tmp and 1.tmp in turn.
    """
    if last.end >= FILE_BYTES:
        is_even = path.name.partition("-")[0].endswith(tuple("02468ace"))
        return path.with_name("0.tmp" if is_even else "1.tmp").exists()
    return last.kind == _Kind.SNAPSHOT and _numbers(last.data, 1, 2)[1] == 1


def _is_torn(tail: bytes, last: _Record) -> bool:
    """Whether the frame that `tail` begins with has a sector that was never written."""
    length = min(int.from_bytes(tail[:7], "little"), len(tail))
    with contextlib.suppress(IndexError):
        record = dict(itertools.islice(protobuf.fields(tail[8:]), 3))
        data = protobuf.text(record, 3)
        if data and google_crc32c.extend(last.checksum, data) == record.get(2):
            return False  # only its length or its kind is wrong
    first = _SECTOR_BYTES - last.end % _SECTOR_BYTES
    starts = [0, *range(first, 8 + length, _SECTOR_BYTES)]
    return any(not any(tail[at : at + _SECTOR_BYTES if at else first]) for at in starts)


def _records(path: Path) -> Iterator[_Record]:
    """Those of one file, up to the first frame that does not check out."""
    checksum, end, size = 0, 0, path.stat().st_size
    with path.open("rb") as file:
        while 0 < (length := int.from_bytes(file.read(8), "little") % 2**56) <= size:
            frame = file.read(length + -length % 8)
            if not (found := _RECORD.match(frame, 0, length)):
                return
            kind, expected = frame[1], protobuf.read_varint(frame, 3)[0]
            data = frame[found.end() : length]
            checksum = expected if kind == _Kind.CHECKSUM else google_crc32c.extend(checksum, data)
            if checksum != expected:
                return
            end += 8 + length + -length % 8
            yield _Record(kind, data, checksum, end)


def _numbers(message: bytes, first: int, second: int) -> tuple[int, int]:
    fields = protobuf.decode(message)
    return protobuf.whole_number(fields, first), protobuf.whole_number(fields, second)
