"""The numbered log and its snapshots, as keys in the store.

One write carries all of Hocket's safety: put entry n + 1 and move the head to it, provided that
the head still names entry n and its epoch. An election is that same write with a higher epoch. So
a deposed leader can add nothing, and a new one has necessarily applied everything before it.
The one other way to append is to void the last entry: see `voiding`.

Entries and snapshots never change, so they may be read from any member however stale. Only the
head must be fresh, and it is read by a transaction, which goes through the store's own log.

The store never holds more than two snapshots: the published one, and one *draft*. Beginning a draft
deletes the one before it, and a chunk is stored only while its draft is the latest. So a leader
that dies or is deposed while it writes leaves nothing that can pile up.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Protocol

from msgspec import Raw, msgpack

from hocket.model.formats import STATE, Decoder
from hocket.scheduler.core.state import sealing
from hocket.scheduler.core.state.commands import Agreeing, Entry
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.loading import Loading, opened
from hocket.scheduler.replication.memo import Memo
from hocket.scheduler.replication.voiding import Appliers
from hocket.scheduler.upgrade import old_release
from hocket.scheduler.upgrade.old_release import is_earlier_entry as is_earlier_entry
from hocket.store.client import (
    Absent,
    Delete,
    Equals,
    Guard,
    Item,
    Operation,
    Put,
    Range,
    TxnResult,
    WrongPast,
)
from hocket.store.gateway import OutcomeUnknown
from hocket.store.head import read_head
from hocket.store.layout import (
    DRAFT_KEY,
    ENTRY_START,
    HEAD_KEY,
    MANIFEST_KEY,
    PROGRESS_KEY,
    WRITER_KEY,
    Damaged,
    chunk_key,
    entry_key,
    head_value,
    open_chunk,
    open_entry,
    open_manifest,
    seal,
)
from hocket.store.layout import Manifest as Manifest

ENTRIES_SPARED = 32  # behind a snapshot, so that a replica just behind need not load it
CHUNKS_A_READ = 32
MOST_ENTRIES_A_READ = 512

_END = 10**19

decode_entry = Decoder[Entry](STATE, "the store's log", Entry).decode


class Keys(Protocol):
    """What the log needs of the store."""

    restored_s: int | None

    async def transact(
        self, guards: Sequence[Guard], operations: Sequence[Operation]
    ) -> TxnResult: ...

    async def peek(self, *ranges: Range) -> TxnResult: ...

    def turn_to_another_member(self) -> None: ...


def encode_entry(
    epoch: int,
    position: int,
    leader: int,
    at_s: float,
    uptime_s: float,
    batch: list[Raw],
    other_clocks_s: tuple[float, ...] = (),
    agreeing: Agreeing = "few",
) -> bytes:
    """An `Entry`, from proposals that are already encoded."""
    return STATE.encode((epoch, position, leader, at_s, batch, uptime_s, other_clocks_s, agreeing))


def position_of(data: bytes) -> int:
    """Far cheaper than decoding the entry, which a replica that is behind may be sent twice."""
    return ENTRY_START.decode(data).position


def _is_draft(position: int) -> Guard:
    return Equals(DRAFT_KEY, b"%d" % position) if position else Absent(DRAFT_KEY)


def _is_published(manifest: Manifest) -> Guard:
    return (
        Equals(MANIFEST_KEY, msgpack.encode(manifest))
        if manifest.position
        else Absent(MANIFEST_KEY)
    )


def _is_earlier(stored: list[Item]) -> bool:
    """Or if there is no snapshot."""
    first = [open_chunk(item.key, item.value) for item in stored[:1]]
    return not first or old_release.is_earlier_snapshot(first)


class Log:
    """The log's operations on the store. Any call may raise `OutcomeUnknown`."""

    def __init__(
        self, store: Keys, site_keys: sealing.Keys = sealing.PUBLIC_KEYS, memo: Memo | None = None
    ) -> None:
        """`site_keys` seal what an earlier release left in the clear."""
        self._site_keys = site_keys
        self._store = store
        self.memo = memo or Memo()
        self._appliers = Appliers(lambda guards, writes: store.transact(guards, writes), self.memo)
        self._writer = b""  # the name of the last draft that was begun here
        self.upgraded_at = 0  # the last position that an earlier release has replayed for it
        # It is given the position and the stored chunks of a snapshot that is about to be loaded.
        self.before_loading: Callable[[int, Sequence[bytes]], Awaitable[None]] | None = None
        self._ahead: Loading | None = None
        self.may_load_ahead = True
        self._announcing = asyncio.Lock()  # so that `before_loading` hears of the later one last

    @property
    def restored_s(self) -> int | None:
        """When the store was last restored from a backup. None until the store has been read."""
        return self._store.restored_s

    async def append(self, after: tuple[int, int], epoch: int, entry: bytes) -> bool:
        """Add an entry, if the last one has the epoch and position `after`."""
        position = after[1] + 1
        guard = Equals(HEAD_KEY, head_value(*after)) if position > 1 else Absent(HEAD_KEY)
        return (await self._store.transact([guard], self._adding(epoch, position, entry))).succeeded

    async def join_appliers(self, last: Entry) -> bool:
        """Whether this process may apply the last entry. See `voiding`."""
        return await self._appliers.join(last.epoch, last.position)

    async def leave_appliers(self, void: Entry) -> None:
        """Of the last entry, which raised here. If no other is left, this one voids it."""
        writes = self._adding(void.epoch, void.position, STATE.encode(void))
        await self._appliers.leave(head_value(void.epoch, void.position - 1), writes)

    def _adding(self, epoch: int, position: int, entry: bytes) -> list[Put]:
        key, head = entry_key(position), head_value(epoch, position)
        return [Put(key, seal(key, entry)), Put(HEAD_KEY, head), self._appliers.only_me(head)]

    async def head(self, near: int = 0) -> int:
        """The position of the last entry, as of some moment during this call."""
        try:
            return await read_head(lambda *ranges: self._store.transact([], ranges), near)
        except WrongPast:
            self._store.turn_to_another_member()
            raise

    async def entries(self, after: int, limit: int) -> list[bytes]:
        """The entries that follow a position; none if they have been compacted away."""
        first = entry_key(after + 1)
        found = await self._peek(Range(first, entry_key(_END), limit=limit))
        if not found or found[0].key != first:
            return []
        return [open_entry(item.key, item.value) for item in found]

    async def manifest(self) -> Manifest:
        found = await self._peek(Range(MANIFEST_KEY))
        return open_manifest(found[0].value) if found else Manifest()

    async def load_snapshot(self, manifest: Manifest) -> State | None:
        """None if a newer snapshot has replaced it meanwhile, or the member does not have it yet.

        An earlier release's snapshot, or the lack of any, is followed by that release's entries.
        """
        if (stored := await self._chunks(manifest)) is None:
            return None
        ahead = self.stop_loading_ahead()
        if _is_earlier(stored):
            await self._announce(manifest, [])
            entries = await self._earlier_entries(manifest.position)
            chunks = list(opened(manifest, stored))
            state = await old_release.upgraded(chunks, entries, self._site_keys)
            self.upgraded_at = max(self.upgraded_at, state.ledger.position)
            return state
        if ahead and ahead.source == (manifest, stored):
            return await ahead.finish()
        del ahead
        await self._announce(manifest, stored)
        return await Loading(manifest, stored).finish()

    async def load_ahead(self, manifest: Manifest, stored: list[Item]) -> None:
        """A snapshot that the store is likely to have. See `loading`."""
        with suppress(Damaged, IndexError):
            if self.may_load_ahead and not _is_earlier(stored):
                self._ahead = ahead = Loading(manifest, stored)
                await self._announce(manifest, stored)
                await ahead.in_spare_time()

    def stop_loading_ahead(self) -> Loading | None:
        ahead, self._ahead, self.may_load_ahead = self._ahead, None, False
        if ahead:
            ahead.has_spare_time = False
        return ahead

    async def _announce(self, manifest: Manifest, stored: list[Item]) -> None:
        if self.before_loading:
            async with self._announcing:
                await self.before_loading(manifest.position, [item.value for item in stored])

    async def _chunks(self, manifest: Manifest) -> list[Item] | None:
        """A member that lacks the snapshot may have an earlier draft's chunks under its keys."""
        stored = []
        keys = [chunk_key(manifest.position, number) for number in range(manifest.chunks)]
        for first in range(0, len(keys), CHUNKS_A_READ):
            ranges = map(Range, (MANIFEST_KEY, *keys[first : first + CHUNKS_A_READ]))
            its, *chunks = (await self._store.peek(*ranges)).ranges
            if not (its and all(chunks)) or open_manifest(its[0].value) != manifest:
                return None
            stored += [chunk for (chunk,) in chunks]
        return stored

    async def _earlier_entries(self, after: int) -> list[bytes]:
        """None of them follows one of today's, which an earlier release cannot read."""
        found, limit = list[bytes](), 1
        while True:
            try:
                entries = await self.entries(after + len(found), limit)
            except OutcomeUnknown:  # perhaps they were too large
                if limit == 1:
                    raise
                limit = 1
                continue
            found += (earlier := list(takewhile(is_earlier_entry, entries)))
            if len(earlier) < limit:
                return found
            limit = min(2 * limit, MOST_ENTRIES_A_READ)

    async def begin_snapshot(self, old: Manifest, position: int, *, again: bool = False) -> bool:
        """Replace any earlier draft, if `old` is still the latest.

        With `again`, that may be a draft of the same position.
        """
        found = await self._peek(Range(DRAFT_KEY))
        draft = int(found[0].value) if found else 0
        if position <= max(draft - 1 if again else draft, old.position):
            return False
        self._writer = secrets.token_hex(8).encode()
        writes: list[Operation] = [
            Delete(chunk_key(old.position + 1, 0), chunk_key(_END, 0)),
            Put(DRAFT_KEY, b"%d" % position),
            Put(WRITER_KEY, self._writer),
            Put(PROGRESS_KEY, self._writer),
        ]
        guards = _is_published(old), _is_draft(draft)
        return (await self._store.transact(guards, writes)).succeeded

    async def put_chunk(self, position: int, number: int, sealed: bytes) -> bool:
        """False if a later draft has replaced this one."""
        put = Put(chunk_key(position, number), sealed)
        progress = Put(PROGRESS_KEY, b"%s %d" % (self._writer, number))
        return (await self._store.transact(self._is_mine(position), [put, progress])).succeeded

    async def draft_progress(self) -> bytes:
        """A value that changes whenever a draft is begun or added to."""
        (found,) = (await self._store.transact([], [Range(PROGRESS_KEY)])).ranges
        return found[0].value if found else b""

    async def publish_snapshot(self, new: Manifest) -> bool:
        """Makes the draft the latest snapshot, if it is still the draft, and deletes older data."""
        writes: list[Operation] = [
            Put(MANIFEST_KEY, msgpack.encode(new)),
            Delete(chunk_key(0, 0), chunk_key(new.position, 0)),
            Delete(entry_key(0), entry_key(max(1, new.position - ENTRIES_SPARED))),
        ]
        return (await self._store.transact(self._is_mine(new.position), writes)).succeeded

    def _is_mine(self, position: int) -> list[Guard]:
        return [_is_draft(position), Equals(WRITER_KEY, self._writer)]

    async def _peek(self, keys: Range) -> list[Item]:
        return (await self._store.peek(keys)).ranges[0]
