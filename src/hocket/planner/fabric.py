"""The network as the planner can know it.

Where the planner knows or chooses each flow's spine, every link is a lane of its own. Where flows
are sprayed, all of a rack's links in one direction count as one lane. Under an unknown hash a rack
also has one lane each way, which stands for whichever link a job loads most, and two jobs meet on
it only with some chance. Lanes are numbered as links are.
"""

import math
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hocket.model.cluster import Cluster
from hocket.planner.compiled import Floats, Ints, compiled

UP, DOWN = 0, 1
SINGLE, HASHED, PINNED, UNKNOWN = range(4)  # how a flow comes by its lane
DEAD_GBPS = 1e-3


class Fabric(NamedTuple):
    steering: int
    hash_known: bool
    spines: int
    width: int  # lanes out of a rack
    rack_of: Ints
    rack_size: Ints
    lane_gbps: Floats
    # CRC-32 is linear, so the hash of "source>destination" is a source's part xor a destination's.
    source_hash: Ints  # [server, digits in the destination]
    destination_hash: Ints
    digits: Ints


def fabric_of(cluster: Cluster) -> Fabric:
    if cluster.spines == 1 or cluster.routing == "sprayed":
        steering = SINGLE
    elif cluster.routing == "pinned":
        steering = PINNED
    else:
        steering = HASHED if cluster.hash_known else UNKNOWN
    names = [str(server).encode() for server in range(cluster.servers)]
    blanks = [bytes(digits) for digits in range(len(names[-1]) + 1)]
    rack_of = np.array(cluster.rack_of)
    return Fabric(
        steering=steering,
        hash_known=cluster.hash_known,
        spines=cluster.spines,
        width=cluster.spines if steering in (HASHED, PINNED) else 1,
        rack_of=rack_of,
        rack_size=np.bincount(rack_of, minlength=cluster.racks),
        lane_gbps=lane_capacities(steering, cluster.spines, cluster.link_gbps),
        source_hash=np.array([[zlib.crc32(n + b">" + blank) for blank in blanks] for n in names]),
        destination_hash=np.array([zlib.crc32(n) ^ zlib.crc32(blanks[len(n)]) for n in names]),
        digits=np.array([len(name) for name in names]),
    )


def lane_capacities(steering: int, spines: int, link_gbps: Sequence[float]) -> Floats:
    gbps = np.array(link_gbps, dtype=np.float64)
    if steering in (SINGLE, UNKNOWN):
        gbps = gbps.reshape(-1, spines, 2).sum(axis=1).ravel() / (
            spines if steering == UNKNOWN else 1
        )
    return np.maximum(gbps, DEAD_GBPS)


@compiled
def lane_at(fabric: Fabric, rack: int, spine: int, direction: int) -> int:
    return (rack * fabric.width + spine) * 2 + direction


@compiled
def hashed_spine(fabric: Fabric, source: int, destination: int) -> int:
    from_source = fabric.source_hash[source, fabric.digits[destination]]
    return int((from_source ^ fabric.destination_hash[destination]) // 256 % fabric.spines)


@compiled
def flows_on_fullest(fabric: Fabric, flows: float) -> float:
    """About how many of a rack's flows a hash puts on the spine that gets most."""
    mean = flows / fabric.spines
    return min(flows, max(1.0, mean + math.sqrt(1.125 * mean * math.log(fabric.spines))))
