"""A replica's duty to the calendar: jobs make way, and broken servers are replaced.

No turn of it holds the thread for long. A busy leader appends few entries, so several batches of
evictions are on their way at once, for each entry to have some.
"""

import asyncio
from collections.abc import Callable
from contextlib import closing
from typing import TypeVar

from hocket.scheduler.core.calendar.approaches import Approaches
from hocket.scheduler.core.calendar.choosing import Steps
from hocket.scheduler.core.calendar.mending import Mender
from hocket.scheduler.core.calendar.upkeep import LOOK_S
from hocket.scheduler.core.servers.watchdog import SWEEP_S
from hocket.scheduler.core.state.commands import MakeWay
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.timeouts import MAKE_WAY_EVERY_S, REQUEST_S, RUSH_SAT_OUT_S, now_s, until
from hocket.scheduler.turns import next_slice

MOST_BATCHES = 8  # on their way
STEPS_A_TURN = 3  # of about 3 ms

Answer = TypeVar("Answer")


async def in_turns(steps: Steps[Answer], is_rushed: Callable[[], bool] = bool) -> Answer:
    latest_s = now_s() + RUSH_SAT_OUT_S
    with closing(steps):
        while True:
            try:
                for _ in range(STEPS_A_TURN):
                    next(steps)
            except StopIteration as end:
                answer: Answer = end.value
                return answer
            await until(lambda: not is_rushed(), latest_s - now_s())
            await next_slice()


class CalendarWatch:
    def __init__(
        self,
        log_follower: LogFollower,
        proposals: Proposals,
        leads: Callable[[], bool],
        agreed_date_s: Callable[[float | None, bool], float],
        is_rushed: Callable[[], bool] = bool,
    ) -> None:
        self._log_follower, self._proposals = log_follower, proposals
        self._leads, self._agreed_date_s = leads, agreed_date_s
        self._is_rushed = is_rushed
        self._approaches, self._mender = Approaches(), Mender()
        self._batches = 0  # on their way

    def changed(self, changes: Changes | None) -> None:
        self._approaches.changed(self._log_follower.state, changes)
        self._mender.changed(changes)

    async def make_way(self) -> None:
        """While it is behind it sets no timer, which would cost a second turn of a busy loop."""
        approaches, looked_s, next_s = self._approaches, now_s() - LOOK_S, now_s()
        while True:
            state, began_s = self._log_follower.state, now_s()
            # This replica's clock may be ahead, so no job leaves before most clocks say so.
            ledger, origin_s = state.ledger, state.ledger.agreed_origin_s
            steady_s = None if origin_s is None else origin_s + ledger.uptime_s
            date_s = min(ledger.date_s, self._agreed_date_s(steady_s, ledger.has_date_jumped))
            if (leads := self._leads()) and began_s - looked_s >= LOOK_S:
                looked_s = began_s
                approaches.look_again()
            is_current, rest_s = approaches.catch_up(state, date_s), SWEEP_S
            if leads and approaches.is_time(date_s):
                if next_s <= began_s + MAKE_WAY_EVERY_S / 2:
                    next_s = max(next_s, began_s - MAKE_WAY_EVERY_S) + MAKE_WAY_EVERY_S
                    if self._batches < MOST_BATCHES:
                        self._propose(approaches.take(state, date_s))
                rest_s = next_s - now_s()
            await asyncio.sleep(rest_s if is_current else 0)

    def _propose(self, batch: list[MakeWay]) -> None:
        def settled(_: object) -> None:
            self._batches -= 1
            self._approaches.settled(batch)

        self._batches += 1
        results = [self._proposals.propose(command, REQUEST_S) for command in batch]
        asyncio.gather(*results).add_done_callback(settled)

    async def mend(self) -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            if self._leads():
                search = self._mender.search(self._log_follower.state)
                for command in await in_turns(search, self._is_rushed):
                    await self._proposals.propose(command, REQUEST_S)
