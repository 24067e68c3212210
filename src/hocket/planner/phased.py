"""Periodic-phase placement: the policy that Hocket runs."""

import math
from dataclasses import dataclass
from itertools import islice

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Report, Request
from hocket.model.plan import Plan
from hocket.model.planning import (
    Decision,
    Fact,
    JobAdopted,
    JobGone,
    JobMeasured,
    LinkChanged,
    Replan,
    Running,
    ServerChanged,
    Start,
    TimingSwitched,
    Waiting,
)
from hocket.planner import affinity
from hocket.planner.fabric import PINNED
from hocket.planner.lifetimes import Lifetimes
from hocket.planner.network import Network, Sender
from hocket.planner.placement import Candidate, Placer
from hocket.planner.planner import Job, Planner
from hocket.planner.prices import Prices
from hocket.planner.profiles import Learner
from hocket.planner.racks import Holes, estimate
from hocket.planner.ranks import Flows, flows_of
from hocket.planner.traffic import ALL_TO_ALL, GRID, RING, Applicant

WINDOW = 200
STARTS_PER_CALL = 8
_PATTERNS = {"ring": RING, "grid": GRID, "all_to_all": ALL_TO_ALL}


@dataclass(eq=False, slots=True)
class Entry:
    request: Request
    job: Applicant
    seen_s: float
    cost: float | None = None
    candidate: Candidate | None = None


