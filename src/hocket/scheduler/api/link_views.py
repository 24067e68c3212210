"""Which jobs load which links."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import combinations
from typing import Literal, NamedTuple

from hocket.model import api
from hocket.model.cluster import Cluster
from hocket.model.flows import link_shares
from hocket.model.plan import Turns
from hocket.scheduler.core.records import Job
from hocket.scheduler.core.state import State
from hocket.scheduler.replica import Replica


class Load(NamedTuple):
    job: Job
    gbps: float  # during its burst


class LinkLoads:
    """Worked out only when asked for, in a thread: one large all-to-all job can take a second."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._shares: dict[tuple[str, int], dict[int, float]] = {}  # by job and version

    async def by_link(self, state: State) -> dict[int, list[Load]]:
        async with self._lock:
            jobs = [job for job in state.placed() if len(job.peers) > 1]
            return await asyncio.to_thread(self._by_link, state.ledger.cluster, jobs)

    def _by_link(self, cluster: Cluster, jobs: list[Job]) -> dict[int, list[Load]]:
        known, self._shares = self._shares, {}
        loads: dict[int, list[Load]] = defaultdict(list)
        for job in jobs:
            shares = self._shares[job.id, job.version] = known.get(
                (job.id, job.version)
            ) or link_shares(
                cluster, job.placement.servers, job.spec.pattern, job.spec.stages, job.plan.pins
            )
            for number, share in shares.items():
                loads[number].append(Load(job, share * job.profile.gbps if job.profile else 0.0))
        return loads


def link(state: State, number: int, loads: list[Load]) -> api.LinkView:
    cluster = state.ledger.cluster
    rack, spine = divmod(number // 2, cluster.spines)
    return api.LinkView(
        link=number,
        name=cluster.link_name(number),
        rack=rack,
        spine=spine,
        gbps=state.ledger.link_gbps.get(number, cluster.link_gbps[number]),
        built_gbps=cluster.link_gbps[number],
        jobs=[job.id for job, _ in loads],
        take_turns=_take_turns([job.plan.turns for job, _ in loads]),
        peak_gbps=sum(gbps for _, gbps in loads),
        mean_gbps=sum(gbps * job.profile.comm_fraction for job, gbps in loads if job.profile),
    )


def _take_turns(plans: list[Turns | None]) -> Literal["all", "some", "none"]:
    timed = [turns for turns in plans if turns]
    in_step = [one.keeps_step_with(other) for one, other in combinations(timed, 2)]
    if not any(in_step):
        return "none"
    return "all" if all(in_step) and len(timed) == len(plans) else "some"


def circle(
    replica: Replica, number: int, loads: list[Load], is_visible: Callable[[Job], bool]
) -> api.Circle:
    arcs = []
    for job, gbps in loads:
        track = replica.telemetry.tracks.get(job.id)
        measured = (track.latest.report, track.latest.last_burst_s) if track else (None, None)
        name = job.spec.name if is_visible(job) else ""
        arcs.append(api.Arc(job.id, name, gbps, job.profile, job.plan.turns, *measured))
    return api.Circle(link(replica.state, number, loads), arcs)
