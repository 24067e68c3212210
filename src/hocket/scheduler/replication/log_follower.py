"""The log follower: applies the log's entries to this replica's copy of the state.

Nothing else changes that copy, on the leader or on any other replica. An entry that may yet be
voided is *held* until it is known to stand: see `voiding`.

Applying an entry must never raise. If it does all the same, the state holds half of that entry, and
no rule says what the other half is. So the follower *halts*: it applies nothing more, and its
replica does nothing but say so. A new replica takes its place if that may help. The process stays,
and with it its member of the store, which a backup or a restore needs.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from hocket.model.errors import HocketError
from hocket.scheduler import timeouts
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.replication import voiding
from hocket.scheduler.replication.log import (
    MOST_ENTRIES_A_READ,
    Log,
    Manifest,
    decode_entry,
    is_earlier_entry,
    position_of,
)
from hocket.scheduler.timeouts import RETRY_S, STORE_BEHIND_S, WORD_AWAITED_S, now_s
from hocket.store.gateway import OutcomeUnknown

logger = logging.getLogger(__name__)

ENTRY_OVERHEAD_BYTES = 2_000
EARLY_ENTRIES = 32
# The store keeps its latest 10,000 writes in memory, whatever their size. So entries have a mean
# size, which the leader keeps to by appending empty ones, after a burst of so many bytes above it.
MEAN_ENTRY_BYTES = 16 * 1024
BURST_BYTES = 32_000_000
SIDE_EFFECT_BYTES = 100  # so that a short log that takes long to apply is cut by a snapshot too
READ_BYTES_A_SECOND = 50_000_000  # from the store, as only a replay must
BYTES_A_TURN = 500_000  # of the event loop, at most
REPLAYS_SHARE = 4  # times what all else took in a turn, so that callers cannot keep it from ending


class Tail(NamedTuple):
    """What a stretch of the log costs."""

    size_bytes: int = 0
    replay_s: float = 0.0  # of this replica's thread, as measured

    def since(self, earlier: "Tail") -> "Tail":
        return Tail(self.size_bytes - earlier.size_bytes, self.replay_s - earlier.replay_s)


class _Held(NamedTuple):
    entry: Entry
    size_bytes: int
    since_s: float


class _Halted(Exception):
    pass


class Unreadable(HocketError):
    """This replica cannot decode what is in the store."""


@contextmanager
def _reading(position: int) -> Iterator[None]:
    try:
        yield
    except HocketError:
        raise
    except Exception as error:
        raise Unreadable(f"what follows position {position} cannot be read: {error!r}") from error


def _in_words(entry: Entry, error: Exception) -> str:
    return (
        f"this replica has halted, because it could not apply entry {entry.position} of the "
        f"log ({type(error).__name__}: {str(error)[:200]}); an operator should see the runbook"
    )


class LogFollower:
    def __init__(
        self,
        log: Log,
        changed: Callable[[Changes | None], None],
        thread_s: Callable[[], float] = float,
    ) -> None:
        """`changed` is called with each entry's changes, or with None after a snapshot.

        `thread_s` tells the processor time that has been used. A simulation has none.
        """
        self.state = State()
        self.applied_s = now_s()  # when it first had the last entry or snapshot that it has applied
        self.advanced_s = now_s()  # the same, unless that was no sign of a live leader
        self.current_s = -math.inf  # when it last had all of the log, as far as it knew
        self.unanswered_s = math.inf  # since when callers of `barrier` have waited in vain
        self.snapshot = Manifest()  # the latest that it knows of
        self.applied = Tail()  # by this process
        self._cut_at = Tail()  # how much of that is in the snapshot
        self.spare_bytes = BURST_BYTES  # what is left of the burst
        self.commands_s = 0.0  # what the last entry's commands took, with all that followed here
        self.failure = ""  # why it has halted
        self.divergence = ""  # why its state is not to be used for now; see `comparison`
        self.halted = asyncio.Event()
        self.on_halt: Callable[[], None] = lambda: None  # before any task can read half an entry
        self._void: Entry | None = None  # of the entry that halted it, if that may be voided
        self._held: _Held | None = None
        self._in_a_hurry = 0  # callers of `barrier`
        self._advanced = asyncio.Event()
        self._told_s = -math.inf  # when it last applied an entry on its leader's word
        self._log = log
        self._changed = changed
        self.thread_s = thread_s
        self._entries_a_read = 16
        self._early: deque[bytes] = deque(maxlen=EARLY_ENTRIES)
        self._readers: dict[asyncio.Future[None], None] = {}
        self._wanted = asyncio.Event()

    @property
    def position(self) -> int:
        return self.state.ledger.position

    @property
    def tail(self) -> Tail:
        """The log since the snapshot."""
        return self.applied.since(self._cut_at)

    @property
    def log_bytes(self) -> int:
        return self.applied.size_bytes - self._cut_at.size_bytes

    def note_snapshot(self, snapshot: Manifest, applied: Tail) -> None:
        self.snapshot, self._cut_at = snapshot, applied

    @property
    def upgraded_at(self) -> int:
        """A snapshot must be of a later position, or an earlier release's entry might follow it."""
        return self._log.upgraded_at

    def absorb(self, data: bytes) -> None:
        """Applies an entry that the leader has just committed and applied.

        One that comes after a gap is kept while the store is read. Otherwise, under load, the
        entries that came during each reading would make the next gap.
        """
        with suppress(_Halted):
            if self._take_if_next(data, stands=True):
                self.current_s = self._told_s = now_s()
            elif position_of(data) > self.position:
                self._early.append(data)
                self._advanced.set()
                self._wanted.set()

    def absorb_own(self, data: bytes, entry: Entry, tell_others: Callable[[], None]) -> None:
        """Applies what this process has just appended. Others are told unless it raises."""
        with suppress(_Halted):
            if entry.position > self.position:
                self._apply(entry, len(data), tell_others)
                self.current_s = self._told_s = now_s()
            elif not self.failure:
                tell_others()

    async def barrier(self, in_a_hurry: bool = False) -> None:
        """Return once the state holds everything that was committed before this call.

        `in_a_hurry` is for a caller who expects no word from the last entry's leader.
        """
        self._in_a_hurry += in_a_hurry
        if in_a_hurry:
            self._advanced.set()
        reader = asyncio.get_running_loop().create_future()
        self._readers[reader] = None
        self.unanswered_s = min(self.unanswered_s, now_s())
        self._wanted.set()
        try:
            await reader
        finally:
            self._readers.pop(reader, None)
            self._in_a_hurry -= in_a_hurry

    async def serve_barriers(self) -> None:
        """Serves the callers of `barrier`.

        One read of the head serves all who were already waiting.
        """
        while True:
            await self._wanted.wait()
            self._wanted.clear()
            readers = list(self._readers)
            if (readers or self._early) and not await self._catch_up():
                self._wanted.set()
                await asyncio.sleep(RETRY_S)
                continue
            for reader in readers:
                if not reader.done():
                    reader.set_result(None)
            self.unanswered_s = now_s() if self._wanted.is_set() else math.inf

    async def await_verdict(self) -> bool:
        """After a halt: whether the entry that raised is void. It waits until that shows."""
        while void := self._void:
            with suppress(OutcomeUnknown):
                await self._log.leave_appliers(void)
                if following := await self._log.entries(void.position - 1, 1):
                    return decode_entry(following[0]).void is not None
                if (await self._log.manifest()).position >= void.position:
                    break
            await asyncio.sleep(timeouts.HEARTBEAT_S)
        return False

    async def replay(self, until: int) -> State | None:
        """A second state, from the store alone. It is later than `until` if the snapshot is."""
        twin = LogFollower(self._log, lambda _: None)
        return twin.state if await twin._read_up_to(until) else None

    async def reload(self) -> None:
        """Replaces the state with one that is read from the store alone."""
        twin = LogFollower(self._log, lambda _: None, self.thread_s)
        while twin.position < self.position:
            if not await twin._read_up_to(self.position):
                self._halt(twin.failure)
                return
        self.state, self._held = twin.state, None
        self.note_snapshot(twin.snapshot, self.applied.since(twin.tail))
        self._changed(None)

    async def _read_up_to(self, position: int) -> bool:
        """False if it halts. The entry at that position must be known to stand."""
        with _reading(self.position), suppress(_Halted):
            while (left := position - self.position) > 0:
                if self._held and left == 1:
                    self._apply(self._held.entry, self._held.size_bytes)
                    break
                self._entries_a_read = min(self._entries_a_read, left - bool(self._held))
                with suppress(OutcomeUnknown):
                    if await self._read_snapshot() or await self._read_entries():
                        continue
                await asyncio.sleep(RETRY_S)
        return not self.failure

    def _take_if_next(self, data: bytes, stands: bool = False) -> bool:
        """Applies the entry or holds it. It also tells what becomes of the one that is held."""
        if self.failure:
            raise _Halted
        position, held = position_of(data), self._held
        if held and position == held.entry.position and stands:
            self._apply(held.entry, held.size_bytes)
            return True
        if position != self.position + 1 + bool(held):
            return False
        entry = decode_entry(data)
        if held and not entry.void:
            self._apply(held.entry, held.size_bytes)
        if stands or not voiding.may_be_voided(entry, self.state):
            self._apply(entry, len(data))
        else:
            self._held = _Held(entry, len(data), now_s())
        return True

    def _apply(
        self, entry: Entry, own_bytes: int, stands: Callable[[], None] = lambda: None
    ) -> None:
        if self.failure:
            raise _Halted
        began_s, may_be_voided = self.thread_s(), voiding.may_be_voided(entry, self.state)
        self.applied_s = self._held.since_s if self._held and not entry.void else now_s()
        self.advanced_s, self._held = now_s(), None
        try:
            changes = apply(self.state, entry)
        except Exception as error:
            self._halt(_in_words(entry, error))
            logger.exception("Answering nothing from now on: %s.", self.failure)
            self._void = voiding.void_of(entry, self.state, error) if may_be_voided else None
            raise _Halted from error
        self._log.memo.note_applied(entry.epoch, entry.position)
        stands()
        size_bytes = own_bytes + ENTRY_OVERHEAD_BYTES + SIDE_EFFECT_BYTES * changes.side_effects
        used_s = self.thread_s() - began_s
        self.advanced_s += used_s  # the leader may take as long over its next
        replay_s = used_s + size_bytes / READ_BYTES_A_SECOND
        self.applied = Tail(self.applied.size_bytes + size_bytes, self.applied.replay_s + replay_s)
        self.spare_bytes = min(BURST_BYTES, self.spare_bytes + MEAN_ENTRY_BYTES - own_bytes)
        self._advanced.set()
        self._changed(changes)
        unasked = changes.unasked / (1 + len(entry.proposals) + changes.records)
        self.commands_s = (self.thread_s() - began_s) * (1 - unasked)

    def _halt(self, failure: str) -> None:
        self.failure = failure
        self.halted.set()
        self.on_halt()

    async def _catch_up(self) -> bool:
        with _reading(self.position), suppress(OutcomeUnknown, _Halted):
            position = self.position
            head, read_s = await self._log.head(position), now_s()
            if head < position:
                logger.error(
                    "The store ends at position %d, but this replica has seen %d. It will answer "
                    "nothing: restore a backup, or bring back the store's own disks.",
                    head,
                    position,
                )
                await asyncio.sleep(STORE_BEHIND_S)
                return False
            await self._await_word(head)
            position, epoch, advanced_s = self.position, self.state.ledger.epoch, self.advanced_s
            before = self.applied
            while self.position < head:
                if self._held and self._held.entry.position == head:
                    await self._settle(self._held)
                elif not (await self._read_entries() or await self._read_snapshot()):
                    return False
            if self.current_s == -math.inf and self.position == head:
                self.advanced_s = read_s  # the log may have stood still all through its start
            await self._take_early()
            if (self.position, self.state.ledger.epoch) == (position + 1, epoch):
                # A leader that died while appending leaves one entry, which is no sign of life.
                self.advanced_s = max(
                    advanced_s + self.applied.since(before).replay_s, self.current_s
                )
            self.current_s = now_s()
            return True
        return False

    async def _await_word(self, head: int) -> None:
        """While the leader's entries keep coming, that is quicker than to read them back."""
        while self.position < head and not (self._early or self._in_a_hurry):
            if (left_s := self._told_s + timeouts.POLL_S - now_s()) < RETRY_S:
                return
            self._advanced.clear()
            await timeouts.wait(self._advanced, left_s)

    async def _take_early(self) -> None:
        """With those that come meanwhile."""
        early = iter(lambda: self._early.popleft() if self._early else b"", b"")
        await self._take_in_turns(early, stand=True)

    async def _settle(self, held: _Held) -> None:
        """Takes one step towards applying the last entry, or learning that it is void."""
        await self._take_early()
        is_due = self._in_a_hurry or now_s() - held.since_s > WORD_AWAITED_S
        if self._held is held and (is_due or self.current_s == -math.inf):
            if await self._log.join_appliers(held.entry) and self._held is held:
                self._apply(held.entry, held.size_bytes)
        elif self._held is held:
            self._advanced.clear()
            await timeouts.wait(self._advanced, RETRY_S)
        if self._held is held and not await self._read_entries():
            await self._read_snapshot()

    async def _read_entries(self) -> bool:
        limit, self._entries_a_read = self._entries_a_read, 1
        entries = await self._log.entries(self.position + bool(self._held), limit)
        self._entries_a_read = min(2 * limit, MOST_ENTRIES_A_READ)
        if entries and is_earlier_entry(entries[0]):
            return await self._load(await self._log.manifest())
        await self._take_in_turns(entries)
        return bool(entries)

    async def _take_in_turns(self, entries: Iterable[bytes], stand: bool = False) -> None:
        since, began_s, turn_s = self.applied, self.thread_s(), timeouts.REPLAY_TURN_S
        for entry in entries:
            self._take_if_next(entry, stand)
            rested_s = self.thread_s()
            if rested_s - began_s > turn_s or self.applied.since(since).size_bytes > BYTES_A_TURN:
                await asyncio.sleep(0)
                since, began_s = self.applied, self.thread_s()
                turn_s = max(timeouts.REPLAY_TURN_S, REPLAYS_SHARE * (began_s - rested_s))

    async def _read_snapshot(self) -> bool:
        manifest = await self._log.manifest()
        return manifest.position > self.position and await self._load(manifest)

    async def _load(self, manifest: Manifest) -> bool:
        state = await self._log.load_snapshot(manifest)
        if not state or state.ledger.position <= self.position:
            return False
        self.state, self._held = state, None
        self.note_snapshot(manifest, self.applied)
        self.applied_s = self.advanced_s = now_s()
        logger.info("Loaded the snapshot at position %d, to catch up with the log.", self.position)
        self._changed(None)
        return True
