"""Periodic-phase placement: the policy that Hocket runs.

The selector picks a job, the placer finds it servers, the network records its arcs, and the
replanner gives it and its neighbours their turns. This module passes the facts between them.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Request
from hocket.model.plan import Plan
from hocket.model.planning import (
    Decision,
    Fact,
    FlowsMeasured,
    JobAdopted,
    JobGone,
    JobMeasured,
    JobQueued,
    JobStopping,
    LinkChanged,
    QuotaSet,
    RankLeft,
    RecipeLearned,
    Replan,
    RoomKept,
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
from hocket.planner.policies.baselines import BestFit
from hocket.planner.queueing.fairness import Fairness, groups_of
from hocket.planner.queueing.selection import Selector
from hocket.planner.queueing.shadow import Shadow
from hocket.planner.queueing.window import Window
from hocket.planner.replanning import Replanner
from hocket.planner.stops.mover import Mover
from hocket.planner.stops.rooms import Rooms

STARTS_PER_CALL = 8
STARTS_PER_CALL_IN_A_FLOOD = 32  # the caller commits one call's before it makes the next
LOOK_S = 30.0  # how often running jobs' ends are estimated again, and stops are considered
REVIEW_S = 600.0  # and what is usual at the site
RECIPES_SAVED = 64  # at each look


class Phased(Planner):
    def __init__(self, cluster: Cluster, seed: int, may_time: bool) -> None:
        super().__init__(cluster)
        slots, self._may_time = self.slots, may_time
        self._estimator = estimator = Estimator(cluster)
        estimator.may_time = may_time
        self._departures = departures = Departures(cluster.servers, slots.width)
        self._network = network = Network(cluster, seed)
        self._placer = placer = Placer(slots, network, departures, self._usual_job(), seed)
        self._shadow = Shadow(cluster, estimator, BestFit(cluster))
        self._fairness = Fairness(self._shadow)
        self._window = window = Window(slots, estimator, placer, self._fairness)
        self._selector = selector = Selector(
            slots, window, placer, departures, network.fabric.rack_of
        )
        self._rooms = rooms = Rooms(slots)
        self._mover = Mover(
            slots, network, estimator, departures, placer, window, selector, rooms, self._fairness
        )
        self._replanner = Replanner(network)
        self._relearned: list[str] = []
        self._adopted: set[str] = set()  # whose flows only an earlier planner has seen
        self._loading: set[str] = set()  # started again, and not yet seen to loop
        self._stopped: set[str] = set()  # gone since the last call, and expected back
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
            case JobStopping(name, at_s) if name in self.running:
                self._rooms.stopping.setdefault(name, at_s)
            case RoomKept(name, servers):
                self._rooms.keep(name, servers, told=True)
            case JobMeasured(name) if name in self.running:
                self._learn_profile(self.running[name], fact)
            case FlowsMeasured(name, outflows) if name in self.running:
                self._learn_flows(self.running[name], outflows)
            case RecipeLearned():
                self._estimator.recall(fact)
            case _:
                self._site_changed(fact)

    def _site_changed(self, fact: Fact) -> None:
        if isinstance(fact, ServerChanged | LinkChanged | QuotaSet):
            self._shadow.tell(fact)
        match fact:
            case ServerChanged(server) | RankLeft(server):
                self._selector.freed([server], self._now_s)
            case LinkChanged(link, gbps):
                for sender in self._network.set_link(link, gbps):
                    self._redraw(sender.node.name)
                    self._replanner.reroute([sender.node])
                self._window.reconsider()
            case TimingSwitched(str(name)):
                self._redraw(name)
            case TimingSwitched():
                self._estimator.may_time = self._may_time and self.timing_on
                self._window.reconsider()
                for each in list(self._network.senders):
                    self._redraw(each)

    def decide(self, now_s: float) -> list[Decision]:
        looking = abs(now_s - self._looked_s) >= LOOK_S
        self._advance(now_s, looking)
        changed, self._relearned = self._relearned + self._settle(), []
        started = {job.request.name: job for job in self._start_in_rooms()}
        self._window.look(self._eligible(), now_s)
        while len(started) < self._most_starts() and (choice := self._selector.next()):
            entry, candidate = choice
            job = self._start(entry.request, self._window.features(entry), candidate)
            started[entry.request.name] = job
            changed += self._settle()
        changed += self._settle() if started else []
        self.busy = len(started) >= self._most_starts() or self._replanner.busy
        stops = [] if started else self._mover.stops()
        self.busy |= bool(stops)
        decisions: list[Decision] = [
            *(
                Start(name, job.placement, self._plan(job), job.profile)
                for name, job in started.items()
            ),
            *self._rooms.news(),
            *stops,
            *self._estimator.recipes.take_unsaved(RECIPES_SAVED if looking else 0),
        ]
        for name in dict.fromkeys(changed):
            if name in self.running and name not in started:
                job = self.running[name]
                decisions.append(Replan(name, self._plan(job), job.profile))
        return decisions

    def _advance(self, now_s: float, looking: bool) -> None:
        self._now_s = now_s
        for name in self._stopped:  # cancelled, or finished just as they were signalled
            self._ended(name, now_s)
        self._stopped.clear()
        self._fairness.advance(now_s)
        if looking:
            self._looked_s = now_s
            self._departures.look(now_s)
        if abs(now_s - self._reviewed_s) >= REVIEW_S:
            self._reviewed_s = now_s
            self._estimator.review(self._departures.ages_s(now_s))
            self._placer.review(self._usual_job())
        self._shadow.advance(now_s)

    def _usual_job(self) -> Features:
        """One that was never seen, and is just too large for a rack."""
        servers = int(self._network.fabric.rack_size.max()) // 2 * 2 + 2
        return self._estimator.features(Request("", servers * self.slots.width, pattern=None))

    def _start_in_rooms(self) -> Iterator[Job]:
        """The jobs for which others were stopped, once those have left."""
        for name in self._rooms:
            request = self.queue.get(name)
            if self._rooms.is_spoilt(name, self._now_s) or not (request or name in self.running):
                self._selector.freed(list(self._rooms.give_up(name)), self._now_s)
            elif request and self._rooms.is_ready(name):
                servers = self._rooms.give_up(name)
                self._selector.freed(list(servers), self._now_s)
                job = self._estimator.features(request)
                if self.within_quota(request) and (candidate := self._placer.on(job, servers)):
                    yield self._start(request, job, candidate)

    def _most_starts(self) -> int:
        return STARTS_PER_CALL_IN_A_FLOOD if self._window.flooded else STARTS_PER_CALL

    def _settle(self) -> list[str]:
        """A flood is started first and timed afterwards, since each start would undo the last."""
        return [] if self._window.flooded else self._replanner.settle(self._now_s)

    def _eligible(self) -> Iterator[Request]:
        most = self.slots.largest * self.slots.width
        claimants = self._claim_quotas(
            request for request in self.queue if request.accelerators <= most
        )
        return (request for request in claimants if request.name not in self._rooms)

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
        if request.name not in self._stopped:  # a failed attempt's time was no wait
            since_s = max(since_s, self._now_s)
        self._stopped.discard(request.name)
        self._fairness.queued(request.name, groups_of(servers, pattern), since_s)
        self._shadow.queued(request, groups_of(servers, pattern), since_s)

    def _start(self, request: Request, features: Features, candidate: Candidate) -> Job:
        placement = self.slots.placement(candidate.servers.tolist(), request.accelerators)
        profile, source = self._estimator.profile(request)
        own = profile if source in ("measured", "declared") else None
        job = Job(request, placement, self._now_s, Plan(), own)
        self._run(job)
        self._shadow.started(request.name, self._now_s)
        if request.ran_s:
            self._loading.add(request.name)
        if candidate.paths:
            features = features._replace(may_time=features.may_time and own is not None)
            self._replanner.arrived(
                self._network.add(request.name, features, candidate.paths, None)
            )
        return job

    def _run(self, job: Job) -> None:
        super()._run(job)
        request = job.request
        self._window.forget(request.name)
        self._fairness.left(request.name)
        self._mover.started(job)
        samples_s = self._estimator.samples_s(request)
        self._departures.started(request, job.placement, samples_s, job.started_s)

    def _adopt(self, job: Job) -> None:
        self._estimator.adopt(job.request, job.profile)
        if len(self.cluster.racks_of(job.placement.servers)) > 1:
            network, features = self._network, self._features(job)
            self._adopted.add(job.request.name)
            pins = {(pin.source, pin.destination): pin.spine for pin in job.plan.pins}
            paths = network.expected_paths(features, np.array(job.placement.servers), pins)
            sender = network.add(job.request.name, features, paths, job.plan.turns)
            if network.is_broken(paths.route):  # the last planner ended before it could move it
                self._replanner.reroute([sender.node])

    def _gone(self, fact: JobGone) -> None:
        name, at_s = fact.job, fact.at_s
        self._window.forget(name)
        self._fairness.left(name)
        self._mover.gone(name)
        self._adopted.discard(name)
        self._loading.discard(name)
        stopped_s = self._rooms.stopping.pop(name, None)
        if job := self.running.get(name):
            request, ran_s = job.request, max(1e-3, at_s - job.started_s)
            self._departures.ended(job.placement, at_s)
            self._selector.freed(list(job.placement.servers), at_s)
            self._shadow.stopped(name, ran_s * self._speed(name))
            if stopped_s is None:
                self._estimator.learn_run(request, request.ran_s + ran_s)
            elif not fact.finished:
                self._estimator.learn_save(request, max(1e-3, at_s - stopped_s))
        if name in self._network.senders:
            self._replanner.left(self._network.remove(name))
        if stopped_s is None or fact.finished:
            self._ended(name, at_s)
        else:
            self._stopped.add(name)

    def _ended(self, name: str, at_s: float) -> None:
        self._shadow.ended(name, at_s)
        self._estimator.forget(name)

    def _speed(self, name: str) -> float:
        sender = self._network.senders.get(name)
        return sender.job.loop_ms / sender.node.planned_loop_ms() if sender else 1.0

    def _learn_profile(self, job: Job, fact: JobMeasured) -> None:
        request, name = job.request, job.request.name
        if name in self._loading and fact.looping_s is not None:
            self._loading.remove(name)
            self._estimator.learn_load(
                request, min(max(1e-3, fact.looping_s - job.started_s), 3600)
            )
        if len(job.placement.servers) == 1:
            return
        hindrance, timeable = self._network.hindrance(name), self._estimator.may_be_timed(request)
        if sender := self._network.senders.get(name):
            self._estimator.payoff(request).observe(fact.report, sender.node)
        if profile := self._estimator.learn_profile(
            request, fact.report, job.profile, hindrance, self._network.most_gbps(name)
        ):
            job.profile = profile
            self._relearned.append(name)
        if profile or timeable != self._estimator.may_be_timed(request):
            self._redraw(name)

    def _learn_flows(self, job: Job, outflows: tuple[Outflows, ...]) -> None:
        name, servers = job.request.name, job.placement.servers
        seen = self._estimator.learn_flows(job.request, servers, outflows)
        if (sender := self._network.senders.get(name)) is None or 2 * len(seen) < len(servers):
            return
        features = self._features(job)
        paths = self._network.measured_paths(features, sender.paths, *measured_flows(servers, seen))
        if not paths.is_like(sender.paths):
            news = name not in self._adopted  # or else its plan was made for these very paths
            self._replanner.changed(sender, features, paths, retime=news)
            self._replanner.reroute([sender.node] if news else [])
        if paths.known:
            self._adopted.discard(name)

    def _redraw(self, name: str) -> None:
        if sender := self._network.senders.get(name):
            self._replanner.changed(sender, self._features(self.running[name]))

    def _why_waiting(self, request: Request) -> Waiting:
        if request.accelerators > self.slots.width * max(1, self.slots.room):
            return Waiting("slots")
        if request.tenant in self._quotas and request not in self._eligible():
            return Waiting("quota")
        entry = self._window.get(request.name)
        return (entry and entry.why) or super()._why_waiting(request)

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
