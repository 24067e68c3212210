"""When an agent reports its jobs' loops and flows.

Loops are reported with every fifth ping. They go with every ping only while the planner may act on
them at once: in a job's first loops under a plan, and for as long as it takes turns. Most jobs are
within one server, and no plan rests on those, so after their first reports they go with every
fifteenth ping. Flows are reported when they change, and to each new connection. In case they were
lost they are repeated, ever more rarely, since every replica has to read them.
"""

import itertools
import math
import random
from collections.abc import Callable, Sequence
from typing import NamedTuple

from hocket.agent.core.events import TaskId
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import (
    FLOWS_REPEATED_S,
    FROM_AGENT,
    MAX_LOOPS,
    PING_EVERY_S,
    PINGS_A_FULL_REPORT,
    Flows,
    Launch,
    Measurement,
    Telemetry,
    Uses,
)
from hocket.site.containment import contained

EARLY_REPORTS = 30
EARLY_REPORTS_IN_ONE_SERVER = 3
PINGS_A_RARE_REPORT = 3 * PINGS_A_FULL_REPORT
# Of shorter loops, more might pass between full reports than one measurement holds.
SHORT_LOOP_MS = 1.5 * 1000 * PING_EVERY_S * PINGS_A_FULL_REPORT / MAX_LOOPS


class _Reported(NamedTuple):
    version: int = -1
    times: int = 0  # under that version of the plan
    loop_ms: float = 0.0


class Reporting:
    _launches: Sequence[Launch] = ()
    _repeat_s = FLOWS_REPEATED_S

    def __init__(self) -> None:
        self._pings = itertools.count(random.randrange(PINGS_A_RARE_REPORT))
        self._reported: dict[TaskId, _Reported] = {}
        self._flows: Sequence[Flows] = ()
        self._flows_s = -math.inf

    def connected(self) -> None:
        self._flows = ()

    def loops(
        self, launches: Sequence[Launch], measure: Callable[[TaskId], Measurement | None]
    ) -> tuple[Measurement, ...]:
        """The measurements to send with this ping."""
        ping = next(self._pings)
        if launches != self._launches:  # as when pods change, and replicas forget the flows
            self._repeat_s = FLOWS_REPEATED_S
        self._launches = launches
        known, self._reported, due = self._reported, {}, []
        for launch in launches:
            name = TaskId(launch.job, launch.attempt)
            last = self._reported[name] = known.get(name, _Reported())
            if ping % _pings_a_report(launch, last) == 0 and (new := measure(name)):
                times = last.times + 1 if new.version == last.version else 1
                self._reported[name] = _Reported(new.version, times, new.report.loop_ms)
                due.append(new if len(launch.peers) > 1 else new.without_single_loops())
        return tuple(due)

    def flows(self, flows: Sequence[Flows], now_s: float) -> Sequence[Flows]:
        """The flows to send with this ping."""
        if flows == self._flows and now_s < self._flows_s + self._repeat_s:
            return ()
        self._repeat_s = 2 * self._repeat_s if flows == self._flows else FLOWS_REPEATED_S
        self._flows, self._flows_s = flows, now_s
        return flows


def is_sendable(message: Telemetry | Flows | Uses) -> bool:
    """Whether a replica can read it. One that cannot would hang up on the whole server."""
    with contained("send a job's telemetry"):
        FROM_AGENT.decode(AGENT_PROTOCOL.encode(message))
        return True
    return False


def _pings_a_report(launch: Launch, last: _Reported) -> int:
    if len(launch.peers) == 1:
        is_new = last.times < EARLY_REPORTS_IN_ONE_SERVER
        return PINGS_A_FULL_REPORT if is_new else PINGS_A_RARE_REPORT
    is_new = last.version != launch.version or last.times < EARLY_REPORTS
    is_timed = launch.plan.turns is not None
    return 1 if is_new or is_timed or last.loop_ms < SHORT_LOOP_MS else PINGS_A_FULL_REPORT
