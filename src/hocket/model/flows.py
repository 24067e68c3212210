"""Who sends to whom in a burst, and which links that loads."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Pattern
from hocket.model.plan import Pin

MOST_DESTINATIONS = 128  # that an agent lists for a job; the rest of its bytes count as even

_SOURCES_JUDGED = 32
_EXPLAINED = 0.85  # of the bytes; the rest may be control traffic
_EVEN = 0.7  # just above a grid of four, whose ranks send to two of their three peers

_Flow = tuple[int, int, float, int]  # source, destination, share, and the spine seen or -1


def flows(pattern: Pattern | None, ranks: int, stages: int = 1) -> Iterator[tuple[int, int, float]]:
    """Each flow's source rank, destination rank, and share of what its source sends."""
    for rank in range(ranks):
        yield from ((rank, *flow) for flow in flows_from(rank, pattern, ranks, stages))


def flows_from(
    rank: int, pattern: Pattern | None, ranks: int, stages: int
) -> list[tuple[int, float]]:
    width = ranks // stages
    match pattern:
        case "ring" | None:  # the commonest stands in for one that is not known
            peers = [((rank + 1) % ranks, 1.0)]
        case "grid":
            along_row = rank - rank % width + (rank + 1) % width
            peers = [(along_row, 0.5), ((rank + width) % ranks, 0.5)]
        case "all_to_all":
            peers = [(peer, 1 / (ranks - 1)) for peer in range(ranks) if peer != rank]
    return [(peer, share) for peer, share in peers if peer != rank]


def recognise(servers: Sequence[int], outflows: Iterable[Outflows]) -> tuple[Pattern, int] | None:
    """The pattern and its stages that a job's measured flows show, given its servers by rank.

    Rings and the rows and columns of grids may run either way, or both. The answer is `None` if
    no pattern fits, or if fewer than half of the servers have been seen to send.
    """
    ranks = len(servers)
    rank_of = {server: rank for rank, server in enumerate(servers)}
    senders = [one for one in outflows if one.source in rank_of and any(one.shares)]
    if ranks < 2 or 2 * len(senders) < ranks:
        return None
    senders = senders[:: -(-len(senders) // _SOURCES_JUDGED)]
    seen, evenness = [], 0.0
    for sender in senders:
        total = 1.0 if len(sender.shares) >= MOST_DESTINATIONS else sum(sender.shares)
        sent = [
            (rank_of[sender.source], rank_of[peer], share / total)
            for peer, share in zip(sender.destinations, sender.shares, strict=True)
            if peer in rank_of
        ]
        excess = sum(max(0.0, share - 1 / (ranks - 1)) for _, _, share in sent)
        evenness += (1 - excess) / len(senders)
        seen += sent
    if ranks > 2 and evenness >= _EVEN:
        return "all_to_all", 1

    def explained(stages: int) -> float:
        on_grid = (share for a, b, share in seen if _are_adjacent(a, b, ranks, ranks // stages))
        return sum(on_grid) / len(senders)

    if explained(1) >= _EXPLAINED:
        return "ring", 1
    stages = max((n for n in range(2, ranks) if ranks % n == 0), key=explained, default=1)
    return ("grid", stages) if explained(stages) >= _EXPLAINED else None


def _are_adjacent(one: int, other: int, ranks: int, width: int) -> bool:
    """In a grid whose rows and columns wrap around. A ring is a grid of one row."""
    if one // width == other // width:
        return (other - one) % width in (1, width - 1)
    return (other - one) % ranks in (width, ranks - width)


def link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    pattern: Pattern | None,
    stages: int = 1,
    pins: Iterable[Pin] = (),
) -> dict[int, float]:
    """What a burst puts on each link, in units of one server's sending rate."""
    between_servers = _between_servers(servers, pattern, stages)
    return _link_shares(cluster, between_servers, pins, hash_known=True)


def seen_link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    pattern: Pattern | None,
    stages: int,
    pins: Iterable[Pin],
    outflows: Sequence[Outflows],
) -> dict[int, float]:
    """The same on a live site: as measured, and by the pattern for servers that have not been.

    A flow whose spine is not known is spread over all of them.
    """
    pattern, stages = recognise(servers, outflows) or (pattern, stages)
    whole = [one for one in outflows if 0 < len(one.destinations) < MOST_DESTINATIONS]
    measured = {one.source for one in whole}
    seen = (
        (one.source, *flow)
        for one in whole
        for flow in zip(one.destinations, one.shares, one.spines, strict=True)
    )
    rest = (flow for flow in _between_servers(servers, pattern, stages) if flow[0] not in measured)
    return _link_shares(cluster, chain(seen, rest), pins, cluster.hash_known)


def _between_servers(
    servers: Sequence[int], pattern: Pattern | None, stages: int
) -> Iterator[_Flow]:
    between_ranks = flows(pattern, len(servers), stages)
    return ((servers[a], servers[b], share, -1) for a, b, share in between_ranks)


def _link_shares(
    cluster: Cluster, between_servers: Iterable[_Flow], pins: Iterable[Pin], hash_known: bool
) -> dict[int, float]:
    pinned = {(pin.source, pin.destination): pin.spines[0] for pin in pins}
    shares: dict[int, float] = defaultdict(float)
    for source, destination, share, seen_spine in between_servers:
        source_rack, destination_rack = cluster.rack_of[source], cluster.rack_of[destination]
        if source_rack == destination_rack:
            continue
        spines: Sequence[int] = range(cluster.spines)
        if seen_spine >= 0:
            spines = (seen_spine,)
        elif cluster.routing in ("probed", "pinned") and (source, destination) in pinned:
            spines = (pinned[source, destination],)
        elif hash_known and cluster.routing != "sprayed":
            spines = (cluster.hashed_spine(source, destination),)
        for spine in spines:
            shares[cluster.uplink(source_rack, spine)] += share / len(spines)
            shares[cluster.downlink(destination_rack, spine)] += share / len(spines)
    return dict(shares)
