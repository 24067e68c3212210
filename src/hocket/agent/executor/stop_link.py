"""The agent's side of `shim.stop_orders`: orders go to one shim, and its reports to the core."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from hocket.agent.core.events import (
    Event,
    TaskAnswered,
    TaskAtLimit,
    TaskHeld,
    TaskId,
    TaskObjects,
    TaskTimes,
    TaskTookLimit,
    TaskWarns,
)
from hocket.agent.executor.fitting import fit_fields
from hocket.agent.executor.overdue import Deadline
from hocket.agent.executor.shims import ShimHandle
from hocket.agent.executor.steps import exchange_stop_orders
from hocket.agent.shim.orders import Json
from hocket.agent.shim.stop_orders import Report
from hocket.agent.timeouts import STEP_TEND_S
from hocket.model.api import Problem
from hocket.model.messages import TaskStatus
from hocket.site.containment import contained

log = logging.getLogger(__name__)


class StopLink:
    def __init__(self) -> None:
        self._wanted: Json = {}  # what this agent has ordered, of a `stop_orders.Wanted`
        self._is_due = asyncio.Event()
        self.is_saving = False
        self.deadline = Deadline()
        self._at_limit_s = math.inf  # since when the shim has waited for word of the scheduler

    def exchange(self, **wanted: object) -> None:
        """Has these orders sent soon, and the shim's report fetched."""
        self._wanted |= wanted
        self._is_due.set()

    def note_contact(self, pinged_s: float) -> None:
        """Orders that were given before that ping have come before its answer."""
        if pinged_s >= self._at_limit_s and "has_heard" not in self._wanted:
            self.exchange(has_heard=True)

    async def run(
        self,
        name: TaskId,
        shim: ShimHandle,
        tell: Callable[[Event], None],
        audited: Callable[[], Awaitable[None]],
    ) -> NoReturn:
        while True:
            with contained("exchange orders with a shim"):
                await self._keep_exchanging(name, shim, tell, audited)
            await asyncio.sleep(STEP_TEND_S)
            self._is_due.set()

    async def _keep_exchanging(
        self,
        name: TaskId,
        shim: ShimHandle,
        tell: Callable[[Event], None],
        audited: Callable[[], Awaitable[None]],
    ) -> NoReturn:
        last = Report()
        while True:
            await self._is_due.wait()
            self._is_due.clear()
            wanted: Json = self._wanted | {"serial": time.monotonic_ns()}
            await audited()
            answer = await exchange_stop_orders(shim, name.job, wanted)
            if not isinstance(answer, Problem):
                report = Report(**fit_fields(answer, TaskStatus))
                self.deadline.hear_shim(report.needs_s, report.limit_version or 0)
                if report.limit_version or "limit" in wanted:
                    tell(TaskTookLimit(name, report.limit_version or wanted["limit"][0]))
            elif answer.code in ("unavailable", "unknown"):
                await asyncio.sleep(STEP_TEND_S)
                self._is_due.set()
                continue
            else:
                why = "its shim takes no orders to stop; it can be moved from its next attempt on"
                report = Report(answered=wanted.get("stop", 0), declined=why, objection=why)
            if report.answered != last.answered:
                what = f"declines it: {report.declined}" if report.declined else "has prepared"
                log.info("Stop %d of %s is proposed, and it %s.", report.answered, name, what)
            times = TaskTimes(name, report.save_stall_s, report.expected_run_s, report.saved_run_s)
            if times != TaskTimes(name, last.save_stall_s, last.expected_run_s, last.saved_run_s):
                tell(times)
            if report.warning is not None and report.warning != last.warning:
                tell(TaskWarns(name, report.warning))
            if report.is_at_limit and not last.is_at_limit:
                self._at_limit_s = time.monotonic()
                tell(TaskAtLimit(name))
            last, self.is_saving = report, report.is_saving
            if report.objection is not None:
                tell(TaskObjects(name, report.objection))
            if report.answered:
                tell(TaskAnswered(name, report.answered, report.declined))
            if report.is_held:
                tell(TaskHeld(name))
