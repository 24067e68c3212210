"""One planner for each pool, behind the interface of a single planner.

A job runs within one pool, so each pool has its own queue, its own first job and its own latest
start, and a full pool holds up no other. Its planner is given the pool as a cluster of its own (see
`pool_cluster`), and knows nothing of the rest.

Only quotas join the pools. Before a pool's planner decides, it is told how much of each quota it
may use. Waiting jobs claim their tenant's quota in the order of the queue, but only the tenant's
first in each pool does so against other pools. So small jobs in one pool cannot starve a large one
in another, and a long queue in a full pool ties up only one job's worth of the quota.
"""

import heapq
from collections import Counter
from collections.abc import Iterator, Mapping

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import (
    Decision,
    Explanation,
    Fact,
    Forecast,
    JobAdopted,
    JobGone,
    JobQueued,
    Policy,
    QuotaSet,
    Standing,
    Start,
)
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.scheduler.planning.pool_cluster import PoolCluster


def planner_for(policy: Policy, cluster: Cluster) -> "Planner | Pools":
    return Pools(policy, cluster) if len(cluster.pools) > 1 else make_planner(policy, cluster)


class _Pool:
    def __init__(self, policy: Policy, cluster: Cluster, name: str) -> None:
        self.part = PoolCluster(cluster, name)
        self.planner = make_planner(policy, self.part.cluster)
        self.quotas: dict[str, int] = {}  # as its planner has been told them


class Pools:
    def __init__(self, policy: Policy, cluster: Cluster) -> None:
        self._cluster = cluster
        names = dict.fromkeys(cluster.pool_of(server).name for server in range(cluster.servers))
        self._pools = {name: _Pool(policy, cluster, name) for name in names}
        self._pool_of: dict[str, _Pool] = {}  # by job
        self._quotas: dict[str, int] = {}
        self._promised: set[str] = set()  # waiting jobs that have been first in their pool
        self.busy = False

    def tell(self, fact: Fact) -> None:
        match fact:
            case JobQueued(request) | JobAdopted(request):
                self._pool_of[request.name] = self._pools[self._cluster.pool(request.pool).name]
                self._tell_of_job(request.name, fact)
            case JobGone(name):
                self._tell_of_job(name, fact)
                self._pool_of.pop(name, None)
                self._promised.discard(name)
            case QuotaSet(tenant, int(accelerators)):
                self._quotas[tenant] = accelerators
                for pool in self._pools.values():
                    self._allow(pool, {tenant: accelerators})
            case QuotaSet(tenant):
                self._quotas.pop(tenant, None)
                for pool in self._pools.values():
                    pool.quotas.pop(tenant, None)
                    pool.planner.tell(fact)
            case _ if job := getattr(fact, "job", None):
                self._note(fact)
                self._tell_of_job(job, fact)
            case _:
                for pool in self._pools.values():
                    if own := pool.part.fact_within(fact):
                        pool.planner.tell(own)

    def decide(self, now_s: float) -> list[Decision]:
        decisions: list[Decision] = []
        claims = {pool: self._claims(pool, now_s) for pool in self._pools.values()}
        for pool in claims:
            self._allow(pool, self._allowances(pool, claims))
            for decision in pool.planner.decide(now_s):
                self._note(decision)
                decisions.append(pool.part.decision_outside(decision))
            claims[pool] = self._claims(pool, now_s)
        changed = [self._allow(pool, self._allowances(pool, claims)) for pool in claims]
        self.busy = any(pool.planner.busy for pool in claims) or bool(decisions and any(changed))
        return decisions

    def explain(self, name: str) -> Explanation | None:
        pool = self._pool_of.get(name)
        return pool.part.explanation_outside(pool.planner.explain(name)) if pool else None

    def forecast(self, backlogs: Mapping[str, int]) -> Forecast:
        each = (pool.planner.forecast(backlogs).starts_s for pool in self._pools.values())
        return Forecast({job: at_s for starts_s in each for job, at_s in starts_s.items()})

    def _tell_of_job(self, name: str, fact: Fact) -> None:
        if (pool := self._pool_of.get(name)) and (own := pool.part.fact_within(fact)):
            pool.planner.tell(own)

    def _note(self, news: Fact | Decision) -> None:
        if isinstance(news, Standing) and news.first_s is not None:
            self._promised.add(news.job)
        elif isinstance(news, Standing | Start):
            self._promised.discard(news.job)

    def _claims(self, pool: _Pool, now_s: float) -> list[Request]:
        """The foremost waiting jobs that a quota applies to and could hold, in order."""
        waiting, quotas = pool.planner.in_order(now_s) if self._quotas else (), self._quotas
        return [each for each in waiting if each.accelerators <= quotas.get(each.tenant, 0)]

    def _allowances(self, pool: _Pool, claims: dict[_Pool, list[Request]]) -> dict[str, int]:
        """By tenant, the most that it may hold in this pool for now."""
        left, granted = Counter(self._quotas), Counter[str]()
        for each in claims:
            left.subtract(each.planner.held)
        elsewhere = (self._against_others(claims[each]) for each in claims if each is not pool)
        for request in heapq.merge(claims[pool], *elsewhere, key=self._place):
            left[request.tenant] -= request.accelerators
            if self._pool_of[request.name] is pool and left[request.tenant] >= 0:
                granted[request.tenant] += request.accelerators
        held = pool.planner.held
        return {name: held[name] + granted[name] + max(0, left[name]) for name in self._quotas}

    def _against_others(self, claims: list[Request]) -> Iterator[Request]:
        """Those that hold in other pools too: each tenant's first, and any with a promise."""
        seen: set[str] = set()
        for request in claims:
            if request.tenant not in seen or request.name in self._promised:
                seen.add(request.tenant)
                yield request

    def _place(self, request: Request) -> tuple[int, bool, float, int]:
        is_promised = request.name in self._promised
        return -request.priority, not is_promised, request.submit_s, request.number

    def _allow(self, pool: _Pool, allowances: dict[str, int]) -> bool:
        """Returns whether anything changed."""
        changed = {name: most for name, most in allowances.items() if pool.quotas.get(name) != most}
        pool.quotas |= changed
        for tenant, accelerators in changed.items():
            pool.planner.tell(QuotaSet(tenant, accelerators))
        return bool(changed)
