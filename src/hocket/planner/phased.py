"""Periodic-phase placement: the policy that Hocket runs.

The line picks a job, the placer finds it servers, the network records its arcs, and upkeep gives
it and its neighbours their spines and turns. This module only passes the facts between them.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Report, Request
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
    Start,
    TimingSwitched,
    Waiting,
)
from hocket.planner.estimation.profiles import Learner, usual_profile
from hocket.planner.line import Line
from hocket.planner.network import Network
from hocket.planner.placement import Candidate, Placer
from hocket.planner.planner import Job, Planner
from hocket.planner.prices import Prices
from hocket.planner.ranks import flows_of
from hocket.planner.timing.payoff import Payoff
from hocket.planner.twin import Twin
from hocket.planner.upkeep import Upkeep

STARTS_PER_CALL = 8
STARTS_PER_CALL_IN_A_FLOOD = 32  # the caller commits one call's before it makes the next


class Phased(Planner):
    def __init__(self, cluster: Cluster, seed: int, may_time: bool, prices: Prices) -> None:
        super().__init__(cluster)
        self._may_time = may_time
        self._network = Network(cluster, seed)
        self._placer = Placer(cluster, self.slots, self._network, prices, seed)
        self._placer.may_time = may_time
        self._twin = Twin(cluster, self._placer)
        self._line = Line(self._placer, self._twin, prices)
        self.slots.cut_off = self._network.cut_off()
        self._upkeep = Upkeep(self._network)
        self._learners = defaultdict[str, Learner](lambda: Learner(usual_profile(cluster).gbps))
        self._payoffs = defaultdict[str, Payoff](Payoff)
        self._relearned: list[str] = []

    def tell(self, fact: Fact) -> None:
        if isinstance(fact, JobGone):
            self._forget(fact.job, fact.at_s)
        super().tell(fact)
        self._twin.tell(fact)
        match fact:
            case JobAdopted(request):
                self._adopt(self.running[request.name])
            case JobMeasured(name, report) if name in self.running:
                self._learn(self.running[name], report)
            case LinkChanged(link, gbps):
                for sender in self._network.set_link(link, gbps):
                    self._redraw(sender.node.name)
                    self._upkeep.reroute([sender.node])
                self.slots.cut_off = self._network.cut_off()
            case TimingSwitched(str(name)):
                self._redraw(name)
            case TimingSwitched():
                self._placer.may_time = self._may_time and self.timing_on
                self._line.reconsider()
                for each in list(self._network.senders):
                    self._redraw(each)

    def decide(self, now_s: float) -> list[Decision]:
        changed, self._relearned = self._relearned + self._settle(now_s), []
        self._twin.advance(now_s)
        started: dict[str, Job] = {}
        while len(started) < self._most_starts():
            if (chosen := self._line.next(self._eligible(), now_s)) is None:
                break
            started[chosen[0].name] = self._start(*chosen, now_s)
            changed += self._settle(now_s)
        self.busy = len(started) >= self._most_starts() or self._upkeep.busy
        decisions: list[Decision] = [
            Start(name, job.placement, self._plan(job), job.profile)
            for name, job in started.items()
        ]
        for name in dict.fromkeys(changed):
            if name in self.running and name not in started:
                job = self.running[name]
                decisions.append(Replan(name, self._plan(job), job.profile))
        return decisions

    def _most_starts(self) -> int:
        return STARTS_PER_CALL_IN_A_FLOOD if self._line.hurrying else STARTS_PER_CALL

    def _settle(self, now_s: float) -> list[str]:
        """A flood is started first and timed afterwards, since each start would undo the last."""
        return [] if self._line.hurrying else self._upkeep.settle(now_s)

    def _eligible(self) -> Iterator[Request]:
        most = self.slots.largest * self.slots.width
        return self._claim_quotas(request for request in self.queue if request.accelerators <= most)

    def _plan(self, job: Job) -> Plan:
        sender = self._network.senders.get(job.request.name)
        job.plan = self._network.plan(sender) if sender else Plan()
        return job.plan

    def _start(self, request: Request, candidate: Candidate, now_s: float) -> Job:
        servers = candidate.servers
        placement = self.slots.placement(servers.tolist(), request.accelerators)
        job = Job(request, placement, now_s, Plan(), request.declared)
        self._run(job)
        self._twin.really_started(request.name, now_s)
        self._line.forget(request.name)
        self._placer.lifetimes.started(request, placement, now_s)
        if candidate.route:
            applicant = self._placer.applicant(request, job.profile)
            flows = flows_of(request.pattern, len(servers), request.stages)
            sender = self._network.add(
                request.name, applicant, flows, servers, candidate.route, None
            )
            self._upkeep.arrived(sender)
        return job

    def _adopt(self, job: Job) -> None:
        request, network, servers = job.request, self._network, np.array(job.placement.servers)
        self._line.forget(request.name)
        self._placer.lifetimes.started(request, job.placement, job.started_s)
        if len(self.cluster.racks_of(job.placement.servers)) > 1:
            applicant = self._placer.applicant(request, job.profile)
            flows = flows_of(request.pattern, len(servers), request.stages)
            route = network.route(
                applicant, flows, servers, network.spines(applicant, flows, servers, job.plan)
            )
            sender = network.add(request.name, applicant, flows, servers, route, job.plan.turns)
            if network.is_broken(route):  # the last planner ended before it could move the job
                self._upkeep.reroute([sender.node])

    def _forget(self, name: str, at_s: float) -> None:
        self._line.forget(name)
        self._learners.pop(name, None)
        self._payoffs.pop(name, None)
        if job := self.running.get(name):
            self._placer.lifetimes.ended(job.request, job.started_s, at_s)
        if name in self._network.senders:
            self._upkeep.left(self._network.remove(name))

    def _learn(self, job: Job, report: Report) -> None:
        name = job.request.name
        if len(job.placement.servers) == 1:
            return
        sender = self._network.senders.get(name)
        if sender and self._payoffs[name].observe(report, sender.node):
            self._redraw(name)
        if profile := self._learners[name].learn(
            report, job.profile, self._network.hindrance(name)
        ):
            job.profile = profile
            self._relearned.append(name)
            self._redraw(name)

    def _redraw(self, name: str) -> None:
        if sender := self._network.senders.get(name):
            job = self.running[name]
            applicant = self._placer.applicant(job.request, job.profile)
            may_time = applicant.may_time and not self._payoffs[name].is_resting
            self._upkeep.changed(sender, applicant._replace(may_time=may_time))

    def _why_waiting(self, request: Request) -> Waiting:
        if request.accelerators > self.slots.width * max(1, self.slots.room):
            return Waiting("slots")
        if request.tenant in self._quotas and request not in self._eligible():
            return Waiting("quota")
        return self._line.why(request) or super()._why_waiting(request)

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
