"""CASSINI (Rajasekaran, Ghobadi and Akella, NSDI 2024) as published, as a baseline.

The jobs on a link are laid on a circle as long as the least common multiple of their loops, and
turned in steps of 5 degrees until demand exceeds capacity least. Of up to ten placements, those
that close a cycle in the affinity graph are discarded, and the best mean link score wins. A walk of
the graph gives each job one shift. No loop is padded, and a job realigns when it is 5% late.

Where the paper is silent we read it kindly. Links that cannot be overloaded are ignored, links with
the same jobs count as one, and a component that cannot avoid a cycle runs free.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from statistics import mean
from typing import NamedTuple

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import Mesh, edges, mesh_of
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Decision, Ended, Replan, SiteView, Start
from hocket.model.topology import flow_hash
from hocket.planner.planner import Job
from hocket.planner.policies.baselines import BestFit

CANDIDATES = 10
ANGLES = 72
SLIP = 0.05

Meeting = tuple[str, ...]  # the jobs that share a link


class Arc(NamedTuple):
    loop_ms: float
    burst_ms: float
    demand: float  # as a share of the link's capacity


@lru_cache(maxsize=4096)
def best_rotations(arcs: tuple[Arc, ...]) -> tuple[float, tuple[float, ...]]:
    """A link's score, and each job's shift on it. Jobs are turned one at a time, twice over."""
    loops_ms = [max(1, round(arc.loop_ms)) for arc in arcs]
    step_ms = math.lcm(*loops_ms) / ANGLES
    moments_ms = np.arange(ANGLES) * step_ms
    demands, shifts_ms = np.zeros((len(arcs), ANGLES)), [0.0] * len(arcs)
    for job in [*range(len(arcs))] * 2:
        options_ms = moments_ms[moments_ms < loops_ms[job]]
        phases_ms = (moments_ms + 1e-6 - options_ms[:, None]) % loops_ms[job]
        turned = (phases_ms < arcs[job].burst_ms) * arcs[job].demand
        excess = np.maximum(0, demands.sum(axis=0) - demands[job] + turned - 1).mean(axis=1)
        best = int(excess.argmin())
        demands[job], shifts_ms[job] = turned[best], float(options_ms[best])
    return 1 - float(excess[best]), tuple(shifts_ms)


class AffinityGraph:
    """Jobs, and the links on which they meet."""

    def __init__(self) -> None:
        self.arcs: dict[str, dict[int, Arc]] = {}  # by job and link
        self._users: dict[int, list[str]] = defaultdict(list)

    def add(self, job: str, arcs: dict[int, Arc]) -> None:
        self.arcs[job] = arcs
        for link in arcs:
            self._users[link].append(job)

    def remove(self, job: str) -> None:
        for link in self.arcs.pop(job):
            self._users[link].remove(job)

    def meetings(self, job: str) -> dict[Meeting, tuple[Arc, ...]]:
        """Each set of jobs that this one meets, with their arcs on the fullest link they share."""
        found: dict[Meeting, tuple[Arc, ...]] = {}
        for link in self.arcs[job]:
            if len(users := tuple(self._users[link])) > 1:
                arcs = tuple(self.arcs[user][link] for user in users)
                if _demand(arcs) > max(1, _demand(found.get(users, ()))):
                    found[users] = arcs
        return found

    def neighbours(self, job: str) -> list[str]:
        return [other for meeting in self.meetings(job) for other in meeting if other != job]

    def component(self, job: str) -> list[str]:
        members = [job]
        for member in members:
            members += dict.fromkeys(n for n in self.neighbours(member) if n not in members)
        return members

    def walk(self, root: str) -> dict[str, float] | None:
        """A shift for each job of a component that keeps every link's; none if there is a cycle."""
        shifts_ms, crossed, reached = {root: 0.0}, set(), [root]
        for job in reached:
            for meeting, arcs in self.meetings(job).items():
                if meeting in crossed:
                    continue
                crossed.add(meeting)
                on_link_ms = best_rotations(arcs)[1]
                origin_ms = shifts_ms[job] - on_link_ms[meeting.index(job)]
                for other, arc, shift_ms in zip(meeting, arcs, on_link_ms, strict=True):
                    if other not in shifts_ms:
                        shifts_ms[other] = (origin_ms + shift_ms) % arc.loop_ms
                        reached.append(other)
                    elif other != job:
                        return None
        return shifts_ms


