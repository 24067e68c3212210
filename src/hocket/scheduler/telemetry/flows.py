"""The flows that agents measure. Every replica keeps a copy, none of which enters the log.

So a new leader briefs its planner from its own copy. Agents send their flows only when they change,
so a replica that has just started, or has been out of touch, is sent them by the other replicas. A
job's flows go to the planner only once all its servers have reported, or have had time to, since
half a picture would change plans for nothing.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice

from hocket.model.cluster import Cluster
from hocket.model.flows import MOST_DESTINATIONS, MOST_ENTRIES
from hocket.model.job import Outflows
from hocket.model.messages import Flows
from hocket.model.planning import FlowsMeasured
from hocket.model.topology import Topology
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import FlowsSeen, Peers
from hocket.scheduler.timeouts import FLOWS_AWAITED_S, now_s

SHARED_AT_ONCE = 64
RESENT_A_HEARTBEAT = 128
MOST_SENT = 1e24

MEASURED_A_ROUND = 100  # jobs, which take the planner about 30 ms; no job starts meanwhile


@dataclass(slots=True)
class _JobFlows:
    attempt: int
    servers: frozenset[int]
    first_s: float
    by_source: dict[int, Outflows] = field(default_factory=dict)
    untold: set[int] = field(default_factory=set)  # sources with news for the planner

    @property
    def is_whole(self) -> bool:
        return len(self.by_source) == len(self.servers) or now_s() - self.first_s > FLOWS_AWAITED_S


class MeasuredFlows:
    def __init__(self, log_follower: LogFollower, peers: Peers) -> None:
        self._log_follower = log_follower
        self._peers = peers
        self._jobs: dict[str, _JobFlows] = {}
        self._untold: dict[str, _JobFlows] = {}
        self._unshared: list[Flows] = []
        self._owed: dict[int, list[int]] = {}  # by listening peer, servers whose flows it may lack
        self._topology: Topology | None = None  # by which the flows' paths are numbered

    def of(self, job: str) -> tuple[Outflows, ...]:
        return tuple(self._jobs[job].by_source.values()) if job in self._jobs else ()

    def from_agent(self, server: int, flows: Flows) -> None:
        if flows.outflows.source == server and self._record(flows):
            self._unshared.append(flows)
        if len(self._unshared) >= SHARED_AT_ONCE:
            self.share()

    def from_peer(self, seen: Iterable[Flows]) -> None:
        for flows in seen:
            self._record(flows)

    def share(self) -> None:
        if self._unshared:
            self._peers.broadcast(FlowsSeen(self._unshared))
            self._unshared = []

    def catch_up_peers(self) -> None:
        """Sends a peer that has begun to listen the flows of this replica's agents, bit by bit."""
        own = [self._log_follower.state.attached[holder] for holder in self._peers.holders()]
        self._owed = {
            peer: self._owed[peer] if peer in self._owed else sorted(chain(*own))
            for peer in sorted(self._peers.listening())
        }
        for peer, servers in self._owed.items():
            some: list[Flows] = []
            while servers and len(some) < RESENT_A_HEARTBEAT:
                some += self._from(servers.pop())
            if some:
                self._peers.send(peer, FlowsSeen(some))

    def _from(self, server: int) -> Iterator[Flows]:
        for task in self._log_follower.state.servers[server].tasks:
            if (job := self._jobs.get(task.job)) and server in job.by_source:
                yield Flows(task.job, job.attempt, job.by_source[server])

    def take_news(self) -> list[FlowsMeasured]:
        news, whole = [], (name for name, job in self._untold.items() if job.is_whole)
        for name in list(islice(whole, MEASURED_A_ROUND)):
            job = self._untold.pop(name)
            if not self._log_follower.state.jobs[name].latest.partly_released:
                news.append(
                    FlowsMeasured(name, tuple(map(job.by_source.__getitem__, sorted(job.untold))))
                )
            job.untold.clear()
        return news

    def take_all(self) -> list[FlowsMeasured]:
        """For a new planner, all are news again. It starts jobs before it has heard the rest."""
        self._untold = dict(self._jobs)
        for job in self._jobs.values():
            job.untold = set(job.by_source)
        return self.take_news()

    def changed(self, changes: Changes | None) -> None:
        self._follow_pods()
        for name in changes.ended if changes else list(self._jobs):
            if name in self._jobs and not self._running(name, self._jobs[name].attempt):
                del self._jobs[name]
                self._untold.pop(name, None)

    def tell_again(self, name: str) -> None:
        """A planner that adopts a job afresh forgets its flows."""
        if job := self._jobs.get(name):
            self._untold[name], job.untold = job, set(job.by_source)

    def _follow_pods(self) -> None:
        """Forgets the flows of jobs whose paths are numbered anew, until agents send them."""
        cluster, before = self._log_follower.state.ledger.cluster, self._topology
        after = self._topology = cluster.topology
        if before is None or (before.pod_of is after.pod_of and before.cores == after.cores):
            return
        if (before.pod_of, before.cores) == (after.pod_of[: before.racks], after.cores):
            return
        for name, job in list(self._jobs.items()):
            racks = cluster.racks_of(job.servers)
            if any(len(set(map(each.pod, racks))) > 1 for each in (before, after)):
                del self._jobs[name]
                self._untold.pop(name, None)

    def _running(self, name: str, attempt: int) -> Job | None:
        job = self._log_follower.state.jobs.get(name)
        return job if job and job.is_placed and job.attempt == attempt else None

    def _record(self, flows: Flows) -> bool:
        """Stores the flows, unless they do not fit the job. Returns whether it did."""
        if (job := self._running(flows.job, flows.attempt)) is None:
            return False
        self._follow_pods()
        known = self._jobs.get(job.id) or _JobFlows(
            job.attempt, frozenset(job.placement.servers), now_s()
        )
        outflows = flows.outflows
        if known.by_source.get(outflows.source) != outflows:
            if not _plausible(outflows, known.servers, self._log_follower.state.ledger.cluster):
                return False
            known.by_source[outflows.source] = outflows
            known.untold.add(outflows.source)
            self._jobs[job.id] = self._untold[job.id] = known
        return True


def _plausible(outflows: Outflows, servers: frozenset[int], cluster: Cluster) -> bool:
    peers, rack_of, topology = set(outflows.destinations), cluster.rack_of, cluster.topology
    return (
        len(outflows.destinations) == len(outflows.shares) == len(outflows.spines) <= MOST_ENTRIES
        and len(set(zip(outflows.destinations, outflows.spines, strict=True)))
        == len(outflows.spines)
        and 0 <= outflows.sent < MOST_SENT
        and outflows.source not in peers
        and len(peers) <= MOST_DESTINATIONS
        and outflows.source in servers
        and peers <= servers
        and all(share > 0 for share in outflows.shares)
        and sum(outflows.shares) < 1.01
        and all(
            -1 <= path < topology.paths(rack_of[outflows.source], rack_of[peer])
            for peer, path in zip(outflows.destinations, outflows.spines, strict=True)
        )
    )
