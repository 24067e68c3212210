"""Traffic matrices, and how well two of them agree."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from hocket.model.job import Outflows

Matrix = Mapping[tuple[int, int], float]  # by source and destination server, in any unit


def matrix_of(outflows: Iterable[Outflows]) -> Matrix:
    matrix: dict[tuple[int, int], float] = defaultdict(float)
    for one in outflows:
        for destination, share in zip(one.destinations, one.shares, strict=True):
            matrix[one.source, destination] += share * one.sent
    return matrix


def agreement(one: Matrix, other: Matrix) -> float:
    """The share of all bytes that both put between the same two servers."""
    total, other_total = sum(one.values()), sum(other.values())
    return sum(min(one[at] / total, other[at] / other_total) for at in one.keys() & other.keys())
