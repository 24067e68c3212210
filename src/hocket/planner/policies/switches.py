"""What a tuned Slurm site does: `--switches` with a wait.

A job starts only in the fewest racks that could ever hold it, the largest such job first. Once the
first in the queue has been passed over for its patience, best-fit's rules apply until it starts.

On a site with pods it counts pods in place of racks. A *domain* is whichever it counts.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Decision, Fact, JobGone, Stop, StopCalledOff
from hocket.planner.planner import Job
from hocket.planner.policies.baselines import (
    BACKFILL_DEPTH,
    DECISIONS_PER_CALL,
    BestFit,
    tightest_racks,
)
from hocket.planner.policies.by_pod import tightest_pods

PATIENCE_S = 4 * 3600.0
STOPS_AFTER_S = 1800.0  # of the first job's patience


class Switches(BestFit):
    def __init__(self, cluster: Cluster, patience_s: float = PATIENCE_S) -> None:
        super().__init__(cluster)
        self._patience_s = patience_s
        self._domain_of = np.array(cluster.pod_of or range(cluster.racks))  # by rack
        self._seen_s: dict[str, float] = {}  # when each job came among those that are looked at

    def decide(self, now_s: float) -> list[Decision]:
        self.catch_up(now_s)
        if self._is_promising():
            return super().decide(now_s)
        decisions: list[Decision] = []
        self.busy, self._promise = False, None
        while not self.busy and (front := self._look(now_s)):
            if now_s - self._seen_s[front[0].name] < self._patience_s:
                chosen = self._largest_compact(front)
            elif self.slots.fits(front[0].accelerators):
                chosen = front[0]
            else:
                return decisions + self._backfill(front[0], now_s)
            if chosen is None:
                break
            decisions += self.start(chosen, now_s)
            self.busy = len(decisions) >= DECISIONS_PER_CALL
        return decisions

    def _select(self, idle: list[list[int]], wanted: int) -> list[int]:
        if not self.cluster.pod_of:
            return super()._select(idle, wanted)
        pods: list[list[list[int]]] = [[] for _ in range(self.cluster.topology.pods)]
        for pod, rack in zip(self.cluster.pod_of, idle, strict=True):
            pods[pod].append(rack)
        *whole, last = tightest_pods([sum(map(len, racks)) for racks in pods], wanted)
        chosen = [server for pod in whole for rack in pods[pod] for server in rack]
        return sorted(chosen + tightest_racks(pods[last], wanted - len(chosen)))

    def _look(self, now_s: float) -> list[Request]:
        front = self._front(BACKFILL_DEPTH)
        self._seen_s = {request.name: self._seen_s.get(request.name, now_s) for request in front}
        return front

    def _largest_compact(self, front: list[Request]) -> Request | None:
        """The earliest of the largest jobs that fit in the fewest domains possible."""
        idle = self._in_largest(self.slots.idle_counts)
        for size in sorted({request.accelerators for request in front}, reverse=True):
            servers = self.cluster.servers_for(size)
            if self.slots.fits(size) and (
                servers == 1 or idle[self._fewest_domains(servers) - 1] >= servers
            ):
                return next(request for request in front if request.accelerators == size)
        return None

    def _fewest_domains(self, servers: int) -> int:
        return int(self._in_largest(self.slots.usable_by_rack).searchsorted(servers)) + 1

    def _in_largest(self, by_rack: NDArray[np.int64]) -> NDArray[np.int64]:
        """How many of these servers are in the domain with most, in the two with most, and on."""
        return np.sort(np.bincount(self._domain_of, by_rack))[::-1].cumsum(dtype=np.int64)


class Tidy(Switches):
    """`switches` with preemption. Nothing else starts in the moments for which jobs are saving."""

    def __init__(self, cluster: Cluster, patience_s: float = PATIENCE_S) -> None:
        super().__init__(cluster, patience_s)
        self._saving: set[str] = set()
        self._room_for: str | None = None

    def tell(self, fact: Fact) -> None:
        if isinstance(fact, JobGone | StopCalledOff):
            self._saving.discard(fact.job)
        super().tell(fact)

    def decide(self, now_s: float) -> list[Decision]:
        self.busy = False
        if self._saving:
            return []
        decisions: list[Decision] = []
        owed, self._room_for = self.queue.get(self._room_for or ""), None
        if owed and self._largest_compact([owed]):
            decisions += self.start(owed, now_s)
        decisions += super().decide(now_s)
        front = self._look(now_s)
        if front and not self.busy and now_s - self._seen_s[front[0].name] >= STOPS_AFTER_S:
            decisions += self._make_room(front[0], now_s)
        return decisions

    def _make_room(self, first: Request, now_s: float) -> list[Decision]:
        """Empties the domains with most to be had, and takes the rest where it stops least."""
        wanted = self.cluster.servers_for(first.accelerators)
        fewest = self._fewest_domains(wanted)
        on_server = self._stoppable_by_server(first, now_s)
        domains: list[list[int]] = [[] for _ in range(self._domain_of[-1] + 1)]
        for number, idle in zip(self._domain_of.tolist(), self.slots.idle, strict=True):
            domains[number] += idle
        for server in sorted(on_server, key=lambda server: _size(on_server[server])):
            domains[self._domain_of[self.cluster.rack_of[server]]].append(server)

        def cost(servers: list[int]) -> int:
            return _size({job for server in servers for job in on_server.get(server, ())})

        domains.sort(key=lambda domain: (-len(domain), cost(domain)))
        whole = [server for domain in domains[: fewest - 1] for server in domain]
        rest = wanted - len(whole)
        options = [whole + domain[:rest] for domain in domains[fewest - 1 :] if len(domain) >= rest]
        if not options:
            return []
        victims = {job for server in min(options, key=cost) for job in on_server.get(server, ())}
        self._saving, self._room_for = {job.request.name for job in victims}, first.name
        return [Stop(name, "room", first.name) for name in sorted(self._saving)]

    def _stoppable_by_server(self, first: Request, now_s: float) -> dict[int, list[Job]]:
        """The servers that hold only younger jobs that may be stopped now."""
        on_server: dict[int, list[Job]] = defaultdict(list)
        fixed: set[int] = set()
        for job in self.running.values():
            request, ran_s = job.request, now_s - job.started_s
            younger = (-request.priority, request.submit_s) > (-first.priority, first.submit_s)
            if request.stoppable and younger and ran_s >= self.cluster.min_run_s:
                for server in job.placement.servers:
                    on_server[server].append(job)
            else:
                fixed.update(job.placement.servers)
        return {server: jobs for server, jobs in on_server.items() if server not in fixed}


def _size(jobs: Iterable[Job]) -> int:
    return sum(job.request.accelerators for job in jobs)
