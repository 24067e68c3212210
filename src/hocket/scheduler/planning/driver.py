"""How a replica drives its planner: facts from the log go in, and decisions come out to the log.

The planner assumes that its decisions take effect, so each is either applied or answered by a fact
that undoes it. A new epoch or a changed setting raises the state's *generation*: decisions that are
still on their way are then ignored, so a planner that has made any is briefed anew. A *round* of
planning begins only when the last one's decisions are in the log, so a planner that dies leaves
none pending.

A follower's planner decides nothing, and is kept up to date (see `following`). So an election does
not outdate it, and it places jobs as soon as its replica leads.

The planner runs in another process, where `planner_host` calls its `decide`. All of its times are
uptimes, so no wall clock can mislead it.

Best-fit stands in, in that same process, for a planner that keeps dying or is slow to load. An
ordinary load is waited for, so that where a job goes does not depend on who won a race.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from itertools import accumulate, chain, takewhile

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.messages import Measurement
from hocket.model.planning import (
    AND,
    WHOLE_QUEUE,
    Decision,
    Fact,
    Forecast,
    JobAdopted,
    JobMeasured,
    PlannerAnswer,
    Replan,
    Start,
    Waiting,
)
from hocket.scheduler import timeouts
from hocket.scheduler.core.attempts.briefing import overdue_switches, standing_facts
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.state.commands import Decided, Result
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.job_facts import with_new_requests
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.planning.explanations import Explanations
from hocket.scheduler.planning.following import Untold
from hocket.scheduler.planning.pending import Pending
from hocket.scheduler.planning.planner_process import PlannerFailed, PlannerReply, Round
from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.scheduler.timeouts import (
    BEST_FIT_S,
    FACTS_FRESH_S,
    FOLLOWING_S,
    LOADING_BORNE_S,
    PLANNER_TICK_S,
    RETRY_S,
)
from hocket.site.containment import contained

logger = logging.getLogger(__name__)

CALLS_A_ROUND = 4  # while it starts jobs, so that it works while its decisions go into the log
FACTS_A_ROUND = 2_000
FACTS_A_SLICE = 250  # of a briefing; between slices the leader appends to the log, and so stays one
MOST_PIN_BYTES = 240_000  # so that a decision fits in an entry; further pairs are hashed
FAILURES_BORNE = 3  # within `BEST_FIT_S`; after these, jobs are placed by best-fit for that long


class Planning:
    def __init__(
        self,
        play: Callable[[Round], Awaitable[PlannerReply]],
        log_follower: LogFollower,
        leadership: Leadership,
        proposals: Proposals,
        flows: MeasuredFlows,
    ) -> None:
        self._exchange = play
        self._log_follower = log_follower
        self._leadership = leadership
        self._proposals = proposals
        self._flows = flows
        self._epoch, self._elections = log_follower.state.ledger.epoch, 0
        self._briefed: tuple[int, int] | None = None  # for which `_settings`
        self._deciding_in: int | None = None  # the epoch, once the planner has taken over
        self._untold = Untold()  # until then
        self._failed_s: deque[float] = deque([-math.inf] * FAILURES_BORNE, FAILURES_BORNE)
        self.plainly = False
        self._is_loading = True
        self._answered_s = -math.inf
        self._awaited_s = math.inf  # since when a job may have waited only for that
        self._facts = Pending()
        self._new_requests: list[str] = []
        self._measured: dict[str, Measurement] = {}
        self._explanations = Explanations()
        self._wake = asyncio.Event()

    def changed(self, changes: Changes | None) -> None:
        epoch = self._log_follower.state.ledger.epoch
        self._epoch, self._elections = epoch, self._elections + (epoch != self._epoch)
        if changes is None or not self._is_briefed():
            self._briefed = None
            self._note_waiting()
            self._wake.set()
        elif self._deciding_in is None:
            self._untold.note(changes)
            if self._leadership.leading:
                self._wake.set()
        elif changes.facts or changes.new_requests:
            self._facts.add(changes.facts)
            self._new_requests += changes.new_requests
            self._wake.set()

    def measured(self, job: Job, measurement: Measurement) -> None:
        if self._is_current():
            self._measured[job.id] = measurement

    async def explain(self, name: str) -> PlannerAnswer:
        job = self._log_follower.state.jobs.get(name.partition(AND)[0])
        if not (self._is_current() and (job or name == WHOLE_QUEUE)):
            return None
        self._wake.set()
        return await self._explanations.ask(job.user if job else WHOLE_QUEUE, name)

    async def run(self) -> None:
        while True:
            try:
                await self._serve()
            except PlannerFailed as failure:
                logger.error("Starting a new planner, because %s.", failure)
                self._briefed, self._is_loading, self._awaited_s = None, True, math.inf
                self._failed_s.append(timeouts.now_s())
                await asyncio.sleep(PLANNER_TICK_S)

    async def _serve(self) -> None:
        await self._play(Round())
        while True:
            plainly = self._keeps_failing() or self._loads_slowly()
            if self._is_briefed() and self.plainly == plainly:
                await (self._plan() if self._is_current() else self._follow())
                continue
            self._briefed, self._facts, self._measured, self.plainly = None, Pending(), {}, False
            if self._may_brief(plainly):
                await self._brief(plainly)
            elif self._is_loading:
                await asyncio.sleep(RETRY_S)
                await self._play(Round())
            else:
                await timeouts.wait(self._wake, PLANNER_TICK_S)

    async def _play(self, round_: Round) -> PlannerReply:
        reply = await self._exchange(round_)
        self._is_loading, self._answered_s = reply.is_loading, timeouts.now_s()
        return reply

    def _settings(self) -> tuple[int, int]:
        """It changes whenever the state does in a way that no fact tells."""
        ledger = self._log_follower.state.ledger
        return ledger.generation - self._elections, ledger.restored_s

    def _is_briefed(self) -> bool:
        epoch = self._log_follower.state.ledger.epoch
        leads_on = self._leadership.leading and self._deciding_in == epoch
        return self._briefed == self._settings() and (leads_on or self._deciding_in is None)

    def _is_current(self) -> bool:
        return self._deciding_in is not None and self._is_briefed()

    def _may_brief(self, plainly: bool) -> bool:
        """Only a leader needs a stand-in."""
        if plainly:
            return self._leadership.leading
        return not self._is_loading and bool(self._log_follower.state.servers)

    def _keeps_failing(self) -> bool:
        """Whether to fall back on best-fit.

        Some job may crash the planner each time, and that must not stop the whole cluster.
        """
        return self._failed_s[0] > timeouts.now_s() - BEST_FIT_S

    def _note_waiting(self) -> None:
        state = self._log_follower.state
        if self._is_loading and state.by_state["queued"] and state.counters.free_slots:
            self._awaited_s = min(self._awaited_s, timeouts.now_s())

    def _loads_slowly(self) -> bool:
        return self._is_loading and self._awaited_s <= timeouts.now_s() - LOADING_BORNE_S

    async def _brief(self, plainly: bool) -> None:
        state = self._log_follower.state
        self._briefed, self._deciding_in, self._untold = self._settings(), None, Untold()
        facts = chain(standing_facts(state), _measured(self._flows.take_all))
        self.plainly = plainly
        if plainly and self._keeps_failing():
            logger.error("Placing jobs by best-fit for a while, because the planner keeps failing.")
        elif plainly:
            logger.warning("Placing jobs by best-fit until the planner has loaded or compiled.")
        await self._play(Round(cluster=state.ledger.cluster, plainly=self.plainly))
        await self._tell(facts)

    async def _follow(self) -> None:
        """Tells the planner what the log has changed. On a leader, it then takes over."""
        state, leading = self._log_follower.state, self._leadership.leading
        facts = self._untold.take(state)
        if leading:
            self._deciding_in = state.ledger.epoch
            await self._tell(chain(self._noting_adoptions(facts), overdue_switches(state)))
            return
        await self._tell(self._noting_adoptions(facts))
        await self._tell(iter(_measured(self._flows.take_news)))
        if timeouts.now_s() > self._answered_s + PLANNER_TICK_S:
            await self._play(Round())  # so that one that is dead or hung is replaced in good time
        if not self._leadership.leading:
            await timeouts.wait(self._wake, FOLLOWING_S)

    def _noting_adoptions(self, facts: Iterator[Fact | None]) -> Iterator[Fact | None]:
        for fact in facts:
            if isinstance(fact, JobAdopted):
                with contained("tell the planner of flows"):
                    self._flows.note_told([fact])
            yield fact

    async def _tell(self, facts: Iterator[Fact | None]) -> None:
        while self._is_briefed() and (some := await _next_round_of(facts)):
            await self._play(Round(facts=some, follows=not self._leadership.leading))

    async def _plan(self) -> None:
        ledger = self._log_follower.state.ledger
        generation, seen = ledger.generation, ledger.position
        facts = [*self._facts.take(), *self._take_new_requests(), *_measured(self._flows.take_news)]
        facts += self._take_measurements()
        results: list[Awaitable[Result]] = []
        stale_s = timeouts.now_s() + FACTS_FRESH_S
        try:
            for _ in range(CALLS_A_ROUND):
                was_loading = self._is_loading
                outcome = await self._play(Round(None, facts, self._leadership.uptime_s))
                results += self._propose(generation, seen, outcome, was_loading)
                has_started = any(isinstance(each, Start) for each in outcome.decisions)
                is_fresh = self._is_current() and timeouts.now_s() < stale_s
                if not (outcome.busy and has_started and is_fresh):
                    break
                facts = []
        except PlannerFailed:
            await asyncio.gather(*results)
            raise
        if results:
            await results[-1]
        await self._explain_until(timeouts.now_s() + (0.0 if outcome.busy else PLANNER_TICK_S))

    async def _explain_until(self, tick_s: float) -> None:
        """Answers `why` questions until the next tick, or until there are new facts.

        A planner that is never idle still answers now and then.
        """
        while self._is_current():
            await self._explanations.answer_one(self._ask_planner)
            if self._facts or timeouts.now_s() >= tick_s:
                return
            due_s = self._explanations.due_s
            until_s = tick_s if due_s is None else min(due_s, tick_s)
            await timeouts.wait(self._wake, until_s - timeouts.now_s())
            if self._facts:
                return

    async def _ask_planner(self, job: str) -> PlannerAnswer:
        backlogs = arrays.backlogs(self._log_follower.state) if job == WHOLE_QUEUE else {}
        explanation = (await self._play(Round(explain=job, backlogs=backlogs))).explanation
        return _with_dates(explanation, self._log_follower.state.ledger)

    def _take_new_requests(self) -> list[Fact]:
        names, self._new_requests = self._new_requests, []
        return with_new_requests(self._log_follower.state, names)

    def _take_measurements(self) -> list[Fact]:
        """Facts for the loops that jobs have run under their present plans.

        Older ones would mislead.
        """
        measured, self._measured = self._measured, {}
        jobs, origin_s = self._log_follower.state.jobs, self._log_follower.state.ledger.origin_s
        return [
            JobMeasured(name, measurement.report, _first_loop_s(measurement) - origin_s)
            for name, measurement in measured.items()
            if name in jobs and jobs[name].version == measurement.version
        ]

    def _propose(
        self, generation: int, seen: int, outcome: PlannerReply, was_loading: bool
    ) -> list[Awaitable[Result]]:
        propose, decisions = self._proposals.propose, outcome.decisions
        last = 0 if outcome.busy or self.plainly else len(decisions)
        return [
            propose(Decided(generation, _bounded(decision), seen, was_loading, n == last), None)
            for n, decision in enumerate(decisions if self._is_current() else (), 1)
        ]


def _measured(take: Callable[[], Sequence[Fact]]) -> Sequence[Fact]:
    with contained("tell the planner of flows"):
        return take()
    return ()


async def _next_round_of(facts: Iterator[Fact | None]) -> list[Fact]:
    some: list[Fact] = []
    for steps, fact in enumerate(facts, 1):
        if fact:
            some.append(fact)
        if steps % FACTS_A_SLICE == 0:
            await asyncio.sleep(0)
        if len(some) == FACTS_A_ROUND:
            break
    return some


def _with_dates(explanation: PlannerAnswer, ledger: Ledger) -> PlannerAnswer:
    if isinstance(explanation, Forecast):
        return Forecast({job: ledger.date_of(at_s) for job, at_s in explanation.starts_s.items()})
    if not isinstance(explanation, Waiting):
        return explanation
    until_s, latest_s = explanation.until_s, explanation.latest_start_s
    return replace(
        explanation,
        until_s=until_s and ledger.date_of(until_s),
        latest_start_s=latest_s and ledger.date_of(latest_s),
    )


def _first_loop_s(measurement: Measurement) -> float:
    return measurement.last_burst_s - measurement.report.loops * measurement.report.loop_ms / 1000


def _bounded(decision: Decision) -> Decision:
    if not isinstance(decision, Start | Replan) or not (pins := decision.plan.pins):
        return decision
    if len(msgpack.encode(pins)) <= MOST_PIN_BYTES:
        return decision
    sizes = accumulate(len(msgpack.encode(pin)) for pin in pins)
    kept = sum(1 for _ in takewhile(MOST_PIN_BYTES.__ge__, sizes))
    return replace(decision, plan=replace(decision.plan, pins=pins[:kept]))
