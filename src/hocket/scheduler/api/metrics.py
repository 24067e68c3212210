"""What a replica tells Prometheus. Figures of the cluster are as this replica last saw it."""

from collections.abc import Iterator, Mapping
from heapq import nlargest
from operator import itemgetter
from typing import get_args

from msgspec.structs import asdict
from prometheus_client import CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hocket.model.api import PodView, ServerState
from hocket.model.detours import cable_name
from hocket.scheduler.api import cluster_views
from hocket.scheduler.api.calls import Services
from hocket.scheduler.api.indexes.totals import Totals
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.api.tenant_metrics import TenantMetrics
from hocket.scheduler.core import bars
from hocket.scheduler.core.state.fault_rate import DAY_S
from hocket.scheduler.core.state.job import Job
from hocket.store import metrics as store_metrics

MOST_JOBS = 50  # with a label of their own

_READY = "Whether it is in touch with the store and the leader"
_UNREADY = f"# HELP hocket_ready {_READY}\n# TYPE hocket_ready gauge\nhocket_ready 0.0\n".encode()
_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 2.5, 5.0)
_OF_A_POOL = {
    "servers": "Servers in the pool",
    "servers_up": "Those that are up",
    "accelerators": "Accelerators in the pool",
    "busy_accelerators": "Those that jobs hold",
    "free_accelerators": "Those that are free, on servers that take jobs",
    "queued_jobs": "Jobs that wait for the pool",
}
_OF_THE_COMMAND = {
    "waiting": "Finished jobs that the site's command has yet to hear of",
    "failed": "Those of them for which it has failed",
    "lost": "Records that had left the history before their turn",
    "trouble": "Whether it fails, is ten minutes behind, or is missing on a replica",
}
_OF_A_POD = {
    "servers": ("servers", "Servers in the pod"),
    "servers_up": ("servers_up", "Those that are up"),
    "accelerators": ("slots", "Accelerators in the pod"),
    "busy_accelerators": ("busy_slots", "Those that jobs hold"),
    "core_gbps": ("core_gbps", "What its links up to the cores can carry together"),
}


