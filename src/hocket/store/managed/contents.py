"""Checking that a copy of the store is whole: every value, and that none is missing. It is pure."""

from collections.abc import Mapping, Sequence

from hocket.store import layout
from hocket.store.layout import DRAFT_KEY, HEAD_KEY, MANIFEST_KEY, MARK_KEY, RESTORED_KEY, Damaged
from hocket.store.managed.wal import Guards

PREFIX = b"hocket"


def mark(generation: int, restored: bytes | None) -> bytes:
    return b"%d %s" % (generation, restored or b"0")


def check_mark(values: Mapping[bytes, bytes], generation: int | None) -> None:
    """What a generation began with is in no log, so a database that was emptied lacks its mark.

    With no `generation` any mark will do, and so will none, as in a store of format 1.
    """
    found, restored = values.get(MARK_KEY), values.get(RESTORED_KEY)
    if generation is not None and not (found or b"").startswith(b"%d " % generation):
        raise Damaged("its database is empty, or is not the one that belongs with its log")
    if found is not None and found.partition(b" ")[2] != (restored or b"0"):
        raise Damaged("its time of the last restore is wrong")


def check_applied(values: Mapping[bytes, bytes], logged: Sequence[Guards]) -> None:
    """Raises if the database skipped an append that is in etcd's log.

    The head never goes back. So an append whose guards still hold was not carried out.
    """
    for guards in logged:
        if HEAD_KEY in guards and (
            HEAD_KEY not in values or all(values.get(key) == one for key, one in guards.items())
        ):
            raise Damaged("its database lacks changes that are in its log")


class Inspection:
    """Is fed each of Hocket's keys, in order. Raises `Damaged`, or `FormatMismatch`."""

    def __init__(self, what: str) -> None:
        self.values: dict[bytes, bytes] = {}  # of the few small keys
        self._what = what
        self._first = 0  # entry
        self._last = layout.EntryStart(0, 0)
        self._chunk_bytes: dict[bytes, int] = {}

    def feed(self, key: bytes, value: bytes) -> None:
        if key.startswith(layout.LOG_PREFIX):
            self._feed_entry(key, value)
        elif key.startswith(layout.CHUNK_PREFIX):
            self._chunk_bytes[key] = len(layout.open_chunk(key, value))
        elif key.startswith(layout.CLAIM_PREFIX):
            layout.open_claim(key, value)
        else:
            self.values[key] = value

    def finish(self) -> None:
        last, found = self._last, self.values.get(MANIFEST_KEY)
        head = layout.head_value(last.epoch, last.position) if last.position else None
        if self.values.get(HEAD_KEY) != head:
            raise Damaged("the store's log does not end where its head says")
        manifest = layout.Manifest() if found is None else layout.open_manifest(found)
        if self._first > manifest.position + 1 or manifest.position > last.position:
            raise Damaged("the store's log does not go on from its snapshot")
        count = min(manifest.chunks, len(self._chunk_bytes) + 1)
        sizes = [
            self._chunk_bytes.get(layout.chunk_key(manifest.position, n)) for n in range(count)
        ]
        if None in sizes or sum(filter(None, sizes)) != manifest.size_bytes:
            raise Damaged("a part of the store's snapshot is missing")
        draft = self.values.get(DRAFT_KEY, b"0")
        if not (draft.isdigit() and manifest.position <= int(draft) <= last.position):
            raise Damaged("the position of the store's latest snapshot is wrong")

    def _feed_entry(self, key: bytes, value: bytes) -> None:
        entry = layout.start_of_entry(key, value, self._what)
        follows = not self._first or entry.position == self._last.position + 1
        if not follows or key != layout.entry_key(entry.position):
            raise Damaged(f"the store's log has a gap after position {self._last.position}")
        self._first, self._last = self._first or entry.position, entry
