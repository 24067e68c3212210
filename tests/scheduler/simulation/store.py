"""A store that is correct, but is slow, loses requests and replies, and shows stale data."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence

from hocket.store.client import Absent, Delete, Guard, Item, Operation, Put, Range, TxnResult
from hocket.store.gateway import OutcomeUnknown, StoreFull
from tests.scheduler.simulation.loops import Loop, Timeline

DEADLINE_S = 0.5

Contents = dict[bytes, bytes]


class KeyValues:
    def __init__(self, written: Callable[[Put], None]) -> None:
        self.pasts: deque[Contents] = deque([{}], maxlen=8)  # the last is the present
        self._written = written

    def carry_out(self, guards: Sequence[Guard], operations: Sequence[Operation]) -> TxnResult:
        contents = self.pasts[-1]
        if not all(
            contents.get(guard.key) == (None if isinstance(guard, Absent) else guard.value)
            for guard in guards
        ):
            return TxnResult(False, [])
        if not all(isinstance(operation, Range) for operation in operations):
            self.pasts.append(contents := dict(contents))
        for operation in operations:
            if isinstance(operation, Put):
                contents[operation.key] = operation.value
                self._written(operation)
            elif isinstance(operation, Delete):
                for item in read(contents, Range(operation.key, operation.range_end)):
                    del contents[item.key]
        return TxnResult(True, [read(contents, o) for o in operations if isinstance(o, Range)])


class Store(KeyValues):
    def __init__(self, timeline: Timeline, written: Callable[[Put], None]) -> None:
        super().__init__(written)
        self.timeline = timeline
        self.loop = Loop(timeline)
        self.unreliability = 0.0
        self.full = False
        self.restored_s = 0

    def restored(self, contents: Contents, at_s: int) -> "Store":
        """Its successor. Nobody hears of what may still be written to this one."""
        store = Store(self.timeline, self._written)
        store.pasts[-1], store.unreliability, store.restored_s = contents, self.unreliability, at_s
        self._written = lambda put: None
        return store


def read(contents: Contents, keys: Range) -> list[Item]:
    if not keys.range_end:
        return [Item(keys.key, contents[keys.key])] if keys.key in contents else []
    found = sorted(key for key in contents if keys.key <= key < keys.range_end)
    return [Item(key, contents[key]) for key in found[: keys.limit or None]]


class StoreClient:
    def __init__(self, store: Store, reaches: Callable[[], bool]) -> None:
        self._store = store
        self._reaches = reaches
        self.restored_s: int | None = store.restored_s

    async def transact(self, guards: Sequence[Guard], operations: Sequence[Operation]) -> TxnResult:
        store, timeline = self._store, self._store.timeline
        if store.full and any(isinstance(operation, Put) for operation in operations):
            if timeline.chance(0.1):
                await self._call(lambda: store.carry_out(guards, operations))
            raise StoreFull("no space")
        return await self._call(lambda: store.carry_out(guards, operations))

    async def peek(self, *ranges: Range) -> TxnResult:
        store = self._store

        def look() -> TxnResult:
            stale = store.timeline.chance(3 * store.unreliability)
            contents = store.timeline.random.choice(store.pasts) if stale else store.pasts[-1]
            return TxnResult(True, [read(contents, keys) for keys in ranges])

        return await self._call(look)

    async def _call(self, action: Callable[[], TxnResult]) -> TxnResult:
        store, loop = self._store, asyncio.get_running_loop()
        answer: asyncio.Future[TxnResult] = loop.create_future()

        def serve() -> None:
            outcome = action()
            if not store.timeline.chance(store.unreliability):
                loop.call_later(self._delay_s(), answer.set_result, outcome)

        if self._reaches() and not store.timeline.chance(store.unreliability):
            store.loop.call_later(self._delay_s(), serve)
        await asyncio.wait([answer], timeout=DEADLINE_S)
        if not answer.done():
            raise OutcomeUnknown("no answer")
        return answer.result()

    def _delay_s(self) -> float:
        timeline = self._store.timeline
        late = timeline.chance(self._store.unreliability)
        return timeline.random.uniform(0, 6.0 if late else 0.01)
