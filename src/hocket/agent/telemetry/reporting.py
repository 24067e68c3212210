"""When an agent reports its jobs' loops and flows. Every replica has to read every report.

Loops are reported with every fifth ping. They go with every ping only while the planner may act on
them at once: in a job's first loops under a plan, and for as long as it takes turns. Flows are
reported when they change, and to each new connection.
"""

import itertools
import math
import random
from collections.abc import Callable, Sequence
from typing import NamedTuple

from hocket.agent.core.events import TaskId
from hocket.model.messages import (
    FLOWS_REPEATED_S,
    MAX_LOOPS,
    PING_EVERY_S,
    PINGS_A_FULL_REPORT,
    Flows,
    Launch,
    Measurement,
)

EARLY_REPORTS = 30
# Of shorter loops, more might pass between full reports than one measurement holds.
SHORT_LOOP_MS = 1.5 * 1000 * PING_EVERY_S * PINGS_A_FULL_REPORT / MAX_LOOPS


class _Reported(NamedTuple):
    version: int = -1
    times: int = 0  # under that version of the plan
    loop_ms: float = 0.0


class Reporting:
    def __init__(self) -> None:
        self._pings = itertools.count(random.randrange(PINGS_A_FULL_REPORT))
        self._reported: dict[TaskId, _Reported] = {}
        self._flows: Sequence[Flows] = ()
        self._flows_s = -math.inf

    def connected(self) -> None:
        self._flows = ()

    def loops(
        self, launches: Sequence[Launch], measure: Callable[[TaskId], Measurement | None]
    ) -> tuple[Measurement, ...]:
        """The measurements to send with this ping."""
        is_full = next(self._pings) % PINGS_A_FULL_REPORT == 0
        known, self._reported, due = self._reported, {}, []
        for launch in launches:
            name = TaskId(launch.job, launch.attempt)
            last = self._reported[name] = known.get(name, _Reported())
            if (is_full or _is_watched(launch, last)) and (new := measure(name)):
                times = last.times + 1 if new.version == last.version else 1
                self._reported[name] = _Reported(new.version, times, new.report.loop_ms)
                due.append(new)
        return tuple(due)

    def flows(self, flows: Sequence[Flows], now_s: float) -> Sequence[Flows]:
        """The flows to send with this ping."""
        if flows == self._flows and now_s < self._flows_s + FLOWS_REPEATED_S:
            return ()
        self._flows, self._flows_s = flows, now_s
        return flows


def _is_watched(launch: Launch, last: _Reported) -> bool:
    """Whether to report its loops with every ping. No plan rests on a job within one server."""
    is_new = last.version != launch.version or last.times < EARLY_REPORTS
    is_timed = launch.plan.turns is not None
    return len(launch.peers) > 1 and (is_new or is_timed or last.loop_ms < SHORT_LOOP_MS)
