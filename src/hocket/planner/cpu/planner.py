"""Adds CPU jobs to any planner of trainings, which never hears of them.

It follows that planner's facts and starts, to know what trainings hold. So no training is placed
later or elsewhere because of a CPU job. One that is in the way is ended by the validator. Only
borrowers give way, to the CPU jobs of a reservation: see `loans`.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Protocol

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import (
    Decision,
    Explanation,
    Fact,
    Forecast,
    JobView,
    RunningJobs,
    ServerView,
    SiteView,
    Standing,
    Start,
    Stop,
    WaitingJobs,
)
from hocket.planner.cpu.pool import CpuPool

REST_S = 1.0  # the longest that either planner is passed over for the other


class Trainings(Protocol):
    busy: bool

    @property
    def site_quotas(self) -> Mapping[str, int]: ...
    @property
    def held(self) -> Counter[str]: ...
    def tell(self, fact: Fact) -> None: ...
    def decide(self, now_s: float) -> list[Decision]: ...
    def stand_by(self) -> None: ...
    def explain(self, name: str) -> Explanation | None: ...
    def forecast(self, backlogs: Mapping[str, int]) -> Forecast: ...


class CpuPlanner:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._pools = {pool.name: CpuPool(pool, cluster.min_run_s) for pool in cluster.pools}
        self._named: dict[str | None, CpuPool] = {None: self._pools[cluster.pool(None).name]}
        self._named.update(self._pools.items())
        self._requests: dict[str, Request] = {}  # of queued and running jobs of both kinds
        self._link_gbps = list(cluster.link_gbps)
        self._is_relinked = True  # since the pools were last told
        self._unlent = set[int]()  # as the trainings' planner was last told
        self._add_servers(range(cluster.servers), usable=True)

    @property
    def busy(self) -> bool:
        return any(pool.busy for pool in self._pools.values())

    def has(self, name: str) -> bool:
        return name in self._requests and not self._requests[name].accelerators

    def takes(self, fact: Fact) -> bool:
        """Notes any fact, and says whether it is of a CPU job."""
        match fact:
            case JobView(name, request):
                known = self._requests.pop(name, None)
                if request:
                    self._requests |= {it.name: it for it in (request, *request.beside)}
                if request := request or known:
                    self._pool_for(request).follow_job(fact)
                    return not request.accelerators
            case RunningJobs():
                for request, at in fact:
                    self._requests[request.name] = request
                    self._pool_for(request).run(request, at.placement, at.started_s)
            case WaitingJobs(requests):
                self._requests.update((it.name, it) for it in requests)
            case ServerView(servers):
                for server in servers:
                    self._pool_of(server).follow_server(server, fact)
            case SiteView():
                self._follow_site(fact)
            case _:
                return self.has(getattr(fact, "job", ""))
        return False

    def follow(self, decisions: list[Decision], now_s: float) -> None:
        """Those of the trainings' planner."""
        for each in decisions:
            if isinstance(each, Start):
                request = self._requests[each.job]
                self._pool_for(request).run(request, each.placement, now_s)

    def decide(self, now_s: float) -> list[Start | Stop | Standing]:
        for pool in self._pools.values() if self._is_relinked else ():
            pool.relink(replace(self._cluster, link_gbps=tuple(self._link_gbps)))
        self._is_relinked = False
        return [start for pool in self._pools.values() for start in pool.decide(now_s)]

    def stand_by(self) -> None:
        for pool in self._pools.values():
            pool.queue.catch_up()

    def evict_for(self, name: str) -> list[Stop] | None:
        """For a tentative group that has its place. None if no borrower is left in its way."""
        return self._pool_for(self._requests[name]).evict_for(name) if self.has(name) else None

    def grace_s(self, name: str) -> float:
        """The longest of those borrowers."""
        return self._pool_for(self._requests[name]).loans.grace_s(name) if self.has(name) else 0.0

    def news_of_loans(self) -> SiteView | None:
        """For the trainings' planner, if the servers that may not be lent have changed."""
        if not any(pool.loans.has_news for pool in self._pools.values()):
            return None
        old = self._unlent
        self._unlent = set[int]().union(*(pool.unlent() for pool in self._pools.values()))
        return None if old == self._unlent else SiteView(unlent=tuple(sorted(self._unlent)))

    def explain(self, name: str) -> Explanation | None:
        pool = self._pool_for(self._requests[name])
        return pool.explain(request) if (request := pool.queue.get(name)) else None

    def _follow_site(self, view: SiteView) -> None:
        if cluster := view.cluster:
            added, self._cluster = range(self._cluster.servers, cluster.servers), cluster
            self._add_servers(added, usable=False)
            self._link_gbps = list(cluster.link_gbps)
        for link, gbps in view.link_gbps.items():
            self._link_gbps[link] = gbps
        self._is_relinked |= bool(cluster or view.link_gbps)
        for pool in self._pools.values():
            if view.uptime_s is not None:
                pool.note_time(view.uptime_s)
            if view.calendar is not None:
                pool.note_calendar(view.calendar)
            if view.usage:
                pool.note_usage(view.usage)

    def _add_servers(self, servers: range, usable: bool) -> None:
        by_pool = defaultdict[CpuPool, list[int]](list)
        for server in servers:
            by_pool[self._pool_of(server)].append(server)
        for pool, own in by_pool.items():
            pool.add_servers(self._cluster, own, usable)

    def _pool_of(self, server: int) -> CpuPool:
        numbers = self._cluster.pool_numbers
        return self._named[self._cluster.pool_of(server).name if numbers else None]

    def _pool_for(self, request: Request) -> CpuPool:
        return self._named[request.pool]


class WithCpuJobs:
    """Both planners, behind the interface of one."""

    def __init__(self, trainings: Trainings, cluster: Cluster) -> None:
        self.trainings, self._cpu = trainings, CpuPlanner(cluster)
        self._has_news = self._has_cpu_news = False  # since the last decision
        self._rests_until_s = self._cpu_decided_s = -math.inf

    @property
    def busy(self) -> bool:
        return self.trainings.busy or self._cpu.busy

    def tell(self, fact: Fact) -> None:
        if self._cpu.takes(fact):
            self._has_cpu_news = True
        else:
            self._has_news = True
            self.trainings.tell(fact)

    def decide(self, now_s: float) -> list[Decision]:
        decisions: list[Decision] = []
        if news := self._cpu.news_of_loans():
            self._has_news = True
            self.trainings.tell(news)
        is_for_cpu_jobs = self._has_cpu_news or self._cpu.busy
        may_rest = is_for_cpu_jobs and now_s < self._rests_until_s
        if self._has_news or self.trainings.busy or not may_rest:
            decisions, self._rests_until_s = self.trainings.decide(now_s), now_s + REST_S
            self._cpu.follow(decisions, now_s)
        self._has_news = self._has_cpu_news = False
        if decisions and now_s < self._cpu_decided_s + REST_S:  # these go to the log first
            return decisions
        self._cpu_decided_s = now_s
        return [*decisions, *self._cpu.decide(now_s)]

    def stand_by(self) -> None:
        self.trainings.stand_by()
        self._cpu.stand_by()

    def explain(self, name: str) -> Explanation | None:
        return (self._cpu if self._cpu.has(name) else self.trainings).explain(name)

    def forecast(self, backlogs: Mapping[str, int]) -> Forecast:
        return self.trainings.forecast(backlogs)
