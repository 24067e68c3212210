"""A traffic matrix in a user's words: "8 groups of 4, mostly all-to-all; no group is split".

The groups are found by single-linkage clustering. Servers are joined pair by pair, closest first,
until the next pair is clearly less close than the last. A pair's closeness is what it sends, times
one more than the peers that its two servers have in common. So each of the many thin edges of an
all-to-all group counts for all that a server sends in that group, as the one edge of a ring does.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from statistics import median_low

from hocket.model import words
from hocket.model.mesh import Edge, group_edges

# For groups to be named: by what factor closeness must fall, and the share of traffic inside them.
_EQUAL_GROUPS = 1.15, 1 / 3  # groups that are all of one size are seldom an accident
_UNEQUAL_GROUPS = 2.5, 0.75
_NEARLY_ALL = 0.9
_EVEN = 0.7  # overlap with an even all-to-all; a two-way ring of four has 0.67
_FAINT = 0.02  # of a server's heaviest edge

_Matrix = dict[tuple[int, int], float]


def describe(
    servers: int, edges: Iterable[Edge], racks: Sequence[int] | None = None, spread: float = 0.0
) -> str:
    """The traffic in words.

    `racks` is by node rank. `spread` is further traffic, which all pairs share evenly.
    """
    matrix: _Matrix = defaultdict(float)
    for source, destination, share in edges:
        if share > 0 and source != destination:
            matrix[source, destination] += share
    total = sum(matrix.values()) + spread
    if servers < 2 or total <= 0:
        return "no traffic between servers"
    if 2 * spread >= total:
        groups, shape, inside = [list(range(servers))], "all-to-all", spread
    else:
        groups = _groups(servers, matrix, total)
        shape, inside = _shape(groups, matrix)
    how = "" if inside >= 0.95 * total else "mostly " if 2 * inside > total else "partly "
    text = f"{_sizes(groups, servers)}, {how}{shape}"
    return f"{text}; {_splits(groups, racks)}" if racks else text


def _groups(servers: int, matrix: _Matrix, total: float) -> list[list[int]]:
    """The smallest groups that stand out. A server that is in no group is left out."""
    group_of = [[node_rank] for node_rank in range(servers)]
    alone = active = len({node_rank for pair in matrix for node_rank in pair})
    count, largest, last = active, 1, 0.0
    for closeness, one, other in _closest_first(servers, matrix):
        kept, joining = group_of[one], group_of[other]
        if kept is joining:
            continue
        gap, least_inside = _EQUAL_GROUPS if largest * count == active else _UNEQUAL_GROUPS
        if last >= gap * closeness and active - alone >= _NEARLY_ALL * active:
            inside = sum(sent for (a, b), sent in matrix.items() if group_of[a] is group_of[b])
            if inside >= least_inside * total:
                break
        if len(kept) < len(joining):
            kept, joining = joining, kept
        alone -= (len(kept) == 1) + (len(joining) == 1)
        kept += joining
        for node_rank in joining:
            group_of[node_rank] = kept
        count, largest, last = count - 1, max(largest, len(kept)), closeness
    return [
        sorted(group)
        for node_rank, group in enumerate(group_of)
        if group[0] == node_rank and group[1:]
    ]


def _closest_first(servers: int, matrix: _Matrix) -> list[tuple[float, int, int]]:
    heaviest = [0.0] * servers
    for (source, _), sent in matrix.items():
        if sent > heaviest[source]:
            heaviest[source] = sent
    peers = [0] * servers  # as sets of bits
    for (source, destination), sent in matrix.items():
        if sent > _FAINT * heaviest[source]:
            peers[source] |= 1 << destination
    pairs = [
        (sent * (1 + (peers[a] & peers[b]).bit_count()), a, b) for (a, b), sent in matrix.items()
    ]
    return sorted(pairs, key=lambda pair: -pair[0])


def _shape(groups: list[list[int]], matrix: _Matrix) -> tuple[str, float]:
    """What most of the groups do among themselves, and how much traffic those groups carry."""
    place = {
        node_rank: (n, at) for n, group in enumerate(groups) for at, node_rank in enumerate(group)
    }
    inner: list[list[Edge]] = [[] for _ in groups]
    for (source, destination), sent in matrix.items():
        if source in place and destination in place:
            (number, one), (other_number, other) = place[source], place[destination]
            if number == other_number:
                inner[number].append((one, other, sent))
    carried: dict[str, float] = defaultdict(float)
    for group, edges in zip(groups, inner, strict=True):
        sent = sum(edge[2] for edge in edges)
        shape, share = _group_shape(len(group), edges, sent)
        carried[shape] += share * sent
    shape = max(carried, key=carried.__getitem__)
    return shape, carried[shape]


def _group_shape(size: int, edges: list[Edge], total: float) -> tuple[str, float]:
    """The shape of one group's traffic, and the share of that traffic which it accounts for."""
    if size == 2:
        return "between partners", 1.0
    even = total / (size * (size - 1))
    if sum(sent if sent < even else even for _, _, sent in edges) >= _EVEN * total:
        return "all-to-all", 1.0
    for shape, pairs in _sparse_shapes(size, edges):
        on_shape = sum(sent for a, b, sent in edges if (a, b) in pairs or (b, a) in pairs)
        if on_shape >= _NEARLY_ALL * total:
            return shape, on_shape / total
    if len(edges) >= _NEARLY_ALL * size * (size - 1):
        return "all-to-all but unevenly", 1.0
    peers = Counter(source for source, _, sent in edges if sent > _FAINT * total / size)
    typical = median_low(peers.values() or [size - 1])
    return f"sending to about {words.count(typical, 'peer')} each", 1.0


