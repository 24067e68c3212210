"""How a replica drives its planner: its `Feed` goes in, and decisions come out to the log.

The planner assumes that its decisions take effect. A *round* of planning begins only when the last
one's are in the log, with the views that confirm or undo them. So a planner that dies leaves none
pending. A new epoch or a changed setting raises the state's *generation*: decisions that are still
on their way are then ignored, so a planner that has made any is replaced, and briefed.

A follower's planner has the same feed, but decides nothing. So an election does not outdate it, and
it places jobs as soon as its replica leads.

The planner runs in another process, where `planner_host` calls its `decide`. All of its times are
uptimes, so no wall clock can mislead it.

Best-fit stands in, in that same process, for a planner that keeps dying or is slow to load. An
ordinary load is waited for, so that where a job goes does not depend on who won a race. A load that
has to compile is never waited for.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from itertools import accumulate, chain, islice, takewhile

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.model.planning import (
    AND,
    WHOLE_QUEUE,
    Decision,
    Fact,
    Forecast,
    JobMeasured,
    JobQuiet,
    JobView,
    PlannerAnswer,
    Replan,
    SiteView,
    Start,
    Waiting,
)
from hocket.scheduler import timeouts
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.state.commands import Decided, Result
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.planning import early_briefing
from hocket.scheduler.planning.columns import in_columns, size_of
from hocket.scheduler.planning.explanations import Explanations
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.planner_process import PlannerFailed, PlannerReply, Round
from hocket.scheduler.planning.set_aside import SetAside
from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.telemetry.flows import MEASURED_A_ROUND, MeasuredFlows
from hocket.scheduler.timeouts import (
    BEST_FIT_S,
    FACTS_FRESH_S,
    FOLLOWING_S,
    LOADING_BORNE_S,
    PLANNER_TICK_S,
    RETRY_S,
)
from hocket.scheduler.turns import next_slice
from hocket.site.containment import contained

logger = logging.getLogger(__name__)

CALLS_A_ROUND = 4  # while it starts jobs, so that it works while its decisions go into the log
FACTS_A_ROUND = 2_000
MOST_FACTS_AHEAD = 5_000  # about a quarter of a second of the planner's
SHORTEST_SLICE = 250  # records in one turn of the event loop
LONGEST_USUAL_SLICE = 1_000  # while jobs can start, and people wait for their answers
LONGEST_SLICE = 15_000  # between slices the leader appends to the log, and so stays one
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
        thread_s: Callable[[], float] = float,
    ) -> None:
        self._thread_s = thread_s
        self._exchange = play
        self._log_follower = log_follower
        self._leadership = leadership
        self._proposals = proposals
        self._flows = flows
        self._epoch, self._elections = log_follower.state.ledger.epoch, 0
        self._briefed: tuple[int, int] | None = None  # for which `_settings`
        self._deciding_in: int | None = None  # the epoch, once the planner has taken over
        self._feed = Feed(State())
        self._early: early_briefing.EarlyBriefing | None = None
        self._tick_s = -math.inf  # when it is to decide even with no news
        self._failed_s: deque[float] = deque([-math.inf] * FAILURES_BORNE, FAILURES_BORNE)
        self._aside = SetAside()
        self.plainly = False
        self.is_briefing = False
        self._is_loading, self._has_compiled = True, False
        self._answered_s = -math.inf
        self._awaited_s = math.inf  # since when a job may have waited only for that
        self._measured: dict[str, tuple[Measurement, Report | None] | None] = {}  # none: quiet
        self._takeovers, self._taken_over_s = 0, -math.inf
        self._explanations = Explanations()
        self._wake = asyncio.Event()

    def changed(self, changes: Changes | None) -> None:
        epoch = self._log_follower.state.ledger.epoch
        self._epoch, self._elections = epoch, self._elections + (epoch != self._epoch)
        if self._early:
            self._early.note(changes, self._log_follower.position, self._settings())
        if changes is None or not self._is_briefed():
            self._briefed = None
            self._note_waiting()
        else:
            self._feed.note(changes)
        if self._leadership.leading or not self._briefed:
            self._wake.set()

    async def begin_early(self, position: int, sealed_chunks: Sequence[bytes]) -> None:
        """For a snapshot that is about to be loaded, if it is this replica's first state."""
        self.drop_early()
        is_large = sum(map(len, sealed_chunks)) >= early_briefing.LEAST_BYTES
        if is_large and sealed_chunks and not self._log_follower.position:
            await (early := early_briefing.EarlyBriefing(position)).start(sealed_chunks)
            self._early = early
            self._wake.set()

    def drop_early(self) -> None:
        if self._early:
            self._early.drop()
            self._early = None

    @property
    def takeover(self) -> tuple[int, int] | None:
        """Names the planner that decides here. A new one has yet to see the running jobs' loops."""
        return (self._epoch, self._takeovers) if self._is_current() else None

    def measured(self, job: Job, measurement: Measurement, means: Report | None) -> None:
        if self._is_current():
            self._measured[job.id] = measurement, means

    def fell_quiet(self, jobs: Sequence[str]) -> None:
        self._measured.update(dict.fromkeys(jobs))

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
                jobs, now_s = self._log_follower.state.jobs, timeouts.now_s()
                if failure.job and self._aside.add(failure.job, jobs, now_s):
                    logger.error("Setting job %s aside. Please report this bug.", failure.job)
                else:
                    self._failed_s.append(now_s)
                await asyncio.sleep(PLANNER_TICK_S)

    async def _serve(self) -> None:
        await self._play(Round())
        while True:
            plainly = self._keeps_failing() or self._loads_slowly()
            if self._aside.expire(timeouts.now_s()):
                self._briefed = None
            if self._is_briefed() and self.plainly == plainly:
                await (self._plan() if self._is_current() else self._follow())
                continue
            self._briefed, self._measured, self.plainly = None, {}, False
            if self._early and not (plainly or self._is_loading):
                await self._brief_early(self._early)
            elif self._may_brief(plainly):
                self.is_briefing = True
                try:
                    await self._brief(plainly)
                finally:
                    self.is_briefing = False
            elif self._is_loading:
                await asyncio.sleep(RETRY_S)
                await self._play(Round())
            else:
                await timeouts.wait(self._wake, PLANNER_TICK_S)

    async def _play(self, round_: Round) -> PlannerReply:
        reply = await self._exchange(round_)
        self._is_loading, self._answered_s = reply.is_loading, timeouts.now_s()
        self._has_compiled = reply.has_compiled
        return reply

    def _settings(self) -> tuple[int, int]:
        """It changes whenever the state does in a way that no view tells."""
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

        Something may crash the planner each time, and that must not stop the whole cluster.
        """
        return self._failed_s[0] > timeouts.now_s() - BEST_FIT_S

    def _note_waiting(self) -> None:
        state = self._log_follower.state
        if self._is_loading and state.by_state["queued"] and state.counters.free_slots:
            self._awaited_s = min(self._awaited_s, timeouts.now_s())

    def _loads_slowly(self) -> bool:
        borne_s = 0.0 if self._has_compiled else LOADING_BORNE_S
        return self._is_loading and self._awaited_s <= timeouts.now_s() - borne_s

    async def _brief_early(self, early: early_briefing.EarlyBriefing) -> None:
        began_s = timeouts.now_s()
        try:
            async for round_ in early.rounds():
                follows = not (round_.cluster or self._leadership.leading)
                await self._play(replace(round_, follows=follows, aside=self._aside.jobs))
            took_s = timeouts.now_s() - began_s
            if feed := await early.feed():
                self._briefed, self._deciding_in, self._feed = early.settings, None, feed
                logger.info("Briefed the planner in %.1f s, beside the loading.", took_s)
        finally:
            early.drop()
            self._early = None if self._early is early else self._early

    async def _brief(self, plainly: bool) -> None:
        self.drop_early()
        state, began_s = self._log_follower.state, timeouts.now_s()
        self._briefed, self._deciding_in, self._feed = self._settings(), None, Feed(state)
        facts = chain(in_columns(self._feed.take(state)), _measured(self._flows.take_all))
        self.plainly = plainly
        if plainly and self._keeps_failing():
            logger.error("Placing jobs by best-fit for a while, because the planner keeps failing.")
        elif plainly:
            logger.warning("Placing jobs by best-fit until the planner has loaded or compiled.")
        round_ = Round(cluster=state.ledger.cluster, plainly=self.plainly, aside=self._aside.jobs)
        while (round_.cluster or round_.facts) and self._is_briefed():
            playing = asyncio.create_task(self._play(round_))
            try:
                some = await self._next_round_of(facts, playing)
                await playing
            finally:
                playing.cancel()
            round_ = Round(facts=some, follows=not self._leadership.leading)
        if (took_s := timeouts.now_s() - began_s) > PLANNER_TICK_S:
            logger.info("Briefed the planner in %.1f s.", took_s)

    async def _follow(self) -> None:
        """Tells the planner what the log has changed. On a leader, it then takes over."""
        state, leading = self._log_follower.state, self._leadership.leading
        if leading:
            self._deciding_in, self._tick_s = state.ledger.epoch, -math.inf
            self._takeovers, self._taken_over_s = self._takeovers + 1, timeouts.now_s()
            await self._tell(self._with_flows_due(self._feed.take_over(state)))
            return
        await self._tell(self._with_flows_due(self._feed.take(state)))
        await self._tell(iter(_measured(self._flows.take_news)))
        if timeouts.now_s() > self._answered_s + PLANNER_TICK_S:
            # So that it follows the calendar, and is replaced in good time if it is dead or hung.
            clock = SiteView(uptime_s=state.ledger.uptime_s)
            await self._play(Round(facts=[clock] * bool(state.ledger.calendar), follows=True))
        if not self._leadership.leading:
            await timeouts.wait(self._wake, FOLLOWING_S)

    def _with_flows_due(self, facts: Iterator[Fact | None]) -> Iterator[Fact | None]:
        """A follower adopts a job afresh whenever its plan changes."""
        for fact in facts:
            if isinstance(fact, JobView) and fact.placed:
                with contained("tell the planner of flows"):
                    self._flows.tell_again(fact.job)
            yield fact

    async def _tell(self, facts: Iterator[Fact | None]) -> None:
        while self._is_briefed() and (some := await self._next_round_of(facts)):
            await self._play(Round(facts=some, follows=not self._leadership.leading))

    async def _next_round_of(
        self, facts: Iterator[Fact | None], playing: asyncio.Future[PlannerReply] | None = None
    ) -> list[Fact]:
        """Nothing starts until a leader's planner is told, so that gets half of a busy thread.

        Each round takes several turns of the event loop, and those are slow while agents return.
        So it goes on adding to the next round while the last is `playing`.
        """
        some, size, steps = list[Fact](), 0, SHORTEST_SLICE
        leading = self._leadership.leading
        for fact in facts:
            if fact:
                some.append(fact)
                size += size_of(fact)
            if not (steps := steps - 1):
                rested_s = self._thread_s()
                await next_slice()
                leading = self._leadership.leading
                earned = int((self._thread_s() - rested_s) / timeouts.A_VIEW_S) if leading else 0
                most = LONGEST_SLICE if self._is_catching_up() else LONGEST_USUAL_SLICE
                steps = min(max(earned, SHORTEST_SLICE), most)
            if size >= FACTS_A_ROUND and (
                size >= MOST_FACTS_AHEAD or not (leading and playing) or playing.done()
            ):
                break
        return some

    def _is_catching_up(self) -> bool:
        """After an outage every server changes twice, and nothing starts until that is told."""
        is_new = timeouts.now_s() < self._taken_over_s + timeouts.NEW_PLANNER_S
        return self._deciding_in is None or is_new

    async def _plan(self) -> None:
        """Holds a round if there is news or a tick is due, and then answers a `why` question."""
        state = self._log_follower.state
        generation, seen = state.ledger.generation, state.ledger.position
        news = self._feed.take(state)
        while _is_full(facts := await self._next_round_of(news)) and self._is_current():
            await self._play(Round(facts=facts))
            self._tick_s = -math.inf
        if (facts or timeouts.now_s() >= self._tick_s) and self._is_current():
            flows = _measured(self._flows.take_news)
            more_flows = len(flows) == MEASURED_A_ROUND  # without which it would misjudge loops
            facts += *flows, *(() if more_flows else self._take_measurements())
            has_more = more_flows or bool(self._measured)
            is_busy = await self._decide(facts, generation, seen) or has_more
            self._tick_s = timeouts.now_s() + (0.0 if is_busy else PLANNER_TICK_S)
        if self._is_current():
            await self._explanations.answer_one(self._ask_planner)
        until_s = min(self._tick_s, self._explanations.due_s)
        if not self._feed.is_behind and self._is_current() and timeouts.now_s() < until_s:
            await timeouts.wait(self._wake, until_s - timeouts.now_s())

    async def _decide(self, facts: list[Fact], generation: int, seen: int) -> bool:
        """Returns once the decisions are in the log, and says whether the planner is still busy."""
        results: list[Awaitable[Result]] = []
        stale_s = timeouts.now_s() + FACTS_FRESH_S
        try:
            for _ in range(CALLS_A_ROUND):
                was_loading = self._is_loading
                outcome = await self._play(Round(None, facts, self._leadership.uptime_s))
                self._feed.decided(outcome.decisions)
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
        return outcome.busy

    async def _ask_planner(self, job: str) -> PlannerAnswer:
        backlogs = arrays.backlogs(self._log_follower.state) if job == WHOLE_QUEUE else {}
        explanation = (await self._play(Round(explain=job, backlogs=backlogs))).explanation
        return _with_dates(explanation, self._log_follower.state.ledger)

    def _take_measurements(self) -> list[Fact]:
        """Facts for the loops that jobs have run under their present plans.

        Older ones would mislead. A new leader hears of every job at once, so it takes only a few.
        """
        names = list(islice(self._measured, MEASURED_A_ROUND))
        measured = {name: self._measured.pop(name) for name in names}
        jobs, origin_s = self._log_follower.state.jobs, self._log_follower.state.ledger.origin_s
        facts: list[Fact] = []
        for name, seen in measured.items():
            if seen is None:
                facts.append(JobQuiet(name))
            elif name in jobs and jobs[name].version == (one := seen[0]).version:
                facts.append(JobMeasured(name, one.report, _first_loop_s(one) - origin_s, seen[1]))
        return facts

    def _propose(
        self, generation: int, seen: int, outcome: PlannerReply, was_loading: bool
    ) -> list[Awaitable[Result]]:
        propose, decisions = self._proposals.propose, outcome.decisions
        last = 0 if outcome.busy or self.plainly else len(decisions)
        return [
            propose(Decided(generation, _bounded(decision), seen, was_loading, n == last), None)
            for n, decision in enumerate(decisions if self._is_current() else (), 1)
        ]


def _is_full(facts: list[Fact]) -> bool:
    return sum(map(size_of, facts)) >= FACTS_A_ROUND


def _measured(take: Callable[[], Sequence[Fact]]) -> Sequence[Fact]:
    with contained("tell the planner of flows"):
        return take()
    return ()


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
