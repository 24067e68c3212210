"""Rate limiting: each caller's share of a replica, so that a flood delays only its own user.

A replica is one thread, which also keeps the log going. So the time for which each request holds
that thread is charged to its caller, whatever the route. A caller who has used more than a quarter
of the thread waits until the average is down again, before each stretch of each request. Elapsed
time is charged and not processor time, since a replica on a busy machine may get less than a
quarter of a processor in all. While all callers together use too much, each is charged more, so
that the log and the agents keep their part. Only so many of a caller's requests are in service at
once, which bounds their memory.

Requests over the limit are delayed, not refused. A delay costs nothing and slows the sender down,
while a refusal costs nearly as much as an answer and brings the next request. One that has waited
for a second is refused after all, with the reason for the wait, which need not be its caller's.

A *survey* is a request that reads the whole cluster. A caller gets one at a time, and it is made in
slices. A *bulky* request may put many bytes into the log, whose pace is limited. A caller gets two
at a time, so that other users' commands never wait behind more. A *brief* request does little
after its first stretch, and so never waits again, which would keep its place from the next.
"""

import asyncio
import math
import time
import types
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable
from itertools import islice
from typing import Any, Literal, TypeVar

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.timeouts import OVER_LIMIT_WAIT_S, now_s
from hocket.scheduler.turns import next_slice

Item = TypeVar("Item")
Kind = Literal["plain", "brief", "survey", "bulky"]

MOST_OF_A_PERSON = 64
MOST_BULKY_OF_A_PERSON = 2
MOST_IN_SERVICE = 4096
THREAD_SHARE = 0.25
SHARE_OF_ALL = 0.6
FREE_EXCESS_S = 0.3  # of the thread's time beyond that share, before its price rises
MOST_EXCESS_S = 10.0
BURST_S = 0.1  # of the thread's time, that a caller who has been idle may use without a pause
MOST_PREEMPTED_S = BURST_S  # of one stretch; the rest of a longer pause is charged to nobody
UNMEASURED_S = 50e-6  # what reading a request costs before its caller is known
LEAST_PAUSE_S = 0.02
ITEMS_A_SLICE = 250


class _Share:
    def __init__(self) -> None:
        self.room: dict[Kind, asyncio.Semaphore] = {
            **dict.fromkeys(("plain", "brief"), asyncio.Semaphore(MOST_OF_A_PERSON)),
            "survey": asyncio.Semaphore(),
            "bulky": asyncio.Semaphore(MOST_BULKY_OF_A_PERSON),
        }
        self._paid_s = -math.inf  # when all the time that it has used will have been paid off
        self._in_credit = asyncio.Event()
        self._in_credit.set()

    def charge(self, used_s: float) -> None:
        self._paid_s = max(self._paid_s, now_s()) + used_s / THREAD_SHARE

    @property
    def overdrawn_s(self) -> float:
        return self._paid_s - now_s() - BURST_S / THREAD_SHARE

    async def await_credit(self) -> None:
        """Waits until the caller is within its limit.

        Requests go on in the order of their arrival.
        """
        while (overdrawn_s := self.overdrawn_s) > 0:
            if self._in_credit.is_set():
                self._in_credit.clear()
                pause_s = overdrawn_s + LEAST_PAUSE_S
                asyncio.get_running_loop().call_later(pause_s, self._in_credit.set)
            await self._in_credit.wait()


class Shares:
    def __init__(self, check_store: Callable[[], None] = lambda: None) -> None:
        """`check_store` refuses if the requests in service are waiting for the store."""
        self._check_store = check_store
        self._of = defaultdict[str, _Share](_Share)
        self._in_service = asyncio.Semaphore(MOST_IN_SERVICE)
        self._all_paid_s = -math.inf  # as a caller's, for all of them together

    async def serve(self, caller: str, kind: Kind, work: Callable[[], Awaitable[Item]]) -> Item:
        share = self._of[caller]
        room, paced = share.room[kind], None if kind == "brief" else share

        def charge(used_s: float) -> None:
            share.charge(used_s * self._price(used_s))

        charge(UNMEASURED_S)
        if not (room.locked() or self._in_service.locked() or share.overdrawn_s > 0):
            async with room, self._in_service:  # with no timer, since nothing has to wait
                return await _metered(work(), paced, charge)
        try:
            async with asyncio.timeout(OVER_LIMIT_WAIT_S) as waiting, room:
                await share.await_credit()
                async with self._in_service:
                    waiting.reschedule(None)
                    return await _metered(work(), paced, charge)
        except TimeoutError:
            if not waiting.expired():
                raise
        if share.overdrawn_s > 0:
            raise Refused("retry_later", f"{caller} has sent too many requests")
        self._check_store()
        whose = "too many" if self._in_service.locked() else f"{caller}'s earlier"
        raise Refused("retry_later", f"this replica is still busy with {whose} requests")

    def _price(self, used_s: float) -> float:
        """By what factor the thread's time is dearer. It rises while all together use too much."""
        at_s = now_s()
        excess_s = max(0.0, (self._all_paid_s - at_s) * SHARE_OF_ALL) + min(used_s, BURST_S)
        self._all_paid_s = at_s + min(excess_s, MOST_EXCESS_S) / SHARE_OF_ALL
        return max(1.0, excess_s / FREE_EXCESS_S)


@types.coroutine
def _metered(
    work: Awaitable[Item], share: _Share | None, charge: Callable[[float], None]
) -> Generator[Any, Any, Item]:
    """Await the work, and charge for each stretch between its waits.

    Requests that were let in together may wake together, so each stretch awaits the share's credit.
    """
    steps = work.__await__()
    resume: Callable[[Any], Any] = steps.send
    given: Any = None
    while True:
        began_s, processor_s = time.monotonic(), time.thread_time()
        try:
            awaited = resume(given)
        except StopIteration as end:
            result: Item = end.value
            return result
        finally:
            used_s = time.thread_time() - processor_s
            preempted_s = max(0.0, time.monotonic() - began_s - used_s)
            charge(used_s + min(preempted_s, MOST_PREEMPTED_S))
        try:
            try:
                resume, given = steps.send, (yield awaited)
            except Exception as error:
                resume, given = steps.throw, error
            if share and share.overdrawn_s > 0:
                yield from share.await_credit().__await__()
        except BaseException as error:  # it is cancelled
            resume, given = steps.throw, error


async def in_slices(items: Iterable[Item]) -> AsyncIterator[list[Item]]:
    """The items as of this call, with a turn for everything else after every few."""
    remaining = iter(list(items))
    while some := list(islice(remaining, ITEMS_A_SLICE)):
        yield some
        await next_slice()