class Cassini(BestFit):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._graph = AffinityGraph()
        self._disturbed: set[str] = set()

    def _follow_site(self, view: SiteView) -> None:
        super()._follow_site(view)
        self._disturbed.update(view.stale_plans if view.timing is None else self.running)

    def _revise(self, job: Job, request: Request, started_s: float) -> None:
        if request.timing != job.request.timing:
            self._disturbed.add(request.name)
        super()._revise(job, request, started_s)

    def _end(self, job: Job, ended: Ended | None) -> None:
        super()._end(job, ended)
        if (name := job.request.name) in self._graph.arcs:
            self._disturbed.update(self._graph.neighbours(name))
            self._graph.remove(name)

    def _for_owners(self, now_s: float) -> list[Decision]:
        decisions = super()._for_owners(now_s)
        waiting = self._disturbed & self.running.keys()
        self._disturbed = {start.job for start in decisions if isinstance(start, Start)} | waiting
        while self._disturbed:
            members = self._graph.component(min(self._disturbed))
            self._disturbed.difference_update(members)
            shifts_ms = self._graph.walk(min(members)) if len(members) > 1 else None
            for job in map(self.running.__getitem__, members):
                if (plan := self._plan(job, shifts_ms)) != job.plan:
                    job.plan = plan
                    decisions.append(Replan(job.request.name, plan, job.profile))
        return decisions

    def choose(self, request: Request) -> list[int]:
        if request.accelerators <= self.cluster.accelerators_per_server:
            return super().choose(request)
        return max(self._candidates(request), key=lambda servers: self._merit(request, servers))

    def _run(self, job: Job) -> None:
        super()._run(job)
        self._graph.add(job.request.name, self._arcs(job.request, list(job.placement.servers)))

    def _candidates(self, request: Request) -> Iterator[list[int]]:
        """Best-fit's choice, and others on as few racks that end in a different one."""
        wanted, rack_of = self.cluster.servers_for(request.accelerators), self.cluster.rack_of
        idle, fewest = list(self._idle_for(request)), math.inf
        for _ in range(CANDIDATES):
            if sum(map(len, idle)) < wanted:
                return
            servers = self._select(idle, request)
            if (racks := len(self.cluster.racks_of(servers))) > fewest:
                return
            yield servers
            idle[rack_of[servers[-1]]], fewest = [], racks

    def _merit(self, request: Request, servers: list[int]) -> tuple[bool, float]:
        self._graph.add(request.name, self._arcs(request, servers))
        scores = [best_rotations(arcs)[0] for arcs in self._graph.meetings(request.name).values()]
        no_cycle = self._graph.walk(request.name) is not None
        self._graph.remove(request.name)
        return no_cycle, mean(scores or [1.0])

    def _arcs(self, request: Request, servers: list[int]) -> dict[int, Arc]:
        if (profile := request.profile) is None:
            return {}
        shares = link_shares(self.cluster, servers, request.mesh or mesh_of("ring", len(servers)))
        return {
            link: Arc(profile.iteration_ms, profile.burst_ms, share * profile.gbps / capacity)
            for link, share in shares.items()
            if (capacity := self.cluster.link_gbps[link])
        }

    def _plan(self, job: Job, shifts_ms: dict[str, float] | None) -> Plan:
        if not (shifts_ms and job.profile and job.request.timing and self.timing_on):
            return Plan()
        loop_ms = job.profile.iteration_ms
        return Plan(Turns(loop_ms, shifts_ms[job.request.name], SLIP * loop_ms))


def link_shares(cluster: Cluster, servers: list[int], mesh: Mesh) -> dict[int, float]:
    """By link, in units of one server's rate. Flows whose spines are not known load all alike."""
    shares: dict[int, float] = defaultdict(float)
    topology = cluster.topology
    for rank, peer, share in edges(mesh):
        pair = servers[rank], servers[peer]
        near, far = cluster.rack_of[pair[0]], cluster.rack_of[pair[1]]
        if near == far:
            continue
        count = topology.paths(near, far)
        paths: Sequence[int] = range(count)
        if cluster.hash_known and cluster.routing != "sprayed":
            paths = [flow_hash(*pair, flow) % count for flow in range(cluster.flows_per_pair)]
        for path in paths:
            for link in topology.links_on(near, far, path):
                shares[link] += share / len(paths)
    return shares


def _demand(arcs: tuple[Arc, ...]) -> float:
    return sum(arc.demand for arc in arcs)
