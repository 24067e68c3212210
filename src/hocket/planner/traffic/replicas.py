"""What a job that was seen at one size sends with another number of replicas.

Its range of sizes tells how many servers a replica has, and the matrix tells how they are numbered.
"""

from functools import lru_cache

import numpy as np

from hocket.model.mesh import Collective, Dimension
from hocket.planner.traffic.matrix import Matrix, matrix_of

NEARLY_ALL = 0.95  # of the bytes must fit a numbering
_REDUCING: tuple[Collective, ...] = "ring", "tree"


@lru_cache(maxsize=1024)
def with_replicas(matrix: Matrix, each: int, wanted: int) -> Matrix | None:
    """With `wanted` replicas of `each` servers. None if the matrix shows no such replicas."""
    if matrix.servers == each * wanted:
        return matrix
    if matrix.servers % each or (replicas := matrix.servers // each) == 1:
        return None
    strides = (stride for stride in range(1, each + 1) if each % stride == 0)
    found = (
        (between.share, stride, between.collective)
        for stride in strides
        if (between := _between(matrix, replicas, stride))
    )
    if (lightest := min(found, default=None)) is None:
        return None
    share, stride, collective = lightest
    ends = np.array([matrix.source, matrix.destination])
    in_first = (ends // stride % replicas == 0).all(axis=0)
    outer, inner = np.divmod(ends[:, in_first], stride * replicas)
    within = np.add.outer(outer * stride * wanted + inner, np.arange(wanted) * stride)
    groups = _groups(each, stride, Dimension(wanted, collective, 1.0))
    return Matrix.of(
        each * wanted,
        np.append(within[0], groups.source),
        np.append(within[1], groups.destination),
        np.append(matrix.share[in_first].repeat(wanted), groups.share * share),
        0.0,
    )


def _between(matrix: Matrix, replicas: int, stride: int) -> Dimension | None:
    """What replicas send each other, if their like servers are `stride` ranks apart."""
    is_within = matrix.source // stride % replicas == matrix.destination // stride % replicas
    ends = matrix.source[~is_within], matrix.destination[~is_within]
    across = Matrix.of(matrix.servers, *ends, matrix.share[~is_within], matrix.even)
    share = round(1 - float(matrix.share[is_within].sum()) / matrix.servers, 3)
    for dimension in (Dimension(replicas, collective, share) for collective in _REDUCING):
        if across.overlap(_groups(matrix.servers // replicas, stride, dimension)) >= NEARLY_ALL:
            return dimension
    return None


def _groups(each: int, stride: int, replicas: Dimension) -> Matrix:
    outer, inner = Dimension(each // stride, "ring", 0.0), Dimension(stride, "ring", 0.0)
    return matrix_of((outer, Dimension(replicas.size, replicas.collective, 1.0), inner))
