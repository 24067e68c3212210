"""The dashboard's first page, whose size does not grow with the site's racks, links or jobs."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from hocket.model import routes
from hocket.model.listings import MapQuery, Overview
from hocket.scheduler.api import cluster_views, link_views
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.racks import Racks
from hocket.scheduler.timeouts import LINK_LOADS_AWAITED_S

MOST_LINKS = 2048  # of racks, on one page of the map

handlers = Handlers()


@handlers.of(routes.OVERVIEW)
async def overview(call: Call[MapQuery]) -> Overview:
    """A large site's first survey of its links takes seconds, and the rest does not wait for it."""
    replica, survey = call.replica, None
    await replica.read()
    with suppress(TimeoutError):
        async with asyncio.timeout(LINK_LOADS_AWAITED_S):
            survey = await call.services.link_loads.survey(replica.state)
            await replica.summaries.refresh(call.services.link_loads.due_to_be_drawn(survey))
    racks, topology = await call.indexes.racks.current(), replica.state.ledger.cluster.topology
    most = max(1, MOST_LINKS // (2 * topology.spines))
    wanted = _wanted(racks, topology.racks, call.input, most)
    shown, next_rack = wanted[:most], next(iter(wanted[most:]), None)
    cluster = cluster_views.cluster(replica, call.services.policy, racks.views(shown), racks.pods())
    page = Overview(cluster, topology.racks, next_rack, racks.in_maintenance())
    if survey is None or survey.cluster.topology != topology:
        return page
    pods = sorted({topology.pod(rack) for rack in shown}) if topology.pod_of else []
    ranges = (*map(topology.links_of_rack, shown), *map(topology.links_of_pod, pods))
    fights = survey.fights
    return replace(
        page,
        links=[link for own in ranges for link in survey.links[own.start : own.stop]],
        links_with_turns=fights.with_turns,
        colliding_links=fights.colliding,
        colliding_links_by_pod=fights.colliding_by_pod,
        circles=[link_views.circle(replica, survey, n, call.may_touch) for n in fights.busiest],
    )


def _wanted(racks: Racks, count: int, query: MapQuery, most: int) -> Sequence[int]:
    if query.pod is not None:
        return [rack for rack in racks.of_pod.get(query.pod, ()) if rack >= query.first_rack]
    return [] if racks.of_pod and count > most else range(query.first_rack, count)
