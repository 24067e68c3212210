"""Notices that this server is cut off from the whole site, which a job of one server cannot.

It is while no replica's or relay's kernel answers. Their machines may also all be down, but then
there is a new leader afterwards. So such a time counts only if the epoch has stayed the same.

It also confirms a shim's pause. The whole server has stood still only if its agent has too.
"""

import asyncio
import time
from collections.abc import Sequence

from msgspec.structs import replace

from hocket.agent.connection import Door
from hocket.agent.timeouts import LONGEST_ANSWER_S, PROBE_SITE_S
from hocket.model.messages import PING_EVERY_S, Gap, Status, TaskStatus


class OwnCuts:
    def __init__(self, doors: Sequence[Door]) -> None:
        self._doors = doors
        self._answered_s = time.monotonic()
        self._silence_s: tuple[float, float] | None = None  # by the monotonic clock
        self._latest: Gap | None = None
        self._pause = Gap(None, 0.0, 0.0)
        self._probing: asyncio.Task[None] | None = None

    def note_answer(self) -> None:
        self._answered_s = time.monotonic()

    def note_no_answer(self, group: asyncio.TaskGroup) -> None:
        if self._probing is None or self._probing.done():
            self._probing = group.create_task(self._probe())

    def note_pause(self, for_s: float) -> None:
        self._pause = Gap(None, time.time() - for_s, time.time())

    def note_return(self, is_same_epoch: bool) -> None:
        """Call it before the first status on a connection."""
        if self._probing:
            self._probing.cancel()
        if self._silence_s and is_same_epoch:
            origin_s = time.time() - time.monotonic()
            self._latest = Gap(None, *(origin_s + at_s for at_s in self._silence_s))
        self._silence_s = None

    def added_to(self, status: Status) -> Status:
        tasks, ended = (tuple(map(self.told_in, some)) for some in (status.tasks, status.ended))
        return replace(status, tasks=tasks, ended=ended)

    def told_in(self, task: TaskStatus) -> TaskStatus:
        """The status, with what this agent has to add to its exit."""
        if not (end := task.exit):
            return task
        if end.pause and not end.pause.overlaps(self._pause.since_s, self._pause.until_s):
            end = replace(end, pause=None)
        if self._latest and (end.code or end.cut_short):
            end = replace(end, gaps=(*end.gaps, self._latest))
        return replace(task, exit=end)

    async def _probe(self) -> None:
        """This agent may have been paused since the last answer."""
        since_s = max(self._answered_s, time.monotonic() - PING_EVERY_S - LONGEST_ANSWER_S)
        while True:
            sent_s = time.monotonic()
            if any(await asyncio.gather(*map(_answers, self._doors))):
                self.note_answer()
                return
            self._silence_s = since_s, sent_s
            await asyncio.sleep(sent_s + PROBE_SITE_S - time.monotonic())


async def _answers(door: Door) -> bool:
    try:
        async with asyncio.timeout(PROBE_SITE_S):
            _, writer = await asyncio.open_connection(door.host, door.port)
    except OSError as error:
        return isinstance(error, ConnectionError)
    writer.transport.abort()
    return True
