"""Who sends to whom in a burst, and which links that loads."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from hocket.model.cluster import Cluster
from hocket.model.description import describe
from hocket.model.job import Outflows
from hocket.model.mesh import Mesh, edges, mesh_of
from hocket.model.plan import Pin

MOST_DESTINATIONS = 128  # that an agent lists for a job; the rest of its bytes count as even
MOST_ENTRIES = 256  # in that list, where a destination comes once for each spine

_ROUNDING = 0.005  # shares that fall short of 1 by no more than this are taken to be whole

_Flow = tuple[int, int, float, int]  # source, destination, share, and the spine seen or -1
_RackFlow = tuple[int, int, float]  # likewise between racks, over all spines


def seen_link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    mesh: Mesh,
    pins: Iterable[Pin],
    outflows: Sequence[Outflows],
) -> dict[int, float]:
    """What a burst puts on each link, in units of one server's sending rate.

    Servers that have not been measured are taken to send by the mesh, or else in a ring. A flow
    whose spine is not known is spread over all of them.
    """
    senders = _weighted(outflows)
    measured = {one.source for one, _ in senders}
    listed = (
        (one.source, destination, share * weight, spine)
        for one, weight in senders
        for destination, share, spine in zip(one.destinations, one.shares, one.spines, strict=True)
    )
    unmeasured = (
        edges(mesh or mesh_of("ring", len(servers))) if len(measured) < len(servers) else ()
    )
    assumed = (
        (servers[a], servers[b], share, -1)
        for a, b, share in unmeasured
        if servers[a] not in measured
    )
    return _link_shares(cluster, chain(listed, assumed), _unlisted(cluster, servers, senders), pins)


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


def _unlisted(
    cluster: Cluster, servers: Sequence[int], senders: list[tuple[Outflows, float]]
) -> Iterator[_RackFlow]:
    """What the lists leave out, spread evenly over each sender's peers."""
    rest: dict[int, float] = defaultdict(float)
    for one, weight in senders:
        rest[cluster.rack_of[one.source]] += _rest(one) * weight / (len(servers) - 1)
    racks = Counter(cluster.rack_of[server] for server in servers)
    for source_rack, share in rest.items():
        others = (rack for rack in racks if share and rack != source_rack)
        yield from ((source_rack, rack, share * racks[rack]) for rack in others)


def _link_shares(
    cluster: Cluster,
    between_servers: Iterable[_Flow],
    between_racks: Iterable[_RackFlow],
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
    for source_rack, destination_rack, share in between_racks:
        spread[source_rack, destination_rack] += share
    for racks, share in spread.items():
        load(*racks, share, range(cluster.spines))
    return dict(shares)