def _sparse_shapes(size: int, edges: list[Edge]) -> Iterator[tuple[str, set[tuple[int, int]]]]:
    """The shapes that a sparse group might have, each with the pairs that it would use."""
    peers: list[dict[int, float]] = [defaultdict(float) for _ in range(size)]
    for a, b, sent in edges:
        peers[a][b] += sent
        peers[b][a] += sent
    if (walk := _walk(peers)) is not None:
        *chain, weakest = sorted(walk, key=lambda pair: -peers[pair[0]].get(pair[1], 0.0))
        a, b = chain[-1]
        closed = peers[weakest[0]].get(weakest[1], 0.0) > peers[a].get(b, 0.0) / 4
        yield ("in a ring", set(walk)) if closed else ("in a chain", set(chain))
    hub = max(range(size), key=lambda member: sum(peers[member].values()))
    yield "to and from one server", {(hub, member) for member in range(size)}
    tree = {(a, b) for a, b, _ in group_edges("tree", size)}
    if sum(b in peers[a] for a, b in tree) >= _NEARLY_ALL * len(tree):
        yield "along a double tree", tree


def _walk(peers: list[dict[int, float]]) -> list[tuple[int, int]] | None:
    """A cycle through all members, grown at either end by the heaviest edge to a new one."""
    path, seen = [0], {0}
    while len(path) < len(peers):
        steps = (
            (sent, end, peer)
            for end in (0, -1)
            for peer, sent in peers[path[end]].items()
            if peer not in seen
        )
        if (step := max(steps, default=None)) is None:
            return None
        _, end, peer = step
        path.insert(len(path) if end else 0, peer)
        seen.add(peer)
    return list(zip(path, [*path[1:], path[0]], strict=True))


def _sizes(groups: list[list[int]], servers: int) -> str:
    least, most = min(map(len, groups)), max(map(len, groups))
    size = f"{most:,}" if least == most else f"{least:,} to {most:,}"
    text = f"{words.count(len(groups), 'group')} of {size}"
    others = servers - sum(map(len, groups))
    return f"{text} (and {words.count(others, 'server')} in none)" if others else text


def _splits(groups: list[list[int]], racks: Sequence[int]) -> str:
    spans = [len({racks[node_rank] for node_rank in group}) for group in groups]
    split = sum(span > 1 for span in spans)
    if len(groups) == 1:
        return f"it is split over {spans[0]:,} racks" if split else "it is in one rack"
    if not split:
        return "no group is split"
    if split == len(groups):
        return "every group is split between racks"
    return f"{words.count(split, 'group')} {'are' if split > 1 else 'is'} split between racks"
