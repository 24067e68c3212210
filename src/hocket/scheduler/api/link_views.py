"""Which jobs load which links."""

import asyncio
import math
from collections import Counter, defaultdict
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
from hocket.scheduler.api.shares import ITEMS_A_SLICE, in_slices
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import LINK_LOADS_FRESH_S, LINK_LOADS_REST_S, now_s

SLACK = 1.02  # learned rates are no more exact than this
BUSIEST = 6  # links that the overview draws
MOST_SERVERS_INLINE = 32


class Load(NamedTuple):
    job: Job
    gbps: float  # during its burst


class Fights(NamedTuple):
    """The links that carry more than they can, unless their jobs take turns."""

    with_turns: int
    colliding: int
    colliding_by_pod: dict[int, int]
    busiest: list[int]


class Survey(NamedTuple):
    at_s: float
    cluster: Cluster
    marked_gbps: dict[int, float]  # of the links that are not as built
    loads: dict[int, list[Load]]
    links: list[api.LinkView]
    overloaded: dict[str, list[int]]  # links, by job
    fights: Fights
    fresh_s: float

    def has_the_links_of(self, state: State) -> bool:
        ledger = state.ledger
        return self.cluster is ledger.cluster and self.marked_gbps == ledger.changed_gbps()


class LinkLoads:
    """The load on every link.

    It is worked out only when asked for. A wide job's part is worked out in a thread, since that
    of a large all-to-all job can take a second.

    All who ask within `LINK_LOADS_FRESH_S` share one survey, unless the links themselves have
    changed. A large site's is shared for longer, so that surveys take a few percent of the thread,
    and it is still served while the next is made.
    """

    def __init__(self, outflows_of: Callable[[str], tuple[Outflows, ...]]) -> None:
        self._outflows_of = outflows_of
        self._shares: dict[
            tuple[str, int, tuple[Outflows, ...]], dict[int, float]
        ] = {}  # by job, version and flows
        self._latest: Survey | None = None
        self._drawn_s = -math.inf
        self._next: asyncio.Task[Survey] | None = None

    async def survey(self, state: State) -> Survey:
        """The current loads.

        A survey that outlasts its request goes on, or each retry would start another thread.
        """
        while True:
            latest = self._latest if self._latest and self._latest.has_the_links_of(state) else None
            age_s = now_s() - latest.at_s if latest else math.inf
            if latest and age_s < latest.fresh_s:
                return latest
            if is_own := not self._next or self._next.done():
                self._next = asyncio.create_task(self._take_survey(state))
            if latest and age_s < 2 * latest.fresh_s - LINK_LOADS_FRESH_S:
                return latest
            assert self._next
            taken = await asyncio.shield(self._next)
            if is_own:
                return taken

    def due_to_be_drawn(self, survey: Survey) -> list[str]:
        """The jobs on the busiest links, unless an overview has just fetched their loops."""
        if now_s() - self._drawn_s < LINK_LOADS_FRESH_S:
            return []
        self._drawn_s = now_s()
        return sorted({job.id for n in survey.fights.busiest for job, _ in survey.loads[n]})

    async def _take_survey(self, state: State) -> Survey:
        cluster, marked_gbps = state.ledger.cluster, state.ledger.changed_gbps()
        items = len(cluster.link_gbps) + len(placed := list(state.placed()))
        jobs = [
            (job, self._outflows_of(job.id))
            async for some in in_slices(placed)
            for job in some
            if job.latest.width > 1 and not job.latest.partly_released
        ]
        loads = await self._by_link(cluster, jobs)
        links, overloaded, fought = list[api.LinkView](), defaultdict(list), []
        async for numbers in in_slices(range(len(cluster.link_gbps))):
            for n in numbers:
                gbps = marked_gbps.get(n, cluster.link_gbps[n])
                links.append(link := _link(cluster, n, gbps, loads.get(n, [])))
                for job_id in link.jobs if link.peak_gbps > gbps else ():
                    overloaded[job_id].append(n)
                if link.contention in ("turns", "partly", "collides"):
                    fought.append((-link.mean_gbps / gbps, n))
        for finding in (each for each in state.ledger.findings if each.holds):
            for n in links_of(cluster.topology, finding.cable):
                links[n] = replace(links[n], fault=finding.fault)
        fights = _fights([links[n] for _, n in sorted(fought)])
        fresh_s = max(LINK_LOADS_FRESH_S, items * LINK_LOADS_REST_S)
        self._latest = Survey(
            now_s(), cluster, marked_gbps, loads, links, overloaded, fights, fresh_s
        )
        return self._latest

    async def _by_link(
        self, cluster: Cluster, jobs: list[tuple[Job, tuple[Outflows, ...]]]
    ) -> dict[int, list[Load]]:
        known, self._shares = self._shares, {}
        loads: dict[int, list[Load]] = defaultdict(list)
        work = 0
        for job, outflows in jobs:
            if (shares := known.get(key := (job.id, job.version, outflows))) is None:
                if job.latest.width > MOST_SERVERS_INLINE:
                    shares = await asyncio.to_thread(_shares_of, cluster, job, outflows)
                else:
                    shares, work = _shares_of(cluster, job, outflows), work + 8 * job.latest.width
            self._shares[key] = shares
            for number, share in shares.items():
                loads[number].append(Load(job, share * job.profile.gbps if job.profile else 0.0))
            if (work := work + 1 + len(shares) // 4) > ITEMS_A_SLICE:
                work = await asyncio.sleep(0, 0)
        return loads


def _shares_of(cluster: Cluster, job: Job, outflows: tuple[Outflows, ...]) -> dict[int, float]:
    return seen_link_shares(
        replace(cluster, flows_per_pair=job.placement.flows or cluster.flows_per_pair),
        job.placement.servers,
        with_fewer_replicas(job.mesh(cluster), job.scale),
        job.plan.pins,
        outflows,
    )


def _fights(busiest_first: list[api.LinkView]) -> Fights:
    """Half of the busiest have turns and half do not, where there are enough of each."""
    colliding = [link for link in busiest_first if link.contention == "collides"]
    with_turns = [link for link in busiest_first if link.contention != "collides"]
    timed, free = _one_for_each_group(with_turns), _one_for_each_group(colliding)
    busiest = [*timed[: max(BUSIEST // 2, BUSIEST - len(free))], *free][:BUSIEST]
    by_pod = Counter(link.pod for link in colliding if link.pod is not None)
    return Fights(len(with_turns), len(colliding), dict(by_pod), busiest)


def _one_for_each_group(links: list[api.LinkView]) -> list[int]:
    """Of the links that carry the very same jobs, the first."""
    firsts: dict[frozenset[str], int] = {}
    for link in links:
        firsts.setdefault(frozenset(link.jobs), link.link)
        if len(firsts) == BUSIEST:
            break
    return list(firsts.values())


def _link(cluster: Cluster, number: int, gbps: float, loads: list[Load]) -> api.LinkView:
    topology = cluster.topology
    link = topology.link(number)
    pod = link.lower if link.is_core else topology.pod(link.lower)
    view = api.LinkView(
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
    return replace(view, contention=_contention(view))


def _contention(link: api.LinkView) -> api.Contention:
    if not (link.gbps and link.jobs):
        return "unused" if link.gbps else "down"
    if link.peak_gbps <= link.gbps * SLACK:
        return "not_measured" if link.unknown_jobs else "roomy"
    if len(link.jobs) == 1:
        return "overloaded"
    return (
        "collides"
        if link.take_turns == "none"
        else "turns"
        if link.take_turns == "all"
        else "partly"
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
        latest = track.freshest.latest if track else None
        measured = (latest.report, latest.last_burst_s) if latest else (None, None)
        name = job.spec.name if is_visible(job) else ""
        arcs.append(api.Arc(job.id, name, gbps, job.profile, job.plan.turns, *measured))
    return api.Circle(survey.links[number], arcs)
