"""Bulk work goes on in slices, and these leave a few turns of the event loop to everything else.

A request takes about ten turns, but in most it only passes from one task to the next. If each turn
had a slice of every kind of bulk work, it would wait for ten of each. So the slices run together,
and then rest for `LIGHT_TURNS`, in which requests and appends get as far as their next real wait.
If those turns are not light, as in a flood, the rest ends early.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from weakref import WeakKeyDictionary

from hocket.scheduler.timeouts import LIGHT_TURNS_S

LIGHT_TURNS = 6

_due = WeakKeyDictionary[asyncio.AbstractEventLoop, list[Callable[[], object]]]()


def call_as_a_slice(work: Callable[[], object]) -> None:
    _enlist(partial(asyncio.get_running_loop().call_soon, work))


def _enlist(wake: Callable[[], object]) -> None:
    loop = asyncio.get_running_loop()
    if loop not in _due:
        _due[loop] = []
        loop.call_soon(_rest, loop, LIGHT_TURNS, None)
    _due[loop].append(wake)


async def next_slice() -> None:
    turn = asyncio.get_running_loop().create_future()
    _enlist(lambda: None if turn.done() else turn.set_result(None))
    await turn


def _rest(loop: asyncio.AbstractEventLoop, left: int, since_s: float | None) -> None:
    since_s = loop.time() if since_s is None else since_s
    if left > 1 and loop.time() - since_s < LIGHT_TURNS_S:
        loop.call_soon(_rest, loop, left - 1, since_s)
    else:
        for wake in _due.pop(loop):
            wake()
