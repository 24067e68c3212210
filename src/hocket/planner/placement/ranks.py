"""Which servers of the chosen racks a job gets, and in what rank order.

Ranks are laid rack by rack, so that few flows leave a rack. A job that may be a grid is laid a
column at a time. Under a known hash the servers at the edges of the pieces decide the spines, so a
short random search swaps servers within racks and reorders the racks until flows find empty lanes.
"""

import numpy as np

from hocket.planner.compiled import Ints, compiled
from hocket.planner.network.fabric import KNOWN_HASH, Fabric
from hocket.planner.network.features import ALL_TO_ALL, RING, Features
from hocket.planner.network.routes import UNSET, Flows, crowding, route
from hocket.planner.network.traffic import Traffic

MOST_MOVES = 600
EFFORT = 40_000  # flows routed in one search


@compiled
def arrange(
    fabric: Fabric,
    traffic: Traffic,
    job: Features,
    flows: Flows,
    idle: Ints,
    pieces: Ints,
    seed: int,
) -> Ints:
    """Servers in rank order. `idle` has a row for each piece: its rack's idle servers, then -1."""
    np.random.seed(seed)
    sequence, servers = np.arange(len(pieces)), np.empty(job.servers, np.int64)
    unset, least = np.full(len(flows.share), UNSET), np.inf
    may_reorder = len(pieces) > 2 and job.patterns[0] != ALL_TO_ALL
    moves = min(MOST_MOVES, EFFORT // len(flows.share)) if fabric.steering == KNOWN_HASH else 0
    for move in range(moves):
        piece = np.random.randint(len(pieces))
        if may_reorder and np.random.random() < 0.25:
            row, one, other = sequence, piece, np.random.randint(len(pieces))
        else:
            row, one = idle[piece], np.random.randint(int(pieces[piece]))
            if job.patterns[0] == RING and job.rows == 1:  # only the two ends of a piece matter
                one = int(pieces[piece] - 1) * np.random.randint(2)
            other = np.random.randint(int(np.count_nonzero(row >= 0)))
        if move == 0:
            other = one
        row[one], row[other] = row[other], row[one]
        _rank(job, idle, pieces, sequence, servers)
        cost = crowding(traffic, route(fabric, traffic, job.gbps, flows, servers, unset, False))
        if cost == 0:
            break
        if cost <= least:
            least = cost
        else:
            row[one], row[other] = row[other], row[one]
    _rank(job, idle, pieces, sequence, servers)
    return servers


@compiled
def _rank(job: Features, idle: Ints, pieces: Ints, sequence: Ints, servers: Ints) -> None:
    position, width = 0, job.servers // job.rows
    for piece in sequence:
        for index in range(pieces[piece]):
            servers[position % job.rows * width + position // job.rows] = idle[piece, index]
            position += 1
