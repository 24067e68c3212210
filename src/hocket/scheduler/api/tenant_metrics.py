"""Waits and usage by tenant, for Prometheus.

Only `default` and the tenants that an operator has set up get a label of their own. Users can make
up any number of other names, and those count together.

Prometheus takes any fall of a counter for a new start from 0. So usage is counted from when this
replica first read the state, under the label that its tenant had at the time. What comes
back after a restore was counted before it, and is left out.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

from prometheus_client import Counter, Histogram
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from hocket.model.api import UsageRow
from hocket.model.spec import DEFAULT_TENANT
from hocket.scheduler.api import cluster_views
from hocket.scheduler.api.indexes import Indexes
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replica import Replica
from hocket.site.containment import contained

OTHERS = "(others)"  # no tenant can have this name
MOST_TENANTS = 200

_Figures = Mapping[str, float]  # by label

_WAITS_S = (1, 10, 30, 60, 300, 900, 3600, 4 * 3600, 12 * 3600, 86_400, 3 * 86_400)


class _Rises:
    """By how much the tenants' totals have risen since the first count."""

    def __init__(self) -> None:
        self.by_label = defaultdict[str, float](float)
        self._highest: dict[str, float] | None = None  # by tenant

    def count(self, parts: Iterable[tuple[str, float]], label: Callable[[str], str]) -> None:
        totals = defaultdict[str, float](float)
        for tenant, part in parts:
            totals[tenant] += part
        if self._highest is None:
            self._highest = totals
        for tenant, total in totals.items():
            if (rise := total - self._highest.get(tenant, 0.0)) > 0:
                self.by_label[label(tenant)] += rise
                self._highest[tenant] = total


