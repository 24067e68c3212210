"""Measures one job that spans servers: how much it sends, when, and if possible to whom.

Such a job shares its servers only with CPU jobs, so whatever else this server sends to the others
is taken to be the job's. Nothing needs to be known about its processes. Its flows come from its
sockets if those carry its bytes, and otherwise from its own report, if it makes one.
"""

import asyncio
import heapq
import math
import time
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import NoReturn

from hocket.agent.network.counters import Counters, TcpConnection, TcpCounters
from hocket.agent.network.outflows import LEAST_BYTES, Flow, Key, Window, is_news, outflows, since
from hocket.agent.network.paths import SpineFinder
from hocket.agent.network.reports import TrafficReports
from hocket.agent.network.rhythm import Rhythm
from hocket.agent.telemetry.loops import Progress
from hocket.model.job import Outflows, Report

FIRST_LOOK_S, IDLE_LOOK_S, SETTLED_LOOK_S = 1.0, 2.0, 10.0
SAMPLES_A_LOOP = 40
FASTEST_SAMPLE_S, SLOWEST_SAMPLE_S = 0.02, 0.05
IDLE_SAMPLE_S = 0.25
COUNTERS_SAMPLED = 2
# A shim finds the loop later than the counters do. They may take a layer for it, and the planner
# would keep that short burst as the fastest ever seen.
TAP_AWAITED_S, TAP_AWAITED_LOOPS = 60.0, 16
# A rate over few bursts is far off. That is better than none, but not than an earlier agent's.
RESUMED_LOOPS, RESUMED_S, LONGEST_RESUMED_S = 32, 60.0, 300.0  # the second, if no loop is known

Counts = Mapping[Hashable, float]


