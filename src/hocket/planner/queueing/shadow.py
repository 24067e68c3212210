"""How long jobs would have waited under a conventional scheduler.

Waiting for a better hole is paid for out of the time that better holes save, and how much that is
depends on the site: hours behind a thin network, and nothing behind a fat one. So a *shadow* of the
cluster is run under best-fit, with the same arrivals. Its jobs run as long as the real ones do,
stretched by what their placements there would lose to the network.

Where the shadow is ahead it must guess how long a job runs. When the truth comes out, the
difference is a *debt* of work, which it repays by running its clock slow or fast for a while. So
its errors do not add up. All of this is an estimate, and a new planner simply begins a new shadow.
"""

import heapq
import math
from collections import Counter, defaultdict, deque
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import Fact, JobAdopted, JobGone, JobQueued, Start
from hocket.planner.compiled import Floats
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import expected_left_s
from hocket.planner.network.features import Features
from hocket.planner.network.senders import Network
from hocket.planner.planner import Planner

MOST_BEHIND = 20_000  # jobs that have really ended and that the shadow still has to run
REPAY_S = 6 * 3600.0  # about how long it takes to make up for an error
RECENT = 50  # waits remembered for each group

Group = tuple[str, int]  # jobs of about one size, or those expected to have one pattern


@dataclass(slots=True)
class _Life:
    request: Request
    groups: tuple[Group, ...]
    queued_s: float
    job: Features | None = None  # as last seen, once it has really ended
    samples_s: Floats | None = None
    ran_s: float = 0.0  # really, in attempts that have ended
    running_since_s: float | None = None  # really
    ended: bool = False  # really
    start_s: float | None = None  # in the shadow
    stretch: float = 1.0
    begun_s: float = 0.0  # on the shadow's own clock
    charged_s: float | None = None  # the run time that it is taken to have had, once it has ended


