"""Runs the site's `finished_job_command` for each finished job, at least once.

Every such job already has a serial in the history, so the log holds only how far the leader has
got. A backlog costs no memory and holds up nothing. A job for which the command fails is set aside
and tried again, so that one bad record does not stop the rest.
"""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import islice, takewhile
from typing import NamedTuple, NoReturn

from msgspec import json
from msgspec.structs import replace

from hocket.scheduler import timeouts
from hocket.scheduler.api import serial_runs
from hocket.scheduler.api.jobs import with_its_set
from hocket.scheduler.core.jobs.history import last_serial
from hocket.scheduler.core.state.announcements import Announcements
from hocket.scheduler.core.state.commands import Announced, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import recall
from hocket.scheduler.replica import Replica
from hocket.site.programs import run_program

JOBS_A_ROUND = 64  # so a new leader repeats at most twice as many
RUNS_AT_ONCE = 8
MOST_FAILED_RUNS = 2048  # with more, some jobs that lie between two are told again

logger = logging.getLogger(__name__)


class _Outcome(NamedTuple):
    trouble: str = ""  # which any user may read, so it has none of the command's output
    is_lost: bool = False
    finished_s: float = 0.0  # an uptime


class Announcer:
    def __init__(self, replica: Replica, command: Sequence[str]) -> None:
        self._replica = replica
        self._command = command
        self._runs = asyncio.Semaphore(RUNS_AT_ONCE)
        self._retries = asyncio.Semaphore(RUNS_AT_ONCE // 2)
        self._new: dict[int, asyncio.Task[_Outcome]] = {}  # by serial, until the log has them
        self._again: dict[int, asyncio.Task[_Outcome]] = {}
        self._as_of = 0, 0  # the epoch and the round that those runs follow from
        self._retry_s = 0.0  # when those that failed are next due
        self._retried = 0  # the serial that was last tried again
        replica.peers.announces = bool(command)

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                with suppress(Refused):
                    if self._leads and await self._round(tasks):
                        continue
                await asyncio.sleep(timeouts.ANNOUNCE_ROUND_S)

    @property
    def _leads(self) -> bool:
        return self._replica.leadership.leading and self._replica.ready

    async def _round(self, tasks: asyncio.TaskGroup) -> bool:
        """Returns whether there is more to do at once."""
        state, peers = self._replica.state, self._replica.peers
        old = state.ledger.announcements
        if not self._command:
            if old.on and len(peers.not_announcing()) == peers.replicas:
                untold = last_serial(state) - old.last + old.failures
                logger.warning("No finished_job_command is left, with %d records untold.", untold)
                await self._record(Announcements(old.round))
            return False
        if not old.on:  # from the oldest in memory, since jobs may have finished since the start
            await self._record(
                Announcements(old.round, True, state.ledger.history.head.link.serial)
            )
            return True
        self._begin(old, tasks)
        if not (runs := {*self._new.values(), *self._again.values()}):
            return False
        await asyncio.wait(runs, timeout=timeouts.ANNOUNCE_ROUND_S)
        new = list(takewhile(lambda serial: self._new[serial].done(), self._new))
        again = [serial for serial, run in self._again.items() if run.done()]
        found = {n: (self._new if n in new else self._again).pop(n).result() for n in again + new}
        if found:
            await self._record(self._after(old, found, again))
        return bool(self._new or self._again) or len(new) == JOBS_A_ROUND

    def _begin(self, old: Announcements, tasks: asyncio.TaskGroup) -> None:
        """Runs outlast a round, so that one that hangs holds up neither others nor the news."""
        state = self._replica.state
        # The log may have taken an earlier note of this round, whose outcome was unknown.
        follows = next(iter(self._new), old.last + 1) == old.last + 1
        if (state.ledger.epoch, old.round) != self._as_of or not follows:
            self._new, self._again, self._as_of = {}, {}, (state.ledger.epoch, old.round)
        if not self._again and timeouts.now_s() >= self._retry_s:
            for serial in islice(serial_runs.in_turn(old.failed_runs, self._retried), JOBS_A_ROUND):
                self._again[serial] = tasks.create_task(self._tell_again(serial))
                self._retried = serial
        last = min(last_serial(state), old.last + JOBS_A_ROUND)
        for serial in range(old.last + len(self._new) + 1, last + 1):
            self._new[serial] = tasks.create_task(self._tell_of(serial))

    def _after(
        self, old: Announcements, found: Mapping[int, _Outcome], again: Sequence[int]
    ) -> Announcements:
        troubles = {serial: it.trouble for serial, it in found.items() if it.trouble}
        if troubles and (troubles.keys() >= set(again) if again else not old.failed):
            self._retry_s = timeouts.now_s() + timeouts.ANNOUNCE_AGAIN_S
        waiting = serial_runs.without(old.failed_runs, again)
        failed = serial_runs.joined([*waiting, *((n, n) for n in troubles)], MOST_FAILED_RUNS)
        return replace(
            old,
            last=max(old.last, *found),
            failed=failed,
            trouble=next(reversed(troubles.values()), old.trouble) if failed else "",
            lost=old.lost + sum(it.is_lost for it in found.values()),
            finished_s=max(old.finished_s, *(it.finished_s for it in found.values())),
        )

    async def _tell_again(self, serial: int) -> _Outcome:
        async with self._retries:
            return await self._tell_of(serial)

    async def _tell_of(self, serial: int) -> _Outcome:
        async with self._runs:
            if not self._leads:
                return _Outcome("the leader changed")
            try:
                job = await recall.record(self._replica.history, serial)
                if not isinstance(job, Job):
                    return _Outcome(is_lost=job is None)
                return _Outcome(await self._run_for(job), finished_s=job.finished_uptime_s)
            except Exception as error:  # whatever is wrong with one record, the replica goes on
                logger.warning("Cannot tell of record %d of the history: %s.", serial, error)
                return _Outcome(f"record {serial:,} of the history cannot be read")

    async def _run_for(self, job: Job) -> str:
        record = json.encode(await with_its_set(self._replica, job)).decode() + "\n"
        code, output = await run_program(self._command, timeouts.ANNOUNCE_S, record)
        if code == 0:
            return ""
        logger.warning("The finished_job_command failed for job %s: %s", job.id, output)
        return f"for job {job.id} " + (output if code is None else f"it exited with code {code}")

    async def _record(self, new: Announcements) -> None:
        """It insists, or a store that is full would have the same jobs told again and again."""
        self._as_of = self._as_of[0], new.round + 1
        while self._leads and self._replica.state.ledger.announcements.round == new.round:
            try:
                await self._replica.write(Announced(replace(new, round=new.round + 1)))
            except Refused:
                await asyncio.sleep(timeouts.ANNOUNCE_ROUND_S)
