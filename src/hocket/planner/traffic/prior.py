"""What is assumed of a job that nobody has seen: the layouts that training frameworks offer.

Each exists at every size. Frameworks put the heaviest groups on adjacent ranks unless they are told
otherwise, so a layout that is turned round is less likely. These only serve for guessing: a job
that has been seen is planned from its own matrix, whatever that is.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from hocket.model.mesh import Collective, Dimension
from hocket.planner.traffic.matrix import Matrix, matrix_of

Chances = dict[Matrix, float]

WORTH = 16.0  # of the first guess, in recipes seen at the site
HEAVY = 0.8  # the share of the heavier of two dimensions
TURNED = 0.2  # how often that is the outer one, against the inner


class Layout(NamedTuple):
    """Groups of some size, and a ring between the groups."""

    collective: Collective
    size: int  # 0: the whole job is one group
    share: float
    adjacent: bool  # whether a group's servers have adjacent ranks


def _first_guess() -> dict[Layout, float]:
    """Half of all jobs are plain data parallelism, and the other kinds are equally likely."""
    whole: dict[Collective, float] = {"ring": 0.35, "tree": 0.12, "all_to_all": 0.03}
    guess = {Layout(collective, 0, 1.0, True): chance for collective, chance in whole.items()}
    kinds: list[tuple[Collective, float]] = [
        ("ring", HEAVY),  # sharded weights
        ("all_to_all", HEAVY),  # experts
        ("chain", 1 - HEAVY),  # a pipeline
    ]
    for size in (2, 4, 8, 16):
        for collective, share in kinds:
            guess[Layout(collective, size, share, share > 0.5)] = 0.034
            guess[Layout(collective, size, share, share < 0.5)] = 0.034 * TURNED
        guess[Layout("ring", size, 0.5, False)] = 0.034 * TURNED  # two rings, equally heavy
    return guess


LAYOUTS = _first_guess()


def prior(servers: int, seen: Iterable[Matrix]) -> Chances:
    """Given matrices that have been seen at the site, of any size."""
    weights: defaultdict[Matrix, float] = defaultdict(float)
    for layout, chance in LAYOUTS.items():
        weights[_at_size(layout, servers)] += WORTH * chance
    for matrix in seen:
        weights[_at_size(closest_layout(matrix), servers)] += 1
    total = sum(weights.values())
    return {matrix: weight / total for matrix, weight in weights.items()}


def resized(matrix: Matrix, servers: int) -> Matrix:
    """What the same job would probably send on another number of servers."""
    return matrix if matrix.servers == servers else _at_size(closest_layout(matrix), servers)


@lru_cache(maxsize=4096)
def closest_layout(matrix: Matrix) -> Layout:
    return max(LAYOUTS, key=lambda layout: matrix.overlap(_at_size(layout, matrix.servers)))


def _at_size(layout: Layout, servers: int) -> Matrix:
    size = math.gcd(layout.size, servers)
    if size == 1 or servers == 2:
        return matrix_of((Dimension(servers, "ring", 1.0),))
    if size == servers:
        return matrix_of((Dimension(servers, layout.collective, 1.0),))
    groups = Dimension(size, layout.collective, layout.share)
    between = Dimension(servers // size, "ring", 1 - layout.share)
    return matrix_of((between, groups) if layout.adjacent else (groups, between))
