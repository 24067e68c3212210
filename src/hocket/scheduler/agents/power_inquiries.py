"""Questions to the power commands. They switch nothing, and only so many are asked at once."""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Literal, get_args

from hocket.model import words
from hocket.scheduler.core.servers.survey import HOUR_S
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.timeouts import CONTROLLER_S, POWER_ANSWER_KEPT_S, POWER_STATUS_S, now_s
from hocket.site.power import UNANSWERED, Power, PowerFailed

# Each has its own turns, so that nothing waits behind thousands of servers that do not answer.
Queue = Literal["feeds", "controls", "operators"]
MOST_AT_ONCE = 64  # runs of a command, for each

logger = logging.getLogger(__name__)

_Silences = tuple[tuple[str, float], ...]  # servers' names, each with the start of its silence


class Untested(PowerFailed):
    """The power command's word for off has been neither borne out nor disproved."""


class PowerInquiries:
    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._turns = {queue: asyncio.Semaphore(MOST_AT_ONCE) for queue in get_args(Queue)}
        self._of_operators: dict[_Silences, asyncio.Task[tuple[list[str], float]]] = {}
        # Each with the time at which it was asked.
        self._controls: dict[str, tuple[float, asyncio.Task[bool | None]]] = {}

    async def check_sees_power(self, power: Power, heard: str) -> None:
        """Asks about something that is heard. The command must show that as on.

        Its word for off lifts every limit, yet a script with a syntax error exits with that code.
        """
        since_s = now_s() - power.silent_s / 2
        self._controls = {name: it for name, it in self._controls.items() if it[0] > since_s}
        if heard not in self._controls:
            self._controls[heard] = (
                now_s(),
                self._tasks.create_task(self._status(power, heard, "controls")),
            )
        if (is_off := await asyncio.shield(self._controls[heard][1])) is not False:
            why = f"the power command does not show {heard} as on, though it is heard"
            raise PowerFailed(why) if is_off else Untested(why)

    async def check_none_outlives_its_feed(self, power: Power, names: Sequence[str]) -> None:
        """A feed that is off may be another rack's, or not the only one of these servers."""
        if on := _on(await self._are_off(power, names, "feeds", CONTROLLER_S)):
            raise PowerFailed(f"its feed is off, yet the power command shows {on[0]} as on")

    async def check_none_on(self, power: Power, servers: Mapping[str, Server], rack: str) -> None:
        """Refuses an operator's fence if the power command says that one of its servers is on.

        The command may take longer than a request may, so its answer is kept briefly for the next
        try. If it fails, as when a controller has lost power too, the operator's word stands.
        """
        self._of_operators = {
            key: answer
            for key, answer in self._of_operators.items()
            if not answer.done() or answer.result()[1] > now_s()
        }
        key = tuple((name, server.silent_since_s) for name, server in servers.items())
        if key not in self._of_operators:
            inquiry = self._those_on(power, list(servers), rack)
            self._of_operators[key] = self._tasks.create_task(inquiry)
        await asyncio.wait([answer := self._of_operators[key]], timeout=POWER_STATUS_S)
        if not answer.done():
            what = rack or words.listing(list(servers))
            raise Refused("retry_later", f"{UNANSWERED} whether {what} is on")
        self._of_operators.pop(key, None)
        if on := answer.result()[0]:
            why = "its power command says that it is on; switch it off first"
            more = f", and so for {words.listing(on[1:])}" if on[1:] else ""
            raise Refused("conflict", f"{on[0]} is not fenced, since {why}{more}")

    async def _those_on(self, power: Power, names: list[str], rack: str) -> tuple[list[str], float]:
        """With the time until which that holds. One that was off in its silence has no job left."""
        is_dark = rack and power.of_racks and await self._status(power.of_racks, rack)
        seen = await self._are_off(power, names, "operators", CONTROLLER_S if is_dark else None)
        return _on(seen), now_s() + (HOUR_S if all(seen.values()) else POWER_ANSWER_KEPT_S)

    async def _are_off(
        self, power: Power, names: Sequence[str], queue: Queue, within_s: float | None
    ) -> dict[str, bool | None]:
        are_off: dict[str, bool | None] = dict.fromkeys(names)

        async def ask(name: str) -> None:
            are_off[name] = await self._status(power, name, queue)

        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                await asyncio.gather(*map(ask, names))
        return are_off

    async def _status(self, power: Power, name: str, queue: Queue = "operators") -> bool | None:
        """Whether it is off. None if the command does not say."""
        try:
            async with self._turns[queue]:
                return await power.is_off(name)
        except PowerFailed as failure:
            logger.warning("Cannot tell whether %s is on, because %s.", name, failure)
            return None


def _on(are_off: Mapping[str, bool | None]) -> list[str]:
    return [name for name, is_off in are_off.items() if is_off is False]
