"""The keys that Hocket keeps in the store, and how each value proves that it is whole.

etcd's database has no checksums, so a wrong bit on a disk is read back as data. An entry and a
claim therefore end in a checksum of their key and value, and a snapshot's chunk has zlib's. The
head and the manifest are checked against the entries and chunks that they name.
"""

import zlib

import google_crc32c
from msgspec import DecodeError, Struct, msgpack

from hocket.model.errors import HocketError
from hocket.model.formats import STATE, Decoder

RESTORED_KEY = b"hocket-restored"
SOURCE_KEY = b"hocket-restored-from"  # the backup's digest, or "none" after a recovery
MARK_KEY = b"hocket-generation"  # of the seed that this store began with
HEAD_KEY = b"hocket/head"
APPLIERS_KEY = b"hocket/appliers"  # the processes that may have applied the last entry
MANIFEST_KEY = b"hocket/snapshot"
DRAFT_KEY = b"hocket/draft"  # the position of the snapshot that was begun last
WRITER_KEY = b"hocket/draft-writer"  # names that try, since one position may have several
PROGRESS_KEY = b"hocket/draft-progress"  # changes with each of its chunks
LOG_PREFIX = b"hocket/log/"
CHUNK_PREFIX = b"hocket/snapshots/"
CLAIM_PREFIX = b"hocket/replicas/"

_CHECKSUM_BYTES = 4
_UNSEALED_ENTRY = b"\x01"  # how they begin in format 1, which had no checksums
_UNSEALED_CLAIM = b"\x83"


class Damaged(HocketError):
    """Stored data is not what was written."""


class Manifest(Struct, frozen=True):
    """Names the latest whole snapshot."""

    position: int = 0
    chunks: int = 0
    size_bytes: int = 0  # before compression, which leaves about a seventh


class Holder(Struct, frozen=True, order=True):
    """Of a claim: the machine that runs a replica. The greater of two wins."""

    restored_s: int
    issued_ms: int
    host: str
    undisputed: bool = True  # false once an older machine has asked whether it still runs


class EntryStart(Struct, array_like=True):
    epoch: int
    position: int


ENTRY_START = Decoder[EntryStart](STATE, "the store's log", EntryStart, stored=True)


def claim_key(replica: int) -> bytes:
    return CLAIM_PREFIX + b"%d" % replica


def entry_key(position: int) -> bytes:
    return LOG_PREFIX + b"%020d" % position


def chunk_key(position: int, chunk: int) -> bytes:
    return CHUNK_PREFIX + b"%020d/%08d" % (position, chunk)


def head_value(epoch: int, position: int) -> bytes:
    return b"%d %d" % (epoch, position)


def seal(key: bytes, data: bytes) -> bytes:
    checksum: int = google_crc32c.extend(google_crc32c.value(key), data)
    return data + checksum.to_bytes(_CHECKSUM_BYTES)


def is_sealed(key: bytes, value: bytes) -> bool:
    return seal(key, value[:-_CHECKSUM_BYTES]) == value


def open_entry(key: bytes, value: bytes, what: str = "the store's log") -> bytes:
    """The entry without its checksum. Raises `Damaged` or `FormatMismatch`."""
    if value.startswith(_UNSEALED_ENTRY):
        return value
    STATE.check_stored(what, value)
    if not is_sealed(key, value):
        raise Damaged(f"{what} has a wrong checksum at {_name(key)} (format version {value[0]})")
    return value[:-_CHECKSUM_BYTES]


def start_of_entry(key: bytes, value: bytes, what: str = "the store's log") -> EntryStart:
    try:
        return ENTRY_START.decode(open_entry(key, value, what))
    except DecodeError:
        raise Damaged("an entry of the store's log cannot be read") from None


def seal_chunk(chunk: bytes) -> bytes:
    return zlib.compress(chunk, zlib.Z_BEST_SPEED)


def open_chunk(key: bytes, value: bytes) -> bytes:
    try:
        return zlib.decompress(value)
    except zlib.error:
        raise Damaged(f"the store's snapshot has a wrong checksum at {_name(key)}") from None


def open_manifest(value: bytes) -> Manifest:
    try:
        if msgpack.encode(manifest := msgpack.decode(value, type=Manifest)) == value:
            return manifest
    except ValueError:
        pass
    raise Damaged("the manifest of the store's snapshot cannot be read")


def open_claim(key: bytes, value: bytes) -> Holder:
    try:
        if value.startswith(_UNSEALED_CLAIM):
            return msgpack.decode(value, type=Holder)
        if is_sealed(key, value):
            return msgpack.decode(value[1:-_CHECKSUM_BYTES], type=Holder)
    except ValueError:
        pass
    raise Damaged(f"the store has a wrong checksum at {_name(key)}")


def seal_claim(key: bytes, holder: Holder) -> bytes:
    return seal(key, STATE.encode(holder))


def _name(key: bytes) -> str:
    return key.decode("ascii", errors="replace")
