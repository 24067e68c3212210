import random
from collections import defaultdict
from collections.abc import Iterable

import pytest

from hocket.model.flows import MOST_DESTINATIONS, flows, recognise
from hocket.model.job import Outflows, Pattern

Flow = tuple[int, int, float]

SHAPES = [
    *(("ring", ranks, 1) for ranks in (2, 3, 4, 7, 64, 500)),
    *(("all_to_all", ranks, 1) for ranks in (3, 4, 9, 500)),
    *(("grid", *shape) for shape in [(4, 2), (6, 2), (6, 3), (9, 3), (64, 4), (500, 250)]),
]


def measured(servers: list[int], between_ranks: Iterable[Flow]) -> list[Outflows]:
    """As agents report it: uneven, with a little control traffic to rank 0, and cut short."""
    draws = random.Random(1)
    sent: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    for source, destination, share in between_ranks:
        sent[servers[source]][servers[destination]] += share * draws.uniform(0.7, 1.3)
    for server in servers[1:]:
        sent[server][servers[0]] += 0.03
    outflows = []
    for source, sizes in sent.items():
        peers = sorted(sizes, key=sizes.__getitem__)[-MOST_DESTINATIONS:]
        total = sum(sizes.values())
        shares = tuple(sizes[peer] / total for peer in peers)
        outflows.append(Outflows(source, tuple(peers), shares, (-1,) * len(peers)))
    return outflows


@pytest.mark.parametrize(("pattern", "ranks", "stages"), SHAPES)
def test_a_pattern_is_recognised_whichever_way_it_runs(
    pattern: Pattern, ranks: int, stages: int
) -> None:
    servers = random.Random(ranks).sample(range(3000), ranks)
    forward = list(flows(pattern, ranks, stages))
    backward = [(b, a, share) for a, b, share in forward]
    assert recognise(servers, measured(servers, forward)) == (pattern, stages)
    assert recognise(servers, measured(servers, backward)) == (pattern, stages)
    if ranks != 3:  # there, a ring that runs both ways is all-to-all
        assert recognise(servers, measured(servers, forward + backward)) == (pattern, stages)


def test_nothing_is_recognised_in_a_star_or_from_few_servers() -> None:
    servers = list(range(12))
    assert recognise(servers, measured(servers, [(rank, 0, 1.0) for rank in range(1, 12)])) is None
    assert recognise(servers, measured(servers, flows("ring", 12))[:5]) is None
    assert recognise(servers, []) is None
