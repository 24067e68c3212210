"""Who sends to whom in a burst, and which links that loads."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from hocket.model.cluster import Cluster
from hocket.model.description import describe
from hocket.model.job import Outflows
from hocket.model.mesh import Dimension, Mesh, edges, mesh_of
from hocket.model.plan import Pin

MOST_DESTINATIONS = 128  # that an agent lists for a job; the rest of its bytes count as even
MOST_ENTRIES = 256  # in that list, where a destination comes once for each spine

_ROUNDING = 0.005  # shares that fall short of 1 by no more than this are taken to be whole

_Flow = tuple[int, int, float, int]  # source, destination, share, and the spine seen or -1
_RackLoad = tuple[int, float, float]  # a rack, what it sends and what it gets, over all spines


def seen_link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    mesh: Mesh,
    pins: Iterable[Pin],
    outflows: Sequence[Outflows],
) -> dict[int, float]:
    """What a burst puts on each link, in units of one server's sending rate.

    Servers that have not been measured are taken to send by the mesh, or else in a ring. A flow
    whose spine is not known is spread over all of them, as are those of a very wide all-to-all.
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
) -> Iterator[_RackLoad]:
    """The racks' loads when each server in `shares` sends the same to all others of the group."""
    to_each: dict[int, float] = defaultdict(float)  # from a rack to any one server outside it
    for server, share in shares.items():
        to_each[cluster.rack_of[server]] += share / (len(group) - 1)
    from_all = sum(to_each.values())
    for rack, count in Counter(cluster.rack_of[server] for server in group).items():
        yield rack, to_each[rack] * (len(group) - count), (from_all - to_each[rack]) * count


def _link_shares(
    cluster: Cluster,
    between_servers: Iterable[_Flow],
    of_racks: Iterable[_RackLoad],
    pins: Iterable[Pin],
) -> dict[int, float]:
    can_pin = cluster.routing in ("probed", "pinned")
    pinned = {(pin.source, pin.destination): pin.spines for pin in pins if can_pin}
    each_flow = range(cluster.flows_per_pair)
    shares: dict[int, float] = defaultdict(float)
    spread: dict[tuple[int, int], float] = defaultdict(float)  # over all spines, by racks

    def load(source_rack: int, destination_rack: int, share: float, spines: Sequence[int]) -> None:
        for spine in spines:
            shares[cluster.uplink(source_rack, spine)] += share / len(spines)
            shares[cluster.downlink(destination_rack, spine)] += share / len(spines)

    for source, destination, share, seen_spine in between_servers:
        racks = cluster.rack_of[source], cluster.rack_of[destination]
        if racks[0] == racks[1]:
            continue
        if seen_spine >= 0:
            load(*racks, share, (seen_spine,))
        elif named := pinned.get((source, destination)):
            load(*racks, share, [named[flow % len(named)] for flow in each_flow])
        elif cluster.hash_known and cluster.routing != "sprayed":
            load(*racks, share, [cluster.hashed_spine(source, destination, n) for n in each_flow])
        else:
            spread[racks] += share
    for rack, sent, received in of_racks:
        for link_of, share in (cluster.uplink, sent), (cluster.downlink, received):
            for spine in range(cluster.spines) if share else ():
                shares[link_of(rack, spine)] += share / cluster.spines
    for racks, share in spread.items():
        load(*racks, share, range(cluster.spines))
    return dict(shares)
