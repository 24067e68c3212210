"""Who sends to whom in a burst, and which links that loads."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from hocket.model.cluster import Cluster
from hocket.model.job import Pattern
from hocket.model.plan import Pin


def flows(pattern: Pattern, ranks: int, stages: int = 1) -> Iterator[tuple[int, int, float]]:
    """Each flow's source rank, destination rank, and share of what its source sends."""
    width = ranks // stages
    for rank in range(ranks):
        match pattern:
            case "ring":
                peers = [((rank + 1) % ranks, 1.0)]
            case "grid":
                along_row = rank - rank % width + (rank + 1) % width
                peers = [(along_row, 0.5), ((rank + width) % ranks, 0.5)]
            case "all_to_all":
                peers = [(peer, 1 / (ranks - 1)) for peer in range(ranks) if peer != rank]
        yield from ((rank, peer, share) for peer, share in peers if peer != rank)


def link_shares(
    cluster: Cluster,
    servers: Sequence[int],
    pattern: Pattern,
    stages: int = 1,
    pins: Iterable[Pin] = (),
) -> dict[int, float]:
    """What a burst puts on each link, in units of one server's sending rate."""
    pinned = {(pin.source, pin.destination): pin.spine for pin in pins}
    shares: dict[int, float] = defaultdict(float)
    for source_rank, destination_rank, share in flows(pattern, len(servers), stages):
        source, destination = servers[source_rank], servers[destination_rank]
        source_rack, destination_rack = cluster.rack_of[source], cluster.rack_of[destination]
        if source_rack == destination_rack:
            continue
        spines: Sequence[int]
        if cluster.routing == "sprayed":
            spines = range(cluster.spines)
        elif cluster.routing in ("probed", "pinned") and (source, destination) in pinned:
            spines = (pinned[source, destination],)
        else:
            spines = (cluster.hashed_spine(source, destination),)
        for spine in spines:
            shares[cluster.uplink(source_rack, spine)] += share / len(spines)
            shares[cluster.downlink(destination_rack, spine)] += share / len(spines)
    return dict(shares)
