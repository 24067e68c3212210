"""One planner for each pool, behind the interface of a single planner.

A job runs within one pool, so each pool has its own queue, its own first job and its own latest
start, and a full pool holds up no other. Its planner is given the pool as a cluster of its own (see
`pool_cluster`), and knows nothing of the rest.

Only quotas join the pools. Before a pool's planner decides, it is told how much of each quota it
may use. Waiting jobs claim their tenant's quota in the order of the queue, but only the tenant's
first in each pool does so against other pools. So small jobs in one pool cannot starve a large one
in another, and a long queue in a full pool ties up only one job's worth of the quota.

Each tenant's claims are put in one order, which keeps that of each pool, and which all pools go by.
If they went by different ones, two jobs could each wait for the other. While a tenant's jobs wait
in only one pool, that pool has all that is left of the quota, and so can backfill within it.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import partial

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import (
    Decision,
    Explanation,
    Fact,
    FlowsMeasured,
    Forecast,
    JobMeasured,
    JobQuiet,
    JobView,
    Policy,
    RunningJobs,
    SiteView,
    Standing,
    Start,
    WaitingJobs,
)
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.planner.policies.baselines import BestFit, StandIn
from hocket.planner.queueing.quotas import InLine
from hocket.scheduler.planning.pool_cluster import PoolCluster

_Make = Callable[[Cluster], Planner]


def planner_for(policy: Policy, cluster: Cluster, stands_in: bool = False) -> "Planner | Pools":
    """With `stands_in`, the plain one that takes the place of a planner that keeps dying."""
    make: _Make = partial(make_planner, policy)
    if stands_in:
        make = StandIn if policy.startswith("hocket") else BestFit
    is_plain = len(cluster.pools) == 1 and cluster.accelerators_per_server
    return make(cluster) if is_plain else Pools(make, cluster)


class _Pool:
    def __init__(self, make: _Make, cluster: Cluster, name: str) -> None:
        self.part = PoolCluster(cluster, name)
        self.planner = make(self.part.cluster)
        self.quotas: dict[str, int | None] = {}  # as its planner has been told them

    def grow(self, part: PoolCluster) -> None:
        """Another pool's server changes this one's share of a rack's links too."""
        if part.cluster != self.part.cluster:
            self.planner.tell(SiteView(part.cluster))
        self.part = part


_Claims = dict[_Pool, dict[str, list[Request]]]  # and then by tenant


