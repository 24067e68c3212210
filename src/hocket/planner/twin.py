"""How long each job would have waited under a conventional scheduler.

Waiting for a better hole is paid for out of the time that better holes save, and how much that is
depends on the site: hours behind a thin network, and nothing behind a fat one. So a twin of the
cluster is run under best-fit, with the same arrivals. Its jobs run as long as the real ones do,
stretched by what their placements there would lose to the network. The wait that a job has in the
twin is its fair wait. All of this is an estimate, and a new planner simply begins a new twin.
"""

import heapq
import math
from collections import defaultdict, deque
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import (
    Fact,
    JobAdopted,
    JobGone,
    JobQueued,
    QuotaSet,
    ServerChanged,
    Start,
)
from hocket.planner.network import Network
from hocket.planner.placement import Placer
from hocket.planner.policies.baselines import BestFit
from hocket.planner.ranks import flows_of

MOST_BEHIND = 20_000  # jobs that have really ended and that the twin still has to run
RECENT = 10  # jobs of a size, whose fair waits make the usual one


@dataclass(slots=True)
class _Life:
    request: Request
    queued_s: float  # for a job that has come back, later than its submission
    real_start_s: float | None = None
    real_run_s: float | None = None
    twin_start_s: float | None = None
    stretch: float = 1.0


class Twin:
    def __init__(self, cluster: Cluster, placer: Placer) -> None:
        self._cluster, self._placer = cluster, placer
        self._planner = BestFit(cluster)
        unpinned = replace(cluster, routing="hashed") if cluster.routing == "pinned" else cluster
        self._network = Network(unpinned, seed=0)
        self._lives: dict[str, _Life] = {}
        self._ends: list[tuple[float, str]] = []
        self._behind: deque[_Life] = deque()
        self._usual_wait_s: dict[int, float] = defaultdict(float)
        self._undecided = False
        self._now_s = -math.inf

    def tell(self, fact: Fact) -> None:
        match fact:
            case JobQueued(request):
                self._end(request.name)  # an earlier attempt
                self._lives[request.name] = _Life(request, max(request.submit_s, self._now_s))
            case JobAdopted(request, _, started_s):
                self._lives[request.name] = _Life(
                    request, request.submit_s, started_s, None, started_s
                )
                heapq.heappush(self._ends, (started_s, request.name))
            case JobGone(name, at_s):
                self._really_ended(name, at_s)
                return
            case ServerChanged() | QuotaSet():
                pass
            case _:
                return
        self._planner.tell(fact)
        self._undecided = True

    def really_started(self, name: str, now_s: float) -> None:
        self._lives[name].real_start_s = now_s

    def queued_s(self, request: Request) -> float:
        return self._lives[request.name].queued_s

    def fair_wait_s(self, request: Request) -> float | None:
        """None while the job is still waiting in the twin."""
        life = self._lives[request.name]
        return None if life.twin_start_s is None else life.twin_start_s - life.queued_s

    def usual_wait_s(self, request: Request) -> float:
        """The fair wait of recent jobs of about this size."""
        return self._usual_wait_s[self._size(request)]

    def advance(self, now_s: float) -> None:
        self._now_s = now_s
        while self._ends and self._ends[0][0] <= now_s:
            _, name = heapq.heappop(self._ends)
            if name in self._planner.running:
                self._review(self._lives[name], now_s)
        if self._undecided:
            decisions = self._planner.decide(now_s)
            self._undecided = self._planner.busy
            for decision in decisions:
                assert isinstance(decision, Start)
                self._start(self._lives[decision.job], decision.placement, now_s)

    def _start(self, life: _Life, placement: Placement, now_s: float) -> None:
        request, size = life.request, self._size(life.request)
        self._usual_wait_s[size] += (now_s - life.queued_s - self._usual_wait_s[size]) / RECENT
        life.twin_start_s, life.stretch = now_s, 1 + self._loss(request, placement)
        self._review(life, now_s)

    def _review(self, life: _Life, now_s: float) -> None:
        """End a job in the twin, or note when to look at it again."""
        assert life.twin_start_s is not None
        run_s = life.real_run_s
        if run_s is None:
            age_s = 0.0 if life.real_start_s is None else now_s - life.real_start_s
            run_s = max(self._placer.lifetimes.expected_s(life.request), 1.1 * age_s)
        if (end_s := life.twin_start_s + run_s * life.stretch) > now_s:
            heapq.heappush(self._ends, (end_s, life.request.name))
        else:
            self._end(life.request.name)

    def _really_ended(self, name: str, at_s: float) -> None:
        life = self._lives.get(name)
        if life is None or life.real_run_s is not None:
            return
        life.real_run_s = 0.0 if life.real_start_s is None else at_s - life.real_start_s
        if life.real_start_s is None or not (
            name in self._planner.running or self._planner.queue.get(name)
        ):
            self._end(name)
            return
        heapq.heappush(self._ends, (at_s, name))
        self._behind.append(life)
        if len(self._behind) > MOST_BEHIND:
            oldest = self._behind.popleft()
            if self._lives.get(oldest.request.name) is oldest:
                self._end(oldest.request.name)

    def _end(self, name: str) -> None:
        self._planner.tell(JobGone(name, 0.0))
        self._undecided = True
        if name in self._network.senders:
            self._network.remove(name)
        if (life := self._lives.get(name)) and life.real_run_s is not None:
            del self._lives[name]

    def _loss(self, request: Request, placement: Placement) -> float:
        """What the job's arrival costs the twin, as a share of the job's own time."""
        network, servers = self._network, np.array(placement.servers)
        if len(self._cluster.racks_of(placement.servers)) == 1:
            return 0.0
        job = self._placer.applicant(request, request.declared)._replace(lifetime_s=1.0)
        flows = flows_of(request.pattern, len(servers), request.stages)
        route = network.route(job, flows, servers)
        lost = network.cost(job, route).free
        network.add(request.name, job, flows, servers, route, None)
        return lost / job.servers

    def _size(self, request: Request) -> int:
        """One server, and then classes that each span a factor of four."""
        servers = self._cluster.servers_for(request.accelerators)
        return (servers - 1).bit_length() // 2 + (servers > 1)