class Phased(Planner):
    def __init__(self, cluster: Cluster, seed: int, may_time: bool, prices: Prices) -> None:
        super().__init__(cluster)
        random = np.random.default_rng(seed)
        self._may_time, self._prices = may_time, prices
        self._network = Network(cluster, random)
        self._placer = Placer(self._network, prices, random)
        self._lifetimes = Lifetimes()
        self._learners: dict[str, Learner] = {}
        self._unsettled: dict[str, None] = {}
        self._reroute: dict[str, None] = {}
        self._changed: dict[str, None] = {}
        self._entries: dict[str, Entry] = {}
        self._stale = True
        self._reserved: tuple[str, float] | None = None
        self._now_s = 0.0
        self._ends_s = np.zeros(cluster.servers)

    def tell(self, fact: Fact) -> None:
        if isinstance(fact, JobGone):
            self._forget(fact.job, fact.at_s)
        super().tell(fact)
        match fact:
            case JobAdopted(request):
                self._adopt(self.running[request.name])
            case JobMeasured(name, report) if name in self.running:
                self._learn(self.running[name], report)
            case LinkChanged(link, gbps):
                for sender in self._network.set_link(link, gbps):
                    self._refresh(sender.node.name)
                    self._reroute[sender.node.name] = None
            case TimingSwitched(name):
                self._entries.clear()
                for each in list(self._network.senders) if name is None else [name]:
                    self._refresh(each)
            case ServerChanged():
                self._stale = True

    def decide(self, now_s: float) -> list[Decision]:
        self._now_s = now_s
        self._settle()
        started: list[Job] = []
        while len(started) < STARTS_PER_CALL and (entry := self._next()):
            started.append(self._start(entry))
        self._settle()
        self.busy = len(started) == STARTS_PER_CALL or bool(self._unsettled)
        for job in started:
            self._changed.pop(job.request.name, None)
            job.plan = self._plan(job)
        decisions: list[Decision] = [
            Start(job.request.name, job.placement, job.plan, job.profile) for job in started
        ]
        for name in self._changed:
            if name in self.running:
                job = self.running[name]
                job.plan = self._plan(job)
                decisions.append(Replan(name, job.plan, job.profile))
        self._changed.clear()
        return decisions

    def _plan(self, job: Job) -> Plan:
        sender = self._network.senders.get(job.request.name)
        return self._network.plan(sender) if sender else Plan()

    def _applicant(self, request: Request, profile: Profile | None, now_s: float) -> Applicant:
        may_time = self._may_time and self.timing_on and request.timing and profile is not None
        profile = profile or Profile(600.0, 0.45, 0.7 * self.cluster.server_gbps)
        return Applicant(
            servers=self.cluster.servers_for(request.accelerators),
            pattern=_PATTERNS[request.pattern],
            stages=request.stages,
            loop_ms=float(profile.iteration_ms),
            burst_ms=max(1e-3, profile.burst_ms),
            gbps=max(1e-9, float(profile.gbps)),
            jitter=max(0.003, profile.jitter),
            may_time=may_time,
            now_s=float(now_s),
            lifetime_s=float(self._lifetimes.expected_s(request)),
        )

    def _flows(self, request: Request) -> Flows:
        servers = self.cluster.servers_for(request.accelerators)
        return flows_of(request.pattern, servers, request.stages) if servers > 1 else _NO_FLOWS

    def _holes(self) -> Holes:
        racks = np.flatnonzero(self.slots.idle_counts)
        fabric = self._network.fabric
        left = np.where(self._ends_s > 0, np.log(np.maximum(self._ends_s - self._now_s, 300)), 0)
        held = np.maximum(1, fabric.rack_size - self.slots.idle_counts)
        ends_s = self._now_s + np.exp(np.bincount(fabric.rack_of, left) / held)
        return Holes(racks, self.slots.idle_counts[racks], ends_s[racks])

    def _next(self) -> Entry | None:  # noqa: C901
        prices, slots, network, now_s = self._prices, self.slots, self._network, self._now_s
        if slots.free_accelerators == 0:
            return None
        most = slots.usable_servers * self.cluster.accelerators_per_server
        line = (r for r in self.queue if r.accelerators <= most and self.within_quota(r))
        window = [self._entry(request) for request in islice(line, WINDOW)]
        if not window:
            return None
        if self._stale:
            self._stale = False
            for entry in self._entries.values():
                entry.cost = entry.candidate = None
            for sender in network.senders.values():
                job = sender.job
                left_s = max(job.now_s + job.lifetime_s - now_s, 0.15 * (now_s - job.now_s), 1.0)
                network.traffic.ends_s[sender.row] = now_s + left_s + 61
        for entry in window:
            if (shared := slots.fullest_shared(entry.request.accelerators)) is not None:
                entry.candidate = Candidate(0.0, np.array([shared]))
                return entry
        if slots.idle_servers == 0:
            return None
        backlog_s = sum(e.job.servers * e.job.lifetime_s for e in window) / slots.usable_servers
        patience_s = 120 + prices.patience * backlog_s
        first = window[0]
        due = now_s - first.seen_s >= patience_s or (
            window[-1].request.priority < first.request.priority
        )
        if not due:
            self._reserved = None
        elif self._reserved is None or self._reserved[0] != first.request.name:
            self._reserved = (first.request.name, (1 - prices.passing) * slots.idle_servers)
        floor = min(self._reserved[1], 2 * first.job.servers) if self._reserved else 0
        holes = self._holes()
        bar = prices.bar + prices.bar_idle * slots.idle_servers / slots.usable_servers
        fitting = [
            e for e in window if e.job.servers <= slots.idle_servers - (e is not first) * floor
        ]
        fitting = fitting[: max(4, 3000 // len(holes.rack))]
        typical_s = backlog_s * slots.usable_servers / sum(e.job.servers for e in window)

        def merit(entry: Entry) -> float:
            assert entry.cost is not None
            servers = entry.job.servers
            age = (now_s - entry.seen_s) / patience_s
            surplus = bar + prices.bar_age * (age + max(0, age - 1) ** 2 * 3) - entry.cost / servers
            surplus += prices.size_bonus * math.log(servers / 8)
            surplus += prices.short_bonus * math.log(typical_s / entry.job.lifetime_s)
            return (
                surplus
                * math.pow(servers, prices.size_power)
                * (100 if due and entry is first else 1)
            )

        for entry in fitting:
            if entry.cost is None:
                entry.job = entry.job._replace(now_s=float(now_s))
                entry.cost = estimate(network.fabric, network.traffic, prices, holes, entry.job)
        merits = {entry: merit(entry) for entry in fitting}
        for _ in range(6):
            best = max(merits, key=merits.__getitem__, default=None)
            if best is None or merits[best] < 0:
                return None
            if best.candidate:
                return best
            best.job = best.job._replace(now_s=float(now_s))
            best.candidate = self._placer.best(
                best.job, self._flows(best.request), holes, slots.idle
            )
            best.cost = best.candidate.cost
            merits[best] = merit(best)
        best = max((e for e in merits if e.candidate), key=merits.__getitem__)
        return best if merits[best] >= 0 else None

    def _entry(self, request: Request) -> Entry:
        if (entry := self._entries.get(request.name)) is None:
            job = self._applicant(request, request.declared, self._now_s)
            entry = self._entries[request.name] = Entry(request, job, self._now_s)
        return entry

    def _start(self, entry: Entry) -> Job:
        request, candidate = self._entries.pop(entry.request.name).request, entry.candidate
        assert candidate
        placement = self.slots.placement(candidate.servers.tolist(), request.accelerators)
        job = Job(request, placement, self._now_s, Plan(), request.declared)
        self._run(job)
        self._stale = True
        applicant = self._applicant(request, job.profile, self._now_s)
        self._ends_s[candidate.servers] = self._now_s + applicant.lifetime_s
        if candidate.route:
            flows = self._flows(request)
            sender = self._network.add(
                request.name, applicant, flows, candidate.servers, candidate.route, None
            )
            self._unsettled[request.name] = None
            self._reroute.update(dict.fromkeys(rival.name for rival in sender.node.rivals))
        return job

    def _adopt(self, job: Job) -> None:
        self._stale = True
        servers = np.array(job.placement.servers)
        if len(set(self._network.fabric.rack_of[servers])) > 1:
            applicant = self._applicant(job.request, job.profile, job.started_s)
            flows, network = self._flows(job.request), self._network
            route = network.route(
                applicant, flows, servers, network.spines(flows, servers, job.plan)
            )
            network.add(job.request.name, applicant, flows, servers, route, job.plan.turns)

    def _forget(self, name: str, at_s: float) -> None:
        self._entries.pop(name, None)
        self._learners.pop(name, None)
        if job := self.running.get(name):
            self._stale = True
            self._ends_s[list(job.placement.servers)] = 0
            self._lifetimes.learn(job.request, at_s - job.started_s)
            if self._reserved:
                freed = job.request.accelerators / self.cluster.accelerators_per_server
                kept = self._reserved[1] + (1 - self._prices.passing) * freed
                self._reserved = (self._reserved[0], kept)
        if name in self._network.senders:
            sender = self._network.remove(name)
            self._unsettled.update(dict.fromkeys(rival.name for rival in sender.node.rivals))
            if self._network.fabric.steering == PINNED:
                near = self._network.in_racks_of(sender.route.lanes)
                self._reroute.update(dict.fromkeys(s.node.name for s in near if s.node.rivals))

    def _learn(self, job: Job, report: Report) -> None:
        if len(job.placement.servers) > 1:
            name = job.request.name
            learner = self._learners.setdefault(name, Learner())
            if profile := learner.learn(report, job.profile, 0.7 * self.cluster.server_gbps):
                job.profile = profile
                self._changed[name] = None
                self._refresh(name)

    def _refresh(self, name: str) -> None:
        """Draw a job's arcs again from its present profile and links."""
        if name in self._network.senders:
            job, old = self.running[name], self._network.remove(name)
            applicant = self._applicant(job.request, job.profile, job.started_s)
            route = self._network.route(applicant, old.flows, old.servers, old.route.spines)
            self._network.add(name, applicant, old.flows, old.servers, route, old.node.turns)
            self._unsettled[name] = None
            self._unsettled.update(dict.fromkeys(rival.name for rival in old.node.rivals))
            self._stale = True

    def _move_flows(self, old: Sender) -> None:
        network, name = self._network, old.node.name
        network.remove(name)
        job = old.job._replace(now_s=self._now_s, lifetime_s=1.0)
        route = network.route(job, old.flows, old.servers)
        before, after = network.cost(job, old.route), network.cost(job, route)
        if (
            sum(after[:3])
            < 0.8 * (before.own + (before.suffered + before.inflicted) * before.timed_share)
            - 0.002 * job.servers
        ):
            self._changed[name] = self._unsettled[name] = None
            self._unsettled.update(dict.fromkeys(rival.name for rival in old.node.rivals))
        else:
            route = old.route
        network.add(name, old.job, old.flows, old.servers, route, old.node.turns)

    def _settle(self) -> None:
        senders = self._network.senders
        if self._network.fabric.steering == PINNED:
            for name in self._reroute:
                if name in senders:
                    self._move_flows(senders[name])
        self._reroute.clear()
        while self._unsettled:
            changed = [senders[name].node for name in self._unsettled if name in senders][:4]
            nodes = affinity.affected(changed)
            for name in [name for name in self._unsettled if name not in senders]:
                del self._unsettled[name]
            for node in changed:
                if node in nodes or not (node.may_time or node.turns):
                    del self._unsettled[node.name]
            for node in nodes:
                self._unsettled.pop(node.name, None)
            for timetable in [affinity.gently(best) for best in affinity.solve(nodes)]:
                moved = {node: turns for node, turns in timetable.turns() if turns != node.turns}
                for node, turns in moved.items():
                    node.turns = turns
                    self._changed[node.name] = None
                if moved:
                    self._network.redraw(list(timetable.nodes))
                    self._stale = True

    def _why_waiting(self, request: Request) -> Waiting:
        entry = self._entries.get(request.name)
        if not self.slots.fits(request.accelerators):
            return Waiting("slots")
        if entry is None or entry.cost is None:
            return super()._why_waiting(request)
        return Waiting("fit", loss=max(0.0, entry.cost / entry.job.servers))

    def _why_running(self, job: Job) -> Running:
        if (sender := self._network.senders.get(job.request.name)) is None:
            return Running({})
        node = sender.node
        return Running(
            neighbours=self._network.neighbours(sender),
            own_loss=1 - sender.job.loop_ms / node.loop_ms,
            free_loss=1 - node.loop_ms / (node.loop_ms + node.delay_ms(node.rivals)),
            planned_loss=1 - node.loop_ms / node.planned_loop_ms(),
        )


_NO_FLOWS = flows_of("ring", 2, 1)
