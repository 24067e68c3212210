"""The real state machine and planner on simulated time, with jobs that behave badly."""

import math
from collections.abc import Callable
from itertools import count
from typing import NamedTuple

from hocket.model.api import Acknowledgement
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Launch, Status, TaskStatus
from hocket.model.planning import Decision, Policy, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.pools import planner_for
from tests.scheduler.core import calendar_look
from tests.scheduler.invariants import loaded

START_S = 1_800_000_000.0
TICK_S = 60.0
HOUR_S, DAY_S = 3600.0, 86_400.0

_End = tuple[float, Exit]


class Conduct(NamedTuple):
    """What a job does, whatever it has declared."""

    run_s: float
    stubborn: bool = False  # it ignores its warning signal, and never saves
    uneven: bool = False  # its first task ends at once
    loops: bool = False  # so it keeps its servers if it fails


class Site:
    def __init__(self, cluster: Cluster, policy: Policy = "hocket") -> None:
        self.policy: Policy = policy  # of the next leader
        self.stands_in = False  # likewise: best-fit does, as for a planner that keeps dying
        self.state, self.now_s, self._epoch = State(), START_S, 1
        self.before_commit: Callable[[Decision], object] = lambda decision: None
        self.after_round: Callable[[], object] = lambda: None
        self.started_s: dict[str, float] = {}  # by job, its first start
        self.has_true_clock = False  # which the calendar needs
        self.silent: set[int] = set()
        self._conducts: dict[str, Conduct] = {}
        self._ends: dict[tuple[int, str, int], _End] = {}  # by server, job and attempt
        self._limits: dict[tuple[int, str, int], tuple[float, int]] = {}  # its start, and version
        self._feed, self._has_news = Feed(self.state), False
        self._to_report = set(range(cluster.servers))
        self._keys, self._generation = count(), -1
        self.do(commands.Bootstrap(cluster))
        self.settle()

    def do(self, *some: commands.Command) -> commands.Result:
        proposals = tuple(commands.Proposal(1, command) for command in some)
        position = self.state.ledger.position + 1
        date_s = self.now_s + DAY_S * (position % 7 - 3) * (not self.has_true_clock)
        entry = commands.Entry(self._epoch, position, 0, date_s, proposals, self.now_s)
        changes = apply(self.state, entry)
        self._feed.note(changes)
        self._has_news |= bool(some or changes.replaced or changes.replaced_servers)
        self._to_report |= changes.servers
        return changes.results.get(1)

    def submit(self, spec: JobSpec, conduct: Conduct, user: str = "alice") -> str:
        answer = self.offer(spec, conduct, user)
        assert isinstance(answer, Acknowledgement), answer
        return answer.job

    def offer(self, spec: JobSpec, conduct: Conduct, user: str = "alice") -> commands.Result:
        answer = self.do(commands.Submit(user, f"key{next(self._keys)}", spec))
        if isinstance(answer, Acknowledgement):
            self._conducts[answer.job] = conduct
        return answer

    def elect(self) -> None:
        """A new leader, which knows only what is stored."""
        self.state, self._epoch = loaded(snapshot.encode(self.state)), self._epoch + 1
        self.do()

    def blink(self, server: int) -> None:
        """Its agent loses its connection, and is back before the planner's next round."""
        self.do(commands.Detached(0, (server,)))
        self._to_report.add(server)

    def silence(self, server: int) -> None:
        self.silent.add(server)
        self.blink(server)

    def hear(self, server: int) -> None:
        self.silent.discard(server)
        self._to_report.add(server)

    def end_task(self, server: int, job: str, exit_: Exit) -> None:
        self._ends[server, job, self.state.jobs[job].attempt] = self.now_s, exit_
        self._to_report.add(server)

    def first(self, pool: str | None = None) -> tuple[str, float | None] | None:
        """The job that `why` calls first in a pool, and its latest start."""
        named, queued = self.state.ledger.cluster.pool, self.state.by_state["queued"].values()
        own = (job.id for job in queued if named(job.spec.pool) == named(pool))
        whys = ((job, self.planner.explain(job)) for job in own)
        firsts = [
            (j, why.latest_start_s) for j, why in whys if isinstance(why, Waiting) and why.first
        ]
        assert len(firsts) <= 1
        return firsts[0] if firsts else None

    def run(self, seconds: float, until: Callable[[], object] = lambda: False) -> None:
        end_s = self.now_s + seconds
        self.settle()
        while self.now_s < end_s and not until():
            ends_s = (at_s for at_s, _ in self._ends.values() if at_s > self.now_s)
            self.now_s = min(end_s, self.now_s + TICK_S, *ends_s)
            self._to_report |= {key[0] for key, end in self._ends.items() if end[0] <= self.now_s}
            watchdog = Watchdog()
            watchdog.overdue(self.state, (), 0.0)
            self.do(*watchdog.overdue(self.state, (), 1.0), *calendar_look.due(self.state))
            self.settle()

    def settle(self) -> None:
        """Rounds of planning, as a leader holds them, until nothing more happens."""
        for _ in range(1000):
            while self._to_report:
                self._report(self._to_report.pop())
            self._tell_planner()
            for decision in self.planner.decide(self.now_s):
                self.before_commit(decision)
                self.do(commands.Decided(self._generation, decision))
                self._feed.decided([decision])
            self.after_round()
            if self.is_at_rest:
                return
        raise AssertionError("the planner never comes to rest")

    @property
    def is_at_rest(self) -> bool:
        return not (self._has_news or self._to_report or self.planner.busy)

    def _tell_planner(self) -> None:
        state = self.state
        take, self._has_news = self._feed.take, False
        if self._generation != state.ledger.generation:
            self._generation, self._feed = state.ledger.generation, Feed(state)
            self.planner, take = self._new_planner(), self._feed.take_over
        for fact in filter(None, take(state)):
            self.planner.tell(fact)

    def _new_planner(self):
        return planner_for(self.policy, self.state.ledger.cluster, self.stands_in)

    def _report(self, server: int) -> None:
        if server in self.silent:
            return
        tasks = []
        for launch in desired(self.state, server).launches:
            key = server, launch.job, launch.attempt
            self.started_s.setdefault(launch.job, self.now_s)
            end = self._ends.setdefault(key, self._by_itself(launch))
            began_s, version = self._limits.setdefault(key, (self.now_s, launch.limit_version))
            if version < launch.limit_version:
                self._limits[key], (at_s, how) = (
                    (began_s, launch.limit_version),
                    self._by_itself(launch),
                )
                self._ends[key] = end = at_s + began_s - self.now_s, how
            if launch.stop:
                self._ends[key] = end = min(end, self._when_told(launch), key=lambda each: each[0])
            is_gone = end[0] <= self.now_s
            exit_ = self._ends.pop(key)[1] if is_gone else None
            news = {"answered_stop": launch.proposed_stop, "looped": self._conduct(launch).loops}
            tasks.append(TaskStatus(*key[1:], exit_, **news))
        self.do(commands.Reported(server, 0, Status("boot", "", "host", 9000, tuple(tasks))))

    def _conduct(self, launch: Launch) -> Conduct:
        return self._conducts[launch.job.partition("_")[0]]

    def _by_itself(self, launch: Launch) -> _End:
        spec, conduct = launch.spec, self._conduct(launch)
        run_s = 1.0 if conduct.uneven and launch.node_rank == 0 else conduct.run_s
        if run_s <= (limit_s := spec.time_limit_s or math.inf):
            return self.now_s + run_s, Exit("exited", 0)
        overtime_s = conduct.stubborn * (spec.time_to_save_s if spec.stoppable else spec.grace_s)
        return self.now_s + limit_s + overtime_s, Exit("time_limit")

    def _when_told(self, launch: Launch) -> _End:
        spec, stubborn = launch.spec, self._conduct(launch).stubborn
        if not launch.save:
            return self.now_s + stubborn * spec.grace_s, Exit("exited", 143)
        if stubborn:
            return self.now_s + spec.time_to_save_s, Exit("exited", 137, save="too_late")
        saved = Exit("exited", 0, save="in_time", checkpoint_changed=True)
        return self.now_s + min(30.0, spec.time_to_save_s), saved