class Meter:
    def __init__(
        self,
        server: int,
        reports: TrafficReports,
        counters: Sequence[Counters],
        spines: SpineFinder,
        is_resumed: bool = False,
    ) -> None:
        """Of several kinds of `counters`, the one that has counted the most is used.

        The measuring `is_resumed` if an earlier agent may have told of this job's flows.
        """
        self.gate_loop_s: float | None = None  # as its gate last showed it
        self._is_resumed = is_resumed
        self.outflows: Outflows | None = None  # replaced only when it has changed enough to report
        self.wants_rhythm = True  # until the job proves to have a gate
        self.bytes_a_second = 0.0  # of late
        self.reports = reports
        self._server, self._counters, self._spines = server, counters, spines
        self._before: dict[Counters, Counts] = {}
        self._reported = Window[int](time.monotonic(), {})
        self._connections = Window[Hashable](time.monotonic(), {})
        self._rhythm = Rhythm(time.monotonic())
        self._sampled: dict[tuple[Counters, Hashable], int] = {}  # with their latest counts
        self._withheld_loops, self._awaits_tap_s = 0, math.inf
        self._scale = 1.0
        self._sent_bytes = 0.0
        self._paced = time.monotonic(), 0.0  # when that rate was worked out, and the bytes by then

    async def run(self) -> None:
        self._before = {kind: await kind.survey() for kind in self._counters}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_looking())
            tasks.create_task(self._keep_sampling())

    def report(self) -> tuple[Report, float] | None:
        """The loops since the last report, and the Unix time when the last one's burst began."""
        if not (self.wants_rhythm and (seen := self._rhythm.report(self._scale))):
            return None
        report, began_s = seen
        if self.reports.tapped_bytes() and not self._bypasses_taps():
            self._withheld_loops += report.loops
            self._awaits_tap_s = min(self._awaits_tap_s, time.monotonic() + TAP_AWAITED_S)
            if self._withheld_loops < TAP_AWAITED_LOOPS or time.monotonic() < self._awaits_tap_s:
                return None
        return report, began_s + time.time() - time.monotonic()

    def progress(self) -> Progress:
        """The job's progress as its traffic shows it.

        A trickle, such as heartbeats, does not count.
        """
        token = int(self._sent_bytes // LEAST_BYTES)
        return Progress(token, is_habit=self._rhythm.loop_s is not None)

    def _bypasses_taps(self) -> bool:
        """Whether most of the job's bytes go some other way, as with DeepEP."""
        tapped_bytes = self.reports.tapped_bytes()
        return tapped_bytes is not None and 2 * tapped_bytes < self._sent_bytes

    async def _keep_looking(self) -> NoReturn:
        pause_s = FIRST_LOOK_S
        while True:
            await asyncio.sleep(pause_s)
            known = self.outflows
            await self._look()
            longest_s = SETTLED_LOOK_S if known or self._sampled else IDLE_LOOK_S
            pause_s = min(2 * pause_s, longest_s) if self.outflows is known else FIRST_LOOK_S

    async def _look(self) -> None:
        counts = {kind: since(old, await kind.survey()) for kind, old in self._before.items()}
        totals = {kind: sum(each.values()) for kind, each in counts.items()}
        busiest = max(totals, key=totals.__getitem__, default=None)
        self._sent_bytes = max(totals.values(), default=0)
        if (span_s := time.monotonic() - self._paced[0]) >= SETTLED_LOOK_S / 2:
            new_bytes = self._sent_bytes - self._paced[1]
            self.bytes_a_second = new_bytes / span_s if new_bytes >= LEAST_BYTES else 0.0
            self._paced = time.monotonic(), self._sent_bytes
        if busiest and self._sent_bytes >= LEAST_BYTES:
            self._choose_samples(busiest, counts[busiest])
        told = self.reports.survey()
        told_rates = self._reported.rates(time.monotonic(), told)
        if self._bypasses_taps():
            told, told_rates = {}, {}
        if isinstance(busiest, TcpCounters) and 2 * self._sent_bytes >= sum(told.values()):
            if rates := self._connections.rates(time.monotonic(), counts[busiest]):
                self._note(await self._by_flow(rates), self._connections)
        elif told_rates:
            self._note({(to, -1): rate for to, rate in told_rates.items()}, self._reported)
        elif self.outflows and self.outflows.destinations and not told:
            self.outflows = Outflows(self._server, (), (), ())  # sockets showed only its start-up

    def _note(self, rates: Mapping[Flow, float], window: Window[Key]) -> None:
        loop_s = self.gate_loop_s or self._rhythm.loop_s
        least_s = min(RESUMED_LOOPS * loop_s, LONGEST_RESUMED_S) if loop_s else RESUMED_S
        if self._is_resumed and time.monotonic() - window.start_s < least_s:
            return
        seen = outflows(self._server, rates)
        if self.outflows is None or is_news(seen, self.outflows, closely=window.has_doubled):
            self.outflows = seen

    async def _by_flow(self, rates: Counts) -> dict[Flow, float]:
        by_ends = {key.ends: rate for key, rate in rates.items() if isinstance(key, TcpConnection)}
        by_flow: dict[Flow, float] = defaultdict(float)
        for ends, flow in (await self._spines.flows_of(by_ends)).items():
            by_flow[flow] += by_ends[ends]
        return by_flow

    def _choose_samples(self, kind: Counters, sent: Counts) -> None:
        """Chooses the few busiest counters to sample for all.

        They are kept while they stay busy.
        """
        amounts = {(kind, key): amount for key, amount in sent.items()}
        busiest = heapq.nlargest(COUNTERS_SAMPLED, amounts, key=amounts.__getitem__)

        def total(counters: Iterable[tuple[Counters, Hashable]]) -> float:
            return sum(amounts.get(counter, 0) for counter in counters)

        if 2 * total(self._sampled) < total(busiest):
            self._sampled = dict.fromkeys(busiest, -1)
            self._rhythm = Rhythm(time.monotonic())
        self._scale = total(amounts) / total(self._sampled)

    async def _keep_sampling(self) -> None:
        while self.wants_rhythm and self._counters:
            pause_s = max(FASTEST_SAMPLE_S, (self._rhythm.loop_s or 0) / SAMPLES_A_LOOP)
            await asyncio.sleep(min(pause_s, SLOWEST_SAMPLE_S) if self._sampled else IDLE_SAMPLE_S)
            sent_bytes = sum(self._sample(*counter) for counter in list(self._sampled))
            self._rhythm.sample(time.monotonic(), sent_bytes)

    def _sample(self, kind: Counters, key: Hashable) -> int:
        """The bytes since its last sample."""
        before = self._sampled[kind, key]
        try:
            now = kind.read(key)
        except (OSError, ValueError):
            del self._sampled[kind, key]
            return 0
        self._sampled[kind, key] = now
        return now - before if 0 <= before <= now else 0
