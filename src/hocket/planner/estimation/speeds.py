"""A job's own rate, and its matrix where that is not seen, from how fast it ran where.

A job sends at its own rate or as fast as its links allow, whichever is less. So one that was held
back shows only a bound on its rate. What the links allowed depends on the matrix, so a job that ran
fast across racks cannot have a matrix that would have slowed it there, and one that ran slower in
one place than in another was held back by just so much. Bayes' rule on a grid does the rest.
"""

import math
from functools import lru_cache

import numpy as np

from hocket.model.job import SeenSpeed
from hocket.planner.compiled import Floats
from hocket.planner.traffic.belief import Belief
from hocket.planner.traffic.cuts import cuts_of, weight
from hocket.planner.traffic.matrix import Matrix
from hocket.planner.traffic.prior import Chances, resized

MEASURED, MODELLED = 0.03, 0.12  # errors of a rate and of a limit, in logarithms
STRAY = 0.02  # how likely a burst is to be slow for some other reason
FASTER = np.linspace(0, 2.4, 81)  # the rates that are considered, above the fastest that was seen


@lru_cache(maxsize=1024)
def infer(
    belief: Belief,
    speeds: tuple[SeenSpeed, ...],
    rack_gbps: float,
    server_gbps: float,
    flow_counts: range,
) -> tuple[Chances, float]:
    """The chances and the median rate. Beforehand, every possible rate is as likely."""
    fastest = max(speed.gbps for speed in speeds)
    rates = math.log(fastest) + FASTER
    possible = np.exp(rates) <= max(fastest * 1.001, server_gbps)
    joint = np.outer([*belief.chances.values()], np.exp(FASTER) * possible)  # [matrix, rate]
    for speed in speeds:
        seen = math.log(speed.gbps)
        lumpiness = belief.lumpiness * math.sqrt(flow_counts[-1] / (speed.flows or flow_counts[0]))
        for row, matrix in zip(joint, belief.chances, strict=True):
            limit, error = _limit(matrix, speed, lumpiness, rack_gbps)
            unhindered = 0.5 * math.erfc((seen - limit) / error / math.sqrt(2)) + 1e-3
            held = (rates > seen) * (_normal(seen, limit, error) + STRAY)
            row *= _normal(rates, seen, MEASURED) * unhindered + held
        joint /= joint.sum()
    chances = dict(zip(belief.chances, joint.sum(axis=1).tolist(), strict=True))
    gbps = math.exp(rates[joint.sum(axis=0).cumsum().searchsorted(0.5)])
    return chances, gbps if gbps > (1 + 2 * MEASURED) * fastest else fastest


def _limit(
    matrix: Matrix, speed: SeenSpeed, lumpiness: float, rack_gbps: float
) -> tuple[float, float]:
    """The logarithm of the most that the links allowed, and how far off that may be."""
    if speed.limit_gbps:
        return math.log(speed.limit_gbps), 2 * MEASURED
    racks = np.frombuffer(speed.racks, np.uint8).astype(np.int64)
    cuts = cuts_of(resized(matrix, len(racks)), racks)
    fullest = cuts[weight(cuts, lumpiness).argmax()]
    load = max(1e-9, float(weight(fullest, 1.3 * lumpiness)))
    luck = 0.3 * (1 - fullest[0] / load)
    return math.log(rack_gbps / load), math.hypot(MODELLED, luck)


def _normal(value: Floats | float, mean: float, deviation: float) -> Floats:
    return np.asarray(np.exp(-0.5 * ((value - mean) / deviation) ** 2) / deviation / 2.5066)
