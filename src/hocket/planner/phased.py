"""Periodic-phase placement: the policy that Hocket runs.

The selector picks a job, the placer finds it servers, the network records its arcs, and the
replanner gives it and its neighbours their turns. This module passes the facts between them.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Report, Request
from hocket.model.plan import Plan
from hocket.model.planning import (
    Decision,
    Fact,
    FlowsMeasured,
    JobAdopted,
    JobGone,
    JobMeasured,
    JobQueued,
    LinkChanged,
    QuotaSet,
    RecipeLearned,
    Replan,
    Running,
    ServerChanged,
    Start,
    TimingSwitched,
    Waiting,
)
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.recipes import name_of
from hocket.planner.estimation.run_times import Departures
from hocket.planner.network.features import Features
from hocket.planner.network.routes import measured_flows
from hocket.planner.network.senders import Network
from hocket.planner.placement.placer import Candidate, Placer
from hocket.planner.planner import Job, Planner
from hocket.planner.queueing.fairness import Fairness
from hocket.planner.queueing.selection import Selector
from hocket.planner.queueing.shadow import Shadow
from hocket.planner.timing.replanning import Replanner

STARTS_PER_CALL = 8
STARTS_PER_CALL_IN_A_FLOOD = 32  # the caller commits one call's before it makes the next
LOOK_S = 30.0  # how often running jobs' ends are estimated again
REVIEW_S = 600.0  # and what is usual at the site
RECIPES_SAVED = 64  # at each look


class Phased(Planner):
    def __init__(self, cluster: Cluster, seed: int, may_time: bool) -> None:
        super().__init__(cluster)
        self._may_time = may_time
        self._estimator = estimator = Estimator(cluster)
        estimator.may_time = may_time
        self._departures = Departures(cluster.servers, self.slots.width)
        self._network = network = Network(cluster, seed)
        self._placer = Placer(self.slots, network, self._departures, seed)
        self._shadow = Shadow(cluster, estimator)
        self._fairness = Fairness(self._shadow)
        self._selector = Selector(
            self.slots, self._placer, estimator, self._departures, self._fairness, network.fabric.rack_of
        )
        self._replanner = Replanner(network)
        self.slots.cut_off = network.cut_off()
        self._relearned: list[str] = []
        self._now_s = self._looked_s = self._reviewed_s = -math.inf

    def tell(self, fact: Fact) -> None:
        if isinstance(fact, JobGone):
            self._gone(fact)
        super().tell(fact)
        match fact:
            case JobQueued(request):
                self._queued(request)
            case JobAdopted(request):
                self._adopt(self.running[request.name])
                self._shadow.adopted(fact)
            case JobMeasured(name, report) if name in self.running:
                self._learn_profile(self.running[name], report)
            case FlowsMeasured(name, outflows) if name in self.running:
                self._learn_flows(self.running[name], outflows)
            case RecipeLearned():
                self._estimator.recall(fact)
            case ServerChanged() | QuotaSet():
                self._shadow.tell(fact)
            case LinkChanged(link, gbps):
                for sender in self._network.set_link(link, gbps):
                    self._redraw(sender.node.name)
                    self._replanner.reroute([sender.node])
                self.slots.cut_off = self._network.cut_off()
                self._selector.reconsider()
            case TimingSwitched(str(name)):
                self._redraw(name)
            case TimingSwitched():
                self._estimator.may_time = self._may_time and self.timing_on
                self._selector.reconsider()
                for each in list(self._network.senders):
                    self._redraw(each)

    def decide(self, now_s: float) -> list[Decision]:
        decisions: list[Decision] = [*self._advance(now_s)]
        changed, self._relearned = self._relearned + self._settle(), []
        started: dict[str, Job] = {}
        self._placer.observe(now_s, not self._selector._room_for_all)
        self._selector.look(self._eligible(), now_s)
        while len(started) < self._most_starts() and (chosen := self._selector.next()):
            entry, candidate = chosen
            job = self._selector.features(entry)
            started[entry.request.name] = self._start(entry.request, job, candidate)
            self._placer.observe(now_s, not self._selector._room_for_all)
            changed += self._settle()
        self.busy = len(started) >= self._most_starts() or self._replanner.busy
        decisions += (Start(n, job.placement, self._plan(job), job.profile) for n, job in started.items())
        for name in dict.fromkeys(changed):
            if name in self.running and name not in started:
                job = self.running[name]
                decisions.append(Replan(name, self._plan(job), job.profile))
        return decisions

    def _advance(self, now_s: float) -> list[RecipeLearned]:
        self._now_s = now_s
        self._fairness.advance(now_s)
        if abs(now_s - self._reviewed_s) >= REVIEW_S:
            self._reviewed_s = now_s
            self._estimator.review(self._departures.ages_s(now_s))
            usual = Request("", self.slots.width * (int(self._network.fabric.rack_size.max()) // 2 * 2 + 2), pattern=None)
            self._placer.review(self._estimator.features(usual))
        self._shadow.advance(now_s)
        if abs(now_s - self._looked_s) < LOOK_S:
            return []
        self._looked_s = now_s
        self._departures.look(now_s)
        return self._estimator.recipes.take_unsaved(RECIPES_SAVED)

    def _most_starts(self) -> int:
        return STARTS_PER_CALL_IN_A_FLOOD if self._selector.hurrying else STARTS_PER_CALL

    def _settle(self) -> list[str]:
        """A flood is started first and timed afterwards, since each start would undo the last."""
        return [] if self._selector.hurrying else self._replanner.settle()

    def _eligible(self) -> Iterator[Request]:
        most = self.slots.largest * self.slots.width
        return self._claim_quotas(request for request in self.queue if request.accelerators <= most)

    def _plan(self, job: Job) -> Plan:
        sender = self._network.senders.get(job.request.name)
        job.plan = self._network.plan(sender) if sender else Plan()
        return job.plan

    def _features(self, job: Job) -> Features:
        """A job is timed only by a profile of its own, which its recipe's is not."""
        features = self._estimator.features(job.request, max(0.0, self._now_s - job.started_s))
        return features._replace(may_time=features.may_time and job.profile is not None)

    def _queued(self, request: Request) -> None:
        servers = self.cluster.servers_for(request.accelerators)
        pattern = next(iter(self._estimator.patterns(request)[0])) if servers > 2 else 1
        since_s = request.submit_s + request.ran_s
        self._fairness.queued(request, servers, pattern, since_s)

    def _start(self, request: Request, features: Features, candidate: Candidate) -> Job:
        placement = self.slots.placement(candidate.servers.tolist(), request.accelerators)
        profile, source = self._estimator.profile(request)
        own = profile if source in ("measured", "declared") else None
        job = Job(request, placement, self._now_s, Plan(), own)
        self._run(job)
        self._shadow.started(request.name, self._now_s)
        if candidate.paths:
            features = features._replace(may_time=features.may_time and own is not None)
            self._replanner.arrived(self._network.add(request.name, features, candidate.paths, None))
        return job

    def _run(self, job: Job) -> None:
        super()._run(job)
        request = job.request
        self._selector.forget(request.name)
        self._fairness.left(request.name)
        samples_s = self._estimator.samples_s(request)
        self._departures.started(request, job.placement, samples_s, job.started_s)

    def _adopt(self, job: Job) -> None:
        self._estimator.adopt(job.request, job.profile)
        if len(self.cluster.racks_of(job.placement.servers)) > 1:
            network, features = self._network, self._features(job)
            pins = {(pin.source, pin.destination): pin.spine for pin in job.plan.pins}
            paths = network.expected_paths(features, np.array(job.placement.servers), pins)
            sender = network.add(job.request.name, features, paths, job.plan.turns)
            if network.is_broken(paths.route):  # the last planner ended before it could move it
                self._replanner.reroute([sender.node])

    def _gone(self, fact: JobGone) -> None:
        name, at_s = fact.job, fact.at_s
        self._selector.forget(name)
        self._fairness.left(name)
        if job := self.running.get(name):
            ran_s = max(1e-3, at_s - job.started_s)
            self._departures.ended(job.placement, at_s)
            self._selector.freed_s[list(job.placement.servers)] = at_s
            self._estimator.learn_run(job.request, job.request.ran_s + ran_s)
            self._shadow.stopped(name, ran_s * self._speed(name))
        if name in self._network.senders:
            self._replanner.left(self._network.remove(name))
        self._shadow.ended(name, at_s)
        self._estimator.forget(name)

    def _speed(self, name: str) -> float:
        sender = self._network.senders.get(name)
        return sender.job.loop_ms / sender.node.planned_loop_ms() if sender else 1.0

    def _learn_profile(self, job: Job, report: Report) -> None:
        name = job.request.name
        if len(job.placement.servers) == 1:
            return
        hindrance = self._network.hindrance(name)
        if profile := self._estimator.learn_profile(job.request, report, job.profile, hindrance):
            job.profile = profile
            self._relearned.append(name)
            self._redraw(name)

    def _learn_flows(self, job: Job, outflows: tuple[Outflows, ...]) -> None:
        servers = job.placement.servers
        seen = self._estimator.learn_flows(job.request, servers, outflows)
        if (sender := self._network.senders.get(job.request.name)) and 2 * len(seen) >= len(servers):
            features = self._features(job)
            flows, spines = measured_flows(servers, seen)
            paths = self._network.measured_paths(features, sender.paths, flows, spines)
            self._replanner.changed(sender, features, paths)
            self._replanner.reroute([sender.node])

    def _redraw(self, name: str) -> None:
        if sender := self._network.senders.get(name):
            self._replanner.changed(sender, self._features(self.running[name]))

    def _why_waiting(self, request: Request) -> Waiting:
        if request.accelerators > self.slots.width * max(1, self.slots.room):
            return Waiting("slots")
        if request.tenant in self._quotas and request not in self._eligible():
            return Waiting("quota")
        return self._selector.why(request) or super()._why_waiting(request)

    def _why_running(self, job: Job) -> Running:
        patterns, pattern_source = self._estimator.patterns(job.request)
        known = Running(
            neighbours={},
            profile_source=self._estimator.profile(job.request)[1],
            pattern_source=pattern_source,
            pattern=name_of(next(iter(patterns))),
        )
        if (sender := self._network.senders.get(job.request.name)) is None:
            return known
        node = sender.node
        return replace(
            known,
            neighbours=self._network.neighbours(sender) if sender.paths.known else {},
            own_loss=1 - sender.job.loop_ms / node.loop_ms,
            free_loss=1 - node.loop_ms / (node.loop_ms + node.delay_ms(node.rivals)),
            planned_loss=1 - node.loop_ms / node.planned_loop_ms(),
            spines_known=sender.paths.known,
        )