class Shadow:
    def __init__(self, cluster: Cluster, estimator: Estimator, best_fit: Planner) -> None:
        self._cluster, self._estimator = cluster, estimator
        self._planner = best_fit
        routing = "sprayed" if cluster.routing == "sprayed" else "hashed"
        self._network = Network(replace(cluster, routing=routing), seed=0)
        self._lives: dict[str, _Life] = {}
        self._ends: list[tuple[float, str]] = []
        self._behind: deque[_Life] = deque()
        self._waits_s: dict[Group, deque[float]] = defaultdict(lambda: deque(maxlen=RECENT))
        self.waiting: Counter[Group] = Counter()
        self._undecided = False
        self._now_s = -math.inf
        self._clock_s = 0.0  # by which jobs progress
        self._debt_s = 0.0  # accelerator-seconds

    def tell(self, fact: Fact) -> None:
        """Of a change to the site."""
        self._planner.tell(fact)
        self._undecided = True

    def queued(self, request: Request, groups: tuple[Group, ...], at_s: float) -> None:
        """A job that comes back from a stop goes on as it was, since best-fit stops nobody."""
        if (life := self._lives.get(request.name)) and not life.ended:
            return
        self._end(request.name)
        self._lives[request.name] = _Life(request, groups, at_s)
        self.waiting.update(groups)
        self.tell(JobQueued(request))

    def adopted(self, fact: JobAdopted) -> None:
        request, started_s = fact.request, fact.started_s
        if (life := self._lives.get(request.name)) and not life.ended:  # its stop was refused
            life.ran_s, life.running_since_s = request.ran_s, started_s
            return
        self._end(request.name)
        life = _Life(request, (), started_s, running_since_s=started_s, start_s=started_s)
        self._lives[request.name] = life
        life.begun_s = math.nan
        heapq.heappush(self._ends, (self._clock_s, request.name))
        self.tell(fact)

    def started(self, name: str, at_s: float) -> None:
        self._lives[name].running_since_s = at_s

    def stopped(self, name: str, useful_s: float) -> None:
        """`useful_s` is how long the attempt would have taken on a network without limits."""
        life = self._lives[name]
        life.ran_s, life.running_since_s = life.ran_s + useful_s, None

    def ended(self, name: str, at_s: float) -> None:
        if (life := self._lives.get(name)) is None or life.ended:
            return
        life.ended = True
        if life.charged_s is not None:
            self._charge(life, life.ran_s)
        if life.ran_s == 0 or life.charged_s is not None:
            self._end(name)
            return
        if life.start_s is None and life.request.accelerators > self._planner.slots.width:
            life.job = self._estimator.features(life.request)
        heapq.heappush(self._ends, (self._clock_s, name))
        self._behind.append(life)
        if len(self._behind) > MOST_BEHIND:
            oldest = self._behind.popleft()
            if self._lives.get(oldest.request.name) is oldest:
                self._end(oldest.request.name)

    def wait_s(self, name: str) -> float:
        """Infinite while the job is still waiting in the shadow."""
        life = self._lives[name]
        return math.inf if life.start_s is None else life.start_s - life.queued_s

    def longest_wait_s(self, group: Group) -> float:
        return max(self._waits_s[group], default=0.0)

    def advance(self, now_s: float) -> None:
        self._tick(now_s)
        while self._ends and self._ends[0][0] <= self._clock_s:
            _, name = heapq.heappop(self._ends)
            if (life := self._lives.get(name)) and life.start_s is not None:
                self._review(life, now_s)
        if self._undecided:
            decisions = self._planner.decide(now_s)
            self._undecided = self._planner.busy
            for decision in decisions:
                assert isinstance(decision, Start)
                self._start(self._lives[decision.job], decision.placement, now_s)

    def _start(self, life: _Life, placement: Placement, now_s: float) -> None:
        self.waiting.subtract(life.groups)
        for group in life.groups:
            self._waits_s[group].append(now_s - life.queued_s)
        life.start_s, life.stretch = now_s, 1 + self._loss(life, placement)
        life.begun_s = self._clock_s
        self._review(life, now_s)

    def _tick(self, now_s: float) -> None:
        """The clock runs slow while there is a debt, and fast while there is a credit."""
        passed_s = max(0.0, now_s - self._now_s) if math.isfinite(self._now_s) else 0.0
        self._now_s, slots, capacity = now_s, self._planner.slots, self._cluster.accelerators
        owed_s = self._debt_s * -math.expm1(-passed_s / REPAY_S) / capacity
        lag_s = min(max(owed_s, -passed_s), passed_s / 2)
        self._clock_s += passed_s - lag_s
        self._debt_s -= lag_s * capacity
        if not self._planner.queue:  # the work would have been done on idle servers
            absorbed_s = min(abs(self._debt_s), slots.free_accelerators * passed_s)
            self._debt_s -= math.copysign(absorbed_s, self._debt_s)

    def _charge(self, life: _Life, run_s: float) -> None:
        assert life.charged_s is not None
        self._debt_s += (run_s - life.charged_s) * life.stretch * life.request.accelerators
        life.charged_s = run_s

    def _review(self, life: _Life, now_s: float) -> None:
        """End a job in the shadow, or note when to look at it again."""
        assert life.start_s is not None
        run_s = life.ran_s
        if not life.ended:
            if life.running_since_s is not None:
                run_s += max(0.0, now_s - life.running_since_s)
            if life.samples_s is None:
                life.samples_s = self._estimator.samples_s(life.request)
            run_s += expected_left_s(life.samples_s, float(run_s))
        if math.isnan(life.begun_s):  # it was adopted
            life.begun_s = self._clock_s - (now_s - life.start_s)
        if life.charged_s is None:
            if (end_s := life.begun_s + run_s * life.stretch) > self._clock_s:
                heapq.heappush(self._ends, (end_s, life.request.name))
                return
            life.charged_s = (self._clock_s - life.begun_s) / life.stretch
        self._charge(life, run_s)
        self._end(life.request.name)
        if not life.ended:
            heapq.heappush(self._ends, (self._clock_s + max(600, run_s / 4), life.request.name))

    def _end(self, name: str) -> None:
        if (life := self._lives.get(name)) is None:
            return
        if self._planner.queue.get(name):
            self.waiting.subtract(life.groups)
        if self._planner.queue.get(name) or name in self._planner.running:
            self.tell(JobGone(name, 0.0))
        if name in self._network.senders:
            self._network.remove(name)
        if life.ended:
            del self._lives[name]

    def _loss(self, life: _Life, placement: Placement) -> float:
        """How much longer the job runs, if its neighbours there go on being like those it finds."""
        if len(self._cluster.racks_of(placement.servers)) == 1:
            return 0.0
        job = life.job or self._estimator.features(life.request)
        paths = self._network.expected_paths(job, np.array(placement.servers), {})
        cost = self._network.cost(job._replace(run_s=0.0), paths.route)
        self._network.add(life.request.name, job, paths, None)
        lost = cost.own + cost.suffered
        return lost / max(job.servers - lost, 0.1 * job.servers)