class TenantMetrics:
    def __init__(self, replica: Replica, indexes: Indexes) -> None:
        self._replica = replica
        self._indexes = indexes
        self._labelled = {DEFAULT_TENANT}  # it only grows, so no series moves to and fro
        self._waits = Histogram(
            "hocket_tenant_wait_seconds",
            "Time from entering the queue to the first placement, counted by the leader",
            ["tenant"],
            buckets=_WAITS_S,
            registry=None,
        )
        self._outages = Histogram(
            "hocket_tenant_outage_seconds",
            "Time from a job's failure until it was back at work, counted by the leader",
            ["tenant"],
            buckets=_WAITS_S,
            registry=None,
        )
        self._outage_costs = Counter(
            "hocket_tenant_outage_accelerator_seconds", "What those cost", ["tenant"], registry=None
        )
        self._counted = self._waits, self._outages, self._outage_costs
        self._first_count: asyncio.Task[object] | None = None
        self._used, self._cores, self._stops, self._declined = (_Rises() for _ in range(4))
        self._borrowed, self._evictions, self._evicted = (_Rises() for _ in range(3))
        replica.listeners.append(self._changed)

    async def survey(self) -> list[Metric]:
        """Nothing while the replica is out of touch, since it may be replaying old usage."""
        self._label_new_tenants()
        for label in self._zeros():  # or Prometheus would miss a series' first rise
            for each in self._counted:
                each.labels(label)
        counted = [metric for each in self._counted for metric in each.collect()]
        if not self._replica.ready:
            return counted
        usage = [*await self._usage(), *await self._queue(), await self._objecting()]
        return [*counted, *usage, await self._unused()]

    @contained("count waits and outages")
    def _changed(self, changes: Changes | None) -> None:
        if self._replica.has_caught_up and not self._first_count:
            self._first_count = asyncio.create_task(self._count_first())
        if changes and (changes.waits_s or changes.outages_s) and self._replica.leadership.leading:
            self._label_new_tenants()
            for tenant, wait_s in changes.waits_s:
                self._waits.labels(self._label(tenant)).observe(wait_s)
            for tenant, lasted_s, accelerators in changes.outages_s:
                self._outages.labels(self._label(tenant)).observe(lasted_s)
                self._outage_costs.labels(self._label(tenant)).inc(lasted_s * accelerators)

    async def _count_first(self) -> None:
        await self._indexes.totals.renew_in_spare_time()
        await self._usage()

    async def _usage(self) -> list[Metric]:
        usage = await cluster_views.usage(
            self._replica, self._indexes.totals, None, with_losses=False
        )
        held, lent = self._zeros(), self._zeros()
        for row in usage.rows:
            held[self._label(row.tenant)] += row.held_accelerators
            lent[self._label(row.tenant)] += row.borrowed_accelerators

        found = self._replica.state.ledger.recovery.found_usage

        def counted(rises: _Rises, field: str, figure: Callable[[UsageRow], float]) -> _Figures:
            parts = [(row.tenant, figure(row)) for row in usage.rows]
            parts += ((tenant, -getattr(spent, field)) for tenant, spent in found.items())
            rises.count(parts, self._label)
            return self._zeros() | rises.by_label

        used_s = counted(self._used, "accelerator_s", lambda row: row.accelerator_hours * 3600)
        core_s = counted(self._cores, "core_s", lambda row: row.core_hours * 3600)
        stops = counted(self._stops, "stops", lambda row: row.stops)
        declined = counted(self._declined, "declined_stops", lambda row: row.declined_stops)
        lent_s = counted(
            self._borrowed, "borrowed_s", lambda row: row.borrowed_accelerator_hours * 3600
        )
        evictions = counted(self._evictions, "evictions", lambda row: row.evictions)
        lost_s = counted(
            self._evicted, "evicted_s", lambda row: row.evicted_accelerator_hours * 3600
        )
        quotas, limits = (
            {name: most for name, most in each.items() if name in self._labelled}
            for each in (usage.quotas, usage.borrow_limits)
        )
        return [
            _family(CounterMetricFamily, "accelerator_seconds", "Accelerator time used", used_s),
            _family(CounterMetricFamily, "core_seconds", "Core time of CPU jobs", core_s),
            _family(GaugeMetricFamily, "busy_accelerators", "Accelerators that jobs hold", held),
            _family(GaugeMetricFamily, "quota_accelerators", "The most that it may hold", quotas),
            _family(CounterMetricFamily, "stops", "Stops that ended an attempt", stops),
            _family(CounterMetricFamily, "declined_stops", "Stops that jobs declined", declined),
            _family(GaugeMetricFamily, "borrowed_accelerators", "Those that borrowers hold", lent),
            _family(GaugeMetricFamily, "borrow_limit_accelerators", "The most of those", limits),
            _family(CounterMetricFamily, "borrowed_accelerator_seconds", "Time on loan", lent_s),
            _family(CounterMetricFamily, "evictions", "Evictions of its borrowers", evictions),
            _family(CounterMetricFamily, "evicted_accelerator_seconds", "What those lost", lost_s),
        ]

    async def _objecting(self) -> Metric:
        jobs = self._zeros()
        for (tenant, _), held in (await self._indexes.totals.current()).sums.items():
            jobs[self._label(tenant)] += held.objecting
        meaning = "Stoppable jobs that would decline a stop now"
        return _family(GaugeMetricFamily, "unstoppable_jobs", meaning, jobs)

    async def _unused(self) -> Metric:
        unused = self._zeros()
        async for some in in_slices(list(self._replica.uses.idle.items())):
            for job_id, accelerators in some:
                if job := self._replica.state.jobs.get(job_id):
                    unused[self._label(job.spec.tenant)] += accelerators
        return _family(GaugeMetricFamily, "unused_accelerators", "Held by idle jobs", unused)

    async def _queue(self) -> list[Metric]:
        index = await self._indexes.queues.current()
        jobs, wanted, longest_s = self._zeros(), self._zeros(), self._zeros()
        for tenant, since_s in index.oldest_by_tenant().items():
            jobs[label := self._label(tenant)] += index.queued_jobs[tenant]
            wanted[label] += index.queued_accelerators[tenant]
            longest_s[label] = max(longest_s[label], index.state.ledger.uptime_s - since_s)
        return [
            _family(GaugeMetricFamily, "queued_jobs", "Jobs in the queue", jobs),
            _family(GaugeMetricFamily, "queued_accelerators", "What they ask for", wanted),
            _family(GaugeMetricFamily, "oldest_queued_seconds", "The oldest one's age", longest_s),
        ]

    def _label_new_tenants(self) -> None:
        new = sorted(self._replica.state.ledger.tenants - self._labelled)
        self._labelled.update(new[: MOST_TENANTS - len(self._labelled)])

    def _label(self, tenant: str) -> str:
        return tenant if tenant in self._labelled else OTHERS

    def _zeros(self) -> defaultdict[str, float]:
        return defaultdict(float, dict.fromkeys([*sorted(self._labelled), OTHERS], 0.0))


def _family(
    kind: type[CounterMetricFamily | GaugeMetricFamily],
    name: str,
    meaning: str,
    values: Mapping[str, float],
) -> Metric:
    family = kind(f"hocket_tenant_{name}", meaning, labels=["tenant"])
    for tenant, value in values.items():
        family.add_metric([tenant], value)
    return family
