"""A *group*: those parts of a set that one planner places as one request.

Those with accelerators are one if they may use the same servers. So are all of a pool's CPU parts.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial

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

    def __init__(self, parts: list[Request], cluster: Cluster) -> None:
        self.parts, self.name, self.request = parts, parts[0].name, parts[0]
        if not self.request.accelerators:
            self.request = replace(self.request, beside=tuple(parts[1:]))
        elif len(parts) > 1:
            width = cluster.pool(self.request.pool).accelerators_per_server
            self._packing = packed([part.accelerators for part in parts], width)
            self.request = _merged(parts, self._packing.accelerators, width, cluster.min_run_s)

    @property
    def holders(self) -> list[str]:
        """The names under which a planner has its place."""
        return [self.name, *(part.name for part in self.request.beside)]

    @property
    def unplanned(self) -> list[str]:
        """The parts whose turns and spines are planned once the planner knows them as jobs."""
        is_known = len(self.parts) == 1 and not self.request.is_tentative
        return [] if is_known else [part.name for part in self.parts if part.accelerators]

    def starts(self, whole: Start) -> Iterator[Start]:
        """Each part's."""
        if len(self.parts) == 1 or self.request.beside:
            yield from (replace(whole, others=()), *whole.others)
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
    alike = defaultdict[tuple[object, ...], list[Request]](list)
    for part in parts:
        pool = cluster.pools.index(cluster.pool(part.pool))
        kind = part.exclude or "", part.reservation or "", part.segment
        alike[(1, pool, *kind) if part.accelerators else (0, pool)].append(part)
    shared = partial(replace, priority=priority, submit_s=submit_s, is_tentative=len(alike) > 1)
    paused = partial(replace, spares_until_s=max(it.spares_until_s for it in parts))
    for own in alike.values():  # the validator puts off the evictions for accelerators
        own[:] = (part if part.accelerators else paused(part) for part in own)
    return [Group(list(map(shared, own)), cluster) for _, own in sorted(alike.items())]


def _merged(parts: list[Request], accelerators: int, width: int, min_run_s: float) -> Request:
    """It asks of every server the most that any part does, for as long as the last may stay."""
    first = parts[0]
    left_s = [part.time_limit_s and part.time_limit_s - part.ran_s for part in parts]
    are_alike = len({(it.accelerators, it.mesh) for it in parts}) == 1
    are_replicas = are_alike and len({it.declared for it in parts}) == 1
    return replace(
        first,
        accelerators=accelerators,
        time_limit_s=max(filter(None, left_s)) if all(left_s) else None,
        ran_s=0.0,
        grace_s=max(part.grace_s for part in parts),
        cores=max(part.cores for part in parts),
        memory_gib=max(part.memory_gib for part in parts),
        needs_runtime=any(part.needs_runtime for part in parts),
        needs_its_limit=any(part.needs_its_limit for part in parts),
        has_restarts=all(part.can_begin_again for part in parts),
        longest_stay_s=max(part.stay_s(min_run_s) for part in parts),
        avoid=tuple(dict.fromkeys(server for part in parts for server in part.avoid)),
        mesh=_of_replicas(first.mesh, len(parts)) if are_alike else (),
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
