"""Who sends to whom in a burst, and which links that loads."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, repeat

from hocket.model.cluster import Cluster
from hocket.model.description import describe
from hocket.model.job import Outflows
from hocket.model.mesh import Dimension, Mesh, edges, mesh_of
from hocket.model.plan import Pin
from hocket.model.topology import DOWN, UP, Topology, flow_hash

MOST_DESTINATIONS = 128  # that an agent lists for a job; the rest of its bytes count as even
MOST_ENTRIES = 256  # in that list, where a destination comes once for each spine

_ROUNDING = 0.005  # shares that fall short of 1 by no more than this are taken to be whole

_Flow = tuple[int, int, float, int]  # source, destination, share, and the path seen or -1
_Even = tuple[bool, int, float, float]  # whether a pod or a rack, which, what it sends and gets
_Spread = dict[tuple[bool, int, int], float]  # shares, by whether a pod, which, and the direction


def seen_link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    mesh: Mesh,
    pins: Iterable[Pin],
    outflows: Sequence[Outflows],
) -> dict[int, float]:
    """What a burst puts on each link, in units of one server's sending rate.

    Servers that have not been measured are taken to send by the mesh, or else in a ring. A flow
    whose path is not known is spread over all of them, as are those of a very wide all-to-all.
    """
    senders = _weighted(outflows)
    measured = {one.source for one, _ in senders}
    listed = (
        (one.source, destination, share * weight, spine)
        for one, weight in senders
        for destination, share, spine in zip(one.destinations, one.shares, one.spines, strict=True)
    )
    mesh = mesh or mesh_of("ring", len(servers))
    sparse = tuple(Dimension(one.size, "ring", 0.0) if _is_dense(one) else one for one in mesh)
    unmeasured = edges(sparse) if len(measured) < len(servers) else ()
    assumed = (
        (servers[a], servers[b], share, -1)
        for a, b, share in unmeasured
        if servers[a] not in measured
    )
    unlisted = {one.source: _rest(one) * weight for one, weight in senders}
    even = list(_sent_evenly(cluster, servers, unlisted))
    for group, share in _dense_groups(mesh, servers):
        even += _sent_evenly(cluster, group, {one: share for one in group if one not in measured})
    return _link_shares(cluster, chain(listed, assumed), even, pins)


def describe_outflows(
    cluster: Cluster, servers: Sequence[int], outflows: Sequence[Outflows]
) -> str:
    """A job's measured flows in words. Empty until half of its servers have been seen to send."""
    senders = _weighted(outflows)
    if not senders or 2 * len(senders) < len(servers):
        return ""
    node_rank_of = {server: node_rank for node_rank, server in enumerate(servers)}
    listed = (
        (node_rank_of[one.source], node_rank_of[destination], share * weight)
        for one, weight in senders
        for destination, share in zip(one.destinations, one.shares, strict=True)
    )
    spread = sum(_rest(one) * weight for one, weight in senders)
    return describe(len(servers), listed, [cluster.rack_of[each] for each in servers], spread)


def _weighted(outflows: Sequence[Outflows]) -> list[tuple[Outflows, float]]:
    """The servers that send, each with what it sends as a multiple of their mean."""
    senders = [one for one in outflows if one.destinations and one.sent]
    total = sum(one.sent for one in senders)
    return [(one, one.sent / total * len(senders)) for one in senders]


def _rest(outflows: Outflows) -> float:
    rest = 1 - sum(outflows.shares)
    return rest if rest > _ROUNDING else 0.0


def _is_dense(dimension: Dimension) -> bool:
    """Whether it has too many pairs to go through one by one."""
    return dimension.collective == "all_to_all" and dimension.size > MOST_DESTINATIONS + 1


def _dense_groups(mesh: Mesh, servers: Sequence[int]) -> Iterator[tuple[Sequence[int], float]]:
    """The servers of each group of a dense dimension, and that dimension's share."""
    stride = len(servers)
    for dimension in mesh:
        span, stride = stride, stride // dimension.size
        for first in range(0, len(servers), span) if _is_dense(dimension) else ():
            for offset in range(stride):
                yield servers[first + offset : first + span : stride], dimension.share


def _sent_evenly(
    cluster: Cluster, group: Sequence[int], shares: dict[int, float]
) -> Iterator[_Even]:
    """Racks' and pods' loads when each server in `shares` sends the same to all of the group."""
    for is_pod in (False, True) if cluster.pod_of else (False,):
        to_each: dict[int, float] = defaultdict(float)  # from a place to any one server outside it
        for server, share in shares.items():
            to_each[cluster.place_of(server)[is_pod]] += share / (len(group) - 1)
        from_all = sum(to_each.values())
        for at, count in Counter(cluster.place_of(server)[is_pod] for server in group).items():
            yield is_pod, at, to_each[at] * (len(group) - count), (from_all - to_each[at]) * count


def _link_shares(
    cluster: Cluster, between_servers: Iterable[_Flow], even: Iterable[_Even], pins: Iterable[Pin]
) -> dict[int, float]:
    can_pin, topology = cluster.routing in ("probed", "pinned"), cluster.topology
    pinned = {(pin.source, pin.destination): pin.spines for pin in pins if can_pin}
    each_flow = range(cluster.flows_per_pair)
    shares: dict[int, float] = defaultdict(float)
    spread: _Spread = defaultdict(float)
    for source, destination, share, seen in between_servers:
        racks = cluster.rack_of[source], cluster.rack_of[destination]
        if racks[0] == racks[1]:
            continue
        paths = []
        if seen >= 0:
            paths = [seen]
        elif named := pinned.get((source, destination)):
            paths = [named[flow % len(named)] for flow in each_flow]
        elif cluster.hash_known and cluster.routing != "sprayed":
            paths = [flow_hash(source, destination, n) % topology.paths(*racks) for n in each_flow]
        else:
            for rack, direction in zip(racks, (UP, DOWN), strict=True):
                spread[False, rack, direction] += share
                if topology.crosses_core(*racks):
                    spread[True, topology.pod(rack), direction] += share
        for path in paths:
            for link in topology.links_on(*racks, path):
                shares[link] += share / len(paths)
    for is_pod, at, sent, received in even:
        spread[is_pod, at, UP] += sent
        spread[is_pod, at, DOWN] += received
    for link, share in _over_all_links(topology, spread):
        shares[link] += share
    return dict(shares)


def _over_all_links(topology: Topology, spread: _Spread) -> Iterator[tuple[int, float]]:
    for (is_pod, at, direction), share in spread.items():
        if share:
            links = topology.one_way(at, direction, is_core=is_pod)
            yield from zip(links, repeat(share / len(links)))
