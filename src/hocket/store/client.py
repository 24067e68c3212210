"""The etcd client: guarded transactions, through whichever member answers.

Only the outcome of a transaction that went through etcd's own log is to be trusted. etcd 3.4 has
known bugs in its watches and in its reads after a pause, so nothing here watches, `transact` sends
even a pure read through that log, and `peek` promises only data that was once committed.

A restored store may have forgotten what a running replica remembers. So every request is also
guarded on the time of the last restore, and fails if that has changed since the client's first.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from msgspec import Struct, structs

from hocket.model.errors import HocketError
from hocket.store.gateway import Gateway, NoAnswer, NotTaken, OutcomeUnknown, StoreFull
from hocket.store.layout import MARK_KEY, RESTORED_KEY
from hocket.store.timeouts import HEALTH_S, LONGEST_DEADLINE_S, SHORTEST_DEADLINE_S, TERM_POLL_S

log = logging.getLogger(__name__)


class StoreReplaced(HocketError):
    """The store was restored since this client first used it. The replica must start afresh."""


class Equals(Struct, frozen=True):
    key: bytes
    value: bytes


class Absent(Struct, frozen=True):
    key: bytes


class Put(Struct, frozen=True):
    key: bytes
    value: bytes


class Delete(Struct, frozen=True):
    key: bytes
    range_end: bytes = b""  # if given, every key from `key` up to but not including this


class Range(Struct, frozen=True):
    key: bytes
    range_end: bytes = b""  # as in Delete
    limit: int = 0  # 0: no limit


Guard = Equals | Absent
Operation = Put | Delete | Range


class Item(Struct, frozen=True):
    key: bytes
    value: bytes = b""


class TxnResult(Struct, frozen=True):
    succeeded: bool  # every guard held
    ranges: list[list[Item]]  # for each Range that was carried out, its items in key order


class WrongPast(NotTaken):
    """A member has a wrong head or time of restore, so it judges guards unlike the others."""


class Store:
    def __init__(
        self,
        gateway: Gateway,
        endpoints: Sequence[str],
        deadline_s: float = SHORTEST_DEADLINE_S,
        *,
        is_managed: bool = True,
    ) -> None:
        self._is_managed = is_managed  # or else a mark is only what some backup has left
        self.restored_s: int | None = None  # when; 0 if never; unknown until a request succeeds
        self._gateway = gateway
        self._endpoints = list(endpoints)  # the one in use comes first
        self._deadline_s = deadline_s
        self._term = 0  # of etcd's leader, as last heard
        # By endpoint: the calls that have waited for a while, with the term in which each began.
        self._slow = defaultdict[str, dict[asyncio.Timeout, int]](dict)
        self._watchers: dict[str, asyncio.Task[None]] = {}

    async def transact(self, guards: Sequence[Guard], operations: Sequence[Operation]) -> TxnResult:
        """Carry out `operations` if every guard holds. It is never sent a second time."""
        if self.restored_s is None:
            await self._run([], [], ordered=True)
        return await self._run(guards, operations, ordered=True)

    async def peek(self, *ranges: Range) -> TxnResult:
        """What one member has, at one revision. It may be out of date."""
        return await self._run([], ranges, ordered=False)

    def turn_to_another_member(self) -> None:
        self._endpoints.append(self._endpoints.pop(0))

    async def _run(
        self, guards: Sequence[Guard], operations: Sequence[Operation], *, ordered: bool
    ) -> TxnResult:
        expected = self.restored_s
        if expected is not None:
            same_past = Equals(RESTORED_KEY, b"%d" % expected) if expected else Absent(RESTORED_KEY)
            guards = [same_past, *guards]
        # A write in either branch sends a transaction through the log. This one changes nothing,
        # and is allowed in a full store.
        ordering: list[Operation] = [Delete(b"hocket-nothing")] if ordered else []
        marks = [Range(MARK_KEY)] if expected is None and self._is_managed else []
        operations = [*marks, *operations]
        request = {
            "compare": [_compare(guard) for guard in guards],
            "success": [_operation(step) for step in (Range(RESTORED_KEY), *operations)],
            "failure": [_operation(step) for step in (Range(RESTORED_KEY), *ordering)],
        }
        answer, endpoint = await self._call(request, ordered)
        restored, *ranges = (r.response_range.kvs for r in answer.responses if r.response_range)
        past = restored[0].value if restored else b"0"
        if marks and (mark := ranges.pop(0)) and mark[0].value.partition(b" ")[2] != past:
            self._leave(endpoint, error := WrongPast("its time of the last restore is wrong"))
            raise error
        self._check_past(int(past) if past.isdigit() else -1)
        return TxnResult(answer.succeeded, ranges)

    def _check_past(self, restored_s: int) -> None:
        if self.restored_s is None:
            self.restored_s = restored_s
        elif restored_s != self.restored_s:
            raise StoreReplaced("the store was restored, so this replica must start afresh")

    async def _call(self, request: object, ordered: bool) -> tuple["_Transacted", str]:
        not_taken = []
        for endpoint in list(self._endpoints):
            began_s = time.monotonic()
            try:
                answer = await self._ask(endpoint, request)
            except StoreFull:
                raise
            except NotTaken as error:
                not_taken.append(str(error))
                self._leave(endpoint, error)
            except OutcomeUnknown as error:
                self._leave(endpoint, error)
                raise
            else:
                if ordered:
                    self._set_deadline(max(3 * (time.monotonic() - began_s), self._deadline_s / 2))
                return answer, endpoint
        raise NotTaken("; ".join(not_taken))

    async def _ask(self, endpoint: str, request: object) -> "_Transacted":
        """An election ends the wait, since what went to a dead leader is never answered."""
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(None) as wait:
                # Most calls are over by then.
                watching = loop.call_later(TERM_POLL_S, self._watch, wait, endpoint, self._term)
                try:
                    answer = await self._gateway.call(
                        endpoint, "kv/txn", request, _Transacted, self._deadline_s
                    )
                finally:
                    watching.cancel()
                    self._slow[endpoint].pop(wait, None)
        except TimeoutError:
            raise OutcomeUnknown(f"the store at {endpoint} has a new leader") from None
        self._term = answer.header.raft_term
        return answer

    def _watch(self, wait: asyncio.Timeout, endpoint: str, term: int) -> None:
        if term:
            self._slow[endpoint][wait] = term
            if endpoint not in self._watchers or self._watchers[endpoint].done():
                self._watchers[endpoint] = asyncio.create_task(self._end_at_an_election(endpoint))

    async def _end_at_an_election(self, endpoint: str) -> None:
        """One task serves all slow calls, and outlives them.

        On a busy replica every call is slow, and one that is cancelled loses its connection.
        """
        slow = self._slow[endpoint]
        while slow:
            with suppress(OutcomeUnknown):  # only a member that has a leader answers
                now = await self._gateway.call(
                    endpoint, "maintenance/status", {}, _Answer, HEALTH_S
                )
                for wait in [wait for wait, term in slow.items() if now.header.raft_term > term]:
                    self._term = now.header.raft_term
                    wait.reschedule(0)
                    del slow[wait]
            await asyncio.sleep(TERM_POLL_S)

    def _leave(self, endpoint: str, error: OutcomeUnknown) -> None:
        if endpoint == self._endpoints[0]:
            log.debug("Turning to another store member, because %s", error)
            self.turn_to_another_member()
            if isinstance(error, NoAnswer):
                self._set_deadline(1.25 * self._deadline_s)

    def _set_deadline(self, deadline_s: float) -> None:
        """Sets the deadline: short, to leave a paused member quickly, but enough for slow disks."""
        self._deadline_s = min(max(deadline_s, SHORTEST_DEADLINE_S), LONGEST_DEADLINE_S)


def _compare(guard: Guard) -> dict[str, Any]:
    if isinstance(guard, Absent):
        return {"key": guard.key, "target": "VERSION", "version": 0}
    return {"key": guard.key, "target": "VALUE", "value": guard.value}


def _operation(operation: Operation) -> dict[str, Any]:
    match operation:
        case Put():
            return {"request_put": operation}
        case Delete():
            return {"request_delete_range": operation}
        case Range():
            return {"request_range": structs.asdict(operation) | {"serializable": True}}


class _Items(Struct):
    kvs: list[Item] = []


class _Response(Struct):
    response_range: _Items | None = None


class _Header(Struct):
    raft_term: int = 0


class _Answer(Struct):
    header: _Header


class _Transacted(_Answer):
    responses: list[_Response]
    succeeded: bool = False
