"""Which jobs load which links."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import combinations
from typing import Literal, NamedTuple

from msgspec.structs import replace

from hocket.model import api
from hocket.model.cluster import Cluster
from hocket.model.detours import links_of
from hocket.model.flows import seen_link_shares
from hocket.model.job import Outflows
from hocket.model.mesh import with_fewer_replicas
from hocket.model.plan import Turns
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import LINK_LOADS_FRESH_S, now_s


class Load(NamedTuple):
    job: Job
    gbps: float  # during its burst


class Survey(NamedTuple):
    at_s: float
    cluster: Cluster
    marked_gbps: dict[int, float]  # of the links that are not as built
    loads: dict[int, list[Load]]
    links: list[api.LinkView]

    def serves_for(self, state: State) -> bool:
        ledger = state.ledger
        same_links = self.cluster is ledger.cluster and self.marked_gbps == ledger.changed_gbps()
        return same_links and now_s() - self.at_s < LINK_LOADS_FRESH_S


class LinkLoads:
    """The load on every link.

    It is worked out in a thread and only when asked for, since one large all-to-all job can take a
    second.

    All who ask within `LINK_LOADS_FRESH_S` share one survey, unless the links themselves have
    changed.
    """

    def __init__(self, outflows_of: Callable[[str], tuple[Outflows, ...]]) -> None:
        self._outflows_of = outflows_of
        self._lock = asyncio.Lock()
        self._shares: dict[
            tuple[str, int, tuple[Outflows, ...]], dict[int, float]
        ] = {}  # by job, version and flows
        self._latest: asyncio.Task[Survey] | None = None

    async def survey(self, state: State) -> Survey:
        """The current loads.

        A survey that outlasts its request goes on, or each retry would start another thread.
        """
        async with self._lock:
            if self._latest:
                await asyncio.wait([self._latest])
                if not self._latest.exception() and self._latest.result().serves_for(state):
                    return self._latest.result()
            self._latest = asyncio.create_task(self._take_survey(state))
            return await asyncio.shield(self._latest)

    async def _take_survey(self, state: State) -> Survey:
        cluster, marked_gbps = state.ledger.cluster, state.ledger.changed_gbps()
        spanning = (
            job for job in state.placed() if job.latest.width > 1 and not job.latest.partly_released
        )
        jobs = [(job, self._outflows_of(job.id)) for job in spanning]
        loads = await asyncio.to_thread(self._by_link, cluster, jobs)
        links = [
            _link(cluster, n, marked_gbps.get(n, cluster.link_gbps[n]), loads.get(n, []))
            async for some in in_slices(range(len(cluster.link_gbps)))
            for n in some
        ]
        for finding in (each for each in state.ledger.findings if each.holds):
            for n in links_of(cluster.topology, finding.cable):
                links[n] = replace(links[n], fault=finding.fault)
        return Survey(now_s(), cluster, marked_gbps, loads, links)

    def _by_link(
        self, cluster: Cluster, jobs: list[tuple[Job, tuple[Outflows, ...]]]
    ) -> dict[int, list[Load]]:
        known, self._shares = self._shares, {}
        loads: dict[int, list[Load]] = defaultdict(list)
        for job, outflows in jobs:
            key = job.id, job.version, outflows
            mesh = with_fewer_replicas(job.mesh(cluster), job.scale)
            shares = self._shares[key] = known.get(key) or seen_link_shares(
                replace(cluster, flows_per_pair=job.placement.flows or cluster.flows_per_pair),
                job.placement.servers,
                mesh,
                job.plan.pins,
                outflows,
            )
            for number, share in shares.items():
                loads[number].append(Load(job, share * job.profile.gbps if job.profile else 0.0))
        return loads


def _link(cluster: Cluster, number: int, gbps: float, loads: list[Load]) -> api.LinkView:
    topology = cluster.topology
    link = topology.link(number)
    pod = link.lower if link.is_core else topology.pod(link.lower)
    return api.LinkView(
        link=number,
        name=link.name,
        rack=None if link.is_core else link.lower,
        spine=link.upper % topology.spines,
        gbps=gbps,
        built_gbps=cluster.link_gbps[number],
        jobs=[job.id for job, _ in loads],
        take_turns=_take_turns([job.plan.turns for job, _ in loads]),
        peak_gbps=sum(gbps for _, gbps in loads),
        mean_gbps=sum(gbps * job.profile.comm_fraction for job, gbps in loads if job.profile),
        unknown_jobs=sum(not job.profile for job, _ in loads),
        pod=pod if topology.pod_of else None,
        core=link.upper if link.is_core else None,
    )


def _take_turns(plans: list[Turns | None]) -> Literal["all", "some", "none"]:
    timed = [turns for turns in plans if turns]
    in_step = [one.keeps_step_with(other) for one, other in combinations(timed, 2)]
    if not any(in_step):
        return "none"
    return "all" if all(in_step) and len(timed) == len(plans) else "some"


def circle(
    replica: Replica, survey: Survey, number: int, is_visible: Callable[[Job], bool]
) -> api.Circle:
    arcs = []
    for job, gbps in survey.loads.get(number, []):
        track = replica.telemetry.tracks.get(job.id)
        measured = (track.latest.report, track.latest.last_burst_s) if track else (None, None)
        name = job.spec.name if is_visible(job) else ""
        arcs.append(api.Arc(job.id, name, gbps, job.profile, job.plan.turns, *measured))
    return api.Circle(survey.links[number], arcs)
