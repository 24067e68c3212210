"""Reading etcd's write-ahead log, to learn how far on a stopped member is, and to copy it.

The log is a row of files, each a row of frames: a length, then a protocol buffer that holds a
record's kind, its data, and a checksum of all the data so far. The format is the same from etcd
3.4 on. A frame that does not check out is where a crash cut the log short.
"""

import enum
import secrets
from collections.abc import Iterator
from pathlib import Path

import google_crc32c

Fields = dict[int, int | bytes]


class _Kind(enum.IntEnum):
    METADATA = 1  # fields: member, cluster
    ENTRY = 2  # fields: type, term, index, data
    STATE = 3  # fields: term, vote, commit index
    CHECKSUM = 4  # carries the checksum on from the file before
    SNAPSHOT = 5  # fields: index, term


def last_entry(folder: Path) -> tuple[int, int]:
    """The term and index at the end of the log, whether or not it is known to be committed."""
    snapshot = (0, 0)
    for file in sorted(folder.glob("*.wal"), reverse=True):
        entry = None
        for kind, data in _records(file):
            if kind == _Kind.ENTRY:
                entry = data
            elif kind == _Kind.SNAPSHOT:
                snapshot = max(snapshot, _numbers(data, 2, 1))
        if entry is not None:
            return max(snapshot, _numbers(entry, 2, 3))
    return snapshot


def copy_committed(source: Path, target: Path) -> None:
    """Copy a log for `etcd --force-new-cluster`, with every entry marked as committed.

    etcd would drop what lies past the commit index, which is saved lazily and so may be short of
    acknowledged writes. The copy also gets a new member's identity, because the old member may
    have been a learner, or removed, and could then not lead the new cluster.
    """
    term, index = last_entry(source)

    def records() -> Iterator[tuple[int, bytes]]:
        yield _Kind.CHECKSUM, b""
        yield _Kind.METADATA, _encode({1: secrets.randbits(63), 2: secrets.randbits(63)})
        for file in sorted(source.glob("*.wal")):
            for kind, data in _records(file):
                if kind in (_Kind.ENTRY, _Kind.SNAPSHOT):
                    yield kind, data
        yield _Kind.STATE, _encode({1: term, 2: 0, 3: index})

    target.mkdir()
    with (target / f"{0:016x}-{0:016x}.wal").open("wb") as file:
        checksum = 0
        for kind, data in records():
            checksum = google_crc32c.extend(checksum, data)
            record = _encode({1: kind, 2: checksum, 3: data})
            padding = -len(record) % 8
            length = len(record) | ((0x80 | padding) << 56 if padding else 0)
            file.write(length.to_bytes(8, "little") + record + bytes(padding))


def _records(path: Path) -> Iterator[tuple[int, bytes]]:
    checksum, size = 0, path.stat().st_size
    with path.open("rb") as file:
        while 0 < (length := int.from_bytes(file.read(8), "little") % 2**56) <= size:
            try:
                fields = _decode(file.read(length + -length % 8)[:length])
            except IndexError:
                return
            kind, expected, data = fields.get(1), fields.get(2), fields.get(3, b"")
            if not (
                isinstance(kind, int) and isinstance(expected, int) and isinstance(data, bytes)
            ):
                return
            checksum = expected if kind == _Kind.CHECKSUM else google_crc32c.extend(checksum, data)
            if checksum != expected:
                return
            yield kind, data


def _numbers(message: bytes, first: int, second: int) -> tuple[int, int]:
    fields = _decode(message)
    return int(fields.get(first, 0)), int(fields.get(second, 0))


def _decode(message: bytes) -> Fields:
    fields: Fields = {}
    at = 0
    while at < len(message):
        tag, at = _read_varint(message, at)
        value, at = _read_varint(message, at)
        if tag % 8 == 0:
            fields[tag // 8] = value
        else:
            fields[tag // 8] = message[at : at + value]
            at += value
    return fields


def _encode(fields: Fields) -> bytes:
    return b"".join(
        _varint(number * 8) + _varint(value)
        if isinstance(value, int)
        else _varint(number * 8 + 2) + _varint(len(value)) + value
        for number, value in fields.items()
    )


def _read_varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for place in range(10):
        value |= (message[at + place] & 0x7F) << (7 * place)
        if message[at + place] < 0x80:
            return value, at + place + 1
    raise IndexError("a number is longer than 64 bits")


def _varint(value: int) -> bytes:
    digits = bytearray()
    while value >= 0x80:
        digits.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*digits, value])
