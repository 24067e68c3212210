"""Voiding an entry that raises, without ever voiding one that was acknowledged.

An entry is *void* if the next entry says so. Every reader then skips it. Only the log's last entry
can be voided. A void cannot, nor can an election with commands, which the site cannot do without.

A raise on one replica proves nothing about another, whose memory, code or indexes may differ. Nor
can the others be asked: one that has answered a client may since have died, or been cut off. So the
store has a list of the last entry's *appliers*, the processes that may have applied it:

1. The write that appends an entry makes its leader's process the only applier.
2. Any other process applies an entry only once it *stands*, or after it has joined the list. An
   entry stands if a later one does not void it, or if an applier says that it has applied it.
3. A process leaves the list only if the entry raised there, and then applies nothing ever again.
   Or its replica's next process takes its place, if their `memo` shows that it never applied it.
4. The write that voids an entry is that by which its last applier leaves. Every change of the list
   is guarded on the list as it was read, which names its entry.

Suppose that some process has applied an entry without a raise. Take the first to do so. Nobody had
told it that the entry stands, and no other process could have appended after it. So it was on the
list by 1 or 2. If it lives to tell anybody, it has written the memo first, and by 3 it stays there,
alive or dead. By 4 the entry is never voided. Whatever a client, an agent or a disk is told comes
from a state to which the entry was applied. No clock and no message between replicas has a part in
this, and a late write fails its guard or is still right.

A full store lets nobody join. The list is then deleted, which it does allow, and an entry with no
list stands.

Followers seldom join: they wait for the leader's word, and so never touch an entry that raised
there. An applier that dies before it can leave is replaced by its replica's next process. But if
its whole machine goes down, the entry stands, even if it raises everywhere. Nobody can then know
that it was not acknowledged, so the replicas halt.
"""

import secrets
import traceback
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from itertools import chain, pairwise
from pathlib import Path

from msgspec.structs import replace

from hocket.scheduler.core import bars
from hocket.scheduler.core.state import chores
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.voids import Void
from hocket.scheduler.replication.memo import Memo
from hocket.store.client import Delete, Equals, Guard, Operation, Put, Range, TxnResult
from hocket.store.gateway import StoreFull
from hocket.store.layout import APPLIERS_KEY, HEAD_KEY, head_value

Transact = Callable[[Sequence[Guard], Sequence[Operation]], Awaitable[TxnResult]]


def may_be_voided(entry: Entry, before: State) -> bool:
    return not (entry.void or (entry.proposals and entry.epoch != before.ledger.epoch))


def without_the_void(entries: Iterable[Entry]) -> Iterator[Entry]:
    """For a copy of the log, to which nothing will be appended."""
    for entry, following in pairwise(chain(entries, [None])):
        if entry and not (following and following.void):
            yield entry


def void_of(entry: Entry, half_applied: State, error: Exception) -> Entry | None:
    """The entry that would void this one. None if nothing could be barred."""
    place = traceback.extract_tb(error.__traceback__)[-1]
    what = f"{type(error).__name__} at {Path(place.filename).name}:{place.lineno}"
    sources = [bars.source_of(half_applied, it.command) for it in half_applied.changes.suspects]
    if not (sources := sources or chores.to_blame(half_applied)):
        return None
    void = Void(what, tuple(dict.fromkeys(sources))[: bars.MOST_BARS])
    return replace(entry, position=entry.position + 1, proposals=(), void=void)


class Appliers:
    """This process's part in the list. Any call may raise `OutcomeUnknown`.

    The list begins with the head that it is for. Its writes are not guarded on the head itself,
    which would make them look like lost appends: see `store.managed.contents`.
    """

    def __init__(self, transact: Transact, memo: Memo) -> None:
        self._transact = transact
        self._memo = memo
        self._me = memo.name + secrets.token_hex(8).encode()

    def only_me(self, head: bytes) -> Put:
        return _listing(head, [self._me])

    async def join(self, epoch: int, position: int) -> bool:
        """Whether this process may now apply that entry."""
        if (names := await self._read(head := head_value(epoch, position))) is None:
            return False
        if not names or self._me in names:
            return True
        others = names
        if not self._memo.may_have_applied(epoch, position):
            others = [name for name in names if not name.startswith(self._memo.name)]
        try:
            return await self._change(head, names, [_listing(head, [*others, self._me])])
        except StoreFull:
            return await self._change(head, names, [Delete(APPLIERS_KEY)])

    async def leave(self, head: bytes, voiding: Sequence[Operation]) -> None:
        """If it is the last, it makes the writes that void the entry."""
        if (names := await self._read(head)) and self._me in names:
            others = [name for name in names if name != self._me]
            await self._change(head, names, [_listing(head, others)] if others else voiding)

    async def _read(self, head: bytes) -> list[bytes] | None:
        """None if the head has moved."""
        heads, lists = (await self._transact([], [Range(HEAD_KEY), Range(APPLIERS_KEY)])).ranges
        if [item.value for item in heads] != [head]:
            return None
        its_head, _, names = (lists[0].value if lists else b"").partition(b":")
        return names.split() if its_head == head else []

    async def _change(self, head: bytes, names: list[bytes], writes: Sequence[Operation]) -> bool:
        unchanged = Equals(APPLIERS_KEY, _listing(head, names).value)
        return (await self._transact([unchanged], writes)).succeeded


def _listing(head: bytes, names: list[bytes]) -> Put:
    return Put(APPLIERS_KEY, head + b":" + b" ".join(names))
