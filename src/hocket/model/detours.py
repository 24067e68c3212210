"""Bad links, as agents report them and as jobs go round them.

A probe and its answer cross a link in both directions, and so do a connection's data and its
acknowledgements. So the two count as one *cable*, which is named by its upward link.
"""

import functools
from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.topology import DOWN, UP, Link, Topology

MOST_DETOURS = 256  # cables, for one attempt
MOST_SIGHTINGS = 8  # in one check
CHECK_S = 10.0  # how long a check probes
OTHER_TRAFFIC_HOLDS_S = 60.0  # for which a report of it counts
OTHER_TRAFFIC_RENEWED_S = OTHER_TRAFFIC_HOLDS_S / 2
LEAST_LOST = 0.1  # of the time, for a cable to count as dropping packets

Share = Annotated[float, Meta(ge=0, le=1)]


class Sighting(Struct, frozen=True, array_like=True, gc=False):
    """What probes met on a cable above the agent's own rack or pod, in one check."""

    upper: Annotated[int, Meta(ge=0, le=2**20)]  # the spine, or the core
    is_core: bool
    blocked: Share  # at least so many waited in a queue there, or were lost
    lost: Share  # so many were lost in a row


def cable_of(link: Link) -> Link:
    return link._replace(direction=UP)


def cable_name(cable: Link) -> str:
    return cable.name.replace(">", ":")


def links_of(topology: Topology, cable: Link) -> list[int]:
    """Its two links. Empty if the site no longer has it."""
    numbers = (topology.number(cable._replace(direction=way)) for way in (UP, DOWN))
    return [number for number in numbers if number is not None]


@functools.lru_cache(maxsize=256)
def open_paths(
    cables: tuple[Link, ...], racks: tuple[int, int], pods: tuple[int, int], spines: int, cores: int
) -> tuple[int, ...]:
    """The paths between two racks that use none of these cables. Empty if all do, or none does."""
    if racks[0] == racks[1]:
        return ()
    paths, closed = spines if pods[0] == pods[1] else cores, set[int]()
    for cable in cables:
        if not cable.is_core and cable.lower in racks:
            closed.update(range(cable.upper, paths, spines))
        elif cable.is_core and cable.lower in pods and pods[0] != pods[1]:
            closed.add(cable.upper)
    return tuple(path for path in range(paths) if path not in closed) if closed else ()