class Pools:
    def __init__(self, make: _Make, cluster: Cluster) -> None:
        self._cluster = cluster
        pools = map(cluster.pools.__getitem__, dict.fromkeys(cluster.pool_numbers or (0,)))
        names = dict.fromkeys(pool.name for pool in pools if pool.accelerators_per_server)
        self._pools = {name: _Pool(make, cluster, name) for name in names}
        self._named: dict[str | None, _Pool] = dict(self._pools.items())
        if default := self._pools.get(cluster.pool(None).name):
            self._named[None] = default
        self._pool_of: dict[str, _Pool] = {}  # by job
        self._quotas: dict[str, int] = {}
        self.site_quotas: Mapping[str, int] = self._quotas
        for pool in self._pools.values():
            pool.planner.site_quotas = self._quotas
            others = (each.planner for each in self._pools.values() if each is not pool)
            pool.planner.share_quotas_with(others)
        self._standings: dict[str, Standing] = {}  # of waiting jobs
        self._max_wait_s = math.inf  # of fair share
        self._now_s = 0.0
        self._due: list[_Pool] = []  # those that the last round had no time for
        self.busy = False

    @property
    def held(self) -> Counter[str]:
        return sum((pool.planner.held for pool in self._pools.values()), Counter())

    def tell(self, fact: Fact) -> None:
        match fact:
            case JobView(name, request):
                if request:
                    self._pool_of[name] = self._named[request.pool]
                self._tell_of_job(name, fact)
                self._standings.pop(name, None)
                if fact.standing:
                    self._standings[name] = fact.standing
                if not request:
                    self._pool_of.pop(name, None)
            case RunningJobs():
                self._tell_of_running(fact)
            case WaitingJobs():
                self._tell_of_waiting(fact)
            case JobMeasured(name) | JobQuiet(name) | FlowsMeasured(name):
                self._tell_of_job(name, fact)
            case _:
                if isinstance(fact, SiteView):
                    self._note_site(fact)
                for pool in self._pools.values():
                    if own := pool.part.fact_within(fact):
                        pool.planner.tell(own)

    def decide(self, now_s: float) -> list[Decision]:
        decisions: list[Decision] = []
        self._now_s = now_s
        for pool in self._pools.values():
            pool.planner.catch_up(now_s)
        claims = {pool: self._claims(pool, now_s) for pool in self._pools.values()}
        due, is_resumed = self._due or list(claims), bool(self._due)
        while due:
            pool = due.pop(0)
            self._allow(pool, self._allowances(pool, claims))
            pool.planner.lender.lent_elsewhere = self._lent_outside(pool)
            pool.planner.short_of_quota = self._short_of_quota(claims)
            pool.planner.with_other_pools = partial(self._with_others, pool, claims)
            for decision in pool.planner.decide(now_s):
                self._note(decision)
                decisions.append(pool.part.decision_outside(decision))
            claims[pool] = self._claims(pool, now_s)
            if pool.planner.is_spent:
                break
        self._due = due
        changed = [self._allow(pool, self._allowances(pool, claims)) for pool in claims]
        self.busy = any(pool.planner.busy for pool in claims) or bool(decisions and any(changed))
        self.busy |= bool(due) or is_resumed
        return decisions

    def stand_by(self) -> None:
        for pool in self._pools.values():
            pool.planner.stand_by()

    def explain(self, name: str) -> Explanation | None:
        pool = self._pool_of.get(name)
        return pool.part.explanation_outside(pool.planner.explain(name)) if pool else None

    def forecast(self, backlogs: Mapping[str, int]) -> Forecast:
        each = (pool.planner.forecast(backlogs).starts_s for pool in self._pools.values())
        return Forecast({job: at_s for starts_s in each for job, at_s in starts_s.items()})

    def _note_site(self, view: SiteView) -> None:
        if usage := view.usage:
            self._max_wait_s = usage.max_wait_s if usage.on else math.inf
        for tenant, accelerators in view.quotas.items():
            if accelerators is None:
                self._quotas.pop(tenant, None)
            else:
                self._quotas[tenant] = accelerators
        for name, pool in self._pools.items():
            pool.quotas |= view.quotas
            if view.cluster:
                pool.grow(PoolCluster(view.cluster, name))

    def _tell_of_job(self, name: str, fact: Fact) -> None:
        if (pool := self._pool_of.get(name)) and (own := pool.part.fact_within(fact)):
            pool.planner.tell(own)

    def _tell_of_running(self, jobs: RunningJobs) -> None:
        by_pool = defaultdict[_Pool, RunningJobs](lambda: RunningJobs([], []))
        for request, placed in jobs:
            pool = self._pool_of[request.name] = self._named[request.pool]
            by_pool[pool].requests.append(pool.part.request_within(request))
            by_pool[pool].placed.append(pool.part.placed_within(placed))
        for pool, own in by_pool.items():
            pool.planner.tell(own)

    def _tell_of_waiting(self, jobs: WaitingJobs) -> None:
        by_pool = defaultdict[_Pool, list[Request]](list)
        for request in jobs.requests:
            pool = self._pool_of[request.name] = self._named[request.pool]
            by_pool[pool].append(pool.part.request_within(request))
        for pool, own in by_pool.items():
            pool.planner.tell(WaitingJobs(own))

    def _note(self, news: Decision) -> None:
        if isinstance(news, Standing):
            self._standings[news.job] = news
        elif isinstance(news, Start):
            self._standings.pop(news.job, None)

    def _claims(self, pool: _Pool, now_s: float) -> dict[str, list[Request]]:
        """By tenant, the foremost waiting jobs that its quota could hold, in order."""
        return pool.planner.claims(now_s) if self._quotas else {}

    def _with_others(self, pool: _Pool, claims: _Claims, line: list[InLine]) -> Iterator[InLine]:
        """A tenant's line in one pool, with those claims of the others that count there."""
        own, tenant = {it.request.name: it for it in line}, line[0].request.tenant
        here = [it.request for it in line]
        by_pool = [here if each is pool else its.get(tenant, []) for each, its in claims.items()]
        for request in self._counted_in(pool, by_pool):
            yield own.get(request.name) or InLine(request, is_here=False)

    def _lent_outside(self, pool: _Pool) -> Counter[str]:
        others = (each.planner.lender for each in self._pools.values() if each is not pool)
        return sum((each.borrowers.held for each in others if each.limits), Counter())

    def _unheld(self) -> Counter[str]:
        left = Counter(self._quotas)
        for pool in self._pools.values():
            left.subtract(pool.planner.held)
        return left

    def _short_of_quota(self, claims: _Claims) -> set[str]:
        left = self._unheld()
        for own in claims.values():
            left.subtract({name: sum(j.accelerators for j in jobs) for name, jobs in own.items()})
        return {name for name in self._quotas if left[name] < 0}

    def _allowances(self, pool: _Pool, claims: _Claims) -> dict[str, int]:
        """By tenant, the most that it may hold in this pool for now."""
        left, granted = self._unheld(), Counter[str]()
        for tenant in {it for other, own in claims.items() if other is not pool for it in own}:
            for request in self._counted_in(pool, [own.get(tenant, []) for own in claims.values()]):
                size = request.up_to(left[tenant]).accelerators
                left[tenant] -= size
                if left[tenant] < 0:
                    break
                if self._pool_of[request.name] is pool:
                    granted[tenant] += size
        held = pool.planner.held
        return {name: held[name] + granted[name] + max(0, left[name]) for name in self._quotas}

    def _counted_in(self, pool: _Pool, by_pool: list[list[Request]]) -> Iterator[Request]:
        """Of a tenant's claims in order: the pool's own, each other's first, and those owed.

        A job is also owed what others gave up for it, or they would take it back.
        """
        firsts = {own[0].name for own in by_pool if own}
        for request in heapq.merge(*by_pool, key=self._place):
            name = request.name
            is_owed = min(self._owed_s(name)) < math.inf or pool.planner.brake.has_preempted(name)
            if self._pool_of[name] is pool or name in firsts or is_owed:
                yield request

    def _place(self, request: Request) -> tuple[int, tuple[float, float], float, int]:
        return -request.priority, self._owed_s(request.name), request.submit_s, request.number

    def _owed_s(self, name: str) -> tuple[float, float]:
        """Since when a job has been first, and since when next if that is the maximum wait ago."""
        if (standing := self._standings.get(name)) is None:
            return math.inf, math.inf
        first_s, next_s = standing.first_s, standing.next_s
        if next_s is None or next_s > self._now_s - self._max_wait_s:
            next_s = math.inf
        return (math.inf, next_s) if first_s is None else (first_s, math.inf)

    def _allow(self, pool: _Pool, allowances: dict[str, int]) -> bool:
        """Returns whether anything changed."""
        changed = {name: most for name, most in allowances.items() if pool.quotas.get(name) != most}
        pool.quotas |= changed
        if changed:
            pool.planner.tell(SiteView(quotas=dict(changed)))
        return bool(changed)
