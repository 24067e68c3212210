"""A *group*: those parts of a set that one planner places as one request.

They have accelerators, and may use the same servers. A part without accelerators is a group alone.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import Dimension, Mesh
from hocket.model.parts import packed
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start

BETWEEN_REPLICAS = 0.2  # the share of their traffic that like parts are taken to send each other


class Group:
    """It goes by the name of its first part, whose record keeps its standing and its room."""

    def __init__(self, parts: list[Request], of_the_set: Request, width: int) -> None:
        self.parts, self.name = parts, parts[0].name
        self.request = replace(parts[0], priority=of_the_set.priority, submit_s=of_the_set.submit_s)
        if len(parts) > 1:
            self._packing = packed([part.accelerators for part in parts], width)
            self.request = _merged(self.request, parts, self._packing.accelerators, width)

    def starts(self, whole: Start) -> Iterator[Start]:
        """Each part's. Their turns and spines are planned once the planner knows them as jobs."""
        if len(self.parts) == 1:
            yield whole
            return
        at = whole.placement
        for part, (ranks, slots) in zip(self.parts, self._packing.places, strict=True):
            servers, standing = at.servers[ranks], whole.standing if part is self.parts[0] else None
            flows = at.flows * (len(servers) > 1 and not part.flow_factor)
            placement = Placement(servers, at.slots[slots], flows)
            yield Start(part.name, placement, Plan(), part.profile, standing)


def groups_of(parts: Iterable[Request], cluster: Cluster) -> list[Group]:
    """In an order that all sets share: those without accelerators first, and then by pool."""
    parts = sorted(parts, key=lambda part: part.number)
    priority, submit_s = min(it.priority for it in parts), max(it.submit_s for it in parts)
    of_the_set = replace(parts[0], priority=priority, submit_s=submit_s)
    alike = defaultdict[tuple[object, ...], list[Request]](list)
    for part in parts:
        pool = cluster.pools.index(cluster.pool(part.pool))
        kind = part.exclude or "", part.reservation or "", part.segment
        alike[(1, pool, *kind) if part.accelerators else (0, pool, part.number)].append(part)
    return [
        Group(own, of_the_set, cluster.pool(own[0].pool).accelerators_per_server)
        for _, own in sorted(alike.items())
    ]


def _merged(first: Request, parts: list[Request], accelerators: int, width: int) -> Request:
    """It asks of every server the most that any part does, for as long as the last may stay."""
    left_s = [part.time_limit_s and part.time_limit_s - part.ran_s for part in parts]
    are_replicas = len({(it.accelerators, it.mesh, it.declared) for it in parts}) == 1
    return replace(
        first,
        accelerators=accelerators,
        time_limit_s=max(filter(None, left_s)) if all(left_s) else None,
        ran_s=0.0,
        grace_s=max(part.grace_s for part in parts),
        cores=max(part.cores for part in parts),
        memory_gib=max(part.memory_gib for part in parts),
        needs_runtime=any(part.needs_runtime for part in parts),
        has_restarts=all(part.can_begin_again for part in parts),
        avoid=tuple(dict.fromkeys(server for part in parts for server in part.avoid)),
        mesh=_of_replicas(first.mesh, len(parts)) if are_replicas else (),
        declared=first.declared if are_replicas and first.accelerators > width else None,
        learned=None,
        recipe=None,
        sorted_ranks=False,
        flow_factor=0,
    )


def _of_replicas(mesh: Mesh, count: int) -> Mesh:
    """The outermost dimension keeps each part's servers adjacent."""
    inner = (replace(each, share=each.share * (1 - BETWEEN_REPLICAS)) for each in mesh)
    return (Dimension(count, "ring", BETWEEN_REPLICAS), *inner) if mesh else ()