class Metrics(Collector):
    def __init__(self, services: Services) -> None:
        self._services = services
        self._tenants = TenantMetrics(services.replica, services.indexes)
        self._by_tenant: list[Metric] = []  # as of the latest scrape
        self._costliest: list[Job] = []  # likewise
        self._pods: list[PodView] = []  # likewise
        self._registry = CollectorRegistry()
        self._registry.register(self)
        self._registry.register(store_metrics.REGISTRY)
        ProcessCollector(registry=self._registry)
        self.request_s = Histogram(
            "hocket_request_seconds",
            "Time to answer a request",
            ["route", "status"],
            buckets=_BUCKETS_S,
            registry=self._registry,
        )

    async def render(self) -> bytes:
        """Until the log is read the caller may be revoked, so it gets only what /readyz says."""
        if not self._services.replica.failure:
            self._by_tenant = await self._tenants.survey()
            self._costliest = await _with_costliest_outages(self._services.indexes.totals)
            self._pods = (await self._services.indexes.racks.current()).pods()
        return generate_latest(self._registry) if self._services.replica.has_caught_up else _UNREADY

    def collect(self) -> Iterator[Metric]:
        replica = self._services.replica
        trouble = replica.history.trouble(replica.peers.me)
        for name, meaning, value in (
            ("ready", _READY, replica.ready),
            ("leader", "Whether it leads", replica.leadership.leading),
            ("store_full", "Whether the store refuses writes", replica.leadership.store_full),
            ("history_whole", "Whether it is a copy of the history", not trouble),
            ("finished_bytes", "Of finished jobs in memory", replica.state.finished_bytes),
            ("planner_failing", "Whether it has fallen back on best-fit", replica.planning.plainly),
            ("epoch", "The latest epoch", replica.state.ledger.epoch),
            ("position", "The last entry applied", replica.state.ledger.position),
            ("proposals", "Commands waiting for the log", len(replica.proposals)),
            ("agents", "Agents that it serves, through relays too", len(replica.sessions)),
        ):
            yield GaugeMetricFamily(f"hocket_{name}", meaning, value=value)
        meaning = "Times that its state differed from the other replicas', and was reloaded"
        yield CounterMetricFamily("hocket_divergences", meaning, replica.comparison.divergences)
        meaning = "Entries of the log that raised, and were voided"
        yield CounterMetricFamily("hocket_voids", meaning, replica.state.ledger.voids)
        meaning = "Sources whose commands are refused for that"
        yield GaugeMetricFamily("hocket_bars", meaning, value=len(bars.in_force(replica.state)))
        if not replica.failure:
            yield from self._of_the_cluster()

    def _of_the_cluster(self) -> Iterator[Metric]:
        replica = self._services.replica
        view = cluster_views.cluster(replica, self._services.policy, [], self._pods)
        worst_clock_ms = max(map(abs, view.clock_errors_ms.values()), default=0.0)
        arrays = (replica.state.jobs[array].progress for array in replica.state.arrays)
        restored = len(replica.state.held_by_restore) + sum(
            it.unmade.count for it in arrays if it.doubt
        )
        sick = sum(map(len, replica.state.sick_and_busy.values()))
        for name, meaning, value in (
            ("timing", "Whether timing is on", view.timing),
            ("accelerators", "Accelerators in the cluster", view.accelerators),
            ("busy_accelerators", "Accelerators that jobs hold", view.busy_accelerators),
            ("lent_accelerators", "Those of them that borrowers hold", view.lent_accelerators),
            ("hung_jobs", "Running jobs that have stopped looping", view.hung_jobs),
            ("idle_jobs", "Jobs that hold accelerators and do not use them", view.idle_jobs),
            ("unread_accelerators", "Held ones whose use cannot be told", view.unread_accelerators),
            ("restored_jobs", "Jobs that a restore holds", restored),
            ("servers_set_aside", "Servers that keep failing jobs", len(replica.state.set_aside)),
            ("sick_servers", "Servers with jobs, whose health check keeps failing", sick),
            ("clock_error_seconds", "The worst clock error that is seen", worst_clock_ms / 1000),
        ):
            yield GaugeMetricFamily(f"hocket_{name}", meaning, value=value)
        for name, meaning in _OF_THE_COMMAND.items():
            figure = getattr(view.finished_job_command, name, 0)
            figure = bool(figure) if isinstance(figure, str) else figure
            yield GaugeMetricFamily(f"hocket_finished_job_command_{name}", meaning, value=figure)
        servers = {state: view.servers.get(state, 0) for state in get_args(ServerState)}
        jobs = {str(state): count for state, count in view.jobs.items()}
        yield _by("state", "servers", "Servers", servers)
        yield _by("state", "jobs", "Jobs, with those in the history", jobs)
        meaning = "Shares of accelerator time; only jobs that are seen to loop count as training"
        yield _by("use", "accelerator_time_ratio", meaning, asdict(view.goodput))
        found = (each for each in replica.state.ledger.findings if each.holds)
        rates = {cable_name(each.cable): each.gbps * 1e9 for each in found}
        meaning = "The rate that is planned for a link on which probes have found a fault"
        yield _by("link", "bad_link_bits_per_second", meaning, rates)
        meaning = "Whether a relay has a home, and reaches every replica and other relay that is up"
        whole = {relay.name: float(not view.trouble_of(relay)) for relay in view.relays}
        yield _by("relay", "relay_up", meaning, whole)
        held = {relay.name: relay.agents for relay in view.relays}
        yield _by("relay", "relay_agents", "Agents that a relay holds", held)
        yield from self._by_tenant
        idlest = dict(nlargest(MOST_JOBS, replica.uses.idle.items(), key=itemgetter(1, 0)))
        meaning = "Accelerators that are held but unused, for the jobs that have the most"
        yield _by("job_id", "job_unused_accelerators", meaning, idlest)
        uptime_s = replica.state.ledger.uptime_s
        outages = {job.id: job.totals.outages for job in self._costliest}
        meaning = "Outages of the unfinished jobs for which they have cost most"
        yield _by("job_id", "job_outages", meaning, {job: it.count for job, it in outages.items()})
        lasted_s = {job: it.total_s(uptime_s) for job, it in outages.items()}
        yield _by("job_id", "job_outage_seconds", "How long those have lasted", lasted_s)
        meaning = "Faults of the hardware that end an attempt, for each server and day"
        a_day = replica.state.ledger.fault_rate.a_server_second * DAY_S
        yield GaugeMetricFamily("hocket_faults_per_server_day", meaning, value=a_day)
        for name, meaning in _OF_A_POOL.items():
            by_pool = {pool.name: getattr(pool, name) for pool in view.pools}
            yield _by("pool", f"pool_{name}", meaning, by_pool)
        for name, (field, meaning) in _OF_A_POD.items() if view.pods else ():
            by_pod = {str(pod.pod): getattr(pod, field) for pod in view.pods}
            yield _by("pod", f"pod_{name}", meaning, by_pod)


async def _with_costliest_outages(totals: Totals) -> list[Job]:
    state = (await totals.current()).state

    def cost(job: Job) -> float:
        return job.accelerators * job.totals.outages.total_s(state.ledger.uptime_s)

    found: list[Job] = []
    async for some in in_slices(map(state.jobs.__getitem__, totals.with_outages)):
        found = nlargest(MOST_JOBS, found + some, key=cost)
    return found


def _by(label: str, name: str, meaning: str, values: Mapping[str, float]) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"hocket_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
