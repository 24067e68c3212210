"""The dashboard's first page, whose size does not grow with the site's racks, links or jobs."""

from hocket.model import routes
from hocket.model.listings import MapQuery, Overview
from hocket.scheduler.api import cluster_views, link_views
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.racks import Racks

MOST_LINKS = 2048  # of racks, on one page of the map

handlers = Handlers()


@handlers.of(routes.OVERVIEW)
async def overview(call: Call[MapQuery]) -> Overview:
    survey = await call.services.link_loads.survey(await call.replica.read())
    racks = await call.indexes.racks.current()
    topology, most = survey.cluster.topology, max(1, MOST_LINKS // (2 * survey.cluster.spines))
    *shown, next_rack = _page(racks, topology.racks, call.input, most)
    numbers = [rack for rack in shown if rack is not None]
    pods = sorted({topology.pod(rack) for rack in numbers}) if topology.pod_of else []
    ranges = (*map(topology.links_of_rack, numbers), *map(topology.links_of_pod, pods))
    policy = call.services.policy
    return Overview(
        cluster_views.cluster(call.replica, policy, racks.views(numbers), racks.pods()),
        topology.racks,
        next_rack,
        racks.in_maintenance(),
        [link for own in ranges for link in survey.links[own.start : own.stop]],
        survey.fights.with_turns,
        survey.fights.colliding,
        survey.fights.colliding_by_pod,
        [link_views.circle(call.replica, survey, n, call.may_touch) for n in survey.fights.busiest],
    )


def _page(racks: Racks, count: int, query: MapQuery, most: int) -> list[int | None]:
    """Its racks, and then the next one or None."""
    if query.pod is not None:
        wanted = [it for it in racks.of_pod.get(query.pod, ()) if query.first_rack <= it < count]
    else:
        is_too_large = racks.of_pod and count > most
        wanted = [] if is_too_large else list(range(query.first_rack, count)[: most + 1])
    return [*wanted[:most], wanted[most] if len(wanted) > most else None]
